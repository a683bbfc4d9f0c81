/* nginx as a child. A location that sends $larkspur_demand asks a shield, and its error_page for 502 asks the origin. */
#ifndef LARKSPUR_SHIELDS_H
#define LARKSPUR_SHIELDS_H

#include "module.h"

/* Whether the location that is being merged passes requests to a shield. */
bool ngx_larkspur_asks_shield(ngx_conf_t *cf);

/* For each block that is merged. */
void ngx_larkspur_note_upstream(ngx_conf_t *cf, location_conf_t *parent, location_conf_t *block);

/* A handler for the phase before the content. It sends straight to the origin what no shield should get. */
ngx_int_t ngx_larkspur_choose_route(ngx_http_request_t *r);

/* For a request that goes to a shield after all. If it is unsafe, no error_page will send it a second time. */
void ngx_larkspur_forbid_repeat(ngx_http_request_t *r);

bool ngx_larkspur_can_reach_origin(ngx_http_request_t *r);

/* Whether the request has come to the origin's location from a shield's. */
bool ngx_larkspur_has_passed_shield(ngx_http_request_t *r);

/*
 * Call it before the lookup. A cache key that names the upstream, as the default does, now names the shields of every site
 * alike. So it gains the origin's upstream and the host. Under the default key both locations then find one copy.
 */
ngx_int_t ngx_larkspur_mend_key(ngx_http_request_t *r);

/* Call it when a shield has failed, just before nginx looks for an error_page. */
void ngx_larkspur_leave_shield(ngx_http_request_t *r);

/* A handler for the rewrite phase. The origin's location gets the request as if no error had led there. */
ngx_int_t ngx_larkspur_reach_origin(ngx_http_request_t *r);

#endif
