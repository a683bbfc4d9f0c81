/*
 * Joins nginx's caches to the gate. This file has the directives, and installs the rest.
 *
 * caches.c has each cached request call lookup.c, which wraps the callbacks of its upstream. names.c gives the
 * request's URLs, and cache_file.c the copy's stamp. A reader whose copy is refused waits for another's fetch in lock.c,
 * or makes its own in fetch.c. After a 304, renewal.c brings the copy up to date. shield.c sends a fetch to a shield first.
 */

#include "foreign.h"
#include "hooks.h"
#include "names.h"
#include "replay.h"
#include "shield.h"
#include "stacked.h"

#define DEFAULT_GATE "/run/larkspur/gate"

static ngx_int_t arrive(ngx_http_request_t *r) {
    ngx_larkspur_drop_odd_headers(r);
    if (ngx_larkspur_note_arrival(r) != NGX_OK)
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    return ngx_larkspur_answer(r) || ngx_larkspur_divert_purge(r) ? NGX_DONE : NGX_DECLINED;
}

static ngx_int_t follow(ngx_http_request_t *r) {
    if (!r->internal)
        return NGX_DECLINED;
    ngx_larkspur_restore_slice(r);
    /* A request that nginx could not parse skips the first phase, and may yet reach an error_page. */
    ngx_larkspur_drop_odd_headers(r);
    if (ngx_larkspur_hide_token(r) != NGX_OK)
        return NGX_ERROR;
    ngx_int_t refusal = ngx_larkspur_check_consumed_reply(r);
    return refusal == NGX_DECLINED ? ngx_larkspur_note_step(r) : refusal;
}

/* A phase runs its handlers from the last to the first. */
static ngx_int_t surround_rewrites(ngx_array_t *phase) {
    ngx_uint_t others = phase->nelts;
    if (!ngx_array_push_n(phase, 3))
        return NGX_ERROR;
    ngx_http_handler_pt *handlers = phase->elts;
    ngx_memmove(handlers + 1, handlers, others * sizeof *handlers);
    handlers[0] = ngx_larkspur_leave_block;
    handlers[others + 1] = ngx_larkspur_enter_block;
    handlers[others + 2] = follow;
    return NGX_OK;
}

static ngx_int_t add_hooks(ngx_conf_t *cf) {
    ngx_http_phase_t *phases = ((ngx_http_core_main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_core_module))->phases;
    ngx_http_handler_pt *first = ngx_array_push(&phases[NGX_HTTP_POST_READ_PHASE].handlers);
    if (!first || surround_rewrites(&phases[NGX_HTTP_SERVER_REWRITE_PHASE].handlers) != NGX_OK ||
        surround_rewrites(&phases[NGX_HTTP_REWRITE_PHASE].handlers) != NGX_OK)
        return NGX_ERROR;
    *first = arrive;
    ngx_larkspur_add_reply_filter();
    return ngx_larkspur_judge_replies(cf) == NGX_OK ? ngx_larkspur_install_shields(cf) : NGX_ERROR;
}

static void *create_main_conf(ngx_conf_t *cf) {
    return ngx_pcalloc(cf->pool, sizeof(main_conf_t));
}

/* A worker keeps it to its very end, since another master's workers would take one without it for unguarded. */
static void close_gate(void *gate) {
    if (ngx_process != NGX_PROCESS_WORKER)
        larkspur_close(gate);
}

static char *init_main_conf(ngx_conf_t *cf, void *untyped) {
    main_conf_t *conf = untyped;
    if (!conf->path.data) {
        ngx_str_set(&conf->path, DEFAULT_GATE);
    }
    if (ngx_conf_full_name(cf->cycle, &conf->path, 0) != NGX_OK)
        return NGX_CONF_ERROR;
    conf->gate = larkspur_open(text(conf->path));
    return at_end(cf->pool, close_gate, conf->gate) == NGX_OK ? NGX_CONF_OK : NGX_CONF_ERROR;
}

static void *create_server_conf(ngx_conf_t *cf) {
    return ngx_pcalloc(cf->pool, sizeof(server_conf_t));
}

static char *merge_server_conf(ngx_conf_t *cf, void *parent, void *child) {
    ngx_str_t *name = &((server_conf_t *)child)->purge_location;
    ngx_conf_merge_str_value((*name), ((server_conf_t *)parent)->purge_location, "");
    ngx_larkspur_keep_odd_headers(cf, child);
    if (!name->len || name->data[0] == '@')
        return NGX_CONF_OK;
    ngx_log_error(NGX_LOG_EMERG, cf->log, 0, "larkspur_purge_location takes a named location, not \"%V\"", name);
    return NGX_CONF_ERROR;
}

static void *create_location_conf(ngx_conf_t *cf) {
    location_conf_t *conf = ngx_pcalloc(cf->pool, sizeof *conf);
    if (conf)
        conf->url = NGX_CONF_UNSET_PTR;
    return conf;
}

/* Runs after the upstream modules' own merges, so that no location with a cache can be left out. */
static char *merge_location_conf(ngx_conf_t *cf, void *parent, void *child) {
    ngx_conf_merge_ptr_value(((location_conf_t *)child)->url, ((location_conf_t *)parent)->url, NULL);
    ngx_larkspur_follow_rewrites(cf);
    ngx_larkspur_hurry_purges(cf);
    return ngx_larkspur_guard_location(cf);
}

static ngx_int_t init_module(ngx_cycle_t *cycle) {
    ngx_larkspur_note_former_config(cycle);
    return ngx_larkspur_find_foreign_variables(cycle);
}

static ngx_command_t commands[] = {
    {ngx_string("larkspur_gate"), NGX_HTTP_MAIN_CONF | NGX_CONF_TAKE1, ngx_conf_set_str_slot,
     NGX_HTTP_MAIN_CONF_OFFSET, offsetof(main_conf_t, path), NULL},
    {ngx_string("larkspur_purge_location"), NGX_HTTP_MAIN_CONF | NGX_HTTP_SRV_CONF | NGX_CONF_TAKE1,
     ngx_conf_set_str_slot, NGX_HTTP_SRV_CONF_OFFSET, offsetof(server_conf_t, purge_location), NULL},
    {ngx_string("larkspur_url"), NGX_HTTP_MAIN_CONF | NGX_HTTP_SRV_CONF | NGX_HTTP_LOC_CONF | NGX_CONF_TAKE1,
     ngx_http_set_complex_value_slot, NGX_HTTP_LOC_CONF_OFFSET, offsetof(location_conf_t, url), NULL},
    {ngx_string("larkspur_shield"), NGX_HTTP_UPS_CONF | NGX_CONF_1MORE, ngx_larkspur_set_shield, NGX_HTTP_SRV_CONF_OFFSET, 0, NULL},
    ngx_null_command,
};

static ngx_http_module_t context = {
    .preconfiguration = ngx_larkspur_add_variables,
    .postconfiguration = add_hooks,
    .create_main_conf = create_main_conf,
    .init_main_conf = init_main_conf,
    .create_srv_conf = create_server_conf,
    .merge_srv_conf = merge_server_conf,
    .create_loc_conf = create_location_conf,
    .merge_loc_conf = merge_location_conf,
};

ngx_module_t ngx_http_larkspur_module = {
    NGX_MODULE_V1,
    .ctx = &context,
    .commands = commands,
    .type = NGX_HTTP_MODULE,
    .init_module = init_module,
    .init_process = ngx_larkspur_attend,
};
