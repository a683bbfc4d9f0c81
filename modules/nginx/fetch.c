/* A request to the origin or a shield: what it may ask, and whether its reply is stored. */

#include "headers.h"
#include "no_cache.h"
#include "shield.h"

#define TROUBLE_LOG_INTERVAL_S 10

/* Asking ------------------------------------------------------------------ */

static void log_trouble(ngx_http_request_t *r) {
    static time_t next_look;
    char trouble[256];
    if (ngx_time() >= next_look && larkspur_trouble(gate_of(r), trouble, sizeof trouble)) {
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "larkspur: %s", trouble);
        next_look = ngx_time() + TROUBLE_LOG_INTERVAL_S;
    }
}

/* Makes the request with only the validators that the gate allows. */
static ngx_int_t ask_about_copy(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_cache_t *c = r->cache;
    if (copy_settings(r) != NGX_OK)
        return NGX_ERROR;
    ngx_http_upstream_conf_t *conf = u->conf;
    larkspur_finding earlier = reader->finding;
    ngx_larkspur_judge(r, reader);
    larkspur_fetch_replaces(reader->fetch->call, reader->note.stamp);
    ngx_str_t head = {ngx_min(c->body_start, (size_t)(c->buf->last - c->buf->pos)), c->buf->pos};
    larkspur_validators validators = larkspur_validators_to_send(reader->finding, text(head), 0);
    if (reader->is_refused && reader->finding.verdict == LARKSPUR_SERVE)
        reader->finding = earlier;
    if (reader->finding.verdict != LARKSPUR_SERVE) {
        conf->cache_use_stale = 0;
        conf->cache_revalidate = 1;
        c->stale_error = 0;
        take_lifetime(c);
        u->cache_status = reader->finding.verdict == LARKSPUR_PURGED ? NGX_HTTP_CACHE_MISS : NGX_HTTP_CACHE_EXPIRED;
    }
    /* nginx sends validators through these variables. A variable that is already "not found" is not worked out. */
    ngx_http_variable_value_t *etag = &r->variables[main_conf_of(r)->etag_index];
    ngx_http_variable_value_t *date = &r->variables[main_conf_of(r)->last_modified_index];
    *etag = (ngx_http_variable_value_t){.not_found = validators == LARKSPUR_NO_VALIDATOR};
    *date = (ngx_http_variable_value_t){.not_found = validators != LARKSPUR_ANY_VALIDATOR};
    ngx_int_t outcome = reader->create_request(r);
    reader->fetch->has_etag = etag->valid;
    /* A config can send the reader's validators in their place. A 304 to those says nothing of the copy. */
    conf->cache_revalidate = etag->valid || date->valid;
    *etag = *date = (ngx_http_variable_value_t){0};
    return outcome;
}

/* Gives the file back to nginx, which deletes it unless it has been put in place. */
static void stop_storing(reader_t *reader) {
    if (reader->fetch->is_storing)
        reader->cache->updated = 0;
    reader->fetch->is_storing = false;
}

static void end_fetch(void *untyped) {
    reader_t *reader = untyped;
    /* If a filter has redirected the request, finalize_request did not find the reader, nor nginx the cache. */
    stop_storing(reader);
    ngx_http_file_cache_free(reader->cache, reader->upstream->pipe->temp_file);
    larkspur_fetch_free(reader->fetch->call);
}

ngx_int_t ngx_larkspur_create_request(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (!reader)
        return NGX_ERROR;
    ngx_larkspur_unmute(r, reader);
    log_trouble(r);
    fetch_t *fetch = ngx_pcalloc(r->pool, sizeof *fetch);
    if (!fetch || at_end(r->pool, end_fetch, reader) != NGX_OK)
        return NGX_ERROR;
    reader->fetch = fetch;
    fetch->call = larkspur_fetch_begin(gate_of(r), &reader->request);
    larkspur_fetch_name_page(fetch->call, text((ngx_str_t){sizeof r->cache->main, r->cache->main}));
    fetch->began = larkspur_now();
    fetch->is_for_cache = r->upstream->cacheable;
    bool has_copy = reader->is_refused || r->upstream->cache_status == NGX_HTTP_CACHE_EXPIRED;
    return has_copy ? ask_about_copy(r, reader) : reader->create_request(r);
}

/* The reply's headers ----------------------------------------------------- */

