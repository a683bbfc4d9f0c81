/* A 304 brings a copy's headers up to date. nginx keeps the old ones as the origin's own bytes, so the changes go in the note. */

#include "headers.h"
#include "no_cache.h"
#include "shield.h"

/* For the line that resets Age. */
#define SPARE_BYTES 16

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
        ngx_str_t name = {change.name.length, (u_char *)change.name.data}, value = {change.value.length, (u_char *)change.value.data};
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

static void store(ngx_http_request_t *r, const reader_t *reader, larkspur_note note, bool has_new_vary) {
    /* The old note may lack a tag that the page has now, and the copy may no longer be for all its readers. */
    if (has_new_vary || !ngx_larkspur_rewrite_note(r, note))
        ngx_larkspur_delete_copy(r->cache);
    else
        extend_life(r, reader->fetch);
}

ngx_int_t ngx_larkspur_renew(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    /* Without the module a refused copy would have been a hit, and the config may keep a stored header from those. */
    u->cache_status = reader->is_refused ? NGX_HTTP_CACHE_HIT : NGX_HTTP_CACHE_REVALIDATED;
    larkspur_lines stored = lines_of(r->pool, &u->headers_in.headers), latest = lines_of(r->pool, fetch->renewal);
    size_t size = reader->note.changes.length + u->conf->buffer_size + SPARE_BYTES;
    char *buffer = ngx_pnalloc(r->pool, size);
    if (!stored.first || !latest.first || !buffer)
        return NGX_ERROR;
    larkspur_text changes = {buffer, larkspur_changes_after(stored, reader->note.changes, latest, buffer, size)};
    ngx_list_t before = u->headers_in.headers;
    if (changes.length > size || apply(r, changes) != NGX_OK)
        return NGX_ERROR;
    if (is_exempt(r)) {
        fetch->may_store_renewal = false;
        /* Otherwise every later reader would get this far. */
        if (!ngx_larkspur_is_withheld(r))
            ngx_larkspur_delete_copy(r->cache);
        /* The new lines may be another reader's. */
        if (larkspur_fetch_is_shared(fetch->call)) {
            u->headers_in.headers = before;
            return ngx_larkspur_apply_changes(r, reader);
        }
    }
    if (fetch->may_store_renewal && !ngx_larkspur_is_superseded(r, reader))
        store(r, reader, (larkspur_note){fetch->stamp, changes, reader->note.room}, larkspur_has_new_vary(stored, latest));
    return NGX_OK;
}
