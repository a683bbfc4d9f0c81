#include "stacked.h"
#include "headers.h"
#include "names.h"

static bool is_from_cache_behind(const ngx_http_request_t *r) {
    const ngx_http_upstream_t *u = r->upstream;
    /* Nobody reads the reply to a background request, such as a mirror. Only the proxy module speaks to a cache. */
    if (r->background || u->schema.len < 4 || ngx_strncasecmp(u->schema.data, (u_char *)"http", 4))
        return false;
    ngx_list_part_t rest = u->headers_in.headers.part;
    for (const ngx_table_elt_t *line; (line = next_line(&rest, NULL));)
        if (larkspur_is_from_cache((larkspur_header){text(line->key), text(line->value)}))
            return true;
    return false;
}

static ngx_str_t sent_request(const ngx_http_upstream_t *u) {
    const ngx_buf_t *sent = u->request_bufs->buf;
    return (ngx_str_t){sent->last - sent->start, sent->start};
}

static bool is_misnamed(ngx_http_request_t *r, bool is_redirected) {
    larkspur_request request;
    if (ngx_larkspur_name_reader(r, is_redirected, &request) != NGX_OK)
        return true;
    ngx_str_t cause = string(larkspur_escapes_purges(gate_of(r), text(sent_request(r->upstream)), &request));
    if (cause.len)
        ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "larkspur: %V, as by \"proxy_set_header Host $host\" and no rewrite%s", &cause,
                      request.url_count > 1 ? ", and larkspur_url may name no other host or path" : "");
    return cause.len;
}

bool ngx_larkspur_escapes_purges(ngx_http_request_t *r, const reader_t *reader) {
    bool is_subject = reader ? !reader->fetch->detour : (r->method & (NGX_HTTP_GET | NGX_HTTP_HEAD)) != 0;
    return is_subject && is_from_cache_behind(r) && is_misnamed(r, false);
}

/* Clearing request_bufs marks a reply as dealt with, since its refusal comes through the same checks. */
static bool has_fetched(const ngx_http_request_t *r) {
    /* An earlier location's hit leaves `cached` set for an upstream that has no cache. */
    return r->upstream && r->upstream->request_bufs && !(r->cached && r->upstream->cache_status);
}

static bool consumed_reply_escapes(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    for (const fetch_t *fetch = visit ? visit->fetches : NULL; fetch; fetch = fetch->earlier)
        if (fetch->upstream == r->upstream)
            return fetch->escapes_purges;
    /* The redirect has made a GET of any request. */
    ngx_str_t sent = sent_request(r->upstream);
    return is_from_cache_behind(r) && (begins(sent, "GET ") || begins(sent, "HEAD ")) && is_misnamed(r, true);
}

ngx_int_t ngx_larkspur_check_passed_reply(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    if (!has_fetched(r))
        return NGX_DECLINED;
    /* An upstream that has ended has no cleanup. An error_page with a whole URL then redirects, and runs no phase. */
    bool escapes = !r->upstream->cleanup ? r->headers_out.location && consumed_reply_escapes(r)
                   : reader              ? reader->fetch->escapes_purges
                                         : ngx_larkspur_escapes_purges(r, NULL);
    if (!escapes)
        return NGX_DECLINED;
    r->upstream->request_bufs = NULL;
    /* For a subrequest this ends the connection, which suits only a slice. */
    if (r == r->main || is_clone(r))
        return ngx_http_filter_finalize_request(r, NULL, NGX_HTTP_BAD_GATEWAY);
    /* Any other fails as if its backend had. Earlier filters must forget the reply. */
    ngx_http_clean_header(r);
    ngx_memzero(r->ctx, ngx_http_max_module * sizeof *r->ctx);
    ngx_http_set_ctx(r, reader, ngx_http_larkspur_module);
    return NGX_HTTP_BAD_GATEWAY;
}

ngx_int_t ngx_larkspur_check_consumed_reply(ngx_http_request_t *r) {
    if (!has_fetched(r))
        return NGX_DECLINED;
    bool escapes = consumed_reply_escapes(r);
    r->upstream->request_bufs = NULL;
    if (!escapes)
        return NGX_DECLINED;
    /* nginx has taken some of the reply's headers, such as Cache-Control. */
    ngx_http_clean_header(r);
    return NGX_HTTP_BAD_GATEWAY;
}
