/* nginx tries no stale copy if the origin's name does not resolve. It does if the name has no server, so it is told that. */

#include "reader.h"

/* The upstream module has just one. */
static ngx_resolver_handler_pt own_handler;

static void take_addresses(ngx_resolver_ctx_t *lookup) {
    if (lookup->state == NGX_OK) {
        own_handler(lookup);
        return;
    }
    ngx_http_request_t *r = lookup->data;
    ngx_http_set_log_request(r->connection->log, r);
    ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "%V could not be resolved (%i: %s)", &lookup->name, lookup->state,
                  ngx_resolver_strerror(lookup->state));
    /* nginx frees no quick lookup. The real one must end in its true state, by which the resolver knows to unlink it. */
    ngx_resolver_ctx_t empty = {.data = r, .resolver = lookup->resolver, .quick = 1, .async = lookup->async};
    ngx_resolve_name_done(lookup);
    r->upstream->resolved->ctx = NULL;
    own_handler(&empty);
}

/* nginx runs a posted request before it reads anything more, such as the name server's answer. */
typedef struct {
    ngx_http_request_t posted;
    const ngx_http_upstream_resolved_t *origin;
} watch_t;

static void wrap_lookup(ngx_http_request_t *posted) {
    ngx_http_set_log_request(posted->connection->log, posted->parent);
    ngx_resolver_ctx_t *lookup = ((watch_t *)posted)->origin->ctx;
    if (lookup && lookup->handler != take_addresses) {
        own_handler = lookup->handler;
        lookup->handler = take_addresses;
    }
}

ngx_int_t ngx_larkspur_watch_resolver(ngx_http_request_t *r) {
    if (!r->upstream->resolved)
        return NGX_OK;
    watch_t *watch = ngx_palloc(r->pool, sizeof *watch);
    if (!watch)
        return NGX_ERROR;
    /* The lookup begins after the last of the module's hooks. */
    *watch = (watch_t){
        .posted = {.connection = r->connection, .pool = r->pool, .main = r->main, .parent = r, .write_event_handler = wrap_lookup},
        .origin = r->upstream->resolved,
    };
    return ngx_http_post_request(&watch->posted, NULL);
}
