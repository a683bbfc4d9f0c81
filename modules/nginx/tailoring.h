/* What a config does to a copy as it sends it. A child may keep the result only if every reader would get the same. */
#ifndef LARKSPUR_TAILORING_H
#define LARKSPUR_TAILORING_H

#include "module.h"

/* For each block that is merged. */
void ngx_larkspur_merge_tailoring(ngx_conf_t *cf, const location_conf_t *parent, location_conf_t *block);

/* Whether sub_filter or a script may put something of the request's in the body. */
bool ngx_larkspur_fills_in_body(ngx_http_request_t *r);

/* Whether the body or a header may differ for the copy's next reader. Ask once the other filters have had the headers. */
bool ngx_larkspur_is_tailored(ngx_http_request_t *r);

#endif
