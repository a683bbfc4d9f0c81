/*
 * A 304 brings a copy's headers up to date. nginx keeps the old ones, as the origin's own bytes in the origin's own
 * protocol. So the lines that have changed go in the note, each as its name and its value, with a zero after both.
 */

#include "headers.h"
#include "no_cache.h"
#include "shield.h"

/* These describe the stored bytes, or one connection, or are orders that nginx has taken as it parsed them. */
static bool may_change(const ngx_table_elt_t *line) {
    static const char *const fixed[] = {
        "content-encoding", "content-length", "content-md5", "content-range", "content-type", "etag", "last-modified",
        "vary", "connection", "keep-alive", "transfer-encoding", "status", "larkspur-label", "x-accel-redirect",
    };
    for (size_t index = 0; index < sizeof fixed / sizeof *fixed; index++)
        if (has_name(line, fixed[index]))
            return false;
    return true;
}

static const char *name_of(const ngx_table_elt_t *line) {
    return (const char *)line->key.data;
}

static bool have_same_lines(const ngx_list_t *one, const ngx_list_t *other, const char *name) {
    ngx_list_part_t rest = one->part, other_rest = other->part;
    for (;;) {
        const ngx_table_elt_t *line = next_line(&rest, name), *other_line = next_line(&other_rest, name);
        if (!line || !other_line)
            return !line && !other_line;
        if (!is_same_text(line->value, other_line->value))
            return false;
    }
}

static ngx_int_t add_line(ngx_pool_t *pool, ngx_list_t *lines, ngx_str_t name, ngx_str_t value) {
    u_char *lower = ngx_pnalloc(pool, name.len);
    ngx_table_elt_t *line = lower ? ngx_list_push(lines) : NULL;
    if (!line)
        return NGX_ERROR;
    ngx_uint_t hash = ngx_hash_strlow(lower, name.data, name.len);
    *line = (ngx_table_elt_t){.hash = hash, .key = name, .value = value, .lowcase_key = lower};
    return NGX_OK;
}

static ngx_list_t *new_list(ngx_pool_t *pool) {
    return ngx_list_create(pool, 8, sizeof(ngx_table_elt_t));
}

static ngx_str_t take_string(ngx_str_t *rest) {
    ngx_str_t string = {ngx_strnlen(rest->data, rest->len), rest->data};
    size_t taken = ngx_min(string.len + 1, rest->len);
    *rest = (ngx_str_t){rest->len - taken, rest->data + taken};
    return string;
}

static ngx_list_t *parse_changes(ngx_pool_t *pool, ngx_str_t rest) {
    ngx_list_t *changes = new_list(pool);
    while (changes && rest.len) {
        ngx_str_t name = take_string(&rest);
        if (add_line(pool, changes, name, take_string(&rest)) != NGX_OK)
            return NULL;
    }
    return changes;
}

/* Only those that differ from the stored ones. It has no data if they take more than `room`. */
static ngx_str_t write_changes(ngx_pool_t *pool, const ngx_list_t *changes, const ngx_list_t *stored, size_t room) {
    ngx_str_t written = {0, ngx_pnalloc(pool, room)};
    ngx_list_part_t rest = changes->part;
    for (ngx_table_elt_t *line; written.data && (line = next_line(&rest, NULL));) {
        if (have_same_lines(changes, stored, name_of(line)))
            continue;
        if (written.len + line->key.len + line->value.len + 2 > room)
            return (ngx_str_t){0};
        written.len = ngx_sprintf(written.data + written.len, "%V%Z%V%Z", &line->key, &line->value) - written.data;
    }
    return written;
}