bool ngx_larkspur_is_intercepted(ngx_http_request_t *r) {
    const ngx_array_t *pages = ((ngx_http_core_loc_conf_t *)ngx_http_get_module_loc_conf(r, ngx_http_core_module))->error_pages;
    for (ngx_uint_t place = 0; r->upstream->conf->intercept_errors && pages && place < pages->nelts; place++)
        if (((ngx_http_err_page_t *)pages->elts)[place].status == (ngx_int_t)r->upstream->headers_in.status_n)
            return true;
    return false;
}

static bool forbids_storing(const ngx_http_upstream_t *u) {
#if (nginx_version >= 1023000)
    return !u->cacheable || u->headers_in.no_cache || u->headers_in.expired;
#else
    return !u->cacheable;
#endif
}

static bool is_renewal(const ngx_http_upstream_t *u) {
    return u->headers_in.status_n == NGX_HTTP_NOT_MODIFIED && u->cache_status == NGX_HTTP_CACHE_EXPIRED && u->conf->cache_revalidate;
}

bool ngx_larkspur_would_store(ngx_http_request_t *r) {
    const ngx_http_upstream_t *u = r->upstream;
    ngx_uint_t status = u->headers_in.status_n;
    bool has_lifetime = r->cache->valid_sec || status == NGX_HTTP_NOT_MODIFIED ||
                        ngx_http_file_cache_valid(u->conf->cache_valid, status);
    /* A 304 lacks the page's status and type, so renewal.c tries the conditions. */
    return has_lifetime && !forbids_storing(u) && (is_renewal(u) || !ngx_larkspur_is_exempt(r));
}

void ngx_larkspur_give_headers(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_list_part_t rest = r->upstream->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        larkspur_fetch_header(fetch->call, text(line->key), text(line->value));
}

static larkspur_text stamp_reply(ngx_http_request_t *r, reader_t *reader) {
    fetch_t *fetch = reader->fetch;
    if (fetch->stamp.length)
        return fetch->stamp;
    ngx_larkspur_give_headers(r, fetch);
    return fetch->stamp = larkspur_fetch_stamp(fetch->call, fetch->renewal ? &reader->note.stamp : NULL, fetch->has_etag);
}

/* nginx is about to forget these headers, and parse the stored ones. */
static ngx_int_t take_renewal(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    if (!(fetch->renewal = ngx_palloc(r->pool, sizeof *fetch->renewal)))
        return NGX_ERROR;
    *fetch->renewal = u->headers_in.headers;
    stamp_reply(r, reader);
    if (forbids_storing(u) || !larkspur_fetch_may_store(fetch->call))
        ngx_larkspur_delete_copy(r->cache);
    else
        fetch->may_store_renewal = true;
    if (r->cache->valid_sec)
        r->cache->valid_sec = ngx_larkspur_backdate(r, fetch, r->cache->valid_sec);
    fetch->renewed_lifetime = take_lifetime(r->cache);
    /*
     * After sending a copy for a 304, nginx uses r->cache, which is gone if a filter has redirected the request. Its way
     * of sending one for an error is sound, so it is shown an error that counts against no server. renewal.c does the rest.
     */
    u->headers_in.status_n = NGX_HTTP_NOT_FOUND;
    u->conf->cache_use_stale = NGX_HTTP_UPSTREAM_FT_HTTP_404;
    u->conf->next_upstream = 0;
    return NGX_OK;
}

/* The file under a page's main key says by which headers to find the others. Any that it hid may now come back. */
static void mind_variants(const ngx_http_cache_t *c, const reader_t *reader) {
    if (c->secondary) {
        larkspur_fetch_be_variant(reader->fetch->call);
    } else if (reader->is_refused) {
        ngx_http_file_cache_header_t *old = (ngx_http_file_cache_header_t *)c->buf->pos;
        if (!old->vary_len || !is_same_text((ngx_str_t){old->vary_len, old->vary}, c->vary))
            larkspur_fetch_drop_variants(reader->fetch->call);
    }
}

