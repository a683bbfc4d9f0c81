/* A 304 brings a copy's headers up to date. nginx keeps the old ones as the origin's own bytes, so the changes go in the note. */

#include "headers.h"
#include "no_cache.h"
#include "shield.h"

static ngx_int_t apply(ngx_http_request_t *r, larkspur_text changes) {
    ngx_list_t *headers = &r->upstream->headers_in.headers;
    ngx_list_part_t rest = headers->part;
    if (ngx_list_init(headers, r->pool, 16, sizeof(ngx_table_elt_t)) != NGX_OK)
        return NGX_ERROR;
    for (ngx_table_elt_t *line, *copy; (line = next_line(&rest, NULL));) {
        if (larkspur_is_changed(changes, text(line->key)))
            continue;
        if (!(copy = ngx_list_push(headers)))
            return NGX_ERROR;
        *copy = *line;
    }
    for (larkspur_header change = {0}; larkspur_next_change(&changes, &change);) {
        ngx_str_t name = string(change.name), value = string(change.value);
        u_char *lower = ngx_pnalloc(r->pool, name.len);
        ngx_table_elt_t *line = lower ? ngx_list_push(headers) : NULL;
        if (!line)
            return NGX_ERROR;
        *line = (ngx_table_elt_t){.hash = ngx_hash_strlow(lower, name.data, name.len), .key = name, .value = value, .lowcase_key = lower};
    }
    return NGX_OK;
}

ngx_int_t ngx_larkspur_apply_changes(ngx_http_request_t *r, const reader_t *reader) {
    return reader->note.changes.length ? apply(r, reader->note.changes) : NGX_OK;
}

/* As the 304 gives it, or else the stored headers, or else the config. */
static void extend_life(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_http_cache_t *c = r->cache;
    bool is_from_304 = fetch->renewed_lifetime.valid_sec;
    lifetime_t lifetime = is_from_304 ? fetch->renewed_lifetime : take_lifetime(c);
    time_t configured = ngx_http_file_cache_valid(r->upstream->conf->cache_valid, r->upstream->headers_in.status_n);
    if (!lifetime.valid_sec && !configured)
        return;
    c->valid_sec = lifetime.valid_sec ? lifetime.valid_sec : ngx_time() + configured;
    /* The 304's own has been backdated already. */
    if (!is_from_304)
        c->valid_sec = ngx_larkspur_backdate(r, fetch, c->valid_sec);
    c->updating_sec = lifetime.updating_sec;
    c->error_sec = lifetime.error_sec;
    c->date = ngx_time() - fetch->held_s;
    ngx_http_file_cache_update_header(r);
}

/* Whether proxy_no_cache holds for the page as the 304 has left it. */
static bool is_exempt(ngx_http_request_t *r) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_uint_t status = u->state->status;
    u->state->status = u->headers_in.status_n;
    bool holds = ngx_larkspur_is_exempt(r);
    u->state->status = status;
    return holds;
}

static bool rewrite_note(ngx_http_request_t *r, const reader_t *reader, larkspur_note note) {
    return larkspur_rewrite_note(gate_of(r), file_of(r->cache), r->cache->uniq, reader->note.stamp, note);
}

/* nginx renews the copy by itself, with its old headers. The stamp must still gain any tag that the 304 has brought. */
static ngx_int_t renew_stamp_alone(ngx_http_request_t *r, reader_t *reader) {
    larkspur_note note = {reader->fetch->stamp, reader->note.changes, reader->note.room};
    bool is_left = !note.room || ngx_larkspur_is_superseded(r, reader);
    if (!is_left && !rewrite_note(r, reader, note) && !larkspur_condemn(file_of(r->cache)))
        ngx_larkspur_delete_copy(r->cache);
    return ngx_larkspur_apply_changes(r, reader);
}

ngx_int_t ngx_larkspur_renew(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    if (larkspur_refill_is_stock(fetch->refill))
        return renew_stamp_alone(r, reader);
    /* Without the module a refused copy would have been a hit, and the config may keep a stored header from those. */
    u->cache_status = reader->is_refused ? NGX_HTTP_CACHE_HIT : NGX_HTTP_CACHE_REVALIDATED;
    larkspur_lines stored = lines_of(r->pool, &u->headers_in.headers), latest = lines_of(r->pool, fetch->renewal);
    larkspur_note note = {fetch->stamp, reader->note.changes, reader->note.room};
    bool is_for_same_readers = larkspur_add_changes(&note.changes, stored, latest, pool_of(r));
    ngx_list_t before = u->headers_in.headers;
    if (!stored.first || !latest.first || !note.changes.data || apply(r, note.changes) != NGX_OK)
        return NGX_ERROR;
    if (is_exempt(r)) {
        fetch->may_store = false;
        /* Otherwise every later reader would get this far. */
        if (!ngx_larkspur_is_withheld(r))
            ngx_larkspur_delete_copy(r->cache);
        /* The new lines may be another reader's. */
        if (fetch->is_shared) {
            u->headers_in.headers = before;
            return ngx_larkspur_apply_changes(r, reader);
        }
    }
    if (!fetch->may_store || ngx_larkspur_is_superseded(r, reader))
        return NGX_OK;
    /* The old note may lack a tag that the page has now. The request holds the old file open, so no other has its inode. */
    if (is_for_same_readers && rewrite_note(r, reader, note))
        extend_life(r, fetch);
    else
        ngx_larkspur_delete_copy(r->cache);
    return NGX_OK;
}
