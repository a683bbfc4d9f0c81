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

ngx_int_t ngx_larkspur_try_key(ngx_http_request_t *r, ngx_http_variable_value_t *variables, ngx_array_t *key) {
    ngx_http_cache_t tried = {0}, *cache = r->cache;
    if (!variables || ngx_array_init(&tried.keys, r->pool, 2, sizeof(ngx_str_t)) != NGX_OK)
        return NGX_ERROR;
    const ngx_str_t upstream_uri = r->upstream->uri;
    real_values_t real = ngx_larkspur_begin_trial(r, variables);
    r->cache = &tried;
    ngx_int_t outcome = r->upstream->create_key(r);
    r->cache = cache;
    r->upstream->uri = upstream_uri;
    ngx_larkspur_end_trial(r, real);
    *key = tried.keys;
    return outcome;
}
