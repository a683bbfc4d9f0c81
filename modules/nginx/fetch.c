/* A request to the origin or a shield: what it may ask, and whether its reply is stored. */

#include "headers.h"
#include "no_cache.h"
#include "shield.h"

#define TROUBLE_LOG_INTERVAL_S 10

/* Asking ------------------------------------------------------------------ */

static void log_trouble(ngx_http_request_t *r) {
    static time_t next_look;
    ngx_str_t trouble = ngx_time() >= next_look ? string(larkspur_trouble(gate_of(r), pool_of(r))) : (ngx_str_t){0};
    if (trouble.len) {
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "larkspur: %V", &trouble);
        next_look = ngx_time() + TROUBLE_LOG_INTERVAL_S;
    }
}

static ngx_int_t plan_for_copy(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_cache_t *c = r->cache;
    if (copy_settings(r) != NGX_OK)
        return NGX_ERROR;
    ngx_http_upstream_conf_t *conf = u->conf;
    if (!reader->is_refused)
        ngx_larkspur_judge(r, reader);
    reader->fetch->usable = larkspur_refill_replaces(reader->fetch->refill, gate_of(r), &reader->request, reader->note.stamp, head_of(c));
    /* To any other method, a validator that matches brings a 412. */
    if (!(r->method & (NGX_HTTP_GET | NGX_HTTP_HEAD)))
        reader->fetch->usable = LARKSPUR_USABLE_NONE;
    if (reader->copy != LARKSPUR_COPY_ALLOWED) {
        conf->cache_use_stale = 0;
        conf->cache_revalidate = 1;
        c->stale_error = ngx_larkspur_stands_in(r, reader, LARKSPUR_OCCASION_FAILED);
        if (c->stale_error && ngx_larkspur_watch_resolver(r) != NGX_OK)
            return NGX_ERROR;
        take_lifetime(c);
        /* After a miss nginx sends no validator. */
        u->cache_status = reader->copy == LARKSPUR_COPY_DEAD ? NGX_HTTP_CACHE_MISS : NGX_HTTP_CACHE_EXPIRED;
    }
    return NGX_OK;
}

/* Makes the request with only the validators that the gate allows. */
static ngx_int_t ask_about_copy(ngx_http_request_t *r, reader_t *reader) {
    larkspur_usable usable = reader->fetch->usable;
    /* nginx sends validators through these variables. A variable that is already "not found" is not worked out. */
    ngx_http_variable_value_t *etag = &r->variables[main_conf_of(r)->etag_index];
    ngx_http_variable_value_t *date = &r->variables[main_conf_of(r)->last_modified_index];
    *etag = (ngx_http_variable_value_t){.not_found = usable == LARKSPUR_USABLE_NONE};
    *date = (ngx_http_variable_value_t){.not_found = usable != LARKSPUR_USABLE_ANY};
    ngx_int_t outcome = reader->create_request(r);
    reader->fetch->sent = etag->valid ? LARKSPUR_SENT_ETAG : date->valid ? LARKSPUR_SENT_DATE : LARKSPUR_SENT_NOTHING;
    /* A config can send the reader's validators in their place. A 304 to those says nothing of the copy. */
    r->upstream->conf->cache_revalidate = etag->valid || date->valid;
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
    larkspur_refill_free(reader->fetch->refill);
}

static ngx_int_t begin_fetch(ngx_http_request_t *r, reader_t *reader) {
    ngx_larkspur_unmute(r, reader);
    log_trouble(r);
    fetch_t *fetch = ngx_pcalloc(r->pool, sizeof *fetch);
    if (!fetch || at_end(r->pool, end_fetch, reader) != NGX_OK)
        return NGX_ERROR;
    reader->fetch = fetch;
    fetch->refill = larkspur_refill_begin(gate_of(r), &reader->request);
    larkspur_name_page(fetch->refill, text((ngx_str_t){sizeof r->cache->main, r->cache->main}));
    fetch->is_for_cache = r->upstream->cacheable;
    fetch->has_copy = reader->is_refused || r->upstream->cache_status == NGX_HTTP_CACHE_EXPIRED;
    return fetch->has_copy ? plan_for_copy(r, reader) : NGX_OK;
}

