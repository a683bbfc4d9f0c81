# Where the time goes on 4,000 real servers

## The first questions

One machine and the simulator [do not show the collapse](crowded-machines.md) that 4,000 real servers had after a long split.
It seems to need 1,200 servers that catch up at once, beside intakes that feed 90 cities. So only the full size can answer:

1. Where do a purge's time and each role's CPU go in `burst`, before any speed work?
2. Which loop starts the collapse in `long-split`? Each node's counters are kept for every second, and the intakes are profiled.
