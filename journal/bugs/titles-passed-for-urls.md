# A title was read as part of its URL, and a list of tags as a pattern

**Found by** a model tester of earlier fixes to readings.

| How it showed | Cause | Fix |
|---|---|---|
| In a sheet with no heading, `/hotels/ritz;Ritz 5*` purged all of `/hotels` | A row is also read as one URL, and that one was a wildcard | A star after a blank gets an error that asks for a heading |
| `https://news.example;Home` got the file a 403 | The title was joined to the host | Nothing is joined to a URL with no path |
| The tags `post-1,url:/blog/` got 400 | The last passed for the start of a tag | A page that matches several names in a row has the first, so a list may end as it likes |

`a | b` still gets 400. To Varnish, ` b` matches every tag that begins with `b`, which no key can express.

**Cost.** A sheet with no heading is refused if a title has a star.

**A wrong turn.** At first, a semicolon before a quoted cell was taken to prove the delimiter. A model tester then had `/img;w=100/a.jpg` cut short by another line's quote, so that rule is gone.

**Tests.** `a_title_becomes_neither_a_wildcard_nor_part_of_a_host` and `a_request_that_can_be_read_in_two_ways_purges_both_or_is_refused`.
