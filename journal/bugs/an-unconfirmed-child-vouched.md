# An unconfirmed child told its shield that a URL had not been purged

**Found by** a model tester of shields.

**How it showed.** A child that rewrites URLs lost its agent, and served the shield's old copy after `done`.

**Cause.** For keys that its copy lacks, a shield takes the child's word on their last purge. A child that hears nothing said that they were clean.

**Fix.** Unless it is confirmed under the page's bounds, the child vouches for nothing. That mends all three kinds of shield. The twin lay in the child: it gave the shield's reply to waiting readers with other spellings, and let a 304 renew keys that the shield had not been asked about.

**Cost.** While a child is unconfirmed, each spelling that the shield's copy lacks costs an origin request.

**Test.** `an_unconfirmed_child_does_not_vouch_for_a_spelling` and the next in `crates/shm/tests/shared`.
