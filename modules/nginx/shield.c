/*
 * nginx has made the request for the origin, by the one location that there is. The shield gets those very bytes and a
 * demand. If its reply is of no use, nginx goes on to its "next server", and finds all as if it had asked no shield.
 */

#include "shield.h"
#include "headers.h"
#include "no_cache.h"

#include <math.h>

#define CONNECT_TIMEOUT_MS 2000
/* A shield then says in a trailer if the origin's had tags. */
#define OWN_LINES CRLF "TE: trailers" CRLF DEMAND_HEADER ": "
#define ANY_FAILURE (NGX_HTTP_UPSTREAM_FT_ERROR | NGX_HTTP_UPSTREAM_FT_TIMEOUT | NGX_HTTP_UPSTREAM_FT_INVALID_HEADER)

/* A try at the shield. It lasts until the balancer is asked for another server. */
typedef struct detour {
    ngx_http_request_t *request;
    fetch_t *fetch;
    /* The upstream has these until the reply is accepted. */
    ngx_http_upstream_conf_t settings;
    ngx_peer_connection_t shield;
    const ngx_http_upstream_srv_conf_t *shields;
    bool has_tried, has_replied;
    /* What the origin is to have. */
    ngx_peer_connection_t origin;
    ngx_http_upstream_conf_t *origins_settings;
    ngx_chain_t *origins_request;
    bool origin_has_tls;
} detour_t;

static void use_tls(ngx_http_upstream_t *u, bool has_tls, ngx_str_t name) {
    u->ssl = has_tls;
#if (NGX_HTTP_SSL)
    u->ssl_name = name;
#endif
}

static void return_to_origin(ngx_http_request_t *r, fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    const detour_t *detour = fetch->detour;
    fetch->detour = NULL;
    fetch->held_s = fetch->is_shared = 0;
    larkspur_pass_over_shield(fetch->refill);
    u->peer = detour->origin;
    u->peer.start_time = ngx_current_msec;
    u->conf = detour->origins_settings;
    u->request_bufs = detour->origins_request;
    /* Only such a request has a detour, and the shield's headers may have cleared these. */
    u->cacheable = u->buffering = 1;
    use_tls(u, detour->origin_has_tls, u->upstream->host);
}

/* The name that a shield's certificate must have. That of a block such as `shields` is no host's, so its server's counts. */
static ngx_str_t name_of_shield(const ngx_http_upstream_srv_conf_t *block, const ngx_peer_connection_t *peer) {
    if (!block->servers || memchr(block->host.data, '.', block->host.len))
        return block->host;
    for (const ngx_http_upstream_server_t *each = block->servers->elts, *end = each + block->servers->nelts; each < end; each++) {
        const u_char *colon = memchr(each->name.data, ':', each->name.len);
        ngx_str_t host = {colon ? (size_t)(colon - each->name.data) : each->name.len, each->name.data};
        /* nginx matches no certificate to an address. */
        if (!host.len || host.data[0] == '[' || ngx_inet_addr(host.data, host.len) != INADDR_NONE)
            continue;
        for (ngx_uint_t place = 0; place < each->naddrs; place++)
            if (ngx_cmp_sockaddr(each->addrs[place].sockaddr, each->addrs[place].socklen, peer->sockaddr, peer->socklen, 1) == NGX_OK)
                return host;
    }
    return block->host;
}

static ngx_int_t get_peer(ngx_peer_connection_t *peer, void *data) {
    detour_t *detour = data;
    ngx_http_request_t *r = detour->request;
    ngx_http_upstream_t *u = r->upstream;
    if (!detour->has_tried) {
        detour->has_tried = true;
        ngx_int_t outcome = detour->shield.get(peer, detour->shield.data);
        if (outcome == NGX_OK && u->ssl)
            use_tls(u, true, name_of_shield(detour->shields, peer));
        if (outcome != NGX_BUSY)
            return outcome;
    } else if (u->conf == &detour->settings) {
        /* $upstream_status and its kin are not to list that try, since a config may go by them. */
        u->state[-1] = *u->state;
        u->state--;
        r->upstream_states->nelts--;
    }
    return_to_origin(r, detour->fetch);
    return peer->get(peer, peer->data);
}

/* A shield that replies is well, whatever becomes of its reply. */
static void free_peer(ngx_peer_connection_t *peer, void *data, ngx_uint_t state) {
    const detour_t *detour = data;
    detour->shield.free(peer, detour->shield.data, state && detour->has_replied ? NGX_PEER_NEXT : state);
    peer->tries = detour->origin.tries;
}

