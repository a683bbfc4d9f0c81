/* Judges each copy that nginx is about to use. */

#include "bare_url.h"
#include "headers.h"
#include "names.h"
#include "shield.h"

#include <ngx_md5.h>

void ngx_larkspur_judge(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_cache_t *c = r->cache;
    reader->note = ngx_larkspur_read_note(c);
    reader->joint = ngx_larkspur_check_joint(r, (slice_t){true, reader->note.stamp, c->etag, c->last_modified});
    larkspur_note none = {0}, *note = reader->joint == LARKSPUR_JOINT_SOUND ? &reader->note : &none;
    reader->copy = larkspur_judge_file(&reader->visit, gate_of(r), &reader->request, note, head_of(c));
    reader->is_judged = true;
}

/* Without the key, which has the reader's text. */
static larkspur_text headers_and_note(const ngx_http_cache_t *c) {
    larkspur_text head = head_of(c);
    size_t start = ngx_min(c->header_start, head.length);
    return (larkspur_text){head.data + start, head.length - start};
}

bool ngx_larkspur_stands_in(ngx_http_request_t *r, reader_t *reader, larkspur_occasion occasion) {
    const ngx_http_cache_t *c = r->cache;
    /* A download could not be kept to one version. */
    return reader->copy == LARKSPUR_COPY_IN_DOUBT && !ngx_larkspur_slice_range(r).length &&
           larkspur_stands_in(&reader->visit, gate_of(r), &reader->request, headers_and_note(c),
                              header_of(c)->valid_sec - ngx_time(), occasion);
}

void ngx_larkspur_unmute(ngx_http_request_t *r, reader_t *reader) {
    if (reader->log_level)
        r->connection->log->log_level = reader->log_level;
    reader->log_level = 0;
}

/* nginx goes to the origin if a copy's headers are invalid, and leaves the request to us if they are "done". */
static ngx_int_t refuse_copy(ngx_http_request_t *r, reader_t *reader) {
    reader->is_refused = true;
    bool waits = !reader->fetch && ngx_larkspur_wait_for_fetch(r, reader);
    /* Either way it would log the file as corrupt. */
    reader->log_level = r->connection->log->log_level;
    r->connection->log->log_level = 0;
    return waits ? NGX_DONE : NGX_HTTP_UPSTREAM_INVALID_HEADER;
}

/* The upstream module may replace its parser in any of its callbacks. The one that wraps it stays in place. */
static ngx_int_t call_with_own_parser(ngx_http_request_t *r, reader_t *reader, ngx_http_handler_pt callback) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_handler_pt wrapper = u->process_header;
    u->process_header = reader->process_header;
    ngx_int_t outcome = callback(r);
    reader->process_header = u->process_header;
    u->process_header = wrapper;
    return outcome;
}

/* Has a reply stored by all of its Vary lines. Before 1.23, nginx goes by the last. */
static ngx_int_t take_vary(ngx_http_request_t *r) {
    ngx_http_cache_t *c = r->cache;
    if (r->cached) {
        /* A renewal writes this back to the file. nginx's own keeps the 304's, if the copy has none. */
        const fetch_t *fetch = reader_of(r)->fetch;
        if (fetch && fetch->renewal && larkspur_refill_is_stock(fetch->refill) && !header_of(c)->vary_len) {
            if (c->vary.len)
                larkspur_uncover_variants(fetch->refill, text((ngx_str_t){0}), text(c->vary));
            return NGX_OK;
        }
        c->vary = (ngx_str_t){header_of(c)->vary_len, header_of(c)->vary};
        return NGX_OK;
    }
    if (r->upstream->conf->ignore_headers & NGX_HTTP_UPSTREAM_IGN_VARY)
        return NGX_OK;
    larkspur_lines reply = lines_of(r->pool, &r->upstream->headers_in.headers);
    if (!reply.first || !(c->vary = string(larkspur_vary(reply, pool_of(r)))).data)
        return NGX_ERROR;
    if (c->vary.len > NGX_HTTP_CACHE_VARY_LEN || memchr(c->vary.data, '*', c->vary.len))
        r->upstream->cacheable = 0;
    return NGX_OK;
}

