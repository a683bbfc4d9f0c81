#include "shields.h"
#include "children.h"
#include "maps.h"
#include "reader.h"

/* An nginx may be built without it. */
extern ngx_module_t ngx_http_proxy_module __attribute__((weak));

/* How the proxy module's private settings begin. */
typedef struct {
    ngx_http_upstream_conf_t upstream;
    ngx_array_t *body_flushes, *body_lengths, *body_values;
    ngx_str_t body_source;
    struct {
        /* The indexes of the variables in proxy_set_header. */
        ngx_array_t *flushes;
        ngx_array_t *lengths, *values;
        ngx_hash_t hash;
    } headers, headers_cache;
    ngx_array_t *headers_source;
    /* Releases differ here, but in all the second is part of the script of a proxy_pass with variables. */
    void *before_script, *script;
} proxy_conf_t;

/* How they go on from proxy_method. */
typedef struct {
    ngx_http_complex_value_t *method;
    ngx_str_t location, url;
    ngx_http_complex_value_t cache_key;
    /* The default key's first part, unless proxy_pass has variables. */
    ngx_str_t key_start;
} key_conf_t;

/* What a redirect to the origin's location would lose. */
typedef struct detour {
    const ngx_http_request_t *request;
    /* NULL if the shield's location made no lookup. */
    const ngx_http_cache_t *cache;
    ngx_uint_t err_status;
    bool has_had_error_page;
    /* NULL until it has arrived. */
    void **destination;
} detour_t;

/* Which way a request goes ------------------------------------------------ */

bool ngx_larkspur_asks_shield(ngx_conf_t *cf) {
    const proxy_conf_t *proxy = &ngx_http_proxy_module ? ngx_http_conf_get_module_loc_conf(cf, ngx_http_proxy_module) : NULL;
    if (!proxy || !(proxy->upstream.upstream || proxy->script) || !proxy->headers.flushes)
        return false;
    const main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    const ngx_int_t *variables = proxy->headers.flushes->elts;
    for (ngx_uint_t place = 0; place < proxy->headers.flushes->nelts; place++)
        if (variables[place] == conf->demand_index)
            return true;
    return false;
}

void ngx_larkspur_note_upstream(ngx_conf_t *cf, location_conf_t *parent, location_conf_t *block) {
    if (!&ngx_http_proxy_module)
        return;
    const proxy_conf_t *proxy = ngx_http_conf_get_module_loc_conf(cf, ngx_http_proxy_module);
    const ngx_http_core_loc_conf_t *core = ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module);
    block->upstream = proxy->upstream.upstream;
    block->chooses_upstream = proxy->script;
    if (core->noname && !core->lmt_excpt)
        parent->chooses_upstream |= block->chooses_upstream || block->upstream != parent->upstream;
}

static const key_conf_t *key_conf_of(void **settings) {
    static const ngx_command_t *method;
    if (!method)
        for (method = ngx_http_proxy_module.commands; ngx_strcmp(method->name.data, "proxy_method");)
            method++;
    return (const key_conf_t *)((const u_char *)settings[ngx_http_proxy_module.ctx_index] + method->offset);
}

static bool is_upstreams_name(ngx_http_request_t *r, ngx_uint_t variable) {
    return is_same_text(variable_at(r, variable)->name, (ngx_str_t)ngx_string("proxy_host")) ||
           is_same_text(variable_at(r, variable)->name, (ngx_str_t)ngx_string("proxy_port"));
}

static bool key_names_upstream(ngx_http_request_t *r) {
    const ngx_http_complex_value_t *key = &key_conf_of(r->loc_conf)->cache_key;
    return !key->value.data || ngx_larkspur_may_read(r, key->flushes, is_upstreams_name);
}

static bool is_shields_location(void **settings) {
    return ((const location_conf_t *)settings[ngx_http_larkspur_module.ctx_index])->asks_shield;
}

/* The named location that takes this status from another and passes the request on, if there is one. */
static ngx_http_core_loc_conf_t *fallback_of(ngx_http_request_t *r, void **settings, ngx_int_t status) {
    const ngx_http_err_page_t *page = error_page_for(settings[ngx_http_core_module.ctx_index], status);
    const ngx_http_core_srv_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_core_module);
    /* Only a bare `=` gives the reader that location's own reply. */
    if (!page || page->overwrite)
        return NULL;
    for (ngx_http_core_loc_conf_t **named = server->named_locations; named && *named; named++)
        if (is_same_text((*named)->name, page->value.value))
            return (*named)->handler && !is_shields_location((*named)->loc_conf) ? *named : NULL;
    return NULL;
}

static ngx_http_core_loc_conf_t *origins_location(ngx_http_request_t *r) {
    return fallback_of(r, r->loc_conf, NGX_HTTP_BAD_GATEWAY);
}

bool ngx_larkspur_can_reach_origin(ngx_http_request_t *r) {
    return origins_location(r);
}

/* It has inherited the error_page that leads to it, and so would ask the origin again. */
static bool is_own_fallback(ngx_http_request_t *r, const ngx_http_core_loc_conf_t *origin) {
    return fallback_of(r, origin->loc_conf, NGX_HTTP_BAD_GATEWAY) == origin ||
           fallback_of(r, origin->loc_conf, NGX_HTTP_GATEWAY_TIME_OUT) == origin;
}

