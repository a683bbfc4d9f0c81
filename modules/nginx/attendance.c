/* Tells the agent that this nginx consults the gate. Without that, its server counts in no receipt. */

#include "hooks.h"

#define IDLE_MS 50

static void attend(ngx_event_t *timer) {
    /* With `master_process off`, a reload replaces the config under the same timer. */
    const main_conf_t *conf = ngx_http_cycle_get_module_main_conf(ngx_cycle, ngx_http_larkspur_module);
    timer->log = ngx_cycle->log;
    if (conf && ngx_exiting)
        larkspur_leave(conf->gate);
    else
        ngx_add_timer(timer, conf ? larkspur_attend(conf->gate) : IDLE_MS);
}

ngx_int_t ngx_larkspur_attend(ngx_cycle_t *cycle) {
    static ngx_event_t timer = {.handler = attend, .cancelable = 1};
    /* The cache's manager and loader take no readers. */
    if (ngx_process == NGX_PROCESS_WORKER || ngx_process == NGX_PROCESS_SINGLE) {
        static ngx_connection_t for_debug_log = {.fd = (ngx_socket_t)-1};
        timer.data = &for_debug_log;
        attend(&timer);
    }
    return NGX_OK;
}