/* The old lines whose names the new ones lack, and then the new ones. */
static ngx_list_t *overlay(ngx_pool_t *pool, const ngx_list_t *old, const ngx_list_t *new) {
    ngx_list_t *result = new_list(pool);
    const ngx_list_t *sources[] = {old, new};
    for (size_t source = 0; result && source < 2; source++) {
        ngx_list_part_t rest = sources[source]->part;
        for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));) {
            if (sources[source] == old && first_line(new, name_of(line)))
                continue;
            ngx_table_elt_t *copy = ngx_list_push(result);
            if (!copy)
                return NULL;
            *copy = *line;
        }
    }
    return result;
}

static ngx_int_t apply(ngx_http_request_t *r, const ngx_list_t *changes) {
    ngx_list_t *headers = &r->upstream->headers_in.headers;
    const ngx_list_t *changed = changes ? overlay(r->pool, headers, changes) : NULL;
    if (!changed)
        return NGX_ERROR;
    *headers = *changed;
    return NGX_OK;
}

ngx_int_t ngx_larkspur_apply_changes(ngx_http_request_t *r, const reader_t *reader) {
    return reader->note.changes.len ? apply(r, parse_changes(r->pool, reader->note.changes)) : NGX_OK;
}

/* What this 304 and the earlier ones say. */
static ngx_list_t *all_changes(ngx_http_request_t *r, const reader_t *reader) {
    ngx_list_t *earlier = parse_changes(r->pool, reader->note.changes), *latest = new_list(r->pool);
    if (!earlier || !latest)
        return NULL;
    ngx_list_part_t rest = reader->fetch->renewal->part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        if (may_change(line) && add_line(r->pool, latest, line->key, line->value) != NGX_OK)
            return NULL;
    bool had_age = first_line(earlier, "Age") || first_line(&r->upstream->headers_in.headers, "Age");
    if (had_age && !first_line(latest, "Age") &&
        add_line(r->pool, latest, (ngx_str_t)ngx_string("Age"), (ngx_str_t)ngx_string("0")) != NGX_OK)
        return NULL;
    return overlay(r->pool, earlier, latest);
}

static bool has_new_vary(ngx_http_request_t *r, const fetch_t *fetch) {
    return first_line(fetch->renewal, "Vary") && !have_same_lines(fetch->renewal, &r->upstream->headers_in.headers, "Vary");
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

/* Whether proxy_no_cache holds for the page as the 304 would leave it. */
static bool is_exempt(ngx_http_request_t *r, const ngx_list_t *changes) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_list_t stored = u->headers_in.headers;
    ngx_uint_t status = u->state->status;
    u->state->status = u->headers_in.status_n;
    bool holds = apply(r, changes) != NGX_OK || ngx_larkspur_is_exempt(r);
    u->state->status = status;
    u->headers_in.headers = stored;
    return holds;
}

ngx_int_t ngx_larkspur_renew(ngx_http_request_t *r, reader_t *reader) {
    fetch_t *fetch = reader->fetch;
    r->upstream->cache_status = NGX_HTTP_CACHE_REVALIDATED;
    const ngx_list_t *changes = all_changes(r, reader);
    if (is_exempt(r, changes)) {
        fetch->may_store_renewal = false;
        /* Otherwise every later reader would get this far. */
        if (!ngx_larkspur_is_withheld(r))
            ngx_larkspur_delete_copy(r->cache);
        /* The new lines may be another reader's. */
        if (larkspur_fetch_is_shared(fetch->call))
            return ngx_larkspur_apply_changes(r, reader);
    }
    if (changes && fetch->may_store_renewal && !ngx_larkspur_is_superseded(r, reader)) {
        note_t note = {.stamp = fetch->stamp, .room = reader->note.room};
        note.changes = write_changes(r->pool, changes, &r->upstream->headers_in.headers, note.room);
        /* The old note may lack a tag that the page has now, and the copy may no longer be for all its readers. */
        if (!note.changes.data || has_new_vary(r, fetch) || !ngx_larkspur_rewrite_note(r, note))
            ngx_larkspur_delete_copy(r->cache);
        else
            extend_life(r, fetch);
    }
    return apply(r, changes);
}
