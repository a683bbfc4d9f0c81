#include "trial.h"

real_values_t ngx_larkspur_begin_trial(ngx_http_request_t *r, ngx_http_variable_value_t *variables) {
    real_values_t real = {.variables = r->variables};
    r->variables = variables;
#if (NGX_PCRE)
    /* A map's pattern replaces $1, for which nginx may just have measured the room in its request. */
    real.captures = r->captures;
    real.captures_data = r->captures_data;
    real.capture_count = r->ncaptures;
    r->realloc_captures = 1;
#endif
    return real;
}

void ngx_larkspur_end_trial(ngx_http_request_t *r, real_values_t real) {
    r->variables = real.variables;
#if (NGX_PCRE)
    r->captures = real.captures;
    r->captures_data = real.captures_data;
    r->ncaptures = real.capture_count;
    r->realloc_captures = 1;
#endif
}
