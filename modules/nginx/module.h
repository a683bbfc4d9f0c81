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
    ngx_int_t visit_index, etag_index, last_modified_index, demand_index, host_index, host_line_index;
    /* In some server, for the sake of purges. */
    bool keeps_odd_headers;
    /* The upstreams that are known to be shields. NULL among them stands for those that a variable names. */
    ngx_array_t shields;
    /* The zone of a location that asks a shield, and whether another may be used. */
    const ngx_shm_zone_t *zone;
    bool has_several_zones;
    /* What each map may read, by the indexes of variables. */
    const ngx_uint_t **map_inputs;
    ngx_uint_t map_count;
    struct directives *directives;
} main_conf_t;

typedef struct {
    ngx_str_t purge_location;
    /* As the config has it. */
    bool ignores_invalid_headers;
    /* No child could ask it for a fragment there. */
    bool has_internal_location;
} server_conf_t;

typedef struct {
    ngx_http_complex_value_t *url;
    bool asks_shield;
    /* Its proxy_set_header lines, which may be its parent's. */
    const ngx_array_t *sent_lines;
    /* It is an `if` with add_header lines of its own. */
    bool adds_headers_on_condition;
    /* The settings of a location whose add_header lines an `if` displaces for some readers. Each `if` in it has them too. */
    void **displaced;
    /* The location has an `if` that changes some readers' replies. */
    bool has_readers_branch;
    /* It has a filter whose inputs cannot be seen, as in Lua. */
    bool scripts_headers, scripts_body;
    /* The arguments of its more_set_headers. */
    struct set_line *set_lines;
    /* Of its proxy_pass, and whether a variable or an `if` may choose another. */
    const ngx_http_upstream_srv_conf_t *upstream;
    bool chooses_upstream;
    /* A request to that upstream has come back to this very cache. Each worker finds that out by itself. */
    bool is_own_shield;
} location_conf_t;

/* What must outlast an internal redirect, which clears a module's context. Subrequests share it. */
typedef struct {
    struct trail *trails;
    /* Of the requests that leave a shield's location for the origin's, latest first. */
    struct detour *detours;
    /* Of the requests to a shield that no cache is used for, latest first. */
    struct uncached *uncached;
    /* The subrequest for a download's latest slice, and the slice module's context for it. */
    const ngx_http_request_t *slice;
    void *slice_context;
    /* If this nginx is the reader's shield. */
    larkspur_child *child;
    bool is_admitted, has_gathered;
    /* From larkspur_now(), before it was held back. */
    uint64_t arrived;
    ngx_event_t admission_timer;
} visit_t;

/* NULL until it has been begun, which most requests never need. */
visit_t *ngx_larkspur_visit(ngx_http_request_t *r);
/* The same, but NULL only for want of memory. */
visit_t *ngx_larkspur_begin_visit(ngx_http_request_t *r);

static inline const main_conf_t *main_conf_of(ngx_http_request_t *r) {
    return ngx_http_get_module_main_conf(r, ngx_http_larkspur_module);
}

static inline const larkspur_gate *gate_of(ngx_http_request_t *r) {
    return main_conf_of(r)->gate;
}

static inline larkspur_text text(ngx_str_t string) {
    return (larkspur_text){(const char *)string.data, string.len};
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

/* That has two parts: the upstream's name, and the URL that it gets. Ask before a shield has added to it. */
static inline bool is_default_key(const ngx_http_cache_t *c) {
    return c->keys.nelts == 2;
}

/* Adds a word to one part of the cache key, since the count of parts has a meaning. */
static inline ngx_int_t extend_key(ngx_http_request_t *r, ngx_uint_t place, ngx_str_t word) {
    ngx_str_t *part = (ngx_str_t *)r->cache->keys.elts + place;
    u_char *longer = ngx_pnalloc(r->pool, part->len + 1 + word.len);
    if (!longer)
        return NGX_ERROR;
    *part = (ngx_str_t){ngx_sprintf(longer, "%V %V", part, &word) - longer, longer};
    ngx_http_file_cache_create_key(r);
    return NGX_OK;
}

/* The same, for copies that only children get. The word follows a zero, so that no reader's URL can spell their key. */
static inline ngx_int_t extend_key_for_children(ngx_http_request_t *r, ngx_str_t word) {
    u_char *marked = ngx_pnalloc(r->pool, 1 + word.len);
    if (!marked)
        return NGX_ERROR;
    return extend_key(r, r->cache->keys.nelts - 1, (ngx_str_t){ngx_sprintf(marked, "%Z%V", &word) - marked, marked});
}

/* NULL if nginx was built without the module. */
static inline void *settings_of(ngx_http_request_t *r, const ngx_module_t *module) {
    return module ? r->loc_conf[module->ctx_index] : NULL;
}

/* A slice, or a background update: it stands for its parent's URL, in its parent's location. */
static inline bool is_clone(const ngx_http_request_t *r) {
    return r->parent && r->uri.data == r->parent->uri.data;
}

static inline const ngx_http_err_page_t *error_page_for(const ngx_http_core_loc_conf_t *location, ngx_int_t status) {
    const ngx_array_t *pages = location->error_pages;
    for (ngx_uint_t place = 0; pages && place < pages->nelts; place++)
        if (((ngx_http_err_page_t *)pages->elts)[place].status == status)
            return (ngx_http_err_page_t *)pages->elts + place;
    return NULL;
}

/* The upstream module may replace its `parser` in any of its callbacks. The one that wraps it stays in place. */
static inline ngx_int_t call_with_own_parser(ngx_http_request_t *r, ngx_http_handler_pt *parser, ngx_http_handler_pt callback) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_handler_pt wrapper = u->process_header;
    u->process_header = *parser;
    ngx_int_t outcome = callback(r);
    *parser = u->process_header;
    u->process_header = wrapper;
    return outcome;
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
