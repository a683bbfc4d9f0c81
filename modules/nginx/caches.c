/*
 * Finds every cache in the config. nginx has no hook in its lookup, but it evaluates proxy_cache_bypass and its kin
 * just before. So each gets a condition that never holds, and whose variable guards the request.
 */

#include "hooks.h"

/* An nginx may be built without any of these. The private settings of each begin with an ngx_http_upstream_conf_t. */
extern ngx_module_t ngx_http_proxy_module __attribute__((weak));
extern ngx_module_t ngx_http_fastcgi_module __attribute__((weak));
extern ngx_module_t ngx_http_uwsgi_module __attribute__((weak));
extern ngx_module_t ngx_http_scgi_module __attribute__((weak));

static const ngx_module_t *const caching_modules[] = {
    &ngx_http_proxy_module, &ngx_http_fastcgi_module, &ngx_http_uwsgi_module, &ngx_http_scgi_module,
};
#define CACHING_MODULES (sizeof caching_modules / sizeof *caching_modules)

static ngx_int_t add_guard(ngx_conf_t *cf, ngx_http_upstream_conf_t *upstream) {
    /* The guard comes first, since nginx stops at the first condition that holds. */
    ngx_uint_t others = upstream->cache_bypass ? upstream->cache_bypass->nelts : 0;
    ngx_array_t *conditions = ngx_array_create(cf->pool, others + 1, sizeof(ngx_http_complex_value_t));
    ngx_http_complex_value_t *guard = conditions ? ngx_array_push_n(conditions, others + 1) : NULL;
    static ngx_str_t source = ngx_string("$larkspur_guard");
    ngx_http_compile_complex_value_t compile = {.cf = cf, .value = &source, .complex_value = guard};
    if (!guard || ngx_http_compile_complex_value(&compile) != NGX_OK)
        return NGX_ERROR;
    if (others)
        ngx_memcpy(guard + 1, upstream->cache_bypass->elts, others * sizeof *guard);
    upstream->cache_bypass = conditions;
    ((main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module))->has_cache = true;
    return NGX_OK;
}

char *ngx_larkspur_guard_location(ngx_conf_t *cf) {
    const ngx_http_conf_ctx_t *location = cf->ctx;
    for (size_t index = 0; index < CACHING_MODULES; index++) {
        if (!caching_modules[index])
            continue;
        ngx_http_upstream_conf_t *upstream = location->loc_conf[caching_modules[index]->ctx_index];
        if (upstream->store > 0) {
            ngx_log_error(NGX_LOG_EMERG, cf->log, 0, "larkspur: no purge can reach what %V_store keeps: use %V_cache",
                          &upstream->module, &upstream->module);
            return NGX_CONF_ERROR;
        }
        if (upstream->cache > 0 && add_guard(cf, upstream) != NGX_OK)
            return NGX_CONF_ERROR;
    }
    return NGX_CONF_OK;
}

static void forget_errors_in(ngx_http_file_cache_t *cache) {
    ngx_shmtx_lock(&cache->shpool->mutex);
    ngx_queue_t *nodes = &cache->sh->queue;
    for (ngx_queue_t *link = ngx_queue_head(nodes); link != ngx_queue_sentinel(nodes); link = ngx_queue_next(link)) {
        ngx_http_file_cache_node_t *node = ngx_queue_data(link, ngx_http_file_cache_node_t, queue);
        node->error = 0;
    }
    ngx_shmtx_unlock(&cache->shpool->mutex);
}

/* nginx answers from an error in shared memory without calling the module, which therefore lets it keep none. */
void ngx_larkspur_forget_errors(ngx_cycle_t *cycle) {
    for (ngx_list_part_t *part = &cycle->shared_memory.part; part; part = part->next)
        for (ngx_shm_zone_t *zone = part->elts, *end = zone + part->nelts; zone < end; zone++)
            for (size_t index = 0; index < CACHING_MODULES; index++)
                if (caching_modules[index] && zone->tag == caching_modules[index])
                    forget_errors_in(zone->data);
}
