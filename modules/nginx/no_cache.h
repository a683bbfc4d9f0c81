/* The operator's proxy_no_cache, ahead of its time. nginx works it out only after it has sent a reply's headers. */
#ifndef LARKSPUR_NO_CACHE_H
#define LARKSPUR_NO_CACHE_H

#include "module.h"

/* Whether it holds by the request alone. */
bool ngx_larkspur_is_withheld(ngx_http_request_t *r);

/* Whether this request has no part in keeping a reply out of the cache. If it has, no shield may share that reply. */
bool ngx_larkspur_goes_by_reply_alone(ngx_http_request_t *r);

/* Whether it holds for the upstream's reply, with that one's status and headers as they stand. */
bool ngx_larkspur_is_exempt(ngx_http_request_t *r);

#endif
