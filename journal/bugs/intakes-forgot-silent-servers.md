# Intakes forgot silent servers, and then said that all was well

**Found by** a model tester of earlier fixes, and a model tester of the live page.

**Seen.** After the intakes restarted, together or quickly in turn, a cut-off city was in no receipt, status or metric,
while its readers got the old page. The page also turned green once a dead server had been silent for ten minutes, once
a city had been cut off for an hour, and when only a Varnish's agent was stopped.

**Cause.** The list of servers was in memory only, and a peer shared it only after listening for 3 s. A server that left
the list left no trace. So the lack of a record was shown as health.

**Fix.** Each intake keeps the list in `history/fleet`. A new process counts the servers in it as pending until it hears
them, and tells its peers of them. It drops those that an intake which was listening before it does not know, since they
left meanwhile, and lists the rest as down.

A server that leaves the list for its silence is now *missing*, and so is one whose agent stops while its cache runs. The
status and the page show both kinds, and a metric and an alert cover the first. That ends when the server is heard,
another takes its address, or an operator gives it up or revokes it. Receipts leave missing servers out, as before.

**Cost.** A file of about 100 bytes a server, rewritten when the list changes: at most every 20 s with 20,000 servers. A
server that is retired without a clean stop now needs `larkspur node give-up` to leave the page.

**What is left.** A server that first appeared after the last write is forgotten if all intakes then crash. An intake that
is cut off during a give-up may go on showing the server until the command is repeated there.

A give-up is also forgotten when the server's origin lease would have ended. An intake that missed it and returns after that lists
the server again, if the others restart at the same time. Keeping every give-up for good mended that in
`known_issue_a_long_absent_intake_lists_…`, and the 13 scripted tests of departures passed. It was not kept. A give-up also ends
a wait for an origin lease, so an old one at an intake that missed the server's return could bring a false `done`.

**Stopped agents.** An intake with an empty disk did not learn of agents that had stopped before it came. They now follow the
list of silent servers in the same answer, where 0.5.0 does not read them. The test is
`a_new_process_learns_of_an_agent_that_stopped_before_it_began`.

**Tests.** `intakes_that_restart_together_remember_a_silent_city_until_it_is_given_up` and
`an_intake_does_not_bring_back_a_server_that_was_given_up_while_it_was_off`, on real processes. Three scripted tests in
`counts.rs`. `check_hours_of_silence` and `check_a_stopped_agent`, in the browser suite.
