# A line that returned after an upgrade lost a token

**Found by** a tester of fixes. It is in no release.

**How it showed.** A publisher with two unrelated tokens was taken out under 0.5.0. After the upgrade its line returned with only the second. The push was refused, and `--force` revoked both. Adding the publisher by a request had the same flaw.

**Cause.** A list of 0.5.0 does not say who made each token, so a revocation takes all later ones that do not work. A token that the same change brought back did not count as working.

**Fix.** It counts, in a file and in a request.

**Cost.** A real child from such a list that is brought back without its `parent` outlives its maker, as it did in 0.5.0. The table holds the same whether or not the two were related.

**Test.** `a_list_of_release_0_5_0_takes_no_token_that_comes_back_in_the_same_change`.
