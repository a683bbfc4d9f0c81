/*
 * How a cache obeys a Larkspur agent. Link with liblarkspur_ffi.a. modules/README.md has the whole contract.
 * `UPDATE_HEADER=1 cargo test -p larkspur-ffi` generates this file.
 *
 * A larkspur_gate may be used by many threads at once, and across a fork. No call waits for the agent or for another
 * worker, and a process may be killed at any point in one. No call keeps a pointer that it is given.
 */

#ifndef LARKSPUR_H
#define LARKSPUR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef enum {
  // Apply HTTP's own rules.
  LARKSPUR_COPY_ALLOWED,
  // Ask the origin. If that fails, refuse.
  LARKSPUR_COPY_IN_DOUBT,
  // The same, and the copy is of no more use.
  LARKSPUR_COPY_DEAD,
} larkspur_copy;

typedef enum {
  // Another fetch replaces the copy meanwhile.
  LARKSPUR_OCCASION_REVALIDATING,
  LARKSPUR_OCCASION_FAILED,
} larkspur_occasion;

typedef enum {
  LARKSPUR_JOINT_SOUND,
  // The next slice may be of an earlier version, and must be fetched again.
  LARKSPUR_JOINT_NEXT_IS_OLDER,
  // A purge says that the file has changed since the first slice, or the cache would not have heard of one.
  LARKSPUR_JOINT_FIRST_IS_PURGED,
} larkspur_joint;

// How the next slice's validator compares with the first's.
typedef enum {
  LARKSPUR_LIKENESS_SAME,
  // The first has none, or the operator hides it because an origin's mirrors disagree on it.
  LARKSPUR_LIKENESS_UNKNOWN,
  LARKSPUR_LIKENESS_COPY_DIFFERS,
  LARKSPUR_LIKENESS_REPLY_DIFFERS,
} larkspur_likeness;

// Those of a copy's validators that may go to the origin.
typedef enum {
  LARKSPUR_USABLE_NONE,
  // Origins say 304 to any date that is not before their page's, and so also after a rollback.
  LARKSPUR_USABLE_ETAG_ONLY,
  LARKSPUR_USABLE_ANY,
} larkspur_usable;

// What a reply does to the old copy.
typedef enum {
  // The reply is the page. A refused copy goes, even if this is not stored.
  LARKSPUR_FATE_REPLACED,
  // It gets the 304's headers and a new stamp. It goes unless [`Refill::may_store`].
  LARKSPUR_FATE_RENEWED,
  // The origin has failed or refused this reader, and the copy is only in doubt. It must stay, whatever the config would do.
  LARKSPUR_FATE_SPARED,
  // The origin has failed, and the config decides.
  LARKSPUR_FATE_LEFT,
  // The 304 is not about the copy. It must neither be stored nor renew that.
  LARKSPUR_FATE_UNASKED,
} larkspur_fate;

// The best of the old copy's own validators that the request had. A reader's do not count.
typedef enum {
  LARKSPUR_SENT_NOTHING,
  LARKSPUR_SENT_DATE,
  LARKSPUR_SENT_ETAG,
} larkspur_sent;

// Where a reply came from.
typedef enum {
  LARKSPUR_SERVED_BYPASS,
  LARKSPUR_SERVED_HIT,
  // A hit that stands in for another request, which has failed.
  LARKSPUR_SERVED_ERROR_PAGE,
  LARKSPUR_SERVED_FETCHED,
  LARKSPUR_SERVED_FETCHED_AND_STORED,
  LARKSPUR_SERVED_RENEWED,
  LARKSPUR_SERVED_RENEWED_AND_STORED,
} larkspur_served;

// What one worker knows of the masters before and after its own.
typedef struct larkspur_other_masters larkspur_other_masters;

// One fetch for the cache. The reader who began it may always have its reply. A retry belongs to the same refill, and
// so keeps the first date.
typedef struct larkspur_refill larkspur_refill;

// A cache's handle on the gate's file, which it opens again if a new agent replaces it. It has no threads, so it may
// be made before a fork.
typedef struct larkspur_gate larkspur_gate;

// Bytes, with no terminator. `data` may be NULL if `length` is 0.
typedef struct {
  const char *data;
  size_t length;
} larkspur_text;

// Where a call puts the text that it returns. That has no `data` if `allocate` gave NULL.
typedef struct {
  void *context;
  void *(*allocate)(void *context, size_t size);
} larkspur_pool;

typedef struct {
  // Zero if the request is the config's to answer.
  uint16_t status;
  // Plain text, which lasts for ever.
  larkspur_text body;
} larkspur_answer;

