/* Keeps nginx from telling a reader that it has a page which it has not. It runs before nginx's own test for that. */

#include "assembly.h"
#include "children.h"
#include "headers.h"
#include "reader.h"
#include "tailoring.h"

static ngx_http_output_header_filter_pt next_header_filter;

/* Under `if_modified_since before`, the reader's date may be that of a later version, which was rolled back. */
static bool is_date_misleading(ngx_http_request_t *r) {
    const ngx_table_elt_t *since = r->headers_in.if_modified_since;
    if (!since || r->headers_in.if_none_match || !reader_of(r))
        return false;
    const ngx_list_t *reply = &r->upstream->headers_in.headers;
    return !larkspur_reader_has_date(text(since->value), value_of(first_line(reply, "Last-Modified")),
                                     value_of(first_line(reply, "Date")));
}

static ngx_int_t filter_page(ngx_http_request_t *r) {
    /* A page's validators say nothing of its fragments, nor of what is filled in. */
    if (ngx_larkspur_has_ssi(r) || ngx_larkspur_has_addition(r) || (ngx_larkspur_child(r) && ngx_larkspur_fills_in_body(r))) {
        ngx_http_clear_etag(r);
        ngx_http_clear_last_modified(r);
    } else if (is_date_misleading(r)) {
        r->disable_not_modified = 1;
    }
    /* reply_filter.c takes this for the mark of a filter that assembles, but `mirror` and background updates set it too. */
    bool was_preserved = r->preserve_body;
    r->preserve_body = 0;
    ngx_int_t outcome = next_header_filter(r);
    r->preserve_body |= was_preserved;
    return outcome;
}

static ngx_int_t filter_header(ngx_http_request_t *r) {
    if (r != r->main)
        return next_header_filter(r);
    return ngx_larkspur_leaves_ssi_to_child(r) ? ngx_larkspur_without_ssi(r, filter_page) : filter_page(r);
}

static ngx_int_t add_filter(ngx_conf_t *cf) {
    next_header_filter = ngx_http_top_header_filter;
    ngx_http_top_header_filter = filter_header;
    return NGX_OK;
}

static ngx_http_module_t context = {.postconfiguration = add_filter};

ngx_module_t ngx_http_larkspur_conditional_filter_module = {NGX_MODULE_V1, .ctx = &context, .type = NGX_HTTP_MODULE};
