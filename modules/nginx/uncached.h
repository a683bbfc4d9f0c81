/* A child's read that uses no cache, as under `proxy_cache off`. It stays in its location, and its shield must use none either. */
#ifndef LARKSPUR_UNCACHED_H
#define LARKSPUR_UNCACHED_H

#include "module.h"

/* For $larkspur_demand, in a request that has made no lookup. It is empty unless that is about to read from a shield. */
larkspur_text ngx_larkspur_demand_uncached(ngx_http_request_t *r);

/* Whether the request is such a read, and a shield has answered it. */
bool ngx_larkspur_is_from_shield(ngx_http_request_t *r);

#endif
