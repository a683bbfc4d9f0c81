/* What ngx_http_larkspur_module.c installs. */
#ifndef LARKSPUR_HOOKS_H
#define LARKSPUR_HOOKS_H

#include "module.h"

/* caches.c: guards each of a location's caches, or refuses the config. */
char *ngx_larkspur_guard_location(ngx_conf_t *cf);
/* caches.c: for a reload that brings the module into a running nginx. */
ngx_int_t ngx_larkspur_forget_errors(ngx_cycle_t *cycle);

/* variables.c */
ngx_int_t ngx_larkspur_add_variables(ngx_conf_t *cf);

/* reply_filter.c */
void ngx_larkspur_add_reply_filter(void);

/* purges.c: a handler for the first phase. */
ngx_int_t ngx_larkspur_divert_purge(ngx_http_request_t *r);

/* slices.c: a handler for the rewrite phases. */
ngx_int_t ngx_larkspur_restore_slice(ngx_http_request_t *r);

/* attendance.c: for each process that nginx starts. */
ngx_int_t ngx_larkspur_attend(ngx_cycle_t *cycle);

#endif
