/* One request's use of one cache, from the lookup to the end of its fetch. */
#ifndef LARKSPUR_READER_H
#define LARKSPUR_READER_H

#include "cache_file.h"
#include "headers.h"

typedef struct {
    ngx_http_upstream_t *upstream;
    ngx_http_cache_t *cache;
    /* The upstream module's own callbacks. */
    ngx_int_t (*create_request)(ngx_http_request_t *);
    ngx_int_t (*reinit_request)(ngx_http_request_t *);
    ngx_int_t (*process_header)(ngx_http_request_t *);
    ngx_int_t (*input_filter_init)(void *);
    void (*finalize_request)(ngx_http_request_t *, ngx_int_t);
    larkspur_request request;
    larkspur_visit visit;
    /* Of the copy that was found. */
    larkspur_note note;
    larkspur_joint joint;
    larkspur_copy copy;
    bool is_judged, is_refused;
    /* It is served although it is in doubt. */
    bool is_stale;
    /* The connection's log level while it is muted, and otherwise 0. */
    ngx_uint_t log_level;
    /* Made at its first wait for another's fetch. The lock's time tells that fetch from the next. */
    ngx_event_t *timer;
    ngx_msec_t lock_time;
    /* NULL unless it has gone to the origin. */
    struct fetch *fetch;
} reader_t;

/* What nginx has read of a copy's or a reply's lifetime. */
typedef struct {
    time_t valid_sec, updating_sec, error_sec;
} lifetime_t;

typedef struct fetch {
    larkspur_refill *refill;
    /* Whether there is a copy to renew or replace, and which of its validators may be sent. */
    bool has_copy;
    larkspur_usable usable;
    larkspur_sent sent;
    /* Of the reply. The stamp is empty until it is needed. */
    larkspur_fate fate;
    larkspur_text stamp;
    bool may_store;
    /* NULL unless the present try is at a shield. */
    struct detour *detour;
    /* The reply is a shield's copy, which that had held for so long. */
    bool is_shared;
    time_t held_s;
    /* Whether nginx meant to store the reply, before it had seen it. */
    bool is_for_cache;
    /* The reply is being written to a file, and whether that has a note. Only then may it be put in place. */
    bool is_storing, has_note;
    /* The upstream module's own parser of a chunked body. */
    ngx_event_pipe_input_filter_pt filter_chunks;
    /* The headers of a 304 that renews the copy. */
    ngx_list_t *renewal;
    lifetime_t renewed_lifetime;
} fetch_t;

/* NULL unless the request's present upstream has a cache. */
static inline reader_t *reader_of(ngx_http_request_t *r) {
    reader_t *reader = ngx_http_get_module_ctx(r, ngx_http_larkspur_module);
    return reader && reader->upstream == r->upstream ? reader : NULL;
}

/* Whether the reader's host is only observed, so that the reply is to be as nginx alone would make it. */
static inline bool is_stock(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (reader)
        return larkspur_is_stock(&reader->visit);
    larkspur_visit visit = larkspur_arrive();
    larkspur_url url = {text(sent_host_of(r)), text(r->unparsed_uri)};
    larkspur_text front_host = value_of(first_line(&r->headers_in.headers, "X-Forwarded-Host"));
    larkspur_name_host(&visit, gate_of(r), &(larkspur_request){.urls = &url, .url_count = 1, .front_host = front_host});
    return larkspur_is_stock(&visit);
}

/* nginx takes any lifetime that is left in `c` for one that the next reply has named, and so would store that reply. */
static inline lifetime_t take_lifetime(ngx_http_cache_t *c) {
    lifetime_t lifetime = {c->valid_sec, c->updating_sec, c->error_sec};
    c->valid_sec = c->updating_sec = c->error_sec = 0;
    return lifetime;
}

