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

/* Bytes, with no terminator. `data` may be NULL if `length` is 0. */
typedef struct {
    const char *data;
    size_t length;
} larkspur_text;

typedef enum {
    LARKSPUR_SERVE = 0,       /* Apply HTTP's own rules. No other verdict allows a stale fallback. */
    LARKSPUR_SOFT_PURGED = 1, /* Ask the origin, with an ETag but no date. If that fails, refuse. */
    LARKSPUR_UNCONFIRMED = 2, /* The same. */
    LARKSPUR_PURGED = 3       /* Ask the origin, without validators. */
} larkspur_verdict;

typedef struct {
    larkspur_verdict verdict;
    /* The copy's fetch began after this reader arrived, so this reader may have it whatever the verdict. */
    bool is_newer;
    bool is_confirmed;
} larkspur_finding;

/* Never fails. Until an agent has made the file, every copy reads as purged. */
larkspur_gate *larkspur_open(larkspur_text path);
void larkspur_close(larkspur_gate *gate);

/* If the file cannot be used, writes why as a C string, and returns true. `size` is at least 1. */
bool larkspur_trouble(const larkspur_gate *gate, char *buffer, size_t size);

/* Writes the edge's name, for the reply header Larkspur-Edge, and returns its length. That is 0 if no agent has run. */
#define LARKSPUR_NAME_BYTES 160
size_t larkspur_name(const larkspur_gate *gate, char *buffer, size_t size);

/* Read it once for each request, after the request has arrived. */
uint64_t larkspur_now(void);

/* Call it before every use of a copy. A missing or malformed stamp reads as purged. */
larkspur_finding larkspur_check(const larkspur_gate *gate, larkspur_text host, larkspur_text stamp,
                                uint64_t arrived);

/* A Cache-Status member (RFC 9211) for a request that went to the origin after this finding. */
const char *larkspur_forward_status(larkspur_finding finding);

/* Call it before the origin request is sent. One thread at a time may use the result. */
larkspur_fetch *larkspur_fetch_begin(const larkspur_gate *gate);

/* Names a URL whose purge is to remove the copy. Give every URL before any header. */
void larkspur_fetch_url(larkspur_fetch *fetch, larkspur_text host, larkspur_text path_and_query);

/* Give it every line of the reply's headers. It picks out the tags. */
void larkspur_fetch_header(larkspur_fetch *fetch, larkspur_text name, larkspur_text value);

/*
 * The stamp to store with the reply: printable ASCII with no full stop, valid until the next call on `fetch`.
 * For a 304, `renewed` points to the old copy's stamp, and `by_etag` says whether the request had an ETag.
 */
larkspur_text larkspur_fetch_stamp(larkspur_fetch *fetch, const larkspur_text *renewed, bool by_etag);

void larkspur_fetch_free(larkspur_fetch *fetch);

#define LARKSPUR_SENDER_SIZE 64

/* For the header Larkspur-Sender, on a PURGE that is passed to an intake. Writes a C string. */
void larkspur_sender(const larkspur_gate *gate, larkspur_text host, larkspur_text ip_address,
                     char buffer[LARKSPUR_SENDER_SIZE]);

/* Fetching through a shield. docs/shields.md has the rules. */

/* For the header Larkspur-Demand, which only a shield may get. Give every URL first. It is valid as long as `fetch`. */
larkspur_text larkspur_fetch_demand(const larkspur_gate *gate, larkspur_fetch *fetch);

/* Give it the Larkspur-Label of the shield's reply, even if there is none. If it is false, ask the origin instead. */
bool larkspur_fetch_label(larkspur_fetch *fetch, larkspur_text label);

/* Being a shield. */

/* Call it for a request that has Larkspur-Demand, and remove that header. */
larkspur_child *larkspur_child_admit(const larkspur_gate *gate, larkspur_text demand);

/*
 * Call it before any lookup. Zero means to serve the child like any reader. A negative number means to call again
 * after that many milliseconds. Any other is the status with which to refuse, and that reply has no label.
 */
int larkspur_child_standing(const larkspur_gate *gate, const larkspur_child *child);

/* Seconds for which to hold a child back next, so that children share revalidations while the gate is unconfirmed. */
double larkspur_gather_s(const larkspur_gate *gate, larkspur_text host);

/* If it is false, check the copy for a child as if it had no stamp. */
bool larkspur_child_may_have(larkspur_text stamp);

/* Call it on a fetch that a child's request has begun. No shield will serve that fetch. */
void larkspur_fetch_for_child(larkspur_fetch *fetch, const larkspur_child *child);

/*
 * For the header Larkspur-Label, valid until the next call on `child`. Give no stamp if the reply is not one copy,
 * such as a page assembled from fragments. Send a child no Cache-Status, which it would store.
 */
larkspur_text larkspur_child_label(larkspur_child *child, larkspur_text stamp);

void larkspur_child_free(larkspur_child *child);

#endif
