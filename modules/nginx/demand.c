#include "demand.h"
#include "headers.h"
#include "names.h"
#include "shields.h"

/* Has the shield keep apart all that this cache does. */
static ngx_int_t give_cache_key(ngx_http_request_t *r, const fetch_t *fetch) {
    if (is_default_key(r->cache))
        return NGX_OK;
    const ngx_str_t *key = r->cache->keys.elts;
    larkspur_text url = ngx_larkspur_current_target(r);
    if (!url.data)
        return NGX_ERROR;
    bool has_query = memmem(key->data, key->len, url.data, url.length);
    const larkspur_text sent[] = {has_query ? url : text(r->uri), text(r->headers_in.server), ngx_larkspur_slice_range(r)};
    larkspur_fetch_cache_key(fetch->call, text(*key), sent, sizeof sent / sizeof *sent);
    return NGX_OK;
}

larkspur_text ngx_larkspur_demand(ngx_http_request_t *r, fetch_t *fetch) {
    fetch->asks_shield = true;
    if (give_cache_key(r, fetch) != NGX_OK)
        return (larkspur_text){"", 0};
    if (ngx_larkspur_has_file_changed(r))
        larkspur_fetch_insist(fetch->call);
    return larkspur_fetch_demand(gate_of(r), fetch->call);
}

/* A stale copy is for when the origin fails, which the next location will find out. */
static void put_off_stale_copy(ngx_http_request_t *r, fetch_t *fetch) {
    const ngx_uint_t failures = NGX_HTTP_UPSTREAM_FT_ERROR | NGX_HTTP_UPSTREAM_FT_TIMEOUT | NGX_HTTP_UPSTREAM_FT_INVALID_HEADER |
                                NGX_HTTP_UPSTREAM_FT_NOLIVE;
    /* ask_about_copy has given this request settings of its own. */
    ngx_http_upstream_conf_t *conf = r->upstream->conf;
    fetch->has_stale_copy = conf->cache_use_stale & failures || r->cache->stale_error;
    conf->cache_use_stale &= ~failures;
    r->cache->stale_error = 0;
}

void ngx_larkspur_finish_demand(ngx_http_request_t *r, fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    if (u->cache_status == NGX_HTTP_CACHE_EXPIRED && ngx_larkspur_can_reach_origin(r))
        put_off_stale_copy(r, fetch);
    /* Under HTTP/1.0 a body of unstated length ends with its connection, and so does one that broke off. */
    static const char stem[] = " HTTP/1.";
    const ngx_buf_t *head = u->request_bufs->buf;
    u_char *version = u->uri.data + u->uri.len;
    if (version > head->pos && version + sizeof stem < head->last && !ngx_memcmp(version, stem, sizeof stem - 1))
        version[sizeof stem - 1] = '1';
    /* So that it shows what the reply's headers allow, even if this request is not the one to store them. */
    u->cacheable = 1;
}

bool ngx_larkspur_accept_shields_reply(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    if (!larkspur_fetch_label(fetch->call, value_of(first_line(&u->headers_in.headers, "Larkspur-Label")))) {
        ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: the shield gave status %ui, and no label that fits",
                      u->headers_in.status_n);
        return false;
    }
    bool may_be_anothers = larkspur_fetch_is_shared(fetch->call) && !ngx_larkspur_would_store(r);
    /* A shield turns a dead origin into a status, for which nginx would not use its stale copy. */
    bool may_be_outage = u->headers_in.status_n >= NGX_HTTP_BAD_GATEWAY && u->headers_in.status_n <= NGX_HTTP_GATEWAY_TIME_OUT;
    if (!may_be_anothers && !(may_be_outage && fetch->has_stale_copy))
        return true;
    /* The shield is well, so this must not count among its max_fails. */
    u->keepalive = 0;
    u->peer.free(&u->peer, u->peer.data, NGX_PEER_NEXT);
    u->peer.sockaddr = NULL;
    u->peer.tries = 0;
    return false;
}