/* Every use of a copy parses its headers first: a hit, a stale fallback and a 304 alike. So does a new reply. */
static ngx_int_t process_header(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (!reader)
        return NGX_ERROR;
    ngx_http_upstream_t *u = r->upstream;
    bool is_renewed = reader->fetch && reader->fetch->renewal;
    if (r->cached && !is_renewed) {
        ngx_larkspur_judge(r, reader);
        if (reader->joint == LARKSPUR_JOINT_FIRST_IS_PURGED)
            return ngx_larkspur_abandon_download(r);
        larkspur_occasion occasion = reader->fetch ? LARKSPUR_OCCASION_FAILED : LARKSPUR_OCCASION_REVALIDATING;
        reader->is_stale = (reader->fetch || !r->background) && ngx_larkspur_stands_in(r, reader, occasion);
        if (reader->copy != LARKSPUR_COPY_ALLOWED && !reader->is_stale)
            return refuse_copy(r, reader);
        if (reader->is_stale && !reader->fetch && ngx_larkspur_update_in_background(r) != NGX_OK)
            return NGX_ERROR;
    }
    ngx_int_t outcome = call_with_own_parser(r, reader, reader->process_header);
    if (outcome == NGX_AGAIN && !r->cached)
        ngx_larkspur_wait_for_rest(r, reader->fetch);
    if (outcome != NGX_OK)
        return outcome;
    if (take_vary(r) != NGX_OK)
        return NGX_ERROR;
    if (r->cached && !is_renewed && larkspur_is_stock(&reader->visit))
        larkspur_count_hit(&reader->visit, gate_of(r), &reader->request, reader->note.stamp);
    if (r->cached && !is_renewed)
        larkspur_show(&reader->visit, gate_of(r), &reader->request, headers_and_note(r->cache), u->headers_in.status_n);
    if (r->cached)
        return is_renewed ? ngx_larkspur_renew(r, reader) : ngx_larkspur_apply_changes(r, reader);
    outcome = ngx_larkspur_take_reply(r, reader);
    slice_t slice = {.etag = u->headers_in.etag ? u->headers_in.etag->value : (ngx_str_t){0},
                     .last_modified = u->headers_in.last_modified_time};
    if (outcome == NGX_OK && u->headers_in.status_n == NGX_HTTP_PARTIAL_CONTENT &&
        ngx_larkspur_check_joint(r, slice) == LARKSPUR_JOINT_FIRST_IS_PURGED)
        return ngx_larkspur_abandon_download(r);
    return outcome;
}

static ngx_int_t reinit_request(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (!reader)
        return NGX_ERROR;
    ngx_larkspur_forget_reply(reader);
    return call_with_own_parser(r, reader, reader->reinit_request);
}

/* An origin may answer it with a template, and no Vary. */
static ngx_int_t add_capabilities_to_key(ngx_http_request_t *r) {
    bool has_any = false;
    /* A digest, since the key shares a buffer with the reply's headers. */
    ngx_md5_t md5;
    ngx_md5_init(&md5);
    ngx_list_part_t rest = r->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, "Surrogate-Capability"));) {
        has_any = true;
        ngx_md5_update(&md5, line->value.data, line->value.len);
    }
    if (!has_any)
        return NGX_OK;
    u_char digest[16];
    ngx_md5_final(digest, &md5);
    /* It goes into the last part, since the count of parts has a meaning. */
    ngx_str_t *part = (ngx_str_t *)r->cache->keys.elts + r->cache->keys.nelts - 1;
    u_char *longer = ngx_pnalloc(r->pool, part->len + 1 + 2 * sizeof digest);
    if (!longer)
        return NGX_ERROR;
    *part = (ngx_str_t){ngx_hex_dump(ngx_sprintf(longer, "%V ", part), digest, sizeof digest) - longer, longer};
    ngx_http_file_cache_create_key(r);
    return NGX_OK;
}

ngx_int_t ngx_larkspur_guard(ngx_http_request_t *r) {
    ngx_http_upstream_t *u = r->upstream;
    reader_t *reader = ngx_palloc(r->pool, sizeof *reader);
    if (!reader)
        return NGX_ERROR;
    *reader = (reader_t){
        .upstream = u,
        .cache = r->cache,
        .create_request = u->create_request,
        .reinit_request = u->reinit_request,
        .process_header = u->process_header,
        .input_filter_init = u->input_filter_init,
        .finalize_request = u->finalize_request,
        .visit = larkspur_arrive(),
    };
    if (ngx_larkspur_name_request(r, &reader->request) != NGX_OK || ngx_larkspur_try_bare_url(r, &reader->request) != NGX_OK ||
        ngx_larkspur_note_slice(r) != NGX_OK || ngx_larkspur_note_lookup(r) != NGX_OK)
        return NGX_ERROR;
    larkspur_name_host(&reader->visit, gate_of(r), &reader->request);
    if ((!larkspur_is_stock(&reader->visit) && add_capabilities_to_key(r) != NGX_OK) || ngx_larkspur_lift_needless_lock(r) != NGX_OK)
        return NGX_ERROR;
    ngx_http_set_ctx(r, reader, ngx_http_larkspur_module);
    u->create_request = ngx_larkspur_create_request;
    u->reinit_request = reinit_request;
    u->process_header = process_header;
    u->input_filter_init = ngx_larkspur_input_filter_init;
    u->finalize_request = ngx_larkspur_finalize_request;
    /* An earlier location's hit may have left it set. */
    r->cached = 0;
    /* How much to read of a file that nginx has not met since it started. With its note a head can outgrow the buffer. */
    r->cache->body_start = MAX_BODY_START;
    return NGX_OK;
}
