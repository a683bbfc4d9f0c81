/* What every file of the module needs. ngx_http_larkspur_module.c says how they fit together. */
#ifndef LARKSPUR_MODULE_H
#define LARKSPUR_MODULE_H

#include <ngx_config.h>
#include <ngx_core.h>
#include <ngx_http.h>

#include "larkspur.h"

extern ngx_module_t ngx_http_larkspur_module;

typedef struct {
    ngx_str_t path;
    larkspur_gate *gate;
    /* Places in a request's variables. */
    ngx_int_t visit_index, etag_index, last_modified_index;
    /* In some server, for the sake of purges. */
    bool keeps_odd_headers;
    /* In some location. */
    bool has_cache;
    /* Those whose values other modules work out. */
    ngx_array_t foreign_variables;
} main_conf_t;

typedef struct {
    ngx_str_t purge_location;
    /* As the config has it. */
    bool ignores_invalid_headers;
    /* Only in an upstream block. */
    struct shield *shield;
} server_conf_t;

typedef struct {
    ngx_http_complex_value_t *url;
} location_conf_t;

/* What must outlast an internal redirect, which clears a module's context. Subrequests share it. */
typedef struct {
    /* Host and X-Forwarded-Host, before a script could change them. A request that nginx cannot parse has neither. */
    bool has_arrived;
    ngx_str_t sent_host, sent_front_host;
    struct trail *trails;
    struct block *blocks, *last_block;
    struct escape *escapes;
    /* The subrequest for a download's latest slice, and the slice module's context for it. */
    const ngx_http_request_t *slice;
    void *slice_context;
    /* It is a purge for an intake. An error page changes its method, and the connection's handlers. */
    bool is_purge;
    /* A cache has been consulted for it, or will be for a fragment. */
    bool has_looked_up;
} visit_t;

/* NULL until it has been begun. */
visit_t *ngx_larkspur_visit(ngx_http_request_t *r);
/* The same, but NULL only for want of memory. */
visit_t *ngx_larkspur_begin_visit(ngx_http_request_t *r);
ngx_int_t ngx_larkspur_note_arrival(ngx_http_request_t *r);
ngx_int_t ngx_larkspur_note_lookup(ngx_http_request_t *r);

static inline ngx_str_t sent_host_of(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    return visit && visit->has_arrived ? visit->sent_host : r->headers_in.server;
}

static inline const main_conf_t *main_conf_of(ngx_http_request_t *r) {
    return ngx_http_get_module_main_conf(r, ngx_http_larkspur_module);
}

static inline const larkspur_gate *gate_of(ngx_http_request_t *r) {
    return main_conf_of(r)->gate;
}

static inline larkspur_text text(ngx_str_t string) {
    return (larkspur_text){(const char *)string.data, string.len};
}

static inline ngx_str_t string(larkspur_text text) {
    return (ngx_str_t){text.length, (u_char *)text.data};
}

static inline void *allocate(void *pool, size_t size) {
    return ngx_pnalloc(pool, size);
}

static inline larkspur_pool pool_of(const ngx_http_request_t *r) {
    return (larkspur_pool){r->pool, allocate};
}

static inline size_t path_length(larkspur_text target) {
    const char *mark = memchr(target.data, '?', target.length);
    return mark ? (size_t)(mark - target.data) : target.length;
}

static inline bool is_same_text(ngx_str_t one, ngx_str_t other) {
    return one.len == other.len && (!one.len || !ngx_memcmp(one.data, other.data, one.len));
}

static inline bool begins(ngx_str_t name, const char *start) {
    return name.len >= ngx_strlen(start) && !ngx_strncmp(name.data, start, ngx_strlen(start));
}

/* That has two parts: the upstream's name, and the URL that it gets. */
static inline bool is_default_key(const ngx_http_cache_t *c) {
    return c->keys.nelts == 2;
}

/* A slice, or a background update: it stands for its parent's URL, in its parent's location. */
static inline bool is_clone(const ngx_http_request_t *r) {
    return r->parent && r->uri.data == r->parent->uri.data;
}

static inline ngx_http_request_t *original_of(ngx_http_request_t *r) {
    while (is_clone(r))
        r = r->parent;
    return r;
}

static inline bool has_error_page(ngx_http_request_t *r, ngx_int_t status) {
    const ngx_array_t *pages = ((ngx_http_core_loc_conf_t *)ngx_http_get_module_loc_conf(r, ngx_http_core_module))->error_pages;
    for (ngx_uint_t place = 0; pages && place < pages->nelts; place++)
        if (((ngx_http_err_page_t *)pages->elts)[place].status == status)
            return true;
    return false;
}

/* For working a value out ahead of its time, since nginx keeps each once it has it. NULL for want of memory. */
static inline ngx_http_variable_value_t *copy_variables(ngx_http_request_t *r) {
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    size_t size = core->variables.nelts * sizeof *r->variables;
    void *copy = ngx_palloc(r->pool, size);
    return copy ? memcpy(copy, r->variables, size) : NULL;
}

/* Has `end` called with `data` when the request's pool goes. The last one added runs first. */
static inline ngx_int_t at_end(ngx_pool_t *pool, ngx_pool_cleanup_pt end, void *data) {
    ngx_pool_cleanup_t *cleanup = ngx_pool_cleanup_add(pool, 0);
    if (!cleanup)
        return NGX_ERROR;
    cleanup->handler = end;
    cleanup->data = data;
    return NGX_OK;
}

#endif
