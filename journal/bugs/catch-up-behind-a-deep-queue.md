# Catch-up collapsed behind a deep queue

**Found by** a model tester who put twelve edges behind one router with a `tbf` of 20 Mbit/s and 2 s of queue, looking for the cause of [the slow catch-up on 4,000 processes](../proof-on-4000-servers.md).

**How it showed.** A backlog that the link carries in 7 s took a minute or more, crossed the link 9 to 13 times, and emptied caches.

**Cause.** Delay could not lower a reader's pace below 256 Mbit/s, and nothing else bounded what it had on order, so the queue filled. Sources behind it then seemed dead, their transfers were given up, and the same pieces
were ordered elsewhere. Meanwhile every feeder pulled the newest 512 frames of each stream, and repeated those pulls after milliseconds.

**Fix.** Each source has a window (`bulk/window.rs`), which starts at one request and halves at 80 ms of queueing. A new transfer waits as long as its order has just taken. A reader whose own pieces are coming goes on waiting for its neighbours.
Pulls of a backlog are repeated after 250 ms at the soonest, and once a queue has been met only the newest 64 frames are pulled.

The first window reacted only to delay that had *grown*, as the pace does. It saw nothing, since repair had filled the queue before the first chunk. The window alone brought the tester's case to 43 to 51 s.

The first builds made `slow_servers_do_not_drag_the_rest_down` take 13.7 to 16.3 s, where its limit is 15 and 0.3.0 took 14.6 to 14.8. The pace now falls by half a step at a queue, which gave 13.1 to 15.1 s in three seeds.

**Result.** The tester's case now takes 22 to 30 s and no cache is lost, on a machine with a load of over 100. A third of that link carries the push, and with a short queue 0.3.0 took 20 to 22 s.
**It was not run again on 4,000 processes**, so it is not known whether this was the cause there.

That window proved too eager. [Its mending](catch-up-when-delay-varies.md) took this case to 24 to 39 s, until [the rest of the traffic made way](catch-up-shared-its-link-with-copies.md).

**Cost.** A transfer takes a few round trips to reach its speed, and some seconds if its path has just grown by over 80 ms.

**Test.** `servers_that_share_a_link_with_a_deep_queue_do_not_fill_it`, in `crates/protocol/tests/scripted`.
