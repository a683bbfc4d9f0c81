# Green means that readers are served

**Problem.** The status came from the protocol alone. A dead Varnish, a VCL without the include and a publisher whose 2 s bound was missed at every read
all left it green, since the agent held its lease. A failed disk was blamed on the other intakes after 3 s, because an intake that cannot vote also gets no
confirmations, and the refusal for that came first. A city at 65% loss flickered between green and "servers down", with advice to forget it.

## Who knows what

| Trouble | Known by | Reaches an intake's page by |
|---|---|---|
| The cache is down or unguarded | The agent, from the gate's lock | A bit in what each edge tells every intake |
| A bound is missed | The agent, from its confirmation's age and the tightest bound in the table | The same |
| Heavy loss | The city's feeders | Their measure, which was already sent |
| A failed disk | That intake | A call, made only to intakes that are not up |

The bound is judged without looking at reads. Counting revalidations would need each kind of cache to report them, and would stay green on an idle server.

## Steady, by remembering

A missed bound and heavy loss come in spells, so each is shown for a fixed time after it was last seen: 15 s and 30 s. The state is kept by the node, not the page,
so that metrics, `/readyz` and a page that has just been opened agree. Under heavy loss a city's row does not go by which servers were heard lately.

The threshold rose from 20% to 25% for that. The measure averages about 32 round trips, so at a true 10% it reaches 20% now and then, and each such moment would now show for half a minute.
With 16 servers on one machine, sampled each second for 80 s, cities at 55% and 75% were named after 3 and 4 s and at every later sample. One at 10% never was.

## What fails `/readyz`

A balancer acts on it. A dead or unguarded cache gives 503. A missed bound and heavy loss give 200 and a named line: they tend to strike all of a city
or the world at once, and turning every reader away for one publisher's bound would be the worse outage.

## Receipts

No lease bars a cache that does not ask the gate, so while one says so it is `pending` and nothing is `done`. One bad VCL therefore holds up every receipt, and a stolen
edge can do the same until it is revoked. The alternative is a false `done`. The page names the server, and an alert fires in 15 s.

A cache that is absent counts as `barred`. One that runs without the module looks the same to the agent, and for it that word is false. Holding receipts for
absent caches too would stop them whenever any of 4,000 caches was down. This is the gap that is left: it shows as `cache_down`, in red.

## Checked

`tests/status-page/troubles.py` causes each on real processes, and samples the page, `/readyz` and the metrics throughout. The disk fails by a limit of zero on the size of files.
A real Prometheus, given the alerts and such a cluster, fired `CacheDown`, `DiskFailed` and `HeavyLoss` for the right cities, and answered every query of the dashboard. `tests/status-page/monitoring.py` now asks one for every panel and every alert's metric. The dashboard has not been opened in Grafana, which neither Debian nor conda-forge has.
