/* nginx as a child. A location that sends $larkspur_demand asks a shield, and its error_page for 502 asks the origin. */
#ifndef LARKSPUR_SHIELDS_H
#define LARKSPUR_SHIELDS_H

#include "reader.h"

/* Whether the location that is being merged passes requests to a shield. */
bool ngx_larkspur_asks_shield(ngx_conf_t *cf);

/* A handler for the phase before the content. It sends straight to the origin what no shield should get. */
ngx_int_t ngx_larkspur_choose_route(ngx_http_request_t *r);

/* Call it when a request to a shield has been written. */
void ngx_larkspur_ask_for_framing(ngx_http_upstream_t *u, fetch_t *fetch);

/* Takes a shield's reply. If it is false, that must not be used. */
bool ngx_larkspur_accept_shields_reply(ngx_http_request_t *r, const fetch_t *fetch);

/* Call it when a shield has failed, just before nginx looks for an error_page. */
void ngx_larkspur_leave_shield(ngx_http_request_t *r);

/* A handler for the rewrite phase. The origin's location gets the request as if no error had led there. */
ngx_int_t ngx_larkspur_reach_origin(ngx_http_request_t *r);

#endif
