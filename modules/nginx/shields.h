/* nginx as a child. A location that sends $larkspur_demand asks a shield, and its error_page for 502 asks the origin. */
#ifndef LARKSPUR_SHIELDS_H
#define LARKSPUR_SHIELDS_H

#include "module.h"

/* A cache refuses its own demand with this. */
#define LOOP_DETECTED 508

/* What a redirect to the origin's location would lose. */
typedef struct detour {
    struct detour *earlier;
    const ngx_http_request_t *request;
    /* The name of the origin's location, if the detour was noted ahead and may never be taken. */
    const ngx_str_t *planned;
    /* NULL if the shield's location made no lookup. */
    const ngx_http_cache_t *cache;
    /* The settings of the shield's location. */
    void **source;
    bool avoids_cache, is_own_shield;
    ngx_uint_t err_status;
    bool has_had_error_page;
    /* NULL until it has arrived. */
    void **destination;
} detour_t;

static inline bool is_shields_location(void **settings) {
    return ((const location_conf_t *)settings[ngx_http_larkspur_module.ctx_index])->asks_shield;
}

static inline bool is_safe(const ngx_http_request_t *r) {
    return r->method & (NGX_HTTP_GET | NGX_HTTP_HEAD);
}

/* Whether the location that is being merged passes requests to a shield. */
bool ngx_larkspur_asks_shield(ngx_conf_t *cf);

/* For each block that is merged. */
ngx_int_t ngx_larkspur_note_upstream(ngx_conf_t *cf, location_conf_t *parent, location_conf_t *block);

/* False too if the location has no cache, has only inherited the demand, and has a backend of its own. */
bool ngx_larkspur_may_reach_shield(ngx_http_request_t *r);

/* A handler for the phase before the content. It sends straight to the origin what no shield should get. */
ngx_int_t ngx_larkspur_choose_route(ngx_http_request_t *r);

/* For a request that goes to a shield after all. If it is unsafe, no error_page will send it a second time. */
void ngx_larkspur_forbid_repeat(ngx_http_request_t *r);

/* NULL if the request's location has none. */
ngx_http_core_loc_conf_t *ngx_larkspur_origins_location(ngx_http_request_t *r);
bool ngx_larkspur_can_reach_origin(ngx_http_request_t *r);

/* Whether the request has come to the origin's location from a shield's. */
bool ngx_larkspur_has_passed_shield(ngx_http_request_t *r);
/* NULL unless it has. */
const detour_t *ngx_larkspur_finished_detour(ngx_http_request_t *r);

/* Call it for a reply that has no fitting label. It notes if that is this cache's refusal of its own demand. */
void ngx_larkspur_note_refusal(ngx_http_request_t *r);
/* Whether the request has passed over a shield that is not this cache, and so might have made another page. */
bool ngx_larkspur_has_passed_other_shield(ngx_http_request_t *r);

/* Call it when a shield has failed, just before nginx looks for an error_page. */
void ngx_larkspur_leave_shield(ngx_http_request_t *r);

/* A handler for the rewrite phase. The origin's location gets the request as if no error had led there. */
ngx_int_t ngx_larkspur_reach_origin(ngx_http_request_t *r);

#endif
