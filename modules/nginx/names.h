/* The names by which a request can be purged: every URL that it has had, and the tags of replies that redirected it. */
#ifndef LARKSPUR_NAMES_H
#define LARKSPUR_NAMES_H

#include "module.h"

/* A handler for the rewrite phases. It notes where a request has been, before nginx forgets. */
ngx_int_t ngx_larkspur_note_step(ngx_http_request_t *r);

ngx_int_t ngx_larkspur_name_request(ngx_http_request_t *r, larkspur_request *request);

/* Only the URLs whose purges a cache behind this one must obey for it. */
ngx_int_t ngx_larkspur_name_reader(ngx_http_request_t *r, larkspur_request *request);

#endif
