/* Watches other modules' directives as the config is read, for what their settings do not show. tailoring.c goes by it. */
#ifndef LARKSPUR_DIRECTIVES_H
#define LARKSPUR_DIRECTIVES_H

#include "module.h"

typedef struct set_line {
    struct set_line *next;
    ngx_http_complex_value_t text;
} set_line_t;

/* Call it before the `http` block is read. */
ngx_int_t ngx_larkspur_watch_directives(ngx_conf_t *cf);

/* Whether a directive such as `set` gives the variable a value anywhere. */
bool ngx_larkspur_is_assigned(ngx_http_request_t *r, ngx_uint_t variable);

/* Whether more_set_headers names the header anywhere. */
bool ngx_larkspur_is_set_by_config(ngx_http_request_t *r, ngx_str_t header);

#endif
