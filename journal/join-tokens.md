# Join tokens

Enrolling an edge took `secrets.toml`, which can do everything, and a config with the machine's address. An autoscaler can be given neither.

An edge's key follows from the intake key and its name. So whoever may ask for a name's keys may become that edge.

| Way to stop that | Verdict |
|---|---|
| Refuse names that the intake has heard | It forgets a dead server, and never hears one that is enrolled but off |
| Keep every name in the table | It grows with each machine that ever ran, and lacks those from `node enrol` and earlier releases |
| The intake appends 48 random bits | Chosen. It needs no state. The price is an uglier name, and a new one if the reply is lost |

The token is an operator's token with a role of its own, so expiry, listing, revocation and the audit record came with it. A token that an intake signs would have needed no room in the table, but could not be revoked.
Keys are given only after a majority has saved the entry in the record. The roles are no longer one ladder: `read_only` and `manager` rank above `join`, but must not enrol, since an edge's keys can empty caches.

Two limits followed. A program that makes a token each hour would fill the operators' 1,000 places in six weeks, so expired join tokens give way. And a thief could push its own entries out of the record, so a token enrols 300 servers an hour at each intake.

## The address

The edge asks the kernel which address it would send to an intake from, at each start, so a container that comes back at another address keeps its name. Behind one-to-one NAT that is wrong, and the address that the intake saw is right. Behind a proxy it is the other way round. Nothing tells the two apart, so `--nat` is the operator's choice.

`tests/install/container` runs the container file's entry point in a network namespace, against three intakes with TLS, after a revocation has changed the packet key. No container engine has built the image. [Later work](following-the-address.md) made the address follow a change.
