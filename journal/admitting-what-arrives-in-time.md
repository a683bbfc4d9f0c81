# Admitting what arrives in time

## The questions for many machines

One machine has no stolen neighbours, no tunnels and no city that spans machines. So these need several:

1. Which of a feeder's own measures tells that its machine is nearly full, before purges are late, while a third of the machines lose time to a hypervisor?
2. Do sound servers that miss wait for their own cores, or behind a feeder or relay that is behind?
3. Does the design that follows from those answers keep the promise on 4,000 servers?

The first two need only the machines' shape, so they use 916 servers in 28 of the brief's cities, on 46 machines of four cores.
