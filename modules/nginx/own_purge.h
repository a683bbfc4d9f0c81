/* In a cache that observes, a purge goes to an intake and then through the operator's own rules. */
#ifndef LARKSPUR_OWN_PURGE_H
#define LARKSPUR_OWN_PURGE_H

#include "module.h"

/* For a purge that is about to go to an intake. */
ngx_int_t ngx_larkspur_plan_own_purge(ngx_http_request_t *r);
bool ngx_larkspur_is_in_own_rules(ngx_http_request_t *r);
/* Returns whether it has taken the reply's head. It gives the one that is to leave to `send_head`. */
bool ngx_larkspur_holds_reply(ngx_http_request_t *r, ngx_http_output_header_filter_pt send_head);
void ngx_larkspur_add_own_purge_filter(void);

#endif
