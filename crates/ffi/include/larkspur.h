/*
 * How a cache obeys a Larkspur agent. Link with liblarkspur_ffi.a. docs/agent.md has the whole contract.
 *
 * A larkspur_gate may be used by many threads at once, and across a fork. No call waits for the agent
 * or for another worker, and a process may be killed at any point in one.
 */
#ifndef LARKSPUR_H
#define LARKSPUR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

typedef struct larkspur_gate larkspur_gate;
typedef struct larkspur_fetch larkspur_fetch;
typedef struct larkspur_vcl larkspur_vcl;

/* Bytes, with no terminator. `data` may be NULL if `length` is 0. */
typedef struct {
    const char *data;
    size_t length;
} larkspur_text;

typedef struct {
    larkspur_text host, path_and_query;
} larkspur_url;

typedef struct {
    larkspur_text name, value;
} larkspur_header;

/* One reader's request. Zero what does not apply. No call keeps a pointer into it. */
typedef struct {
    /* From larkspur_now(). */
    uint64_t arrived;
    /* The URL as the reader sent it, and as the config has rewritten it. Repeats do no harm. */
    const larkspur_url *urls;
    size_t url_count;
    /* Stands in for those hosts if none has a publisher: X-Forwarded-Host, or a fragment's page's. Up to 3, with commas. */
    larkspur_text front_host;
    /* Lines of an earlier reply that led to this lookup, as by X-Accel-Redirect. Its tags purge what follows. */
    const larkspur_header *headers;
    size_t header_count;
    /* The operator has named the last URL as the page's own. Other publishers' hosts may then share its copy. */
    bool is_last_url_canonical;
} larkspur_request;

typedef enum {
    LARKSPUR_SERVE = 0,       /* Apply HTTP's own rules. No other verdict allows a stale fallback. */
    LARKSPUR_SOFT_PURGED = 1, /* Ask the origin. If that fails, refuse. */
    LARKSPUR_UNCONFIRMED = 2, /* The same. */
    LARKSPUR_PURGED = 3       /* The same, and the copy is of no more use. */
} larkspur_verdict;

/* Those of a copy's validators that may go to the origin. */
typedef enum { LARKSPUR_NO_VALIDATOR = 0, LARKSPUR_ETAG_ONLY = 1, LARKSPUR_ANY_VALIDATOR = 2 } larkspur_validators;

typedef struct {
    larkspur_verdict verdict;
    larkspur_validators validators;
    /* The copy's fetch began after this reader arrived, so this reader may have it whatever the verdict. */
    bool is_newer;
    bool is_confirmed;
    /* No purge can reach the copy. */
    bool lacks_publisher;
    /* Its last fetch was answered by a 304, or from a shield's copy. So its headers may be from another reader's reply. */
    bool is_second_hand;
    /* It was answered from a shield's copy. */
    bool is_shared;
    /* An earlier release stamped it, so this finding holds only if larkspur_reads_alike(). */
    bool is_inherited;
    /* A check of every copy has come since its last fetch. So it is soft purged, though no purge need have named it. */
    bool is_swept;
    /* When the copy's last fetch began, as larkspur_now() counts. Zero if that is of no use to this reader. */
    uint64_t began;
} larkspur_finding;

/* Never fails. Until an agent has made the file, every copy reads as purged. */
larkspur_gate *larkspur_open(larkspur_text path);
void larkspur_close(larkspur_gate *gate);

/* If the file cannot be used, writes why as a C string, and returns true. `size` is at least 1. */
bool larkspur_trouble(const larkspur_gate *gate, char *buffer, size_t size);

/*
 * Tells the agent that this process takes readers, and consults the gate for all of them. Otherwise `fault` says why it
 * does not. Call it every LARKSPUR_ATTEND_MS, and not before a fork. A server counts in receipts only while some
 * process attends and none names a fault.
 */
#define LARKSPUR_ATTEND_MS 50
void larkspur_attend(const larkspur_gate *gate, larkspur_text fault);

/* This process takes no new readers. Its end says so too. */
void larkspur_leave(const larkspur_gate *gate);

/* Writes the edge's name, for the reply header Larkspur-Edge, and returns its length. That is 0 if no agent has run. */
#define LARKSPUR_NAME_BYTES 160
size_t larkspur_name(const larkspur_gate *gate, char *buffer, size_t size);

/* Read it once for each request, after the request has arrived. */
uint64_t larkspur_now(void);

/* Call it before every use of a copy. A missing or malformed stamp reads as purged. */
larkspur_finding larkspur_check(const larkspur_gate *gate, const larkspur_request *request, larkspur_text stamp);

