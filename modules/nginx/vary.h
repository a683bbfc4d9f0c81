/* nginx goes by only the last Vary line before 1.23, and by none under `proxy_ignore_headers Vary`. */
#ifndef LARKSPUR_VARY_H
#define LARKSPUR_VARY_H

#include "reader.h"

/* Call it before the lookup. Where the config ignores Vary, children get copies of their own, which do not. */
ngx_int_t ngx_larkspur_keep_variants_for_child(ngx_http_request_t *r);

/* Call it when a reply's or a copy's headers have been parsed. A reply is then stored by all of its lines. */
ngx_int_t ngx_larkspur_take_vary(ngx_http_request_t *r, const reader_t *reader);

/* Whether the copy was chosen by all of its Vary. One that an earlier release stored may not have been. */
bool ngx_larkspur_is_right_variant(ngx_http_request_t *r);

/* Whether the reply as it is sent has Vary for a header, spelt as in a variable's name. */
bool ngx_larkspur_varies_by(ngx_http_request_t *r, ngx_str_t header);

#endif
