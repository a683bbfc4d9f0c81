# A health check on the readers' port

**The problem.** The manual pointed balancers at `/readyz` on the readers' port. Varnish and nginx passed that to the origin, and so said 200 in a split. Receipts now rely on
the check to take a cache out of service that has lost its module.

| Option | Verdict |
|---|---|
| Check the agent's admin port | It does not show what listens on the readers' port, and many balancers check only the port that they balance |
| Answer `/readyz` on every host | Takes the path from publishers' sites |
| A path of our own, such as `/.well-known/larkspur-ready` | The built-in edge has `/readyz`, and a mixed fleet needs one check |
| Answer it on any host that no publisher has | Chosen. It is the built-in edge's rule |

One function in Rust decides for both modules, from the shared file alone. So it needs no agent, and fails when the confirmation lapses on the cache's own clock.

No module can answer for a cache that lacks it, and an origin may say 200 to anything. So the body is `larkspur ready`, and the manual has the balancer expect that. A bare `ready`
is what many applications say at that path.

A fault that one Varnish reports fails the check of every cache beside that agent. A flag in each process would be finer, but the agent holds receipts for the whole server too.
