/* One request from a child to its shield, and the shield's reply. */
#ifndef LARKSPUR_DEMAND_H
#define LARKSPUR_DEMAND_H

#include "reader.h"

/* For $larkspur_demand. It is empty if memory has run out, and then no reply fits. */
larkspur_text ngx_larkspur_demand(ngx_http_request_t *r, fetch_t *fetch);

/* Call it when the request has been written. */
void ngx_larkspur_finish_demand(ngx_http_request_t *r, fetch_t *fetch);

/* If it is false, the reply must not be used. */
bool ngx_larkspur_accept_shields_reply(ngx_http_request_t *r, const fetch_t *fetch);

#endif
