# Catch-up on many machines

## The questions

One machine has shown what it can. The simulator's shared machines showed the stall of 0.4.0, and do not show it with [the swarm](catch-up-as-a-swarm.md).
On 32 real cores `crowded-europe` is bound by the processor, with four readers on each core and no real link between them. So two questions need separate machines:

1. With twenty servers on each four-core machine, sharing its real link, does a tail remain? Do fresh purges keep 150 ms, and do servers that were never cut off keep their leases?
   A thousand servers on 56 machines are as crowded as the full fleet, and answer that for a quarter of the cost.
2. If they hold: do 4,000 on 200 machines keep the brief's 30 s with half to spare, twice, on fresh seeds? Only that size has 1,200 readers on the logs at once, and cities of 150.
3. Added when the first had failed twice: how does 0.4.0 do on the same 56 machines? Without that, the runs cannot say whether the swarm is a gain at this size.
