/* The filters that make a page of several, and which tier assembles SSI. */
#ifndef LARKSPUR_ASSEMBLY_H
#define LARKSPUR_ASSEMBLY_H

#include "module.h"

/* Whether SSI takes up the reply, whether add_before_body or add_after_body does, and whether only the first does. */
bool ngx_larkspur_has_ssi(ngx_http_request_t *r);
bool ngx_larkspur_has_addition(ngx_http_request_t *r);
bool ngx_larkspur_has_only_ssi(ngx_http_request_t *r);

/* For a child. Whether the location assembles SSI, and may send its shield other credentials than the reader's. */
bool ngx_larkspur_wants_ssi(ngx_http_request_t *r);

/* For each block that is merged. */
void ngx_larkspur_note_internal(ngx_conf_t *cf);

/* For a shield. If so, send the reply's headers through the second. */
bool ngx_larkspur_leaves_ssi_to_child(ngx_http_request_t *r);
ngx_int_t ngx_larkspur_without_ssi(ngx_http_request_t *r, ngx_http_output_header_filter_pt filter);

#endif
