/* Where a cache key ignores the query, a purge of the path alone is to reach readers of every query. */
#ifndef LARKSPUR_BARE_URL_H
#define LARKSPUR_BARE_URL_H

#include "module.h"

/* Adds each of the request's URLs without its query, if that would find the same copy. */
ngx_int_t ngx_larkspur_add_bare_urls(ngx_http_request_t *r, larkspur_request *request);

#endif