/*
 * Which of a copy's validators to send. `head` holds its stored header lines, each name followed by a colon or a zero.
 * `growth` is how many bytes 304s have added to those.
 */
larkspur_validators larkspur_validators_to_send(larkspur_finding finding, larkspur_text head, ptrdiff_t growth);

/* Writes each name of two Vary lists once, and returns the length. The buffer must have room for their lengths together. */
#define LARKSPUR_VARY_ROOM(length) (2 * (length) + 2)
size_t larkspur_join_vary(larkspur_text first, larkspur_text second, char *buffer);

/* Whether a Vary list has a name that an earlier one lacks. */
bool larkspur_vary_adds(larkspur_text list, larkspur_text earlier);

typedef struct {
    /* Zero if the request is the config's to answer. */
    uint16_t status;
    /* Plain text, which lasts for ever. */
    const char *body;
} larkspur_answer;

/* Call it before any rule of the config, with the request as it was sent. It answers health checks, and refuses demands. */
larkspur_answer larkspur_own_answer(const larkspur_gate *gate, larkspur_text method, larkspur_url url,
                                    larkspur_text forwarded_host, bool has_demand);

typedef enum {
    LARKSPUR_JOINT_SOUND = 0,
    LARKSPUR_NEXT_IS_OLDER = 1,  /* Fetch the next slice again. */
    LARKSPUR_FIRST_IS_PURGED = 2 /* End the download, and drop its first slice. */
} larkspur_joint;

/* For a cache that stores a file in slices. Give the stamps of a download's first slice and of its next, if that has one. */
larkspur_joint larkspur_check_joint(const larkspur_gate *gate, const larkspur_request *request, larkspur_text first,
                                    larkspur_text next, bool have_same_validator);

/* Whether a reader's If-Modified-Since shows that it has this very copy, and not one that was rolled back. */
bool larkspur_reader_has_date(larkspur_text since, larkspur_text last_modified, larkspur_text date);

/* Whether a header lists tags. No reader may get it. In its place send `Larkspur-Tags: hidden`. */
bool larkspur_is_tag_header(larkspur_text name);

/* A Cache-Status member (RFC 9211) for a hit, and for a request that went to the origin after this finding. */
const char *larkspur_hit_status(larkspur_finding finding);
const char *larkspur_forward_status(larkspur_finding finding);

/*
 * Call it before the origin request is sent, and only then choose validators, by a new check of the old copy.
 * One thread at a time may use the result.
 */
larkspur_fetch *larkspur_fetch_begin(const larkspur_gate *gate, const larkspur_request *request);

/* Names a further URL whose purge is to remove the copy, whoever reads it. It voids any demand made before. */
void larkspur_fetch_url(larkspur_fetch *fetch, larkspur_text host, larkspur_text path_and_query);

/* Names the old copy, if any, before a demand. Up to 16 other publishers whose readers shared that can share the new. */
void larkspur_fetch_replaces(larkspur_fetch *fetch, larkspur_text stamp);

/*
 * For a cache that cannot list a page's variants. Call the first for every fetch, with the key that they share. The second
 * says that another copy can hide the new one, and the third that the old copy may have hidden some. If that was purged,
 * those which are older read as purged too.
 */
void larkspur_fetch_name_page(larkspur_fetch *fetch, larkspur_text cache_key);
void larkspur_fetch_be_variant(larkspur_fetch *fetch);
void larkspur_fetch_drop_variants(const larkspur_fetch *fetch);

/* Give it every line of the reply's headers. It picks out the tags, and judges the validators. */
void larkspur_fetch_header(larkspur_fetch *fetch, larkspur_text name, larkspur_text value);

/* Ask after the stamp has been made. If it is false, store nothing, and give the reply to no reader that waits. */
bool larkspur_fetch_may_store(const larkspur_fetch *fetch);

/*
 * The stamp to store with the reply: printable ASCII with no full stop, valid until the next call on `fetch`.
 * For a 304, `renewed` points to the old copy's stamp, and `by_etag` says whether the request had an ETag.
 * To make another, as after a retry, give all the headers again.
 */
larkspur_text larkspur_fetch_stamp(larkspur_fetch *fetch, const larkspur_text *renewed, bool by_etag);

void larkspur_fetch_free(larkspur_fetch *fetch);

/* Whether a reply with this status says nothing of the page, and so is no reason to drop a copy. */
bool larkspur_is_passing_failure(unsigned status);

/* Whether a request with this method is for an intake, and must never reach an origin. */
bool larkspur_is_purge(larkspur_text method);

