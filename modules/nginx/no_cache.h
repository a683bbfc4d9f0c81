/* The operator's proxy_no_cache. nginx works it out after it has sent a reply's headers, which is too late for a tier. */
#ifndef LARKSPUR_NO_CACHE_H
#define LARKSPUR_NO_CACHE_H

#include "module.h"

/* Whether it keeps any reply to this request out of the cache. */
bool ngx_larkspur_is_withheld(ngx_http_request_t *r);

/* Has the shield share a reply only among requests for which the conditions come to the same, and tells it of them. */
void ngx_larkspur_name_rules(ngx_http_request_t *r, larkspur_fetch *fetch);

/* The headers that are ignored, and the conditions that read the reply and nothing else. */
larkspur_rules ngx_larkspur_plain_rules(ngx_http_request_t *r);

/* Whether it holds for the upstream's reply, with that one's status and headers as they stand. */
bool ngx_larkspur_is_exempt(ngx_http_request_t *r);

/* Whether it goes by a header that the config may yet add or change, as by `expires`. */
bool ngx_larkspur_reads_sent_header(ngx_http_request_t *r);

#endif
