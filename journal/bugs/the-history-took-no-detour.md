# The history was not copied round a cut link

**Found by** a model tester that checked a record of clients' requests under faults.

**How it showed.** An intake's links to both other intakes were cut. It reached them through servers' cities, and acknowledged 30 purges. Nothing copied their records, and `status` exited 0. The loss of its disk took all 30.

**Cause.** The protocol's messages take a detour round a cut link, but intakes' questions did not. A stand-in covered one cut link, and nothing covered two.

**Fix.** Each second the protocol gives the thread that sends questions a detour for every intake that does not answer directly. Relays pass those datagrams on as they do any other, so the wire is unchanged. Searches and refills go round a cut too.

**Cost.** While a link is cut, the history's copies cross other cities' links. They are sealed, and back off as on a direct path.

**Tests.** `an_empty_intake_is_refilled_round_a_cut_link` replaces a test that expected the refill to wait for the heal. The test of stand-ins now cuts the keeper off from everyone, since one cut link no longer needs a stand-in.

With both of its links cut, that test showed [a further bug](an-empty-intake-waited-for-a-silent-log.md).
