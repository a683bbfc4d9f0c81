#include "shields.h"
#include "cache_rules.h"
#include "children.h"
#include "headers.h"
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

static bool is_among(const ngx_array_t *upstreams, const ngx_http_upstream_srv_conf_t *upstream) {
    for (ngx_uint_t place = 0; place < upstreams->nelts; place++)
        if (((const void **)upstreams->elts)[place] == upstream)
            return true;
    return false;
}

static ngx_int_t note_shields(ngx_conf_t *cf, const ngx_http_upstream_srv_conf_t *upstream) {
    ngx_array_t *shields = &((main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module))->shields;
    if (is_among(shields, upstream))
        return NGX_OK;
    const void **room = shields->elts || ngx_array_init(shields, cf->pool, 1, sizeof upstream) == NGX_OK ? ngx_array_push(shields) : NULL;
    if (room)
        *room = upstream;
    return room ? NGX_OK : NGX_ERROR;
}

bool ngx_larkspur_may_reach_shield(ngx_http_request_t *r) {
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    const ngx_array_t *shields = &main_conf_of(r)->shields;
    return location->asks_shield &&
           (!location->upstream || !shields->nelts || is_among(shields, location->upstream) || is_among(shields, NULL));
}

static void note_zone(ngx_conf_t *cf, const ngx_shm_zone_t *zone) {
    main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    /* There is none if a variable names it. */
    conf->has_several_zones |= !zone || (conf->zone && conf->zone != zone);
    conf->zone = zone;
}

ngx_int_t ngx_larkspur_note_upstream(ngx_conf_t *cf, location_conf_t *parent, location_conf_t *block) {
    if (!&ngx_http_proxy_module)
        return NGX_OK;
    const proxy_conf_t *proxy = ngx_http_conf_get_module_loc_conf(cf, ngx_http_proxy_module);
    const ngx_http_core_loc_conf_t *core = ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module);
    block->upstream = proxy->upstream.upstream;
    block->chooses_upstream = proxy->script;
    if (core->noname && !core->lmt_excpt)
        parent->chooses_upstream |= block->chooses_upstream || block->upstream != parent->upstream;
    if (block->asks_shield && proxy->upstream.cache > 0)
        note_zone(cf, proxy->upstream.cache_zone);
    block->sent_lines = proxy->headers_source;
    bool is_meant = proxy->upstream.cache > 0 || block->sent_lines != parent->sent_lines;
    return block->asks_shield && is_meant ? note_shields(cf, block->upstream) : NGX_OK;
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

ngx_http_core_loc_conf_t *ngx_larkspur_origins_location(ngx_http_request_t *r) {
    return fallback_of(r, r->loc_conf, NGX_HTTP_BAD_GATEWAY);
}

bool ngx_larkspur_can_reach_origin(ngx_http_request_t *r) {
    return ngx_larkspur_origins_location(r);
}

/* It has inherited the error_page that leads to it, and so would ask the origin again. */
static bool is_own_fallback(ngx_http_request_t *r, const ngx_http_core_loc_conf_t *origin) {
    return fallback_of(r, origin->loc_conf, NGX_HTTP_BAD_GATEWAY) == origin ||
           fallback_of(r, origin->loc_conf, NGX_HTTP_GATEWAY_TIME_OUT) == origin;
}

/* A shield would not keep such a request from its own cache. */
static bool avoids_cache(ngx_http_request_t *r, const ngx_http_upstream_conf_t *conf) {
    if (ngx_larkspur_has_no_cache(r, conf))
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
    const ngx_http_core_loc_conf_t *origin = ngx_larkspur_origins_location(r);
    const location_conf_t *conf = origin ? origin->loc_conf[ngx_http_larkspur_module.ctx_index] : NULL;
    if (!conf || !conf->chooses_upstream || !ngx_larkspur_key_names_upstream(r))
        return false;
    if (!has_warned)
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0,
                      "larkspur: the shield is not used, since %V chooses an upstream for each request and the cache key "
                      "names that: set a proxy_cache_key without $proxy_host", &origin->name);
    return has_warned = true;
}

/* NULL for want of memory. */
static detour_t *note_detour(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_begin_visit(r);
    detour_t *detour = visit ? ngx_palloc(r->pool, sizeof *detour) : NULL;
    if (!detour)
        return NULL;
    *detour = (detour_t){
        .earlier = visit->detours,
        .request = r,
        .cache = reader_of(r) ? r->cache : NULL,
        .source = r->loc_conf,
        .avoids_cache = is_shields_location(r->loc_conf) && avoids_cache(r, ngx_http_get_module_loc_conf(r, ngx_http_proxy_module)),
    };
    return visit->detours = detour;
}

