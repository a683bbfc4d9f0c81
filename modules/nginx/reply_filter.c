/* Larkspur's own headers on a reply. */

#include "headers.h"
#include "hooks.h"
#include "own_purge.h"
#include "stacked.h"

static ngx_http_output_header_filter_pt next_header_filter;

/* Those of a shield, or of an origin that imitates one. A refusal of a demand has the module's own label. */
static void remove_foreign_lines(ngx_http_request_t *r) {
    bool is_refusal = r->headers_out.status == NGX_HTTP_NOT_IMPLEMENTED && !r->upstream;
    ngx_list_part_t rest = r->headers_out.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        if (has_name(line, "Larkspur-Edge") || (has_name(line, "Larkspur-Label") && !is_refusal) ||
            (has_name(line, "Trailer") && begins(line->value, "larkspur-tags")))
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

/* Returns whether there were any. Where it has no cache, this nginx may be the origin of one that needs them. */
static bool hide_tags(ngx_http_request_t *r, bool *has_removed) {
    if (!r->upstream || !r->upstream->conf || r->upstream->conf->cache <= 0)
        return false;
    bool has_tags = false;
    ngx_list_part_t rest = r->headers_out.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, NULL));) {
        if (larkspur_is_tag_header(text(line->key)) && is_origins(r, line)) {
            *has_removed = has_tags ? *has_removed : !is_stock(r);
            has_tags = true;
            if (*has_removed)
                line->hash = 0;
        }
    }
    return has_tags;
}

static ngx_int_t name_edge(ngx_http_request_t *r) {
    larkspur_text name = larkspur_name(gate_of(r), pool_of(r));
    return !name.length || add_reply_line(r, "Larkspur-Edge", name) ? NGX_OK : NGX_ERROR;
}

static ngx_int_t filter_header(ngx_http_request_t *r) {
    if (ngx_larkspur_holds_reply(r, filter_header))
        return NGX_OK;
    const reader_t *reader = reader_of(r);
    /* An HTTP/0.9 copy from before the module was loaded. */
    if (reader && r->cached && !reader->is_judged) {
        ngx_larkspur_delete_copy(reader->cache);
        return NGX_ERROR;
    }
    ngx_int_t refusal = ngx_larkspur_check_passed_reply(r);
    if (refusal != NGX_DECLINED)
        return refusal;
    if (r != r->main)
        return next_header_filter(r);
    ngx_larkspur_recall_hang_up(r);
    remove_foreign_lines(r);
    /* A Larkspur cache in front must keep no reply that lacks its tags, or that a copy may have had a part in. */
    bool has_removed = false;
    bool is_marked = hide_tags(r, &has_removed) || (ngx_larkspur_visit(r) && ngx_larkspur_visit(r)->has_looked_up);
    if (name_edge(r) != NGX_OK || (is_marked && !add_reply_line(r, "Larkspur-Tags", larkspur_tags_mark(has_removed))))
        return NGX_ERROR;
    return next_header_filter(r);
}

void ngx_larkspur_add_reply_filter(void) {
    next_header_filter = ngx_http_top_header_filter;
    ngx_http_top_header_filter = filter_header;
    ngx_larkspur_add_own_purge_filter();
}
