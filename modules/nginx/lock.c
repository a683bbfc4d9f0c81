/*
 * Extends proxy_cache_lock to copies that the gate refuses. nginx itself takes that lock only where it has no file.
 * It also lifts the lock from pages that the module does not let this cache keep.
 */

#include "reader.h"

/* A reader may have the reply of any fetch that began after it came. So only a failure makes the second not enough. */
#define MOST_FETCHES_AWAITED 2
/* Another worker may hold the lock, and cannot wake this one. So it looks after a quarter of its wait so far. */
#define LEAST_POLL_MS 2
#define MOST_POLL_MS 500

/* Each further reply that may not be kept begins that time anew. */
#define UNKEPT_FOR_S 120
#define UNKEPT_SLOTS 4096

/* Each worker has its own. A page that loses its slot only takes the lock once more. */
typedef struct {
    u_char key[NGX_HTTP_CACHE_KEY_LEN];
    time_t until;
} unkept_t;

typedef struct wait {
    ngx_event_t timer;
    ngx_msec_t began;
    /* Tells the fetch that it waits for from the next. */
    ngx_msec_t lock_time;
    ngx_uint_t fetches;
} wait_t;

static unkept_t *slot_of(const ngx_http_cache_t *c) {
    static unkept_t slots[UNKEPT_SLOTS];
    return &slots[(c->main[0] << 8 | c->main[1]) % UNKEPT_SLOTS];
}

static bool is_unkept(const ngx_http_cache_t *c) {
    return ngx_time() < slot_of(c)->until && !ngx_memcmp(slot_of(c)->key, c->main, sizeof c->main);
}

void ngx_larkspur_note_keeping(const ngx_http_cache_t *c, bool may_keep) {
    if (may_keep && !is_unkept(c))
        return;
    ngx_memcpy(slot_of(c)->key, c->main, sizeof c->main);
    slot_of(c)->until = may_keep ? 0 : ngx_time() + UNKEPT_FOR_S;
}

ngx_int_t ngx_larkspur_lift_needless_lock(ngx_http_request_t *r) {
    if (!r->upstream->conf->cache_lock || !is_unkept(r->cache))
        return NGX_OK;
    if (copy_settings(r) != NGX_OK)
        return NGX_ERROR;
    r->upstream->conf->cache_lock = 0;
    return NGX_OK;
}

static bool is_locked(const ngx_http_file_cache_node_t *node) {
    return node->updating && (ngx_msec_int_t)(node->lock_time - ngx_current_msec) > 0;
}

static bool has_time(const wait_t *wait, const ngx_http_cache_t *c) {
    return ngx_current_msec - wait->began < c->lock_timeout;
}

static void look_again(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_cache_t *c = r->cache;
    ngx_pool_run_cleanup_file(r->pool, c->file.fd);
    c->file.fd = NGX_INVALID_FILE;
    c->body_start = MAX_BODY_START;
    c->stale_updating = c->stale_error = 0;
    take_lifetime(c);
    r->cached = 0;
    r->upstream->buffer = (ngx_buf_t){0};
    r->upstream->cache_status = NGX_HTTP_CACHE_MISS;
    reader->is_judged = reader->is_refused = false;
    ngx_http_upstream_init(r);
}

static void poll_lock(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    wait_t *wait = reader->wait;
    ngx_http_cache_t *c = r->cache;
    ngx_larkspur_unmute(r, reader);
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    bool is_same_fetch = is_locked(c->node) && c->node->lock_time == wait->lock_time;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
    if (wait->timer.timer_set)
        ngx_del_timer(&wait->timer);
    if (is_same_fetch && has_time(wait, c))
        ngx_add_timer(&wait->timer, ngx_min(LEAST_POLL_MS + (ngx_current_msec - wait->began) / 4, MOST_POLL_MS));
    else
        look_again(r, reader);
}

static void wake(ngx_event_t *timer) {
    ngx_http_request_t *r = timer->data;
    ngx_connection_t *connection = r->connection;
    ngx_http_set_log_request(connection->log, r);
    /* nginx replaces this handler if it ends the request meanwhile. */
    r->write_event_handler(r);
    ngx_http_run_posted_requests(connection);
}

static void end_wait(void *untyped) {
    wait_t *wait = untyped;
    if (wait->timer.timer_set)
        ngx_del_timer(&wait->timer);
}

static wait_t *begin_wait(ngx_http_request_t *r) {
    wait_t *wait = ngx_palloc(r->pool, sizeof *wait);
    if (!wait || at_end(r->pool, end_wait, wait) != NGX_OK)
        return NULL;
    *wait = (wait_t){.timer = {.handler = wake, .data = r, .log = r->connection->log}, .began = ngx_current_msec};
    return wait;
}

bool ngx_larkspur_wait_for_fetch(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_cache_t *c = r->cache;
    if (!c->lock)
        return false;
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    if (c->updating || !is_locked(c->node)) {
        c->node->updating = c->updating = 1;
        c->node->lock_time = c->lock_time = ngx_current_msec + c->lock_age;
    }
    ngx_msec_t lock_time = c->node->lock_time;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
    if (c->updating || (!reader->wait && !(reader->wait = begin_wait(r))))
        return false;
    wait_t *wait = reader->wait;
    if (wait->fetches++ == MOST_FETCHES_AWAITED || !has_time(wait, c))
        return false;
    wait->lock_time = lock_time;
    r->write_event_handler = poll_lock;
    ngx_add_timer(&wait->timer, LEAST_POLL_MS);
    return true;
}
