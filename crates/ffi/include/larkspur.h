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
 * The stamp to store with the reply: hexadecimal digits, valid until the next call on `fetch`.
 * For a 304, `renewed` points to the old copy's stamp, and `by_etag` says whether the request had an ETag.
 */
larkspur_text larkspur_fetch_stamp(larkspur_fetch *fetch, const larkspur_text *renewed, bool by_etag);

void larkspur_fetch_free(larkspur_fetch *fetch);

#endif
