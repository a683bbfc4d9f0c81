/* What a config does to a copy as it sends it. A child may keep the result only if every reader would get the same. */
#ifndef LARKSPUR_TAILORING_H
#define LARKSPUR_TAILORING_H

#include "module.h"

/* Whether the block that is being merged is an `if` with add_header lines of its own. */
bool ngx_larkspur_adds_headers_on_condition(ngx_conf_t *cf);

/* Whether sub_filter may put something of the request's in the body. */
bool ngx_larkspur_fills_in_body(ngx_http_request_t *r);

/* Whether the body or a header may differ for the copy's next reader. Ask once the other filters have had the headers. */
bool ngx_larkspur_is_tailored(ngx_http_request_t *r);

#endif
