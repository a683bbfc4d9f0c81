/* larkspur_purge_location: a PURGE carries a token, so no rewrite or error page may lead it to an origin. */

#include "headers.h"
#include "hooks.h"
#include "own_purge.h"

#define NGINX_DEFAULT_TIMEOUT_MS 60000
/* As long as every other kind of edge gives one intake. */
#define INTAKE_TIMEOUT_MS 3000

/* An nginx may be built without it. */
extern ngx_module_t ngx_http_proxy_module __attribute__((weak));

static bool is_diverted(ngx_http_request_t *r) {
    const server_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_larkspur_module);
    return r->method == NGX_HTTP_UNKNOWN && server->purge_location.len && larkspur_is_purge(text(r->method_name));
}

static bool is_purge(ngx_http_request_t *r) {
    return ngx_larkspur_visit(r) && ngx_larkspur_visit(r)->is_purge;
}

static ngx_event_handler_pt handle_request_event;

/*
 * nginx ends a request whose client has gone, while it waits for an upstream, an auth_request or a limit_req. So it hears
 * nothing of a purge's sender from the end of the request until the reply.
 */
static void ignore_hang_up(ngx_event_t *event) {
    ngx_connection_t *c = event->data;
    ngx_http_request_t *r = ((ngx_http_request_t *)c->data)->main;
    /* In HTTP/2 a hang-up sets `error`. Any other event may be the one that ends the body. */
    bool is_reading = r->discard_body || (r->request_body && r->request_body->rest > 0) ||
                      (r->http_version == NGX_HTTP_VERSION_20 && !c->error);
    if (c->close || r->header_sent || is_reading) {
        handle_request_event(event);
        return;
    }
    /* HTTP/2 marks the stream as failed, and nginx would then try no second intake. */
    event->error |= c->error;
    c->error = 0;
    ngx_http_block_reading(r);
}

/* nginx closes a connection when a write fails, although it may have brought more purges. So a purge's reply never fails. */
static ngx_chain_t *send_or_discard(ngx_connection_t *c, ngx_chain_t *chain, off_t limit) {
    ngx_send_chain_pt send = ngx_send_chain;
#if (NGX_HTTP_SSL)
    send = c->ssl ? ngx_ssl_send_chain : send;
#endif
    /* Another try would make TLS refuse reads too. */
    ngx_chain_t *rest = c->write->error ? NGX_CHAIN_ERROR : send(c, chain, limit);
    if (rest != NGX_CHAIN_ERROR || !is_purge(c->data))
        return rest;
    c->write->error = 1;
    c->buffered = 0;
    return ngx_chain_update_sent(chain, NGX_MAX_OFF_T_VALUE);
}

void ngx_larkspur_recall_hang_up(ngx_http_request_t *r) {
    if (is_purge(r))
        r->connection->error |= r->connection->read->error;
}

bool ngx_larkspur_divert_purge(ngx_http_request_t *r) {
    if (!is_diverted(r))
        return false;
    ngx_larkspur_visit(r)->is_purge = true;
    if (ngx_larkspur_plan_own_purge(r) != NGX_OK) {
        ngx_http_finalize_request(r, NGX_ERROR);
        return true;
    }
    handle_request_event = r->connection->read->handler;
    r->connection->read->handler = ignore_hang_up;
    if (r->http_version < NGX_HTTP_VERSION_20)
        r->connection->send_chain = send_or_discard;
    server_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_larkspur_module);
    /* As if it had had its one error page already. */
    r->error_page = 1;
    ngx_http_named_location(r, &server->purge_location);
    ngx_http_finalize_request(r, NGX_DONE);
    return true;
}

ngx_int_t ngx_larkspur_hide_token(ngx_http_request_t *r) {
    if (r == r->main || !is_diverted(r->main) || ngx_larkspur_is_in_own_rules(r->main))
        return NGX_OK;
    r->headers_in.authorization = NULL;
    r->headers_in.user = r->headers_in.passwd = (ngx_str_t){0};
    return ngx_list_init(&r->headers_in.headers, r->pool, 1, sizeof(ngx_table_elt_t));
}

void ngx_larkspur_hurry_purges(ngx_conf_t *cf) {
    const server_conf_t *server = ngx_http_conf_get_module_srv_conf(cf, ngx_http_larkspur_module);
    const ngx_http_core_loc_conf_t *location = ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module);
    if (!&ngx_http_proxy_module || !location->named || !is_same_text(location->name, server->purge_location))
        return;
    ngx_http_upstream_conf_t *proxy = ngx_http_conf_get_module_loc_conf(cf, ngx_http_proxy_module);
    ngx_msec_t *timeouts[] = {&proxy->connect_timeout, &proxy->send_timeout, &proxy->read_timeout};
    for (size_t index = 0; index < sizeof timeouts / sizeof *timeouts; index++)
        if (*timeouts[index] == NGINX_DEFAULT_TIMEOUT_MS)
            *timeouts[index] = INTAKE_TIMEOUT_MS;
}

/* Headers with odd names -------------------------------------------------- */

/* An intake refuses a header such as Surrogate_Key. If nginx dropped it, the purge would get 200 and miss its pages. */
void ngx_larkspur_keep_odd_headers(ngx_conf_t *cf, server_conf_t *server) {
    ngx_http_core_srv_conf_t *core = ngx_http_conf_get_module_srv_conf(cf, ngx_http_core_module);
    server->ignores_invalid_headers = core->ignore_invalid_headers;
    if (!server->purge_location.len || !core->ignore_invalid_headers)
        return;
    main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    core->ignore_invalid_headers = 0;
    conf->keeps_odd_headers = true;
}

static bool would_drop(void **settings, ngx_str_t name) {
    const server_conf_t *server = settings[ngx_http_larkspur_module.ctx_index];
    const ngx_http_core_srv_conf_t *core = settings[ngx_http_core_module.ctx_index];
    for (const u_char *byte = name.data; server->ignores_invalid_headers && byte < name.data + name.len; byte++) {
        u_char lower = ngx_tolower(*byte);
        bool is_alphanumeric = (lower >= 'a' && lower <= 'z') || (lower >= '0' && lower <= '9');
        if (!is_alphanumeric && lower != '-' && !(lower == '_' && core->underscores_in_headers))
            return true;
    }
    return false;
}

void ngx_larkspur_drop_odd_headers(ngx_http_request_t *r) {
    if (!main_conf_of(r)->keeps_odd_headers || r != r->main || is_diverted(r))
        return;
    /* nginx goes by the connection's server until it has read the host. */
    void **settings = r->http_connection->conf_ctx->srv_conf;
    ngx_list_part_t rest = r->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_in_list(&rest));) {
        if (line == r->headers_in.host)
            settings = r->srv_conf;
        else if (would_drop(settings, line->key))
            erase_request_line(line);
    }
}
