/* nginx tries no stale copy if the origin's name does not resolve. It does if the name has no server, so it is told that. */

#include "reader.h"

/* The upstream module has just one. */
static ngx_resolver_handler_pt own_handler;

static void take_addresses(ngx_resolver_ctx_t *lookup) {
    ngx_http_request_t *r = lookup->data;
    if (lookup->state) {
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "%V could not be resolved (%i: %s)", &lookup->name, lookup->state,
                      ngx_resolver_strerror(lookup->state));
        lookup->state = NGX_OK;
        lookup->naddrs = 0;
    }
    own_handler(lookup);
}

static void wrap_lookup(ngx_event_t *event) {
    ngx_resolver_ctx_t *lookup = ((ngx_http_upstream_resolved_t *)event->data)->ctx;
    if (lookup) {
        own_handler = lookup->handler;
        lookup->handler = take_addresses;
    }
}

static void cancel(void *untyped) {
    ngx_event_t *event = untyped;
    if (event->posted) {
        ngx_delete_posted_event(event);
    }
}

ngx_int_t ngx_larkspur_watch_resolver(ngx_http_request_t *r) {
    if (!r->upstream->resolved)
        return NGX_OK;
    ngx_event_t *event = ngx_palloc(r->pool, sizeof *event);
    if (!event || at_end(r->pool, cancel, event) != NGX_OK)
        return NGX_ERROR;
    /* The lookup begins after the last of the module's hooks. */
    *event = (ngx_event_t){.handler = wrap_lookup, .data = r->upstream->resolved, .log = r->connection->log};
    ngx_post_event(event, &ngx_posted_events);
    return NGX_OK;
}
