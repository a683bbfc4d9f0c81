# A server follows its address

**The problem.** Four scripts of a model tester's left a server out until somebody came. Its address changed. It booted behind NAT with another public one. Its intakes' names had A records in an IPv6 network. Or `join --nat` went by IPv6 into an IPv4 network.
All four came from one thing: the address was guessed once, and never checked.

## Changing it

| Way | Verdict |
|---|---|
| Change the address of the running process | Not built. Trees, couriers, paths and shields all know a process by it, and the old one's readers are cut off anyway |
| Exit, for the service manager | Not built. A plain `docker run` has none |
| **Stop as usual, and `exec` itself** | Chosen. Intakes and agents already did that for other reasons. A built-in edge loses the pages in its memory |

It looks only while it is not confirmed, so a new route or a temporary IPv6 address costs a healthy server nothing. One way that still gives the old address is enough to stay.

## Finding it

| Way | Verdict |
|---|---|
| `node join` asks again at each boot | Not built. The token has expired by then, and a running server would not notice |
| The kernel's route alone | Kept for a plain server, which sends nothing. It knows nothing of NAT, and both families can have a route |
| **Ask each intake by UDP where the question came from** | Chosen for `nat = true`, and for names with both families. One function serves the start and the later looks |

The question and the answer have a MAC under the server's key, so an intake answers no stranger. The socket had never read a datagram's source, since every message names its sender.
An `address` without `nat` stays fixed: behind port forwarding, the address that a server sends from is not the one that reaches it.

## What the test found

An edge with no data folder kept the proof of its last process's end in `/dev/shm`, under its address. It came back at the new address, but a change of origin then waited for the old process. That folder now goes by its name.

**What is left.** After a power cut *and* a new address, the old process's origin lease is waited out, since a copy of a running server's disk looks the same.

`tests/install/addresses` has all four cases, and a change of the public address under a running server.