static bool is_safe(const ngx_http_request_t *r) {
    return r->method & (NGX_HTTP_GET | NGX_HTTP_HEAD);
}

/* A shield would not keep such a request from its own cache. */
static bool avoids_cache(ngx_http_request_t *r, const ngx_http_upstream_conf_t *conf) {
    ngx_str_t zone;
    if (!conf->cache_zone && (ngx_http_complex_value(r, conf->cache_value, &zone) != NGX_OK || !zone.len ||
                              is_same_text(zone, (ngx_str_t)ngx_string("off"))))
        return true;
    /* The first condition is the guard. */
    ngx_array_t operators = *conf->cache_bypass;
    operators.elts = (ngx_http_complex_value_t *)operators.elts + 1;
    operators.nelts--;
    return ngx_http_test_predicates(r, &operators) != NGX_OK;
}

/* Whether copies are kept apart by an upstream that only the origin's location can work out. */
static bool lacks_key(ngx_http_request_t *r) {
    static bool has_warned;
    const ngx_http_core_loc_conf_t *origin = origins_location(r);
    const location_conf_t *conf = origin ? origin->loc_conf[ngx_http_larkspur_module.ctx_index] : NULL;
    if (!conf || !conf->chooses_upstream || !key_names_upstream(r))
        return false;
    if (!has_warned)
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0,
                      "larkspur: the shield is not used, since %V chooses an upstream for each request and the cache key "
                      "names that: set a proxy_cache_key without $proxy_host", &origin->name);
    return has_warned = true;
}

static ngx_int_t pass_to_origin(ngx_http_request_t *r) {
    ngx_str_t *name = &origins_location(r)->name;
    ngx_larkspur_leave_shield(r);
    return ngx_http_named_location(r, name);
}

ngx_int_t ngx_larkspur_choose_route(ngx_http_request_t *r) {
    if (!is_shields_location(r->loc_conf))
        return NGX_DECLINED;
    const ngx_http_upstream_conf_t *conf = ngx_http_get_module_loc_conf(r, ngx_http_proxy_module);
    /* A location with no cache may only have inherited the demand, and have a backend of its own. */
    bool may_divert = conf->cache > 0 && (is_safe(r) || !larkspur_is_purge(text(r->method_name)));
    /* There are two tiers at most. */
    if (may_divert && (!is_safe(r) || ngx_larkspur_child(r) || avoids_cache(r, conf) || lacks_key(r)) && origins_location(r))
        r->content_handler = pass_to_origin;
    return NGX_DECLINED;
}

void ngx_larkspur_forbid_repeat(ngx_http_request_t *r) {
    if (!is_safe(r) && origins_location(r))
        r->error_page = 1;
}

/* Passing a shield over --------------------------------------------------- */

void ngx_larkspur_leave_shield(ngx_http_request_t *r) {
    const ngx_http_core_loc_conf_t *origin = origins_location(r);
    visit_t *visit = origin ? ngx_larkspur_begin_visit(r) : NULL;
    if (!visit || !(visit->detour = ngx_palloc(r->pool, sizeof(detour_t))))
        return;
    *visit->detour = (detour_t){
        .request = r,
        .cache = reader_of(r) ? r->cache : NULL,
        .err_status = r->err_status,
        .has_had_error_page = r->error_page || is_own_fallback(r, origin),
    };
    r->error_page = 0;
}

static detour_t *detour_of(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    return visit && visit->detour && visit->detour->request == r ? visit->detour : NULL;
}

ngx_int_t ngx_larkspur_reach_origin(ngx_http_request_t *r) {
    detour_t *detour = detour_of(r);
    if (detour && !detour->destination) {
        detour->destination = r->loc_conf;
        r->err_status = detour->err_status;
        r->error_page = detour->has_had_error_page;
    }
    return NGX_DECLINED;
}

bool ngx_larkspur_has_passed_shield(ngx_http_request_t *r) {
    const detour_t *detour = detour_of(r);
    return detour && detour->destination == r->loc_conf;
}

static void keep_shields_key(ngx_http_request_t *r) {
    const detour_t *detour = detour_of(r);
    if (!ngx_larkspur_has_passed_shield(r) || !detour->cache || !is_default_key(detour->cache) || !is_default_key(r->cache))
        return;
    ngx_str_t *parts = r->cache->keys.elts;
    parts[0] = *(ngx_str_t *)detour->cache->keys.elts;
    ngx_http_file_cache_create_key(r);
}

ngx_int_t ngx_larkspur_mend_key(ngx_http_request_t *r) {
    keep_shields_key(r);
    if (!is_shields_location(r->loc_conf) || !key_names_upstream(r))
        return NGX_OK;
    const ngx_http_core_loc_conf_t *origin = origins_location(r);
    if (origin && extend_key(r, 0, key_conf_of(origin->loc_conf)->key_start) != NGX_OK)
        return NGX_ERROR;
    return extend_key(r, 0, r->headers_in.server);
}