#if (NGX_HTTP_SSL)
static ngx_int_t set_session(ngx_peer_connection_t *peer, void *data) {
    return ((detour_t *)data)->shield.set_session(peer, ((detour_t *)data)->shield.data);
}

static void save_session(ngx_peer_connection_t *peer, void *data) {
    ((detour_t *)data)->shield.save_session(peer, ((detour_t *)data)->shield.data);
}
#endif

static void wrap_peer(ngx_peer_connection_t *peer, detour_t *detour) {
    detour->shield = *peer;
    peer->data = detour;
    peer->tries = detour->origin.tries;
    peer->get = get_peer;
    peer->free = free_peer;
    peer->notify = NULL;
#if (NGX_HTTP_SSL)
    peer->set_session = set_session;
    peer->save_session = save_session;
#endif
}

/* NULL unless it is a GET in HTTP/1 with no body. Otherwise it points to the end of the request line. */
static u_char *end_of_first_line(ngx_http_request_t *r) {
    static const char version[] = " HTTP/1.";
    const ngx_chain_t *request = r->upstream->request_bufs;
    const ngx_buf_t *head = request->buf;
    u_char *end = ngx_strlchr(head->pos, head->last, CR);
    bool has_body = request->next || r->request_body_no_buffering;
    return !has_body && end && begins((ngx_str_t){end - head->pos, head->pos}, "GET /") &&
                   end - head->pos > (ssize_t)sizeof version && !ngx_memcmp(end - sizeof version, version, sizeof version - 1)
               ? end
               : NULL;
}

static bool asks_for_upgrade(const ngx_buf_t *head) {
    static u_char name[] = "\nupgrade:";
    return ngx_strlcasestrn(head->pos, head->last, name, sizeof name - 2);
}

static bool is_for_shield(ngx_http_request_t *r) {
    const ngx_http_upstream_t *u = r->upstream;
    return u->cacheable && u->buffering && u->cache_status != NGX_HTTP_CACHE_BYPASS && end_of_first_line(r) &&
           !asks_for_upgrade(u->request_bufs->buf) && ngx_larkspur_goes_by_reply_alone(r);
}

/* NULL for want of memory. */
static ngx_chain_t *request_with_demand(ngx_http_request_t *r, const fetch_t *fetch) {
    const ngx_buf_t *head = r->upstream->request_bufs->buf;
    const u_char *end = end_of_first_line(r);
    larkspur_text key[] = {text((ngx_str_t){sizeof r->cache->main, r->cache->main}), text(r->cache->file_cache->shm_zone->shm.name)};
    larkspur_wishes wishes = {.insists = ngx_larkspur_has_file_changed(r), .is_http_10 = end[-1] == '0'};
    larkspur_text demand = larkspur_ask_shield(fetch->refill, key, sizeof key / sizeof *key, wishes);
    ngx_chain_t *request = ngx_alloc_chain_link(r->pool);
    ngx_buf_t *longer = ngx_create_temp_buf(r->pool, head->last - head->pos + sizeof OWN_LINES + demand.length);
    if (!request || !longer)
        return NULL;
    /* In HTTP/1.0 a body that breaks off may look whole. */
    longer->last = ngx_sprintf(longer->pos, "%*s1" OWN_LINES "%*s%*s", (size_t)(end - 1 - head->pos), head->pos,
                               demand.length, demand.data, (size_t)(head->last - end), end);
    longer->flush = 1;
    *request = (ngx_chain_t){.buf = longer};
    return request;
}

static ngx_http_upstream_conf_t settings_for(const shield_t *shield, ngx_http_upstream_conf_t settings) {
    settings.connect_timeout = ngx_min(shield->timeout, CONNECT_TIMEOUT_MS);
    settings.read_timeout = settings.send_timeout = shield->timeout;
    settings.next_upstream = ANY_FAILURE;
    settings.next_upstream_timeout = settings.next_upstream_tries = 0;
#if (NGX_HTTP_SSL)
    settings.ssl = shield->tls;
    settings.ssl_verify = settings.ssl_server_name = settings.ssl_session_reuse = 1;
    settings.ssl_name = settings.ssl_certificate = NULL;
#endif
    return settings;
}

