#include "bare_url.h"
#include "trial.h"

static bool holds_query(larkspur_text value, larkspur_text query) {
    const char *mark = query.length && value.length ? memchr(value.data, '?', value.length) : NULL;
    return mark && memmem(mark + 1, value.data + value.length - mark - 1, query.data, query.length);
}

static bool is_named(const ngx_http_variable_t *kind, const char *name) {
    return is_same_text(kind->name, (ngx_str_t){ngx_strlen(name), (u_char *)name});
}

/*
 * Whether a query in some value is a copy of the reader's. It may only look like that, as when the config supplies a default.
 * So the config must have read the query whole, and have no variable of its own that could have supplied any of it.
 * Which variables can go into a value is known only if it comes from a `set`.
 */
static bool is_copied(const ngx_http_request_t *r, ngx_str_t query, bool is_from_set) {
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    const ngx_http_variable_t *kinds = core->variables.elts;
    const main_conf_t *conf = ngx_http_get_module_main_conf(r, ngx_http_larkspur_module);
    bool was_read = false;
    for (ngx_uint_t index = 0; index < core->variables.nelts; index++) {
        const ngx_http_variable_t *kind = &kinds[index];
        larkspur_text value = {(const char *)r->variables[index].data, r->variables[index].len};
        if (!r->variables[index].valid || !value.length)
            continue;
        bool is_mapped = !(kind->flags & NGX_HTTP_VAR_WEAK) && kind->data;
        bool is_part = memmem(query.data, query.len, value.data, value.length) && (!is_from_set || is_source(conf, index));
        if (is_named(kind, "request_uri") || is_named(kind, "args") || is_named(kind, "query_string"))
            was_read = true;
        else if (kind->flags & NGX_HTTP_VAR_CHANGEABLE && (is_part || (is_mapped && holds_query(value, text(query)))))
            return false;
    }
    return was_read;
}

/* Whether a value that nginx cannot work out again has the query in it, as sent or as rewritten. */
static bool has_requests_query(const ngx_http_request_t *r, larkspur_text value, bool is_from_set) {
    size_t start = ngx_min(path_length(text(r->unparsed_uri)) + 1, r->unparsed_uri.len);
    ngx_str_t sent = {r->unparsed_uri.len - start, r->unparsed_uri.data + start};
    return (holds_query(value, text(sent)) && is_copied(r, sent, is_from_set)) ||
           (holds_query(value, text(r->args)) && is_copied(r, r->args, is_from_set));
}

/* The request's variables, less those that nginx can work out again. It cannot repeat a `set` or a named capture. */
static ngx_http_variable_value_t *assigned_variables(ngx_http_request_t *r) {
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    const ngx_http_variable_t *kinds = core->variables.elts;
    ngx_http_variable_value_t *values = ngx_pcalloc(r->pool, core->variables.nelts * sizeof *values);
    for (ngx_uint_t index = 0; values && index < core->variables.nelts; index++) {
        bool is_capture = kinds[index].flags & NGX_HTTP_VAR_CHANGEABLE && !kinds[index].data;
        if (!(kinds[index].flags & NGX_HTTP_VAR_WEAK || is_capture))
            continue;
        values[index] = r->variables[index];
        larkspur_text value = {(const char *)values[index].data, values[index].len};
        if (values[index].valid && has_requests_query(r, value, kinds[index].flags & NGX_HTTP_VAR_WEAK))
            values[index].len = path_length(value);
    }
    return values;
}

/* Has nginx make the key as if there were no query, and puts the request back as it was. */
static ngx_int_t make_bare_key(ngx_http_request_t *r, ngx_array_t *bare) {
    ngx_http_variable_value_t *variables = assigned_variables(r);
    ngx_http_cache_t tried = {0}, *cache = r->cache;
    if (!variables || ngx_array_init(&tried.keys, r->pool, 2, sizeof(ngx_str_t)) != NGX_OK)
        return NGX_ERROR;
    const ngx_str_t args = r->args, unparsed_uri = r->unparsed_uri, upstream_uri = r->upstream->uri;
    real_values_t real = ngx_larkspur_begin_trial(r, variables);
    r->args.len = 0;
    r->unparsed_uri.len = path_length(text(r->unparsed_uri));
    r->cache = &tried;
    ngx_int_t outcome = r->upstream->create_key(r);
    r->cache = cache;
    r->args = args;
    r->unparsed_uri = unparsed_uri;
    r->upstream->uri = upstream_uri;
    ngx_larkspur_end_trial(r, real);
    *bare = tried.keys;
    return outcome;
}

static bool is_same_key(const ngx_array_t *key, const ngx_array_t *bare) {
    const ngx_str_t *parts = key->elts, *bare_parts = bare->elts;
    for (ngx_uint_t part = 0; part < key->nelts; part++)
        if (part == bare->nelts || !is_same_text(parts[part], bare_parts[part]))
            return false;
    return true;
}

ngx_int_t ngx_larkspur_try_bare_url(ngx_http_request_t *r, larkspur_request *request) {
    if (!r->args.len && path_length(text(r->unparsed_uri)) == r->unparsed_uri.len)
        return NGX_OK;
    /* The default key ends in the URL for the origin, which a proxy_pass with variables has already made. */
    const ngx_str_t *parts = r->cache->keys.elts;
    if (is_default_key(r->cache) && has_requests_query(r, text(parts[1]), false))
        return NGX_OK;
    ngx_array_t bare;
    if (make_bare_key(r, &bare) != NGX_OK)
        return NGX_ERROR;
    request->ignores_query = is_same_key(&r->cache->keys, &bare);
    return NGX_OK;
}
