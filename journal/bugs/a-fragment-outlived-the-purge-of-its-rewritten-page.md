# In nginx, a fragment outlived the purge of its rewritten page

**Found by** a model tester of clients. After `rewrite ^/$ /home` and a purge of `/home`, readers of `/` got the old fragment.

**Cause.** A subrequest answered only to the URL that its page's reader had sent.

**Fix.** It answers to every URL that its page has had.

**Cost.** A few more keys for each fragment of a rewritten page.

**Test.** `test_a_purge_of_a_rewritten_page_reaches_its_fragments`.
