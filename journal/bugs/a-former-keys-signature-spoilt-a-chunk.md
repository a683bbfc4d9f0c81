# A former key's signature spoilt a chunk

**Found by** a model tester of the core. Signed frames caused it.

**How it showed.** A city was cut off during the second step of a rolling rekey, and then reached the intakes only through another city. It was still unconfirmed after 200 s.

**Cause.** Its peers had kept the old key's signatures. Once that key was revoked, the city took each of their chunks for false.

**Fix.** A signature that fails counts as none, and the chunk [waits for the links](unsigned-chunks-overflowed-the-quarantine.md). A liar gains nothing, since it could always leave the signature out.

**Cost.** Such a chunk no longer counts as a malformed message. False frames in it are counted when they meet the true ones.

**Test.** `a_server_catches_up_from_chunks_that_were_signed_under_a_key_that_it_no_longer_accepts`.
