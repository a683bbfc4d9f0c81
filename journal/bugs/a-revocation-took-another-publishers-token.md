# A revocation took another publisher's token

**Found by** a model tester of the core. It is what [an earlier fix](a-revocation-took-unrelated-tokens-after-an-upgrade.md) left.

**How it showed.** Under 0.5.0 a file split a publisher in two, each with one token. After the upgrade one revoked its token, and the other's was revoked too.

**Cause.** A list of stopped tokens left out the repeats at its end. A real chain then looked just like 0.5.0's flat list, so both had to count as chains.

**Fix.** Lists keep those repeats, which tells the two apart. A flat list never takes a token that works.

**Cost.** A few more hashes in each list. A child that is given to another publisher out of a flat list outlives its maker, as it did in 0.5.0: the table holds the same whether or not the two were related.

**Tests.** `a_list_of_release_0_5_0_takes_no_token_that_works_for_another_publisher`, and for the other side `an_only_child_that_works_for_another_publisher_is_revoked_with_its_maker`.