/* A balancer may have the request made again for each server. That is still one fetch, with its first date. */
ngx_int_t ngx_larkspur_create_request(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (!reader || (!reader->fetch && begin_fetch(r, reader) != NGX_OK))
        return NGX_ERROR;
    return reader->fetch->has_copy ? ask_about_copy(r, reader) : reader->create_request(r);
}

/* The reply's headers ----------------------------------------------------- */

bool ngx_larkspur_is_intercepted(ngx_http_request_t *r) {
    return r->upstream->conf->intercept_errors && has_error_page(r, r->upstream->headers_in.status_n);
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

static bool has_lifetime(const ngx_http_request_t *r) {
    ngx_uint_t status = r->upstream->headers_in.status_n;
    return r->cache->valid_sec || status == NGX_HTTP_NOT_MODIFIED || ngx_http_file_cache_valid(r->upstream->conf->cache_valid, status);
}

bool ngx_larkspur_would_store(ngx_http_request_t *r) {
    const ngx_http_upstream_t *u = r->upstream;
    if (reader_of(r)->fetch->fate == LARKSPUR_FATE_SPARED)
        return false;
    /* A 304 lacks the page's status and type, so renewal.c tries the conditions. */
    return has_lifetime(r) && !forbids_storing(u) && (is_renewal(u) || !ngx_larkspur_is_exempt(r));
}

static larkspur_text stamp_reply(ngx_http_request_t *r, fetch_t *fetch) {
    if (!fetch->stamp.length) {
        larkspur_lines reply = lines_of(r->pool, &r->upstream->headers_in.headers);
        fetch->may_store &= reply.first && larkspur_refill_stamp(fetch->refill, reply, &fetch->stamp);
    }
    return fetch->stamp;
}

/* nginx is about to forget these headers, and parse the stored ones. */
static ngx_int_t take_renewal(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    if (!(fetch->renewal = ngx_palloc(r->pool, sizeof *fetch->renewal)))
        return NGX_ERROR;
    *fetch->renewal = u->headers_in.headers;
    stamp_reply(r, fetch);
    if (larkspur_refill_is_stock(fetch->refill))
        return NGX_OK;
    if (!(fetch->may_store &= !forbids_storing(u)))
        ngx_larkspur_delete_copy(r->cache);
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

/* The file under a page's main key says by which headers to find the others. */
static void replace_copy(ngx_http_cache_t *c, const reader_t *reader) {
    const fetch_t *fetch = reader->fetch;
    if (c->secondary)
        larkspur_be_variant(fetch->refill);
    else if (reader->is_judged)
        larkspur_uncover_variants(fetch->refill, text((ngx_str_t){header_of(c)->vary_len, header_of(c)->vary}), text(c->vary));
    /* If this reply is not stored, the old copy would have the page's readers wait their turn for ever, or stand in for it. */
    if (reader->is_refused || reader->copy != LARKSPUR_COPY_ALLOWED)
        ngx_larkspur_delete_copy(c);
}

/* Whether the config has the old copy sent in place of a reply that is no failure. */
static bool prefers_copy(const ngx_http_upstream_t *u) {
    ngx_uint_t status = u->headers_in.status_n;
    return u->conf->cache_use_stale & (status == NGX_HTTP_FORBIDDEN ? NGX_HTTP_UPSTREAM_FT_HTTP_403 : status == NGX_HTTP_NOT_FOUND ? NGX_HTTP_UPSTREAM_FT_HTTP_404 : 0);
}

/*
 * For a reply that nginx alone would have kept. The page's readers have no fetch to share. And the old copy must go, or
 * `proxy_cache_use_stale updating` would serve it for ever.
 */
static void keep_out(const reader_t *reader) {
    larkspur_note_keeping(page_hash(reader->cache), false);
    if (reader->is_judged && reader->fetch->fate == LARKSPUR_FATE_REPLACED && !prefers_copy(reader->upstream))
        ngx_larkspur_delete_copy(reader->cache);
}

/* Has nginx send the copy, once it has no other server to try. */
static void fall_back(ngx_http_upstream_t *u) {
    ngx_uint_t status = u->headers_in.status_n;
    if (status != NGX_HTTP_TOO_MANY_REQUESTS && (status < NGX_HTTP_BAD_GATEWAY || status > NGX_HTTP_GATEWAY_TIME_OUT))
        u->headers_in.status_n = NGX_HTTP_INTERNAL_SERVER_ERROR;
    u->conf->cache_use_stale = ~(ngx_uint_t)0;
}

ngx_int_t ngx_larkspur_take_reply(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    if (!ngx_larkspur_accept_reply(r, reader))
        return NGX_HTTP_UPSTREAM_INVALID_HEADER;
    fetch->fate = larkspur_refill_fate(fetch->refill, u->headers_in.status_n, fetch->sent);
    fetch->may_store = true;
    if (fetch->fate == LARKSPUR_FATE_RENEWED)
        return take_renewal(r, reader);
    if (fetch->fate == LARKSPUR_FATE_REPLACED)
        replace_copy(r->cache, reader);
    if (fetch->fate == LARKSPUR_FATE_SPARED && larkspur_is_failure(u->headers_in.status_n) &&
        ngx_larkspur_stands_in(r, reader, LARKSPUR_OCCASION_FAILED))
        fall_back(u);
    else if (reader->copy == LARKSPUR_COPY_IN_DOUBT)
        u->conf->cache_use_stale = 0;
    bool is_kept_by_config = ngx_larkspur_is_intercepted(r) ? has_lifetime(r) && !forbids_storing(u) : ngx_larkspur_would_store(r);
    /* nginx would keep an intercepted status in shared memory, and send an HTTP/0.9 copy unparsed. Neither is judged. */
    if (fetch->fate == LARKSPUR_FATE_UNASKED || ngx_larkspur_is_intercepted(r) || r->http_version == NGX_HTTP_VERSION_9)
        u->cacheable = 0;
    /* A download's later slices are judged by the stamp of its first, stored or not. */
    if ((is_kept_by_config && u->cacheable) || ngx_larkspur_slice_range(r).length)
        stamp_reply(r, fetch);
    u->cacheable &= fetch->may_store;
    if (is_kept_by_config && !u->cacheable && fetch->fate != LARKSPUR_FATE_UNASKED)
        keep_out(reader);
    else if (fetch->fate == LARKSPUR_FATE_REPLACED && fetch->is_for_cache)
        larkspur_note_keeping(page_hash(r->cache), fetch->may_store);
    return NGX_OK;
}

void ngx_larkspur_forget_reply(reader_t *reader) {
    take_lifetime(reader->cache);
    if (!reader->fetch->renewal)
        reader->fetch->stamp = (larkspur_text){0};
}

/* Storing ----------------------------------------------------------------- */

static ngx_int_t filter_chunks(ngx_event_pipe_t *pipe, ngx_buf_t *buffer) {
    const reader_t *reader = reader_of(pipe->input_ctx);
    if (!reader)
        return NGX_ERROR;
    larkspur_hear_chunks(reader->fetch->refill, text((ngx_str_t){buffer->last - buffer->pos, buffer->pos}));
    return reader->fetch->filter_chunks(pipe, buffer);
}

/* A reply takes the main key unjudged after a miss or a bypass, or if a variant's reader gets another Vary. */
static void replace_unjudged_copy(const reader_t *reader) {
    const ngx_http_cache_t *c = reader->cache;
    if (!c->vary.len || (c->secondary ? !c->update_variant : reader->is_judged))
        return;
    ngx_http_file_cache_header_t old = {0};
    bool has_old = ngx_larkspur_read_header(c, &old);
    larkspur_text old_vary = text((ngx_str_t){old.vary_len, old.vary});
    larkspur_uncover_unjudged(reader->fetch->refill, has_old ? &old_vary : NULL, text(c->vary), c->exists || c->node->uses > 1);
}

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
    bool is_wanted = reader->fetch->fate != LARKSPUR_FATE_SPARED;
    ngx_buf_t *head = is_wanted ? ngx_larkspur_add_note(r, u->pipe->buf_to_file, stamp_reply(r, reader->fetch)) : NULL;
    /* So that nginx deletes a file that is not put in place, even after a bypass. */
    c->temp_file = 1;
    if (!head) {
        if (is_wanted) {
            ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: too many tags to cache this reply");
            keep_out(reader);
        }
        /* It is written all the same. nginx reads on for a background update, and ends the connection if that stores nothing. */
        c->updated = reader->fetch->is_storing = true;
        return reader->input_filter_init(r);
    }
    replace_unjudged_copy(reader);
    c->body_start = head->last - head->pos;
    ngx_http_file_cache_header_t *header = (ngx_http_file_cache_header_t *)head->pos;
    header->valid_sec = c->valid_sec = ngx_larkspur_backdate(r, reader->fetch, c->valid_sec);
    header->date = c->date -= reader->fetch->held_s;
    u->pipe->buf_to_file = head;
    /* nginx would put the file in place over any newer copy. It does nothing while this is set. */
    c->updated = reader->fetch->is_storing = reader->fetch->has_note = true;
    ngx_int_t outcome = reader->input_filter_init(r);
    if (u->headers_in.chunked && u->pipe->input_ctx == r) {
        reader->fetch->filter_chunks = u->pipe->input_filter;
        u->pipe->input_filter = filter_chunks;
    }
    return outcome;
}

bool ngx_larkspur_is_superseded(ngx_http_request_t *r, const reader_t *reader) {
    return r->cache->node->exists && larkspur_is_superseded(reader->fetch->refill, gate_of(r), &reader->request, file_of(r->cache));
}

/* A body that ends with its connection may have been cut short. */
static bool is_whole(const ngx_http_upstream_t *u, const ngx_http_cache_t *c) {
    off_t length = u->headers_in.content_length_n;
    return u->pipe->upstream_done || length == -1 || length == u->pipe->temp_file->offset - (off_t)c->body_start;
}

/* The stamp was written before the body, so it lacks any tag that has come since. */
static bool trailers_allow_storing(const reader_t *reader) {
    ngx_list_part_t rest = reader->upstream->headers_in.trailers.part;
    for (const ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        larkspur_hear_trailer(reader->fetch->refill, text(line->key));
    return larkspur_refill_may_store(reader->fetch->refill);
}

static void finish_fetch(ngx_http_request_t *r, reader_t *reader, ngx_int_t outcome) {
    ngx_http_upstream_t *u = reader->upstream;
    bool has_file = reader->fetch->is_storing && reader->fetch->has_note && outcome == NGX_OK && is_whole(u, reader->cache);
    stop_storing(reader);
    if (has_file && !trailers_allow_storing(reader))
        keep_out(reader);
    else if (has_file && !ngx_larkspur_is_superseded(r, reader))
        ngx_http_file_cache_update(r, u->pipe->temp_file);
    /* nginx would keep its own error in shared memory, where no purge finds it. */
    if (outcome == NGX_HTTP_BAD_GATEWAY || outcome == NGX_HTTP_GATEWAY_TIME_OUT) {
        if (u->cacheable && ngx_http_file_cache_valid(u->conf->cache_valid, outcome))
            larkspur_note_keeping(page_hash(reader->cache), false);
        u->cacheable = 0;
    }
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
