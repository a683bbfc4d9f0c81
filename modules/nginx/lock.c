/*
 * Extends proxy_cache_lock to copies that the gate refuses. nginx itself takes that lock only where it has no file.
 * It also lifts the lock from pages that the module does not let this cache keep.
 */

#include "reader.h"

ngx_int_t ngx_larkspur_lift_needless_lock(ngx_http_request_t *r) {
    if (!r->upstream->conf->cache_lock || !larkspur_is_unkept(page_hash(r->cache)))
        return NGX_OK;
    if (copy_settings(r) != NGX_OK)
        return NGX_ERROR;
    r->upstream->conf->cache_lock = 0;
    return NGX_OK;
}

static bool is_locked(const ngx_http_file_cache_node_t *node) {
    return node->updating && (ngx_msec_int_t)(node->lock_time - ngx_current_msec) > 0;
}

static void stop(void *timer) {
    if (((ngx_event_t *)timer)->timer_set)
        ngx_del_timer(timer);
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
    reader->copy = LARKSPUR_COPY_ALLOWED;
    ngx_http_upstream_init(r);
}

static void poll_lock(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    ngx_http_cache_t *c = r->cache;
    ngx_larkspur_unmute(r, reader);
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    bool is_same_fetch = is_locked(c->node) && c->node->lock_time == reader->lock_time;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
    ngx_msec_t pause = is_same_fetch ? larkspur_pause_ms(&reader->visit, c->lock_timeout) : 0;
    stop(reader->timer);
    if (pause)
        ngx_add_timer(reader->timer, pause);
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

static ngx_event_t *make_timer(ngx_http_request_t *r) {
    ngx_event_t *timer = ngx_palloc(r->pool, sizeof *timer);
    if (!timer || at_end(r->pool, stop, timer) != NGX_OK)
        return NULL;
    *timer = (ngx_event_t){.handler = wake, .data = r, .log = r->connection->log};
    return timer;
}

/* Sets c->updating unless another request has the lock. It returns the lock's time. */
static ngx_msec_t try_lock(ngx_http_cache_t *c) {
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    if (c->updating || !is_locked(c->node)) {
        c->node->updating = c->updating = 1;
        c->node->lock_time = c->lock_time = ngx_current_msec + c->lock_age;
    }
    ngx_msec_t lock_time = c->node->lock_time;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
    return lock_time;
}

ngx_int_t ngx_larkspur_update_in_background(ngx_http_request_t *r) {
    ngx_http_cache_t *c = r->cache;
    try_lock(c);
    if (!c->updating || c->background)
        return NGX_OK;
    c->background = r->main->preserve_body = 1;
    ngx_http_request_t *update;
    if (ngx_http_subrequest(r, &r->uri, &r->args, &update, NULL, NGX_HTTP_SUBREQUEST_CLONE | NGX_HTTP_SUBREQUEST_BACKGROUND) != NGX_OK)
        return NGX_ERROR;
    update->header_only = 1;
    return NGX_OK;
}

bool ngx_larkspur_wait_for_fetch(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_cache_t *c = r->cache;
    if (!c->lock || r->background)
        return false;
    reader->lock_time = try_lock(c);
    if (c->updating || !larkspur_begins_wait(&reader->visit, c->lock_timeout) || (!reader->timer && !(reader->timer = make_timer(r))))
        return false;
    r->write_event_handler = poll_lock;
    ngx_add_timer(reader->timer, larkspur_pause_ms(&reader->visit, c->lock_timeout));
    return true;
}
