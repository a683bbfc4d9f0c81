/* Works values out ahead of their time, or from other values, and leaves the request as it was. */
#ifndef LARKSPUR_TRIAL_H
#define LARKSPUR_TRIAL_H

#include "module.h"

typedef struct {
    ngx_http_variable_value_t *variables;
#if (NGX_PCRE)
    int *captures;
    u_char *captures_data;
    ngx_uint_t capture_count;
#endif
} real_values_t;

/* The request has these `variables` until it is given back what this returns. */
real_values_t ngx_larkspur_begin_trial(ngx_http_request_t *r, ngx_http_variable_value_t *variables);
void ngx_larkspur_end_trial(ngx_http_request_t *r, real_values_t real);

#endif
