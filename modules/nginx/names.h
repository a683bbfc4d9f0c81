/* The names by which a request can be purged: every URL that it has had, and the tags of replies that redirected it. */
#ifndef LARKSPUR_NAMES_H
#define LARKSPUR_NAMES_H

#include "module.h"

/* A handler for the rewrite phases. It notes where a request has been, before nginx forgets. */
ngx_int_t ngx_larkspur_note_step(ngx_http_request_t *r);

/* Notes a fetch whose reply sends the request on. Its shield may have named keys that its headers lack. */
ngx_int_t ngx_larkspur_note_fetch(ngx_http_request_t *r, const larkspur_fetch *fetch);

/* Whether the request has been sent on by a reply, or by a fetch that failed. */
bool ngx_larkspur_follows_fetch(ngx_http_request_t *r);

/* Fills in all but `arrived` and `child`. */
ngx_int_t ngx_larkspur_name_request(ngx_http_request_t *r, larkspur_request *request);

#endif