/* Gives the request a copy of its upstream's settings, which it may change. */
static inline ngx_int_t copy_settings(ngx_http_request_t *r) {
    ngx_http_upstream_conf_t *conf = ngx_palloc(r->pool, sizeof *conf);
    if (!conf)
        return NGX_ERROR;
    *conf = *r->upstream->conf;
    r->upstream->conf = conf;
    return NGX_OK;
}

static inline uint64_t page_hash(const ngx_http_cache_t *c) {
    uint64_t hash;
    return *(uint64_t *)memcpy(&hash, c->main, sizeof hash);
}

/* lookup.c */

/* Wraps the callbacks of the request's upstream. Call it just before the lookup. */
ngx_int_t ngx_larkspur_guard(ngx_http_request_t *r);
/* Reads the note of the copy that was found, and asks the gate. */
void ngx_larkspur_judge(ngx_http_request_t *r, reader_t *reader);
bool ngx_larkspur_stands_in(ngx_http_request_t *r, reader_t *reader, larkspur_occasion occasion);
void ngx_larkspur_unmute(ngx_http_request_t *r, reader_t *reader);

/* slices.c */

/* A copy that was found, or else a reply that has just come. */
typedef struct {
    bool is_stored;
    larkspur_text stamp;
    ngx_str_t etag;
    time_t last_modified;
} slice_t;

/* Keeps what makes a subrequest a slice, which a redirect clears. */
ngx_int_t ngx_larkspur_note_slice(ngx_http_request_t *r);
/* Empty unless the request is for a slice. */
larkspur_text ngx_larkspur_slice_range(ngx_http_request_t *r);
/* Whether the last download of this file was abandoned. A shield may then hold slices of both versions. */
bool ngx_larkspur_has_file_changed(ngx_http_request_t *r);
/* Sound for any request but a later slice of a download. */
larkspur_joint ngx_larkspur_check_joint(ngx_http_request_t *r, slice_t next);
ngx_int_t ngx_larkspur_abandon_download(ngx_http_request_t *r);

/* lock.c */

/* Call it once the key is made. */
ngx_int_t ngx_larkspur_lift_needless_lock(ngx_http_request_t *r);
/* For a reader whose copy is refused. If true, the request will look again when another's fetch has ended. */
bool ngx_larkspur_wait_for_fetch(ngx_http_request_t *r, reader_t *reader);
/* For one that gets its copy meanwhile. It begins a fetch unless there is one. */
ngx_int_t ngx_larkspur_update_in_background(ngx_http_request_t *r);

/* resolver.c */

/* Call it while the request is made, if the copy may stand in for a failure. */
ngx_int_t ngx_larkspur_watch_resolver(ngx_http_request_t *r);

/* fetch.c */

ngx_int_t ngx_larkspur_create_request(ngx_http_request_t *r);
/* Takes the headers that an origin or a shield has just sent, and returns what process_header should. */
ngx_int_t ngx_larkspur_take_reply(ngx_http_request_t *r, reader_t *reader);
/* Whether the reply's headers and the config let it be stored. nginx itself decides only after it has sent them. */
bool ngx_larkspur_would_store(ngx_http_request_t *r);
bool ngx_larkspur_is_intercepted(ngx_http_request_t *r);
/* Call it before nginx goes on to another server, or to the copy. */
void ngx_larkspur_forget_reply(reader_t *reader);
ngx_int_t ngx_larkspur_input_filter_init(void *request);
void ngx_larkspur_finalize_request(ngx_http_request_t *r, ngx_int_t outcome);
/* Whether a fetch that began after this one has already stored or renewed the page. */
bool ngx_larkspur_is_superseded(ngx_http_request_t *r, const reader_t *reader);

/* renewal.c. Call these when the stored headers have been parsed. */

/* Applies what earlier 304s changed. */
ngx_int_t ngx_larkspur_apply_changes(ngx_http_request_t *r, const reader_t *reader);
/* Applies this fetch's 304 too, and stores that with the new stamp. */
ngx_int_t ngx_larkspur_renew(ngx_http_request_t *r, reader_t *reader);

#endif