typedef struct {
  larkspur_text host;
  larkspur_text path_and_query;
} larkspur_url;

typedef struct {
  larkspur_text name;
  larkspur_text value;
} larkspur_header;

typedef struct {
  const larkspur_header *first;
  size_t count;
} larkspur_lines;

// What a reader asks for. Zero what does not apply.
typedef struct {
  // As the reader sent it, and as the config has rewritten it. Repeats do no harm.
  const larkspur_url *urls;
  size_t url_count;
  // Stands in for those hosts if none has a publisher, as X-Forwarded-Host does. Up to 5, with commas.
  larkspur_text front_host;
  // Of an earlier reply that led to this lookup, as by X-Accel-Redirect. Its tags purge what follows.
  larkspur_lines headers;
  // The operator has named the last URL as the page's own. Other publishers' hosts may then share its copy.
  bool is_last_url_canonical;
  // The cache key would be the same with no query. A purge of the path alone then reaches this reader.
  bool ignores_query;
  // The same holds for just this query, which has no question mark. The config may supply it by default.
  larkspur_text needless_query;
} larkspur_request;

// What a cache with files keeps at the end of each one's head.
typedef struct {
  larkspur_text stamp;
  // What 304s have made of the stored headers.
  larkspur_text changes;
  // For both together.
  size_t room;
} larkspur_note;

// One reader's request. It may be copied, and needs no freeing.
typedef struct {
  uint64_t opaque[14];
} larkspur_visit;

typedef struct {
  larkspur_text path;
  // The offset of the 16 bits that give its head's length.
  uint64_t length_at;
} larkspur_file;

// What a child wants of its shield, beyond the purges.
typedef struct {
  // The shield's copy is known to be old, as when a file's slices differ.
  bool insists;
  // This cache would ask the origin in HTTP/1.0.
  bool is_http_10;
  // It cannot refuse a 304 once its config has judged that. So a copy with new headers must come whole.
  bool cannot_refuse_304;
} larkspur_wishes;

typedef struct {
  // If not, drop it and ask the origin.
  bool is_labelled;
  // The shield is sparing the origin, so the config must not retry.
  bool is_final;
  // It is a copy, and the config must see a hit.
  bool is_shared;
  // For how long the shield has held that. Make it that much older.
  double held_s;
} larkspur_shields_reply;

// Never fails. Until an agent has made the file, every copy reads as purged.
larkspur_gate *larkspur_open(larkspur_text path);

void larkspur_close(larkspur_gate *gate);

// Why the file cannot be used, for the cache's log. It is empty if it can.
larkspur_text larkspur_trouble(const larkspur_gate *gate, larkspur_pool pool);

// Tells the agent that this process takes readers, and consults the gate for all of them. Without that, its server
// counts in no receipt. Call it only after any fork, and again after as many milliseconds as it returns.
uint32_t larkspur_attend(const larkspur_gate *gate);

// Call it in place of larkspur_attend while some of this cache's readers skip the gate. Receipts wait, and the server
// fetches all its copies again.
uint32_t larkspur_report_fault(const larkspur_gate *gate, larkspur_text reason);

// This process takes no new readers. Its end says so too.
void larkspur_leave(const larkspur_gate *gate);

// For the reply header Larkspur-Edge. It is empty if no agent has run.
larkspur_text larkspur_name(const larkspur_gate *gate, larkspur_pool pool);

// Call it before any rule of the config, with the request as it was sent. It answers health checks, and refuses demands.
larkspur_answer larkspur_own_answer(const larkspur_gate *gate, larkspur_text method, const larkspur_request *request, bool has_demand);

// For the header Larkspur-Label on the refusal of a demand, which came on this descriptor. Unless it is empty, send it
// with `Larkspur-Overload: 1`, so that the child does not go past this cache to the origin.
larkspur_text larkspur_label_refusal(const larkspur_gate *gate, larkspur_text demand, int connection, larkspur_pool pool);

// Whether a request with this method is for an intake, and must never reach an origin.
bool larkspur_is_purge(larkspur_text method);

// For the header Larkspur-Sender, on such a request.
larkspur_text larkspur_sender(const larkspur_gate *gate, larkspur_text host, larkspur_text ip_address, larkspur_pool pool);

// Whether a header lists tags. No reader may get it. In its place send `Larkspur-Tags`.
bool larkspur_is_tag_header(larkspur_text name);

