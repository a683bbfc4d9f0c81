# CloudFront's invalidations

**Problem.** boto3, the AWS CLI, the JavaScript SDK and Wagtail all got 404. Unlike Fastly's and Cloudflare's, this API remembers: it shows a batch again, lists batches, and knows a repeated `CallerReference`.
The shapes and codes are from botocore 1.45's model, and the rules for repeats and tags from AWS's reference. I had no account to try. The model lacks `InvalidationBatchAlreadyExists`, so its status of 409 is a guess.

## Where an invalidation is kept

| Way | Why not |
|---|---|
| A table of references in each intake | A retry goes to another intake, and a restart forgets |
| The agreed table of publishers | Every purge would become a change that all servers hear of |
| Rebuild the batch from the purge's keys | `/img/hero*` would come back as `/img/*`, once for each host |
| **The history** | Chosen. The reference is the `reason`, and the paths follow the keys as text that searches and receipts leave out |

## A repeat

To skip a purge is the one answer that can be wrong. A witness may hold the record of a request that its intake then refused, and the client's retry has the same reference. So a repeat is recognised
only if the search is complete and the record acknowledged. In any doubt, or after 0.6 s, it is purged anew under a new ID.

The search comes before the purge, and costs a round trip to the farthest intake. With intakes in London, Frankfurt and Chicago, the median reply took 226 ms, against 106 for a native purge.
A publisher's searches take turns. So 50 clients at once nearly all waited the 0.6 s: 300 requests all got 201, in 711 ms at the median and 727 at worst. These are single runs of a dev build on a busy machine.

## Smaller choices

| Question | Choice |
|---|---|
| A path under a wildcard host | Refused, by the code that refuses it for `PURGE`. To widen would empty the publisher for every page |
| Whether `/hat` purges `/hat?a=1` | No. Larkspur caches queries apart, and CloudFront's guide wants them named in that case |
| The XML | `quick-xml` with serde, which expands no entity. It passed over a second batch after the first, which got a 201 and no purge, so the body is now read as a list that must have one item |
| 500,000 empty paths | They took 0.19 s to parse and refuse, so the tags are counted first |
