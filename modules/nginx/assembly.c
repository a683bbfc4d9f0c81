#include "assembly.h"
#include "children.h"
#include "headers.h"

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

bool ngx_larkspur_has_ssi(ngx_http_request_t *r) {
    ssi_conf_t *ssi = settings_of(r, &ngx_http_ssi_filter_module);
    return ssi && ssi->enable && ngx_http_test_content_type(r, &ssi->types);
}

bool ngx_larkspur_has_addition(ngx_http_request_t *r) {
    addition_conf_t *addition = settings_of(r, &ngx_http_addition_filter_module);
    return addition && (addition->before_body.len || addition->after_body.len) && ngx_http_test_content_type(r, &addition->types);
}

bool ngx_larkspur_has_only_ssi(ngx_http_request_t *r) {
    return ngx_larkspur_has_ssi(r) && !ngx_larkspur_has_addition(r);
}

bool ngx_larkspur_wants_ssi(ngx_http_request_t *r) {
    const ssi_conf_t *ssi = settings_of(r, &ngx_http_ssi_filter_module);
    if (!ssi || !ssi->enable)
        return false;
    const ngx_array_t *lines = ((const location_conf_t *)ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module))->sent_lines;
    for (ngx_uint_t place = 0; lines && place < lines->nelts; place++) {
        const ngx_table_elt_t line = {.key = ((const ngx_keyval_t *)lines->elts)[place].key};
        if (has_name(&line, "Cookie") || has_name(&line, "Authorization"))
            return true;
    }
    return !r->upstream->conf->pass_request_headers;
}

void ngx_larkspur_note_internal(ngx_conf_t *cf) {
    server_conf_t *server = ngx_http_conf_get_module_srv_conf(cf, ngx_http_larkspur_module);
    server->has_internal_location |= ((ngx_http_core_loc_conf_t *)ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module))->internal;
}

bool ngx_larkspur_leaves_ssi_to_child(ngx_http_request_t *r) {
    const larkspur_child *child = ngx_larkspur_child(r);
    const server_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_larkspur_module);
    /* Any `ssi_types` has this one. */
    bool is_html = is_same_text((ngx_str_t){r->headers_out.content_type_len, r->headers_out.content_type.data},
                                (ngx_str_t)ngx_string("text/html"));
    return child && larkspur_child_wants_ssi(child) && is_html && !server->has_internal_location && ngx_larkspur_has_ssi(r);
}

/* That filter decides when it gets the headers, and no other request runs meanwhile. */
ngx_int_t ngx_larkspur_without_ssi(ngx_http_request_t *r, ngx_http_output_header_filter_pt filter) {
    ssi_conf_t *ssi = settings_of(r, &ngx_http_ssi_filter_module);
    ssi->enable = 0;
    ngx_int_t outcome = filter(r);
    ssi->enable = 1;
    return outcome;
}
