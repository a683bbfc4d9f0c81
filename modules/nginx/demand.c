#include "demand.h"
#include "assembly.h"
#include "headers.h"
#include "no_cache.h"
#include "shields.h"

/* NULL unless the request is in HTTP/1. Otherwise it points to the digit that ends the request line. */
static u_char *minor_version(const ngx_http_upstream_t *u) {
    static const char stem[] = " HTTP/1.";
    const ngx_buf_t *head = u->request_bufs->buf;
    u_char *version = u->uri.data + u->uri.len;
    bool is_http1 = version > head->pos && version + sizeof stem < head->last && !ngx_memcmp(version, stem, sizeof stem - 1);
    return is_http1 ? version + sizeof stem - 1 : NULL;
}

/* `start` is a line feed, a header's name, a colon and a space. */
static larkspur_text value_sent(const ngx_buf_t *head, const char *start) {
    size_t length = ngx_strlen(start);
    u_char *line = ngx_strlcasestrn(head->pos, head->last, (u_char *)start, length - 1);
    u_char *end = line ? ngx_strlchr(line + length, head->last, CR) : NULL;
    return end ? text((ngx_str_t){end - line - length, line + length}) : (larkspur_text){0};
}

/* The config may send any URL, host and range. The demand is part of the request, so only a draft of that can tell. */
ngx_int_t ngx_larkspur_draft_request(ngx_http_request_t *r, const reader_t *reader, sent_t *sent) {
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_variable_value_t *real = r->variables, *copy = copy_variables(r);
    ngx_chain_t *body = u->request_bufs;
    if (!copy)
        return NGX_ERROR;
    r->variables = copy;
    ngx_int_t outcome = reader->create_request(r);
    if (outcome == NGX_OK && minor_version(u)) {
        const ngx_buf_t *head = u->request_bufs->buf;
        *sent = (sent_t){text(u->uri), value_sent(head, "\nhost: "), value_sent(head, "\nrange: ")};
    }
    r->variables = real;
    u->request_bufs = body;
    return outcome;
}

/* Has the shield keep apart all that this cache does. */
static void give_cache_key(const ngx_http_cache_t *c, const fetch_t *fetch) {
    const ngx_str_t *key = c->keys.elts;
    larkspur_text url = fetch->sent.url;
    if (url.length && !memmem(key->data, key->len, url.data, url.length))
        url.length = path_length(url);
    const larkspur_text sent[] = {url, fetch->sent.host, fetch->sent.range};
    larkspur_fetch_cache_key(fetch->call, text(*key), sent, sizeof sent / sizeof *sent);
}

larkspur_text ngx_larkspur_demand(ngx_http_request_t *r, fetch_t *fetch) {
    fetch->asks_shield = true;
    if (!is_default_key(r->cache))
        give_cache_key(r->cache, fetch);
    if (main_conf_of(r)->has_several_zones)
        larkspur_fetch_keep_apart(fetch->call, text(r->cache->file_cache->shm_zone->shm.name));
    ngx_list_part_t rest = r->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, CAPABILITY_HEADER));)
        larkspur_fetch_keep_apart(fetch->call, text(line->value));
    ngx_larkspur_name_rules(r, fetch->call);
    /* nginx stores no unbuffered reply, so the shield must share none. */
    if (!r->upstream->conf->buffering)
        larkspur_fetch_keep_alone(fetch->call);
    if (ngx_larkspur_wants_ssi(r))
        larkspur_fetch_want_ssi(fetch->call);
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

void ngx_larkspur_raise_version(const ngx_http_upstream_t *u) {
    u_char *minor = minor_version(u);
    if (minor)
        *minor = '1';
}

void ngx_larkspur_finish_demand(ngx_http_request_t *r, fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    if (u->cache_status == NGX_HTTP_CACHE_EXPIRED && ngx_larkspur_can_reach_origin(r))
        put_off_stale_copy(r, fetch);
    ngx_larkspur_raise_version(u);
    /* So that it shows what the reply's headers allow, even if this request is not the one to store them. */
    u->cacheable = 1;
}

static ngx_int_t replace_demand(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_buf_t *head = r->upstream->request_bufs->buf;
    head->pos = head->start;
    larkspur_text old = value_sent(head, "\nlarkspur-demand: "), new = larkspur_fetch_demand(gate_of(r), fetch->call);
    u_char *start = old.length ? ngx_pnalloc(r->pool, head->last - head->pos - old.length + new.length) : NULL;
    if (!start)
        return NGX_ERROR;
    const u_char *rest = (const u_char *)old.data + old.length;
    u_char *end = ngx_cpymem(start, head->pos, (const u_char *)old.data - head->pos);
    end = ngx_cpymem(end, new.data, new.length);
    head->last = head->end = ngx_cpymem(end, rest, head->last - rest);
    head->pos = head->start = start;
    return NGX_OK;
}

/* Has nginx repeat the request as it would for its next server, but with all servers to choose from. */
static ngx_int_t ask_again(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    if (replace_demand(r, fetch) != NGX_OK || copy_settings(r) != NGX_OK)
        return NGX_ERROR;
    u->conf->next_upstream |= NGX_HTTP_UPSTREAM_FT_INVALID_HEADER;
    u->peer.start_time = ngx_current_msec;
    u->peer.tries = 1;
    /* An address from a variable has no upstream block. */
    if (!u->upstream)
        return NGX_OK;
    u->peer.data = NULL;
    return u->upstream->peer.init(r, u->upstream);
}

void ngx_larkspur_spare_shield(ngx_http_upstream_t *u) {
    u->keepalive = 0;
    u->peer.free(&u->peer, u->peer.data, NGX_PEER_NEXT);
    u->peer.sockaddr = NULL;
}

bool ngx_larkspur_accept_shields_reply(ngx_http_request_t *r, const fetch_t *fetch) {
    ngx_http_upstream_t *u = r->upstream;
    if (!larkspur_fetch_label(fetch->call, value_of(first_line(&u->headers_in.headers, "Larkspur-Label")))) {
        ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: the shield gave status %ui, and no label that fits",
                      u->headers_in.status_n);
        ngx_larkspur_note_refusal(r);
        return false;
    }
    bool may_be_anothers =
        larkspur_fetch_may_be_anothers(fetch->call, !ngx_larkspur_would_store(r) || ngx_larkspur_reads_sent_header(r));
    /* A shield turns a dead origin into a status, for which nginx would not use its stale copy. */
    bool may_be_outage = u->headers_in.status_n >= NGX_HTTP_BAD_GATEWAY && u->headers_in.status_n <= NGX_HTTP_GATEWAY_TIME_OUT;
    if (!may_be_anothers && !(may_be_outage && fetch->has_stale_copy))
        return true;
    ngx_larkspur_spare_shield(u);
    if (!may_be_anothers || !larkspur_fetch_ask_again(fetch->call) || ask_again(r, fetch) != NGX_OK)
        u->peer.tries = 0;
    return false;
}
