/* What a text with variables may read. Of a `map`, nginx itself works out only the branch that is chosen. */
#ifndef LARKSPUR_MAPS_H
#define LARKSPUR_MAPS_H

#include "module.h"

/* Ends a list of variables' indexes, as in a complex value's `flushes`. */
#define NO_MORE_VARIABLES ((ngx_uint_t)-1)

typedef bool variable_test_t(ngx_http_request_t *r, ngx_uint_t variable);

static inline const ngx_array_t *variables_of(ngx_http_request_t *r) {
    return &((ngx_http_core_main_conf_t *)ngx_http_get_module_main_conf(r, ngx_http_core_module))->variables;
}

static inline const ngx_http_variable_t *variable_at(ngx_http_request_t *r, ngx_uint_t index) {
    return (const ngx_http_variable_t *)variables_of(r)->elts + index;
}

/* Maps may lead to each other in a circle, so a walk marks each variable that it has seen. */
static inline bool *new_marks(ngx_http_request_t *r) {
    return ngx_pcalloc(r->pool, variables_of(r)->nelts * sizeof(bool));
}

/* Call it once the config has named all its variables. */
ngx_int_t ngx_larkspur_read_maps(ngx_conf_t *cf);

/* Whether the request has its value already, as by `set`. */
bool ngx_larkspur_is_settled(ngx_http_request_t *r, ngx_uint_t variable);

/* NULL unless the variable is a map's. */
const ngx_uint_t *ngx_larkspur_inputs_of(ngx_http_request_t *r, ngx_uint_t variable);

/* Whether it is one of nginx's own for the reply. A config may give its variables such names too. */
bool ngx_larkspur_is_of_reply(ngx_http_request_t *r, ngx_uint_t variable);
/* The same, if it is not settled. */
bool ngx_larkspur_awaits_reply(ngx_http_request_t *r, ngx_uint_t variable);

/* Whether the test holds for one of the variables, or for one that their maps lead to. */
bool ngx_larkspur_may_read(ngx_http_request_t *r, const ngx_uint_t *variables, variable_test_t *is_meant);

#endif
