# Varnish ended a broken-off body as if whole, if it unzipped it or ignored a range

**Found by** following the lead "one gzip read at Varnish had an unknown body". That read was not kept, so it may have had another cause.

**Seen.** An origin broke off a fifth of its bodies, plain and compressed, amid purges. Of about 5,400 reads through the module, 28 got a 200 with an empty or cut body, all in HTTP/1.0.
Varnish without the module gave one. With a pause in `vcl_deliver`, HTTP/1.1 readers got a last chunk too.

**Cause.** [The filter for broken bodies](varnish-ended-a-broken-body-as-if-whole.md) left out any reply with `Content-Length`, but Varnish drops that when it unzips.
It also left out any request with `Range`, but Varnish answers an open range of a body of unknown length with all of it.

**Fix.** Both get the filter. None of 10,779 reads was then wrong.

**Cost.** While such a body is arriving, a request with `If-Range` gets all of it.

**Test.** `test_nor_does_one_that_is_unzipped_for_its_reader_or_whose_range_is_ignored`.
