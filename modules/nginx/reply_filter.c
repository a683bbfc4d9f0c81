/* Larkspur's own headers on a reply. */

#include "assembly.h"
#include "children.h"
#include "headers.h"
#include "hooks.h"
#include "names.h"
#include "no_cache.h"
#include "reader.h"
#include "tailoring.h"
#include "uncached.h"
#include "vary.h"

static ngx_http_output_header_filter_pt next_header_filter;

/* Those of a shield, or of an origin that imitates one. */
static void remove_foreign_lines(ngx_http_request_t *r) {
    ngx_list_part_t rest = r->headers_out.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        if (has_name(line, "Larkspur-Edge") || has_name(line, "Larkspur-Label"))
            line->hash = 0;
}

/* A line that nginx passes on keeps its name's bytes. One from add_header has others. */
static bool is_origins(ngx_http_request_t *r, const ngx_table_elt_t *line) {
    ngx_list_part_t rest = r->upstream->headers_in.headers.part;
    for (const ngx_table_elt_t *sent; (sent = next_in_list(&rest));)
        if (sent->key.data == line->key.data)
            return true;
    return false;
}

/* Where it has no cache, this nginx may be the origin of one that needs them. A shield, though, has left that to it. */
static ngx_int_t hide_tags(ngx_http_request_t *r) {
    if (!r->upstream || !r->upstream->conf || (r->upstream->conf->cache <= 0 && !ngx_larkspur_is_from_shield(r)))
        return NGX_OK;
    bool has_hidden = false;
    ngx_list_part_t rest = r->headers_out.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));) {
        if (larkspur_is_tag_header(text(line->key)) && is_origins(r, line)) {
            line->hash = 0;
            has_hidden = true;
        }
    }
    /* So that a Larkspur cache in front keeps no copy that its tags would miss. */
    return !has_hidden || add_reply_line(r, "Larkspur-Tags", text((ngx_str_t)ngx_string("hidden"))) ? NGX_OK : NGX_ERROR;
}

static ngx_int_t name_edge(ngx_http_request_t *r) {
    char name[LARKSPUR_NAME_BYTES];
    size_t length = larkspur_name(gate_of(r), name, sizeof name);
    /* Its agent has never run. A child must yet tell its refusal from a reply of the origin's. */
    if (!length && ngx_larkspur_visit(r) && ngx_larkspur_visit(r)->child)
        name[length++] = '-';
    return !length || add_reply_line(r, "Larkspur-Edge", (larkspur_text){name, length}) ? NGX_OK : NGX_ERROR;
}

/* Whether the reply is one copy, which this cache would give to the request's next reader without asking anybody. */
static bool is_one_shared_copy(ngx_http_request_t *r, const reader_t *reader) {
    /* SSI and the like set preserve_body, and their page has keys that are not known yet. */
    if (!reader || r->preserve_body || r->err_status || ngx_larkspur_follows_fetch(r) || !r->upstream->headers_in.status_n)
        return false;
    if (ngx_larkspur_is_tailored(r))
        return false;
    if (reader->fetch && reader->fetch->renewal)
        return reader->fetch->may_store_renewal;
    return r->cached || (reader->fetch && r->upstream->buffering && ngx_larkspur_would_store(r));
}

/* Whether the origin would answer the child with something else. SSI takes up many pages that it leaves as they are. */
static bool is_composed(ngx_http_request_t *r) {
    return r->err_status || ngx_larkspur_follows_fetch(r) || ngx_larkspur_is_tailored(r) ||
           (r->preserve_body && (!ngx_larkspur_has_only_ssi(r) || ngx_larkspur_body_may_hold(r->cache, "<!--#")));
}

static bool may_be_personal(ngx_http_request_t *r) {
    larkspur_sharing sharing = LARKSPUR_SHARING_UNSTATED;
    ngx_list_part_t rest = r->upstream->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        sharing = larkspur_add_sharing(sharing, text(line->key), text(line->value));
    return larkspur_may_be_personal(sharing, r->err_status || ngx_larkspur_follows_fetch(r), r->headers_in.authorization);
}

/* Otherwise the body ends with its connection, and so does one that breaks off. */
static bool will_show_its_end(ngx_http_request_t *r) {
    const ngx_http_core_loc_conf_t *core = ngx_http_get_module_loc_conf(r, ngx_http_core_module);
    ngx_uint_t status = r->headers_out.status;
    bool has_body = r->method != NGX_HTTP_HEAD && status >= NGX_HTTP_OK && status != NGX_HTTP_NO_CONTENT &&
                    status != NGX_HTTP_NOT_MODIFIED;
    return !has_body || r->headers_out.content_length_n >= 0 || r->http_version > NGX_HTTP_VERSION_11 ||
           (r->http_version == NGX_HTTP_VERSION_11 && core->chunked_transfer_encoding);
}

static ngx_int_t label_for_child(ngx_http_request_t *r, larkspur_child *child) {
    /* With no label, any kind of child asks the origin. */
    if (!will_show_its_end(r))
        return NGX_OK;
    reader_t *reader = reader_of(r);
    if (reader && r->cached && !ngx_larkspur_is_right_variant(r)) {
        ngx_larkspur_delete_copy(r->cache);
        return NGX_OK;
    }
    /* After a 304 the body is still an earlier reader's. */
    bool has_fetched = !reader || !r->cached;
    if (!is_one_shared_copy(r, reader)) {
        larkspur_request request = {.child = child, .has_fetched = has_fetched, .is_composed = !has_fetched && is_composed(r)};
        request.has_fetched |=
            request.is_composed && !may_be_personal(r) && !larkspur_child_is_stricter(child, ngx_larkspur_plain_rules(r));
        if (ngx_larkspur_name_request(r, &request) != NGX_OK)
            return NGX_ERROR;
        return ngx_larkspur_label(r, &request, (larkspur_text){0});
    }
    bool is_stored = r->cached && r->upstream->cache_status != NGX_HTTP_CACHE_REVALIDATED;
    reader->request.has_fetched = has_fetched;
    return ngx_larkspur_label(r, &reader->request, is_stored ? reader->note.stamp : ngx_larkspur_stamp_reply(r, reader));
}

static ngx_int_t filter_header(ngx_http_request_t *r) {
    const reader_t *reader = reader_of(r);
    /* An HTTP/0.9 copy from before the module was loaded. */
    if (reader && r->cached && !reader->is_judged) {
        ngx_larkspur_delete_copy(reader->cache);
        return NGX_ERROR;
    }
    if (r != r->main)
        return next_header_filter(r);
    remove_foreign_lines(r);
    larkspur_child *child = ngx_larkspur_child(r);
    if (name_edge(r) != NGX_OK || (child ? label_for_child(r, child) : hide_tags(r)) != NGX_OK)
        return NGX_ERROR;
    return next_header_filter(r);
}

void ngx_larkspur_add_reply_filter(void) {
    next_header_filter = ngx_http_top_header_filter;
    ngx_http_top_header_filter = filter_header;
}
