/* nginx as a shield: which requests are its children's, and when they may go on. */
#ifndef LARKSPUR_CHILDREN_H
#define LARKSPUR_CHILDREN_H

#include "module.h"

/* A handler for the first phase. It holds a child back until the gate has all that the child has, or refuses it. */
ngx_int_t ngx_larkspur_admit(ngx_http_request_t *r);

/* NULL unless the request is a child's, and has been let in. */
larkspur_child *ngx_larkspur_child(ngx_http_request_t *r);

/* Call it before the lookup. Where the cache key lacks the host, children get copies of their own, which have it. */
ngx_int_t ngx_larkspur_keep_hosts_apart(ngx_http_request_t *r);

/* Adds to the cache key what keeps the child's own copies apart. */
ngx_int_t ngx_larkspur_partition(ngx_http_request_t *r, const larkspur_child *child);

/* Whether a child gets this header as the origin sent it, or stricter. */
bool ngx_larkspur_is_order(ngx_str_t name);

/* Adds the label, the age and the origin's own orders. `stamp` is empty unless the reply is one copy that may be shared. */
ngx_int_t ngx_larkspur_label(ngx_http_request_t *r, const larkspur_request *request, larkspur_text stamp);

#endif
