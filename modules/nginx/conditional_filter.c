/*
 * Keeps nginx from telling a reader that it has a page which it has not, and the config from taking a reader for the one
 * who fetched a shield's copy. It runs before nginx's own filters.
 */

#include "headers.h"
#include "reader.h"

/* An nginx may be built without these. */
extern ngx_module_t ngx_http_ssi_filter_module __attribute__((weak));
extern ngx_module_t ngx_http_addition_filter_module __attribute__((weak));

/* How those modules' private settings begin. */
typedef struct {
    ngx_flag_t enable, silent_errors, ignore_recycled_buffers, last_modified;
    ngx_hash_t types;
} ssi_conf_t;

typedef struct {
    ngx_str_t before_body, after_body;
    ngx_hash_t types;
} addition_conf_t;

static ngx_http_output_header_filter_pt next_header_filter;

/* Under `if_modified_since before`, the reader's date may be that of a later version, which was rolled back. */
static bool is_date_misleading(ngx_http_request_t *r) {
    const ngx_table_elt_t *since = r->headers_in.if_modified_since;
    if (!since || r->headers_in.if_none_match || !reader_of(r) || is_stock(r))
        return false;
    const ngx_list_t *reply = &r->upstream->headers_in.headers;
    return !larkspur_reader_has_date(text(since->value), value_of(first_line(reply, "Last-Modified")),
                                     value_of(first_line(reply, "Date")));
}

static void *settings_of(ngx_http_request_t *r, const ngx_module_t *module) {
    return module ? r->loc_conf[module->ctx_index] : NULL;
}

static bool will_be_assembled(ngx_http_request_t *r) {
    ssi_conf_t *ssi = settings_of(r, &ngx_http_ssi_filter_module);
    addition_conf_t *addition = settings_of(r, &ngx_http_addition_filter_module);
    return (ssi && ssi->enable && ngx_http_test_content_type(r, &ssi->types)) ||
           (addition && (addition->before_body.len || addition->after_body.len) && ngx_http_test_content_type(r, &addition->types));
}

/* A script may send its page's head before it asks for the parts. Its body then has no length, and no upstream. */
static bool may_be_assembled(ngx_http_request_t *r) {
    ngx_uint_t status = r->headers_out.status;
    return !r->upstream && r->headers_out.content_length_n < 0 && status != NGX_HTTP_NO_CONTENT && status != NGX_HTTP_NOT_MODIFIED;
}

/* nginx goes by this status until it has settled on a reply, so it cannot be changed sooner. */
static void show_shared_as_hit(ngx_http_request_t *r) {
    const reader_t *reader = reader_of(r);
    if (reader && reader->fetch && reader->fetch->is_shared && r->upstream->cache_status != NGX_HTTP_CACHE_STALE)
        r->upstream->cache_status = NGX_HTTP_CACHE_HIT;
}

static ngx_int_t filter_header(ngx_http_request_t *r) {
    show_shared_as_hit(r);
    if (r != r->main)
        return next_header_filter(r);
    bool is_assembled = will_be_assembled(r);
    if ((is_assembled || may_be_assembled(r)) && main_conf_of(r)->has_cache && ngx_larkspur_note_lookup(r) != NGX_OK)
        return NGX_ERROR;
    /* A page's validators say nothing of its fragments, and those may come from a cache. */
    if (is_assembled) {
        if (!is_stock(r)) {
            ngx_http_clear_etag(r);
            ngx_http_clear_last_modified(r);
        }
    } else if (is_date_misleading(r)) {
        r->disable_not_modified = 1;
    }
    return next_header_filter(r);
}

static ngx_int_t add_filter(ngx_conf_t *cf) {
    next_header_filter = ngx_http_top_header_filter;
    ngx_http_top_header_filter = filter_header;
    return NGX_OK;
}

static ngx_http_module_t context = {.postconfiguration = add_filter};

ngx_module_t ngx_http_larkspur_conditional_filter_module = {NGX_MODULE_V1, .ctx = &context, .type = NGX_HTTP_MODULE};
