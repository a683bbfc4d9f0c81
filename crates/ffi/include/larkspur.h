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
typedef struct larkspur_child larkspur_child;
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

/* How old a shield's copy is, and at what age it expires. Zeros leave that to the reply's headers. */
typedef struct {
    uint32_t age_s, lifetime_s;
} larkspur_life;

/* One reader's request. Zero what does not apply. No call keeps a pointer into it. */
typedef struct {
    /* From larkspur_now(). A child counts as having arrived no sooner than its demand was met. */
    uint64_t arrived;
    /* The URL as the reader sent it, and as the config has rewritten it. Repeats do no harm. */
    const larkspur_url *urls;
    size_t url_count;
    /* Stands in for those hosts if none has a publisher: X-Forwarded-Host, or a fragment's page's. Up to 3, with commas. */
    larkspur_text front_host;
    /* Lines of an earlier reply that led to this lookup, as by X-Accel-Redirect. Its tags purge what follows. */
    const larkspur_header *headers;
    size_t header_count;
    /* The fetch of that reply. A shield names its keys in the label, and may hide its tags. */
    const larkspur_fetch *earlier;
    /* If this cache is the reader's shield. */
    larkspur_child *child;
    /* The operator has named the last URL as the page's own. Other publishers' hosts may then share its copy. */
    bool is_last_url_canonical;
    /* For a label: the reply has the headers of this request's own fetch, and not of a hit or another reader's fetch. */
    bool has_fetched;
    /* For a label: the origin would give the child something else, such as a template or a redirect. */
    bool is_composed;
    /* For a label: an earlier lookup found a copy that the child might withhold, and that has led to this reply. */
    bool hides_copy;
    /* For a label: the reply has ESI that is left to the child. */
    bool is_template;
    /* For a label, if the config may have made the reply's headers say otherwise. */
    larkspur_life life;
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

/* For `has_fetched`. False if a 304 to anything but a trusted ETag has renewed the copy: its body is an earlier reader's. */
bool larkspur_is_fetchers_body(larkspur_text stamp);

/* Whether a header lists tags. No reader but a child may get it. In its place send `Larkspur-Tags: hidden`. */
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

/* Whether a request with this method is for an intake, and must never reach an origin. */
bool larkspur_is_purge(larkspur_text method);

#define LARKSPUR_SENDER_SIZE 96

/* For the header Larkspur-Sender, on a PURGE that is passed to an intake. Writes a C string. */
void larkspur_sender(const larkspur_gate *gate, larkspur_text host, larkspur_text ip_address,
                     char buffer[LARKSPUR_SENDER_SIZE]);

/* Fetching through a shield. docs/shields.md has the rules. */

/*
 * Has the shield keep apart all that this cache's key does. `sent` are those parts of the request that any shield goes
 * by: its URL, its host and its range, in that order. Call it before the demand is made.
 */
void larkspur_fetch_cache_key(larkspur_fetch *fetch, larkspur_text key, const larkspur_text *sent, size_t count);

/* Has the shield share its copy only among requests with the same text. Call it after the key, and before the demand. */
void larkspur_fetch_keep_apart(larkspur_fetch *fetch, larkspur_text text);

/* The same, but the shield is to give that copy to no other request. */
void larkspur_fetch_keep_alone(larkspur_fetch *fetch);

/* Stands for what the config has changed in the rules of storing. */
typedef uint64_t larkspur_rules;
enum { LARKSPUR_NO_RULES = 0, LARKSPUR_UNNAMED_RULES = 1 };
larkspur_rules larkspur_add_rule(larkspur_rules so_far, larkspur_text text, bool may_withhold);

/* Call it before the demand is made. `needs_lifetime` if this cache stores no reply that states none. */
void larkspur_fetch_rules(larkspur_fetch *fetch, larkspur_rules rules, bool needs_lifetime);

/* For Varnish. Given the text of each of a VCL's files, it tells what to keep apart by, and whether to keep alone. */
larkspur_vcl *larkspur_vcl_read(const char *const *sources, size_t count);
bool larkspur_vcl_goes_by(const larkspur_vcl *vcl, larkspur_text name);
bool larkspur_vcl_goes_by_reader(const larkspur_vcl *vcl);
larkspur_rules larkspur_vcl_rules(const larkspur_vcl *vcl);
/* Whether a reply's headers may not show an object's life, and whether each ttl that the VCL sets allows for its age. */
bool larkspur_vcl_hides_life(const larkspur_vcl *vcl);
bool larkspur_vcl_counts_age(const larkspur_vcl *vcl);
/* Whether vcl_deliver may make a reply unfit for a child to keep: for any request, and for one with this line. */
bool larkspur_vcl_tailors(const larkspur_vcl *vcl, bool has_vary);
bool larkspur_vcl_tailors_to(const larkspur_vcl *vcl, larkspur_text name, larkspur_text value);
/* Which tier is to assemble a child's ESI. Under the last, the child fetches fragments from the origin. */
typedef enum { LARKSPUR_EITHER_TIER, LARKSPUR_THE_CHILD, LARKSPUR_THE_CHILD_ALONE } larkspur_assembler;
larkspur_assembler larkspur_vcl_assembler(const larkspur_vcl *vcl);
void larkspur_vcl_free(larkspur_vcl *vcl);

/* Before the demand is made, it promises to assemble the shield's reply if the second is true once the label has come. */
void larkspur_fetch_take_esi(larkspur_fetch *fetch, larkspur_assembler assembler);
bool larkspur_fetch_is_template(const larkspur_fetch *fetch);

/* Before the demand is made, it asks the shield to leave the SSI in HTML to this cache. */
void larkspur_fetch_want_ssi(larkspur_fetch *fetch);

/* Has the shield fetch the page anew, as when a file's slices differ. Call it before the demand is made. */
void larkspur_fetch_insist(larkspur_fetch *fetch);

/* For the header Larkspur-Demand, which only a shield may get. It is valid until `fetch` is freed or given a URL. */
larkspur_text larkspur_fetch_demand(const larkspur_gate *gate, larkspur_fetch *fetch);

/* The same, once, for a request that this cache neither looks up nor stores. The shield then does neither. */
larkspur_text larkspur_fetch_demand_uncached(const larkspur_gate *gate, larkspur_fetch *fetch);

/* Give it the Larkspur-Label of the shield's reply, even if there is none. If it is false, ask the origin instead. */
bool larkspur_fetch_label(larkspur_fetch *fetch, larkspur_text label);

/* What the label says. The child's copy is to expire no later. */
larkspur_life larkspur_fetch_life(const larkspur_fetch *fetch);

/* For how many seconds the shield has held its reply. Once the config has judged it, make the copy that much older. */
double larkspur_fetch_held_s(const larkspur_fetch *fetch);

/* Whether the shield may have fetched its reply for another reader. */
bool larkspur_fetch_is_shared(const larkspur_fetch *fetch);

/* Whether the shield's reply must not be used. `is_withheld` if this cache may not store it. */
bool larkspur_fetch_may_be_anothers(const larkspur_fetch *fetch, bool is_withheld);

/* Call it for such a reply. If it is true, the demand is void: send the shield a new one. Otherwise ask the origin. */
bool larkspur_fetch_ask_again(larkspur_fetch *fetch);

/* Call it for a reply from the origin to a cache that has a shield, before giving its headers. It may be a template. */
void larkspur_fetch_pass_over(larkspur_fetch *fetch);

/* Give it the body of such a reply, in pieces, as the origin encoded it. */
void larkspur_fetch_body(larkspur_fetch *fetch, larkspur_text bytes);

typedef enum { LARKSPUR_NO_MARKUP, LARKSPUR_ESI, LARKSPUR_SSI } larkspur_markup;

/* Whether the copy may be kept. If not, its stamp reads as purged from now on. `own` is what this cache assembles in it. */
bool larkspur_fetch_end_body(larkspur_fetch *fetch, larkspur_markup own);

/* Being a shield. */

/* Call it for a request that has Larkspur-Demand, and remove that header. */
larkspur_child *larkspur_child_admit(const larkspur_gate *gate, larkspur_text demand);

/*
 * Call it before any lookup. Zero means to serve the child like any reader. A negative number means to call again
 * after that many milliseconds. Any other is the status with which to refuse, and that reply has no label.
 */
int larkspur_child_standing(const larkspur_gate *gate, const larkspur_child *child);

/* Add it to the cache key of each lookup for this child. It may be empty, and is valid as long as `child`. */
larkspur_text larkspur_child_partition(const larkspur_child *child);

/* Add each line of a request's Surrogate-Capability to the key too, unless it has this value, which is a built-in child's. */
bool larkspur_is_own_capability(larkspur_text value);

/* If so, every copy reads as purged for this child. Do not let it wait for another reader's fetch. */
bool larkspur_child_refuses_copies(const larkspur_child *child);

/* If so, no copy has this child's partition, and no fetch for it may be stored. */
bool larkspur_child_is_uncached(const larkspur_child *child);

/* ESI may be left to the child only if the first is true, and must be if the second is. */
bool larkspur_child_takes_esi(const larkspur_child *child);
bool larkspur_child_wants_esi(const larkspur_child *child, const larkspur_vcl *own);

/* The child assembles SSI in HTML, and may have credentials for the fragments that its request lacks. */
bool larkspur_child_wants_ssi(const larkspur_child *child);

/* Seconds for which to hold a child back next, so that children share revalidations while the gate is unconfirmed. */
double larkspur_gather_s(const larkspur_gate *gate, larkspur_text host);

/*
 * For the header Larkspur-Label, valid until the next call for that child. It is empty unless the demand was met. Give no
 * stamp if this cache would not store the reply, or if that is not one copy, such as a page assembled from fragments.
 * Send a child no Cache-Status, which it would store.
 */
larkspur_text larkspur_child_label(const larkspur_gate *gate, const larkspur_request *request, larkspur_text stamp);

typedef enum { LARKSPUR_SHARING_UNSTATED, LARKSPUR_SHARING_ALLOWED, LARKSPUR_SHARING_FORBIDDEN } larkspur_sharing;

/* Give it each line of a copy's headers, starting from LARKSPUR_SHARING_UNSTATED. */
larkspur_sharing larkspur_add_sharing(larkspur_sharing so_far, larkspur_text name, larkspur_text value);

/* For a reply that is composed of that copy. If it is false, set `has_fetched`, so that the child does not ask again. */
bool larkspur_may_be_personal(larkspur_sharing sharing, bool was_led_there, bool is_authorised);

/*
 * Whether the child may withhold more than this cache's `own` rules. If so, it must judge every template, and may have no copy
 * that an earlier reply has led to.
 */
bool larkspur_child_is_stricter(const larkspur_child *child, larkspur_rules own);

/*
 * For a copy whose headers the child will not see. If it is true of a fragment, fetch that with no validators,
 * and wait for no other reader's fetch.
 */
bool larkspur_child_might_withhold(const larkspur_child *child, larkspur_rules own, larkspur_text stamp);

void larkspur_child_free(larkspur_child *child);

#endif
