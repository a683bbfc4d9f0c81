#include "hooks.h"
#include "reader.h"

static ngx_int_t set(ngx_http_variable_value_t *value, larkspur_text to) {
    *value = (ngx_http_variable_value_t){.valid = 1, .data = (u_char *)to.data, .len = to.length};
    return to.data ? NGX_OK : NGX_ERROR;
}

static const larkspur_text EMPTY = {"", 0}, BYPASS = {"1", 1};

static ngx_int_t guard_variable(ngx_http_request_t *r, ngx_http_variable_value_t *value, uintptr_t unused) {
    if (!r->upstream || !r->cache || reader_of(r) || ngx_larkspur_guard(r) == NGX_OK)
        return set(value, EMPTY);
    /* nginx ignores a variable's error, so bypass the cache and store nothing. */
    r->upstream->cacheable = 0;
    return set(value, BYPASS);
}

static larkspur_served how_served(ngx_http_request_t *r, const reader_t *reader) {
    if (!reader || !reader->fetch || reader->is_stale)
        return reader ? LARKSPUR_SERVED_HIT : LARKSPUR_SERVED_BYPASS;
    if (reader->fetch->renewal)
        return reader->fetch->may_store ? LARKSPUR_SERVED_RENEWED_AND_STORED : LARKSPUR_SERVED_RENEWED;
    bool is_stored = !r->cached && r->upstream->buffering && ngx_larkspur_would_store(r);
    return is_stored ? LARKSPUR_SERVED_FETCHED_AND_STORED : LARKSPUR_SERVED_FETCHED;
}

static ngx_int_t status_variable(ngx_http_request_t *r, ngx_http_variable_value_t *value, uintptr_t unused) {
    reader_t *reader = reader_of(r);
    larkspur_visit visit = reader ? reader->visit : larkspur_arrive();
    larkspur_served served = how_served(r, reader);
    if (served == LARKSPUR_SERVED_HIT && r->error_page && r->upstream_states)
        served = LARKSPUR_SERVED_ERROR_PAGE;
    return set(value, larkspur_cache_status(&visit, served, pool_of(r)));
}

static ngx_int_t sender_variable(ngx_http_request_t *r, ngx_http_variable_value_t *value, uintptr_t unused) {
    return set(value, larkspur_sender(gate_of(r), text(r->headers_in.server), text(r->connection->addr_text), pool_of(r)));
}

/* It only reserves a slot, which visit.c uses. */
static ngx_int_t visit_variable(ngx_http_request_t *r, ngx_http_variable_value_t *value, uintptr_t unused) {
    return NGX_ERROR;
}

ngx_int_t ngx_larkspur_add_variables(ngx_conf_t *cf) {
    static ngx_http_variable_t variables[] = {
        {.name = ngx_string("larkspur_guard"), .get_handler = guard_variable},
        {.name = ngx_string("larkspur_cache_status"), .get_handler = status_variable},
        {.name = ngx_string("larkspur_sender"), .get_handler = sender_variable},
        {.name = ngx_string("larkspur_visit"), .get_handler = visit_variable},
    };
    for (size_t index = 0; index < sizeof variables / sizeof *variables; index++) {
        ngx_http_variable_t *added = ngx_http_add_variable(cf, &variables[index].name, NGX_HTTP_VAR_NOCACHEABLE);
        if (!added)
            return NGX_ERROR;
        added->get_handler = variables[index].get_handler;
    }
    main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    conf->visit_index = ngx_http_get_variable_index(cf, &(ngx_str_t)ngx_string("larkspur_visit"));
    conf->etag_index = ngx_http_get_variable_index(cf, &(ngx_str_t)ngx_string("upstream_cache_etag"));
    conf->last_modified_index = ngx_http_get_variable_index(cf, &(ngx_str_t)ngx_string("upstream_cache_last_modified"));
    return conf->visit_index >= 0 && conf->etag_index >= 0 && conf->last_modified_index >= 0 ? NGX_OK : NGX_ERROR;
}