// Whether a reader's If-Modified-Since shows that it has this very copy, and not one that was rolled back.
bool larkspur_reader_has_date(larkspur_text since, larkspur_text last_modified, larkspur_text date);

// It points into `head`. It is empty if it is missing or torn, and that reads as purged.
larkspur_note larkspur_note_read(larkspur_text head);

// Their length goes by the room alone. It is 0 if the note does not fit.
larkspur_text larkspur_note_bytes(larkspur_note note, larkspur_pool pool);

// As larkspur_judge, for the note that was read from `head`. It clears a stamp that an earlier release got wrong.
larkspur_copy larkspur_judge_file(larkspur_visit *visit, const larkspur_gate *gate, const larkspur_request *request, larkspur_note *note, larkspur_text head);

// Whether a copy that is in doubt may be served all the same, because its publisher has chosen that. Here `head` begins
// with the stored headers. `ttl_left_s` is negative once the copy has expired.
bool larkspur_stands_in(larkspur_visit *visit,
                        const larkspur_gate *gate,
                        const larkspur_request *request,
                        larkspur_text head,
                        double ttl_left_s,
                        larkspur_occasion occasion);

// Call it for each hit, with such a `head`, so that `larkspur explain` can see the copy.
void larkspur_show(larkspur_visit *visit, const larkspur_gate *gate, const larkspur_request *request, larkspur_text head, uint16_t status);

// Adds a 304 to the `changes` of a copy. If it returns false, serve the copy to this reader and drop it.
bool larkspur_add_changes(larkspur_text *changes, larkspur_lines stored, larkspur_lines renewal, larkspur_pool pool);

// A reader gets the stored lines of which this is false, and then the changes.
bool larkspur_is_changed(larkspur_text changes, larkspur_text name);

// Takes the first line off them, if there is one.
bool larkspur_next_change(larkspur_text *changes, larkspur_header *line);

// All the Vary lines of a reply, as one.
larkspur_text larkspur_vary(larkspur_lines reply, larkspur_pool pool);

// Call it at the start of each refill, with the cache key that the page's variants share.
void larkspur_name_page(larkspur_refill *refill, larkspur_text key);

// The reply is a variant that the copy under that key can hide.
void larkspur_be_variant(larkspur_refill *refill);

// Or else it replaces that copy, and the variants which that has hidden must not come back.
void larkspur_uncover_variants(const larkspur_refill *refill, larkspur_text old_vary, larkspur_text new_vary);

// The same, for a reply that is stored under that key although no copy there was judged. `old_vary` is NULL if that copy
// has gone. `is_page_known` if the cache remembers an earlier request for the page.
void larkspur_uncover_unjudged(const larkspur_refill *refill, const larkspur_text *old_vary, larkspur_text new_vary, bool is_page_known);

// Call it for each reply whose fate is to replace the page, with a hash of that one's cache key.
void larkspur_note_keeping(uint64_t hash, bool may_store);

// If so, the page's readers have no fetch to share, and must not wait for each other.
bool larkspur_is_unkept(uint64_t hash);

// For a file that is stored in slices. Give the stamps of a download's first slice and of its next, if that has one.
larkspur_joint larkspur_check_joint(const larkspur_gate *gate, const larkspur_request *request, larkspur_text first, larkspur_text next, larkspur_likeness likeness);

// Whether a fetch that began later has stored or renewed the page. If so, leave its file in place.
bool larkspur_is_superseded(const larkspur_refill *refill, const larkspur_gate *gate, const larkspur_request *request, larkspur_file file);

// For a 304 that has renewed the stamp `old`. False if the note does not fit or cannot be written, or if another 304 has
// meanwhile brought other tags than this one. A file that no longer has this inode is left alone.
bool larkspur_rewrite_note(const larkspur_gate *gate, larkspur_file file, uint64_t inode, larkspur_text old, larkspur_note note);

// Leaves the note its room but no stamp, so that the copy reads as purged. False if that cannot be written.
bool larkspur_condemn(larkspur_file file);

// For a worker of nginx. `gate` is the path that was given to larkspur_open. The result lasts as long as the process.
larkspur_other_masters *larkspur_watch_other_masters(larkspur_text gate, uint32_t master);

// The process id of another master's worker that does not consult the gate, or 0.
uint32_t larkspur_find_unguarded_worker(larkspur_other_masters *masters);

// Call it before the origin request is sent. One thread at a time may use the result.
larkspur_refill *larkspur_refill_begin(const larkspur_gate *gate, const larkspur_request *request);