ngx_int_t ngx_larkspur_init_peer(ngx_http_request_t *r, ngx_http_upstream_srv_conf_t *origin) {
    const shield_t *shield = ((server_conf_t *)ngx_http_conf_upstream_srv_conf(origin, ngx_http_larkspur_module))->shield;
    ngx_http_upstream_t *u = r->upstream;
    const reader_t *reader = reader_of(r);
    ngx_int_t outcome = shield->init_origin(r, origin);
    if (outcome != NGX_OK || !reader || !reader->fetch)
        return outcome;
    if (larkspur_refill_is_stock(reader->fetch->refill) || !is_for_shield(r)) {
        larkspur_pass_over_shield(reader->fetch->refill);
        return NGX_OK;
    }
    if (u->conf->next_upstream_tries)
        u->peer.tries = ngx_min(u->peer.tries, u->conf->next_upstream_tries);
    larkspur_name_backends(reader->fetch->refill, shield->backends.elts, shield->backends.nelts);
    detour_t *detour = ngx_palloc(r->pool, sizeof *detour);
    ngx_chain_t *request = detour ? request_with_demand(r, reader->fetch) : NULL;
    if (!request)
        return NGX_ERROR;
    *detour = (detour_t){
        .request = r,
        .fetch = reader->fetch,
        .shields = shield->servers,
        .settings = settings_for(shield, *u->conf),
        .origin = u->peer,
        .origins_settings = u->conf,
        .origins_request = u->request_bufs,
        .origin_has_tls = u->ssl,
    };
    u->peer.data = NULL;
    if (shield->servers->peer.init(r, shield->servers) != NGX_OK)
        return NGX_ERROR;
    wrap_peer(&u->peer, reader->fetch->detour = detour);
    u->conf = &detour->settings;
    u->request_bufs = request;
    use_tls(u, shield->tls, shield->servers->host);
    return NGX_OK;
}

time_t ngx_larkspur_backdate(ngx_http_request_t *r, const fetch_t *fetch, time_t expiry) {
    const ngx_table_elt_t *date = fetch->held_s ? r->upstream->headers_in.expires : NULL;
    return date && ngx_parse_http_time(date->value.data, date->value.len) == expiry ? expiry : expiry - fetch->held_s;
}

/* For how long the config would still keep the reply. It is negative if it would not. */
static time_t lifetime_left(ngx_http_request_t *r, const reader_t *reader) {
    const ngx_http_upstream_t *u = r->upstream;
    if (!ngx_larkspur_would_store(r) || ngx_larkspur_is_intercepted(r) || u->headers_in.x_accel_redirect || !u->buffering)
        return -1;
    time_t expiry = r->cache->valid_sec;
    if (!expiry && u->headers_in.status_n == NGX_HTTP_NOT_MODIFIED && reader->is_judged)
        expiry = ngx_time() + header_of(r->cache)->valid_sec - header_of(r->cache)->date;
    else if (!expiry)
        expiry = ngx_time() + ngx_http_file_cache_valid(u->conf->cache_valid, u->headers_in.status_n);
    return ngx_larkspur_backdate(r, reader->fetch, expiry) - ngx_time();
}

void ngx_larkspur_wait_for_rest(ngx_http_request_t *r, const fetch_t *fetch) {
    if (fetch && fetch->detour)
        ngx_add_timer(r->upstream->peer.connection->read, fetch->detour->origins_settings->read_timeout);
}

bool ngx_larkspur_accept_reply(ngx_http_request_t *r, reader_t *reader) {
    ngx_http_upstream_t *u = r->upstream;
    fetch_t *fetch = reader->fetch;
    detour_t *detour = fetch->detour;
    if (!detour)
        return true;
    detour->has_replied = true;
    u->conf = detour->origins_settings;
    larkspur_shields_reply reply =
        larkspur_hear_shield(fetch->refill, lines_of(r->pool, &u->headers_in.headers), u->peer.connection->fd);
    fetch->is_shared = reply.is_shared;
    fetch->held_s = ceil(reply.held_s);
    if (!reply.is_labelled) {
        ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: the shield gave status %ui, and no label that fits",
                      u->headers_in.status_n);
    } else if (!larkspur_may_be_anothers(fetch->refill, lifetime_left(r, reader))) {
        if (reply.is_final)
            u->peer.tries = 1;
        return true;
    }
    u->conf = &detour->settings;
    u->keepalive = 0;
    return false;
}
