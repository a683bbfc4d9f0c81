# A revocation took unrelated tokens after an upgrade

**Found by** a model tester of fixes.

**How it showed.** A publisher was renamed under 0.5.0. After the upgrade, revoking one of its tokens also revoked a later, unrelated one.

**Cause.** The flat list of stopped tokens was read as a chain, even for tokens that worked under the new name.

**Fix.** Where both tokens work for one publisher, its record decides. A repeated revocation takes no further working token by the list.

**Cost.** While the line stays out, a list from 0.5.0 still counts as a chain.

**Test.** `a_renamed_publishers_record_says_who_made_each_token`.
