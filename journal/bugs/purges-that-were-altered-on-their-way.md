# Purges that were altered on their way missed, or purged everything

**Found by** model testers of 0.5.0, as leads with no script. New tests then showed each one.

| Seen | Cause | Fix |
|---|---|---|
| `BAN /` with `xkey: a` and `Connection: xkey` purged everything, at the built-in edge and Varnish | Both dropped the listed header | A relay keeps such headers |
| `PURGE /a?x=1&#038;y=2` missed at the built-in edge and Traffic Server, and through npm's `fastly` | Each cuts the target at `#` | The intake purges every query after a final `&`, and refuses a path that ends in one |
| npm's `fastly` missed the tag `App\Post` | Node turns backslashes into slashes | A tag in the path is purged both ways |
| PyPI's `fastly` missed `/50%/a%20b` | One bare `%` has every `%` escaped | The URL is also purged as it was given |
| `/api/books/`, `.*,product` and `_17,` passed as whole tags | Few kinds of part were known | They get 400 |
| `post(1)` purged `post1` | It was read only as a pattern | It is read both ways, and by `PURGEKEYS` as a list |
| `ab` missed `X-LiteSpeed-Tag: public:ab`, and `pageId_8` missed `TYPO3-Pid: 7, 8` | Neither header was read as its own cache reads it | Both are |
| A URL beside a curly quote missed | Only straight quotes were trimmed | It is read both ways |
| The command missed a URL that ends in a no-break space, has `, ` or has `;` in a CSV with quotes | It trimmed and split cells | It sends the text as it was written too |
| An unlisted `www.` twin stayed old in Varnish, nginx and Traffic Server | Its copies had no publisher | A request with no owner gets the keys of its twin's URL |

**Cost.** The further readings cost needless fetches. A target whose path really ends in `&` must write `%26`.
Edges do not know of `www_alias`, so every publisher's purges reach its unlisted twin, whose `/readyz` is now the site's.

**Not fixed.** Both SDKs cut a tag at `#` before they send it. A purge of `c#1` and one of `c` are then the same bytes, so no intake can tell them apart.
`test_a_tag_in_the_path_keeps_its_number_sign` shows it. A tag that has both slashes and backslashes still misses through npm.

**Tests.** `test_a_purge_sent_to_the_site_loses_no_header_or_query_on_its_way`, `test_a_purge_reaches_a_www_twin_that_no_publisher_lists`,
`a_target_that_was_cut_inside_an_html_escape_…`, `a_request_that_can_be_read_in_two_ways_…`, `each_of_a_frameworks_tags_…`,
`a_url_is_sent_whole_…`, and new cases of `test_url` and `test_tag` in `tests/clients`.