ngx_int_t ngx_larkspur_take_reply(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    if (!ngx_larkspur_accept_reply(r, reader))
        return NGX_HTTP_UPSTREAM_INVALID_HEADER;
    ngx_uint_t status = u->headers_in.status_n;
    if (is_renewal(u))
        return take_renewal(r, reader);
    if (!larkspur_is_passing_failure(status))
        mind_variants(r->cache, reader);
    /* If this reply is not stored, the old copy would have the page's readers wait their turn for ever. */
    if (reader->is_refused && !larkspur_is_passing_failure(status))
        ngx_larkspur_delete_copy(r->cache);
    /* nginx would keep an intercepted status in shared memory, and send an HTTP/0.9 copy unparsed. Neither is judged. */
    if (ngx_larkspur_is_intercepted(r) || r->http_version == NGX_HTTP_VERSION_9)
        u->cacheable = 0;
    /* This one answers the reader's own validators, and is no page. */
    if (status == NGX_HTTP_NOT_MODIFIED)
        u->cacheable = 0;
    /* A download's later slices are judged by the stamp of its first, stored or not. */
    if (ngx_larkspur_would_store(r) || ngx_larkspur_slice_range(r).length)
        stamp_reply(r, reader);
    u->cacheable &= larkspur_fetch_may_store(fetch->call);
    if (!larkspur_is_passing_failure(status) && fetch->is_for_cache)
        ngx_larkspur_note_keeping(r->cache, larkspur_fetch_may_store(fetch->call));
    return NGX_OK;
}

void ngx_larkspur_forget_reply(reader_t *reader) {
    take_lifetime(reader->cache);
    if (!reader->fetch->renewal)
        reader->fetch->stamp = (larkspur_text){0};
}

/* Storing ----------------------------------------------------------------- */

/* nginx calls this when it has prepared the head of the cache file, and before it writes any of it. */
ngx_int_t ngx_larkspur_input_filter_init(void *request) {
    ngx_http_request_t *r = request;
    reader_t *reader = reader_of(r);
    if (!reader)
        return NGX_ERROR;
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_cache_t *c = r->cache;
    if (!u->buffering || !u->cacheable || !u->pipe->buf_to_file)
        return reader->input_filter_init(r);
    ngx_buf_t *head = ngx_larkspur_add_note(r->pool, u->pipe->buf_to_file, stamp_reply(r, reader));
    /* So that nginx deletes a file that is not put in place, even after a bypass. */
    c->temp_file = 1;
    if (!head) {
        ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: too many tags to cache this reply");
        u->cacheable = 0;
        return reader->input_filter_init(r);
    }
    c->body_start = head->last - head->pos;
    ngx_http_file_cache_header_t *header = (ngx_http_file_cache_header_t *)head->pos;
    header->valid_sec = c->valid_sec = ngx_larkspur_backdate(r, reader->fetch, c->valid_sec);
    header->date = c->date -= reader->fetch->held_s;
    u->pipe->buf_to_file = head;
    /* nginx would put the file in place over any newer copy. It does nothing while this is set. */
    c->updated = reader->fetch->is_storing = true;
    return reader->input_filter_init(r);
}

bool ngx_larkspur_is_superseded(ngx_http_request_t *r, const reader_t *reader) {
    if (!r->cache->node->exists)
        return false;
    larkspur_request since = reader->request;
    since.arrived = reader->fetch->began;
    return larkspur_check(gate_of(r), &since, ngx_larkspur_read_current_note(r).stamp).is_newer;
}

/* A body that ends with its connection may have been cut short. */
static bool is_whole(const ngx_http_upstream_t *u, const ngx_http_cache_t *c) {
    off_t length = u->headers_in.content_length_n;
    return u->pipe->upstream_done || length == -1 || length == u->pipe->temp_file->offset - (off_t)c->body_start;
}

static void finish_fetch(ngx_http_request_t *r, reader_t *reader, ngx_int_t outcome) {
    ngx_http_upstream_t *u = reader->upstream;
    bool has_file = reader->fetch->is_storing && outcome == NGX_OK && is_whole(u, reader->cache);
    stop_storing(reader);
    if (has_file && !ngx_larkspur_is_superseded(r, reader))
        ngx_http_file_cache_update(r, u->pipe->temp_file);
    /* nginx would keep its own error in shared memory, where no purge finds it. */
    if (outcome == NGX_HTTP_BAD_GATEWAY || outcome == NGX_HTTP_GATEWAY_TIME_OUT)
        u->cacheable = 0;
}

void ngx_larkspur_finalize_request(ngx_http_request_t *r, ngx_int_t outcome) {
    /* An internal redirect has cleared the context, and the upstream module's callback only logs. */
    reader_t *reader = reader_of(r);
    if (!reader)
        return;
    ngx_larkspur_unmute(r, reader);
    finish_fetch(r, reader, outcome);
    reader->finalize_request(r, outcome);
}