// Names the old copy, if any, and returns which of its validators may be sent. `head` holds its stored header lines.
larkspur_usable larkspur_refill_replaces(larkspur_refill *refill, const larkspur_gate *gate, const larkspur_request *request, larkspur_text stamp, larkspur_text head);

// Whether the host is only observed, so that the cache is to fetch by its own rules, and from no shield.
bool larkspur_refill_is_stock(const larkspur_refill *refill);

// Call it for each reply that is used, before the stamp is made.
larkspur_fate larkspur_refill_fate(larkspur_refill *refill, uint16_t status, larkspur_sent sent);

// Sets the stamp to store with the reply, which is valid until the next is made. If it returns false, store nothing,
// and give the reply to no reader that waits.
bool larkspur_refill_stamp(larkspur_refill *refill, larkspur_lines reply, larkspur_text *stamp);

void larkspur_refill_free(larkspur_refill *refill);

// Names the servers that the shield is to stand in for. Call it before the demand is made.
void larkspur_name_backends(larkspur_refill *refill, const larkspur_text *names, size_t count);

// The value of Larkspur-Demand, which only a shield may get. It lasts as long as the refill. The shield shares its
// copy only among requests whose cache keys have the same parts.
larkspur_text larkspur_ask_shield(larkspur_refill *refill, const larkspur_text *key, size_t parts, larkspur_wishes wishes);

// Give the descriptor of the connection that the reply came on.
larkspur_shields_reply larkspur_hear_shield(larkspur_refill *refill, larkspur_lines reply, int connection);

// Whether to drop a labelled reply all the same. Give the time for which the config would still keep it, which is
// negative if it would not.
bool larkspur_may_be_anothers(const larkspur_refill *refill, double lifetime_s);

// Call it whenever a cache that has a shield asks the origin. It forgets any earlier reply.
void larkspur_pass_over_shield(larkspur_refill *refill);

// Takes each piece of a chunked body, with its framing.
void larkspur_hear_chunks(larkspur_refill *refill, larkspur_text bytes);

// Takes the name of a trailer that the cache has parsed itself.
void larkspur_hear_trailer(larkspur_refill *refill, larkspur_text name);

// Ask once the body has ended, since a trailer may forbid it.
bool larkspur_refill_may_store(const larkspur_refill *refill);

// Whether a copy may stand in for a reply with this status.
bool larkspur_is_failure(uint16_t status);

// Whether this line of a reply shows that another Larkspur cache had a part in it.
bool larkspur_is_from_cache(larkspur_header line);

// Why the reader must get 502 in place of such a reply, unless it is a shield's. It is empty if the reply may pass.
// `sent` begins with the HTTP/1 request that the other cache got.
larkspur_text larkspur_escapes_purges(const larkspur_gate *gate, larkspur_text sent, const larkspur_request *reader);

// Call it once for each request, after that has arrived.
larkspur_visit larkspur_arrive(void);

// Call it before the cache key is made.
void larkspur_name_host(larkspur_visit *visit, const larkspur_gate *gate, const larkspur_request *request);

// Whether the host is only observed, so that neither the cache key nor the reply is to be altered. Each copy must still
// be judged, and each reply stamped.
bool larkspur_is_stock(larkspur_visit *visit);

// Call it once for each such hit.
void larkspur_count_hit(larkspur_visit *visit, const larkspur_gate *gate, const larkspur_request *request, larkspur_text stamp);

// Call it before every use of a copy. A missing or malformed stamp reads as purged.
larkspur_copy larkspur_judge(larkspur_visit *visit, const larkspur_gate *gate, const larkspur_request *request, larkspur_text stamp);

// Whether a reader whose copy is refused is to wait for another's fetch. All its waits together get the limit.
bool larkspur_begins_wait(larkspur_visit *visit, uint64_t limit_ms);

// When to look again whether that fetch has ended. It is 0 once the time is up.
uint64_t larkspur_pause_ms(larkspur_visit *visit, uint64_t limit_ms);

// This cache's member of Cache-Status (RFC 9211).
larkspur_text larkspur_cache_status(larkspur_visit *visit, larkspur_served served, larkspur_pool pool);

// If so, a purge that is passed to an intake must also go through the cache's own rules.
bool larkspur_observes_any(const larkspur_gate *gate);

// The value of `Fastly-Key` in a purge that goes through the cache's own rules.
larkspur_text larkspur_withheld_token(void);

// Whether a purge's sender may give its token in this header.
bool larkspur_is_token_header(larkspur_text name);

// The value of `Larkspur-Tags`.
larkspur_text larkspur_tags_mark(bool has_removed);

#endif  /* LARKSPUR_H */
