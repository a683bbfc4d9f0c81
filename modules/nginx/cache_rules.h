/* A child has two locations where it had one. Together they must keep apart and withhold all that the one did. */
#ifndef LARKSPUR_CACHE_RULES_H
#define LARKSPUR_CACHE_RULES_H

#include "module.h"

/* For a shield's location. The default key does, and so does one with $proxy_host. */
bool ngx_larkspur_key_names_upstream(ngx_http_request_t *r);

bool ngx_larkspur_has_no_cache(ngx_http_request_t *r, const ngx_http_upstream_conf_t *conf);

/*
 * Call it before the lookup. A cache key that names the upstream, as the default does, now names the shields of every site
 * alike. So it gains the origin's upstream and the host. Under the default key both locations then find one copy.
 * The origin's location keeps apart and withholds whatever the shield's would have.
 */
ngx_int_t ngx_larkspur_join_locations(ngx_http_request_t *r);

#endif
