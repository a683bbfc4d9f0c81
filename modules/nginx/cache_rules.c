#include "cache_rules.h"
#include "maps.h"
#include "reader.h"
#include "shields.h"

/* An nginx may be built without it, and then has no shield's location. */
extern ngx_module_t ngx_http_proxy_module __attribute__((weak));

/* How its private settings go on from proxy_method. */
typedef struct {
    ngx_http_complex_value_t *method;
    ngx_str_t location, url;
    ngx_http_complex_value_t cache_key;
    /* The default key's first part, unless proxy_pass has variables. */
    ngx_str_t key_start;
} key_conf_t;

static key_conf_t *key_conf_of(void **settings) {
    static const ngx_command_t *method;
    if (!method)
        for (method = ngx_http_proxy_module.commands; ngx_strcmp(method->name.data, "proxy_method");)
            method++;
    return (key_conf_t *)((u_char *)settings[ngx_http_proxy_module.ctx_index] + method->offset);
}

static bool is_upstreams_name(ngx_http_request_t *r, ngx_uint_t variable) {
    return is_same_text(variable_at(r, variable)->name, (ngx_str_t)ngx_string("proxy_host")) ||
           is_same_text(variable_at(r, variable)->name, (ngx_str_t)ngx_string("proxy_port"));
}

bool ngx_larkspur_key_names_upstream(ngx_http_request_t *r) {
    const ngx_http_complex_value_t *key = &key_conf_of(r->loc_conf)->cache_key;
    return !key->value.data || ngx_larkspur_may_read(r, key->flushes, is_upstreams_name);
}

bool ngx_larkspur_has_no_cache(ngx_http_request_t *r, const ngx_http_upstream_conf_t *conf) {
    ngx_str_t zone;
    return conf->cache <= 0 ||
           (!conf->cache_zone && (ngx_http_complex_value(r, conf->cache_value, &zone) != NGX_OK || !zone.len ||
                                  is_same_text(zone, (ngx_str_t)ngx_string("off"))));
}

static ngx_int_t name_site(ngx_http_request_t *r, void **origin) {
    if (origin && extend_key(r, 0, key_conf_of(origin)->key_start) != NGX_OK)
        return NGX_ERROR;
    return extend_key(r, 0, r->headers_in.server);
}

static ngx_int_t keep_shields_key(ngx_http_request_t *r, const detour_t *detour) {
    key_conf_t *source = key_conf_of(detour->source);
    ngx_str_t *parts = r->cache->keys.elts, key;
    if (source->cache_key.value.data) {
        if (ngx_http_complex_value(r, &source->cache_key, &key) != NGX_OK)
            return NGX_ERROR;
        return is_same_text(key, parts[0]) ? NGX_OK : extend_key(r, 0, key);
    }
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    if (!is_default_key(r->cache) || location->chooses_upstream)
        return NGX_OK;
    if (!detour->cache) {
        parts[0] = source->key_start;
        return name_site(r, r->loc_conf);
    }
    parts[0] = *(ngx_str_t *)detour->cache->keys.elts;
    ngx_http_file_cache_create_key(r);
    return NGX_OK;
}

/* The lifetime of each status is the shorter of the two. NULL for want of memory. */
static ngx_array_t *shorter_lifetimes(ngx_pool_t *pool, ngx_array_t *one, ngx_array_t *other) {
    ngx_array_t *both = ngx_array_create(pool, one->nelts + other->nelts + 1, sizeof(ngx_http_cache_valid_t));
    if (!both)
        return NULL;
    ngx_http_cache_valid_t *all = both->elts;
    const ngx_array_t *lists[] = {one, other};
    for (size_t list = 0; list < 2; list++)
        for (ngx_http_cache_valid_t *line = lists[list]->elts, *end = line + lists[list]->nelts; line < end; line++)
            if (line->status)
                all[both->nelts++].status = line->status;
    /* It stands for any status, and nginx takes the first that fits. */
    all[both->nelts++].status = 0;
    for (ngx_http_cache_valid_t *line = all; line < all + both->nelts; line++)
        line->valid = ngx_min(ngx_http_file_cache_valid(one, line->status), ngx_http_file_cache_valid(other, line->status));
    return both;
}

/* A location's own proxy_cache_valid holds over the server's. */
static ngx_int_t keep_shields_lifetimes(ngx_http_request_t *r, ngx_array_t *lifetimes) {
    const ngx_http_core_srv_conf_t *core = ngx_http_get_module_srv_conf(r, ngx_http_core_module);
    const ngx_http_upstream_conf_t *server = core->ctx->loc_conf[ngx_http_proxy_module.ctx_index];
    ngx_http_upstream_conf_t *conf = r->upstream->conf;
    if (!lifetimes || lifetimes == server->cache_valid)
        return NGX_OK;
    bool has_own = conf->cache_valid && conf->cache_valid != server->cache_valid;
    conf->cache_valid = has_own ? shorter_lifetimes(r->pool, conf->cache_valid, lifetimes) : lifetimes;
    return conf->cache_valid ? NGX_OK : NGX_ERROR;
}

static ngx_int_t keep_shields_rules(ngx_http_request_t *r, const detour_t *detour) {
    const ngx_http_upstream_conf_t *source = detour->source[ngx_http_proxy_module.ctx_index];
    if (copy_settings(r) != NGX_OK || keep_shields_lifetimes(r, source->cache_valid) != NGX_OK)
        return NGX_ERROR;
    ngx_http_upstream_conf_t *conf = r->upstream->conf;
    if (ngx_larkspur_has_no_cache(r, source) || !source->buffering)
        r->upstream->cacheable = 0;
    const ngx_array_t *own = conf->no_cache, *added = source->no_cache;
    if (!added || added == own)
        return NGX_OK;
    ngx_uint_t count = added->nelts + (own ? own->nelts : 0);
    conf->no_cache = ngx_array_create(r->pool, count, added->size);
    u_char *all = conf->no_cache ? ngx_array_push_n(conf->no_cache, count) : NULL;
    if (!all)
        return NGX_ERROR;
    all = ngx_cpymem(all, added->elts, added->nelts * added->size);
    if (own)
        ngx_memcpy(all, own->elts, own->nelts * own->size);
    return NGX_OK;
}

ngx_int_t ngx_larkspur_join_locations(ngx_http_request_t *r) {
    const detour_t *detour = ngx_larkspur_finished_detour(r);
    if (detour)
        return keep_shields_key(r, detour) == NGX_OK ? keep_shields_rules(r, detour) : NGX_ERROR;
    if (!is_shields_location(r->loc_conf) || !ngx_larkspur_key_names_upstream(r))
        return NGX_OK;
    const ngx_http_core_loc_conf_t *origin = ngx_larkspur_origins_location(r);
    return name_site(r, origin ? origin->loc_conf : NULL);
}
