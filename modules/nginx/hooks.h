/* What ngx_http_larkspur_module.c installs. */
#ifndef LARKSPUR_HOOKS_H
#define LARKSPUR_HOOKS_H

#include "module.h"

/* caches.c: guards each of a location's caches, or refuses the config. */
char *ngx_larkspur_guard_location(ngx_conf_t *cf);
/* caches.c: those that workers without the module have stored. */
void ngx_larkspur_forget_errors(ngx_cycle_t *cycle);

/* variables.c */
ngx_int_t ngx_larkspur_add_variables(ngx_conf_t *cf);

/* reply_filter.c */
void ngx_larkspur_add_reply_filter(void);

/* answer.c and purges.c: each returns whether it has taken the request, whose arrival must have been noted. */
bool ngx_larkspur_answer(ngx_http_request_t *r);
bool ngx_larkspur_divert_purge(ngx_http_request_t *r);

/* purges.c: before a reply, which must not be written to a stream that a purge's sender has closed. */
void ngx_larkspur_recall_hang_up(ngx_http_request_t *r);
/* purges.c: a purge's subrequests, as by `mirror`, get none of its headers. */
ngx_int_t ngx_larkspur_hide_token(ngx_http_request_t *r);
/* purges.c: keeps a frozen intake from holding a purge for nginx's own minute. */
void ngx_larkspur_hurry_purges(ngx_conf_t *cf);
/* purges.c: has nginx keep headers whose names it finds invalid. The second drops them from all but purges. */
void ngx_larkspur_keep_odd_headers(ngx_conf_t *cf, server_conf_t *server);
void ngx_larkspur_drop_odd_headers(ngx_http_request_t *r);

/* rewrites.c: for each block. */
void ngx_larkspur_follow_rewrites(ngx_conf_t *cf);

/* slices.c: after a redirect. */
void ngx_larkspur_restore_slice(ngx_http_request_t *r);

/* attendance.c: in the master, at each start and reload. */
void ngx_larkspur_note_former_config(ngx_cycle_t *cycle);
/* attendance.c: for each process that nginx starts. */
ngx_int_t ngx_larkspur_attend(ngx_cycle_t *cycle);

#endif
