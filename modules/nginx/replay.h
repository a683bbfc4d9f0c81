/* Runs a request's `rewrite`, `set` and `if` again on a copy of it, to see what the config makes of another query. */
#ifndef LARKSPUR_REPLAY_H
#define LARKSPUR_REPLAY_H

#include "module.h"

typedef enum { WITH_QUERY, WITHOUT_READERS_QUERY, WITHOUT_ANY_QUERY } replay_mode_t;

typedef enum {
    /* The copy has come to the request's own location. */
    REPLAY_ARRIVED,
    /* It has gone where the request has not been, or memory has run out. */
    REPLAY_LOST,
} replay_end_t;

/* Handlers for the rewrite phases, before and after nginx's own. */
ngx_int_t ngx_larkspur_enter_block(ngx_http_request_t *r);
ngx_int_t ngx_larkspur_leave_block(ngx_http_request_t *r);

/* The query with which the request or subrequest began. */
ngx_str_t ngx_larkspur_first_query(ngx_http_request_t *r);
bool ngx_larkspur_has_run_script(ngx_http_request_t *r);

replay_end_t ngx_larkspur_replay(ngx_http_request_t *r, replay_mode_t mode, ngx_http_request_t *copy);

/* rewrites.c */

bool ngx_larkspur_has_script(void **location);
/* Runs that of the copy's location, and sends nothing. Returns the status that it would answer with, or NGX_DECLINED. */
ngx_int_t ngx_larkspur_try_script(ngx_http_request_t *copy, bool drops_queries, bool skips_answers);

/* fallbacks.c */

/* The query that the try_files or error_page of the copy's location gives with `path`. NGX_DECLINED unless there is just one. */
ngx_int_t ngx_larkspur_try_fallbacks(ngx_http_request_t *copy, ngx_str_t path, ngx_str_t *query);

#endif
