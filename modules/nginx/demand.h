/* One request from a child to its shield, and the shield's reply. */
#ifndef LARKSPUR_DEMAND_H
#define LARKSPUR_DEMAND_H

#include "reader.h"

/* Call it before the reader has a fetch, so that the draft makes no demand. */
ngx_int_t ngx_larkspur_draft_request(ngx_http_request_t *r, const reader_t *reader, sent_t *sent);

/* For $larkspur_demand. */
larkspur_text ngx_larkspur_demand(ngx_http_request_t *r, fetch_t *fetch);

/* Under HTTP/1.0 a body of unstated length ends with its connection, and so does one that broke off. No shield labels it. */
void ngx_larkspur_raise_version(const ngx_http_upstream_t *u);

/* Call it when the request has been written. */
void ngx_larkspur_finish_demand(ngx_http_request_t *r, fetch_t *fetch);

/* For a reply that will not be used, though the shield is well. It then does not count among its max_fails. */
void ngx_larkspur_spare_shield(ngx_http_upstream_t *u);

/* If it is false, the reply must not be used. */
bool ngx_larkspur_accept_shields_reply(ngx_http_request_t *r, const fetch_t *fetch);

#endif
