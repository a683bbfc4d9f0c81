# Slow or departed readers filled a publisher's fetches

**Found by** models that tested and read the fix for one client's slow uploads.

**How it showed.** Slow uploads from many addresses got all of a publisher's misses refused. So did misses that a client began and cancelled, at a slow origin.

**Cause.** Only one address's slow transfers were held below a publisher's share. A fetch whose readers had left was not counted at all.

**Fix.** All slow transfers together get three quarters of their publisher's share. Fetches with no reader left share a sixth of the room, and one publisher gets half of that. Beyond it they are ended, which costs no reader anything.

**Cost.** A publisher's slow transfers are turned away a quarter sooner.

**Test.** `slow_uploads_from_many_addresses_leave_room_for_their_publishers_misses`, `fetches_whose_readers_have_left_leave_room_for_their_publishers_misses` in `crates/proxy/tests/proxy/crowds.rs`.
