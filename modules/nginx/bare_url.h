/* Where a cache key ignores the query, a purge of the path alone is to reach readers of every query. */
#ifndef LARKSPUR_BARE_URL_H
#define LARKSPUR_BARE_URL_H

#include "module.h"

/* Sets `ignores_query`. */
ngx_int_t ngx_larkspur_try_bare_url(ngx_http_request_t *r, larkspur_request *request);

#endif