/* The module does not see the upstream of a location with no cache fail. */
static ngx_int_t plan_detour(ngx_http_request_t *r, const ngx_http_core_loc_conf_t *origin) {
    detour_t *detour = note_detour(r);
    if (!detour)
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    detour->planned = &origin->name;
    return NGX_DECLINED;
}

static ngx_int_t pass_to_origin(ngx_http_request_t *r) {
    ngx_str_t *name = &ngx_larkspur_origins_location(r)->name;
    ngx_larkspur_leave_shield(r);
    return ngx_http_named_location(r, name);
}

ngx_int_t ngx_larkspur_choose_route(ngx_http_request_t *r) {
    if (!is_shields_location(r->loc_conf))
        return NGX_DECLINED;
    const ngx_http_upstream_conf_t *conf = ngx_http_get_module_loc_conf(r, ngx_http_proxy_module);
    const ngx_http_core_loc_conf_t *origin = ngx_larkspur_origins_location(r);
    if (!origin)
        return NGX_DECLINED;
    /* A location with no cache keeps its requests: it may have a backend of its own, or lines that the origin's lacks. */
    if (conf->cache <= 0 || (is_safe(r) && !ngx_larkspur_child(r) && ngx_larkspur_has_no_cache(r, conf)))
        return plan_detour(r, origin);
    bool may_divert = is_safe(r) || !larkspur_is_purge(text(r->method_name));
    /* There are two tiers at most. */
    if (may_divert && (!is_safe(r) || ngx_larkspur_child(r) || avoids_cache(r, conf) || lacks_key(r)))
        r->content_handler = pass_to_origin;
    return NGX_DECLINED;
}

void ngx_larkspur_forbid_repeat(ngx_http_request_t *r) {
    if (!is_safe(r) && ngx_larkspur_origins_location(r))
        r->error_page = 1;
}

/* Passing a shield over --------------------------------------------------- */

static bool has_met_itself(ngx_http_request_t *r) {
    if (!reader_of(r) || r->upstream->headers_in.status_n != LOOP_DETECTED)
        return false;
    char name[LARKSPUR_NAME_BYTES];
    ngx_str_t own = {larkspur_name(gate_of(r), name, sizeof name), (u_char *)name};
    return has_line(&r->upstream->headers_in.headers, "Larkspur-Edge", own);
}

void ngx_larkspur_note_refusal(ngx_http_request_t *r) {
    location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    /* A variable may name another shield next time. */
    location->is_own_shield |= location->upstream && has_met_itself(r);
}

void ngx_larkspur_leave_shield(ngx_http_request_t *r) {
    const ngx_http_core_loc_conf_t *origin = ngx_larkspur_origins_location(r);
    detour_t *detour = origin ? note_detour(r) : NULL;
    if (!detour)
        return;
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    detour->is_own_shield = location->is_own_shield || has_met_itself(r);
    detour->err_status = r->err_status;
    detour->has_had_error_page = r->error_page || is_own_fallback(r, origin);
    r->error_page = 0;
}

/* A clone begins where its parent is, so it has come the same way. */
static detour_t *detour_of(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    for (detour_t *detour = visit ? visit->detours : NULL; detour; detour = detour->earlier)
        if (detour->request == r)
            return detour;
    return is_clone(r) ? detour_of(r->parent) : NULL;
}

ngx_int_t ngx_larkspur_reach_origin(ngx_http_request_t *r) {
    detour_t *detour = detour_of(r);
    if (!detour || detour->destination)
        return NGX_DECLINED;
    const ngx_http_core_loc_conf_t *core = ngx_http_get_module_loc_conf(r, ngx_http_core_module);
    if (!detour->planned) {
        detour->destination = r->loc_conf;
        r->err_status = detour->err_status;
        r->error_page = detour->has_had_error_page;
    } else if (is_same_text(core->name, *detour->planned)) {
        detour->destination = r->loc_conf;
    }
    return NGX_DECLINED;
}

bool ngx_larkspur_has_passed_shield(ngx_http_request_t *r) {
    const detour_t *detour = detour_of(r);
    return detour && detour->destination == r->loc_conf;
}

bool ngx_larkspur_has_passed_other_shield(ngx_http_request_t *r) {
    return ngx_larkspur_has_passed_shield(r) && !detour_of(r)->is_own_shield;
}

const detour_t *ngx_larkspur_finished_detour(ngx_http_request_t *r) {
    return ngx_larkspur_has_passed_shield(r) && is_shields_location(detour_of(r)->source) ? detour_of(r) : NULL;
}