#define LARKSPUR_SENDER_SIZE 96

/* For the header Larkspur-Sender, on a PURGE that is passed to an intake. Writes a C string. */
void larkspur_sender(const larkspur_gate *gate, larkspur_text host, larkspur_text ip_address,
                     char buffer[LARKSPUR_SENDER_SIZE]);

/* For a cache that keeps each copy in a file, with the headers as they first came. */

typedef struct {
    const larkspur_header *first;
    size_t count;
} larkspur_lines;

/*
 * How a copy differs from its `stored` headers after the `earlier` changes and this 304. It writes as much of that as fits,
 * and returns the whole length.
 */
size_t larkspur_changes_after(larkspur_lines stored, larkspur_text earlier, larkspur_lines renewal, char *buffer, size_t size);

/* If so, drop the copy. It may no longer be for all of its readers. */
bool larkspur_has_new_vary(larkspur_lines stored, larkspur_lines renewal);

/* A reader gets the stored lines of which the first is false, and then those that the second takes off `changes`. */
bool larkspur_is_changed(larkspur_text changes, larkspur_text name);
bool larkspur_next_change(larkspur_text *changes, larkspur_header *line);

/* It lies at the end of a file's head, and takes its `room` and LARKSPUR_FOOTER_BYTES. */
typedef struct {
    larkspur_text stamp, changes;
    /* For both together. At most 65,535. */
    size_t room;
} larkspur_note;
#define LARKSPUR_FOOTER_BYTES 16

/* It points into `head`. It is empty if it is missing or torn, and that reads as purged. */
larkspur_note larkspur_note_read(larkspur_text head);

/* Whether this release would have stored the copy with this head, and under no tag that the stamp in its note lacks. */
bool larkspur_reads_alike(const larkspur_gate *gate, larkspur_text head);
void larkspur_note_write(larkspur_note note, char *buffer);

/* Fetching through a shield. docs/shields.md has the rules. */

/* For Varnish. Given the text of each of a VCL's files, it tells what vcl_backend_response reads of a request. */
larkspur_vcl *larkspur_vcl_read(const char *const *sources, size_t count);
/* If so, keep requests apart by that header. */
bool larkspur_vcl_goes_by(const larkspur_vcl *vcl, larkspur_text name);
/* If so, ask no shield. */
bool larkspur_vcl_goes_by_reader(const larkspur_vcl *vcl);
/* If so, a miss cannot be turned into a hit, and must get no stored headers. */
bool larkspur_vcl_remembers_misses(const larkspur_vcl *vcl);
void larkspur_vcl_free(larkspur_vcl *vcl);

/* Has the shield share its copy only among requests with the same texts. Give it the cache key, before the demand. */
void larkspur_fetch_keep_apart(larkspur_fetch *fetch, larkspur_text text);

/* Has the shield fetch the page anew, as when a file's slices differ. Call it before the demand is made. */
void larkspur_fetch_insist(larkspur_fetch *fetch);

/*
 * For a cache that cannot refuse a 304 once its config has judged it. The shield's copy then comes whole, unless the
 * config has accepted its headers before. Call it before the demand is made.
 */
void larkspur_fetch_limit_304(larkspur_fetch *fetch);

/* Has the shield ask the origin in HTTP/1.0, as this cache would. Call it before the demand is made. */
void larkspur_fetch_use_http_10(larkspur_fetch *fetch);

/* For the header Larkspur-Demand, which only a shield may get. It is valid until `fetch` is freed or given a URL. */
larkspur_text larkspur_fetch_demand(larkspur_fetch *fetch);

/* Give it the Larkspur-Label of the shield's reply, even if there is none. If it is false, ask the origin instead. */
bool larkspur_fetch_label(larkspur_fetch *fetch, larkspur_text label);

/* Whether the reply is a copy that the shield had. If not, the origin has made it for this very request. */
bool larkspur_fetch_is_shared(const larkspur_fetch *fetch);

/* For how many seconds the shield has held that copy. Once the config has judged it, make it that much older. */
double larkspur_fetch_held_s(const larkspur_fetch *fetch);

/*
 * Whether to discard the shield's reply and ask the origin. Call it after giving the headers as the config has left them,
 * and before the stamp. `is_withheld` if the config would not store the reply.
 */
bool larkspur_fetch_may_be_anothers(const larkspur_fetch *fetch, bool is_withheld);

/* Call it when a cache that has a shield asks the origin. It forgets any earlier reply. */
void larkspur_fetch_pass_over(larkspur_fetch *fetch);

#endif
