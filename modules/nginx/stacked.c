#include "stacked.h"
#include "headers.h"
#include "names.h"

/* An upstream that has had such a reply, even one that nginx then passed over for another server's. */
typedef struct escape {
    const ngx_http_upstream_t *upstream;
    struct escape *next;
} escape_t;

static escape_t *escape_of(ngx_http_request_t *r) {
    const visit_t *visit = r->upstream ? ngx_larkspur_visit(r) : NULL;
    escape_t *escape = visit ? visit->escapes : NULL;
    while (escape && escape->upstream != r->upstream)
        escape = escape->next;
    return escape;
}

static bool is_read_from_backend(ngx_http_request_t *r) {
    const ngx_http_upstream_t *u = r->upstream;
    const reader_t *reader = reader_of(r);
    /* Nobody reads the reply to a background request, such as a mirror. Only the proxy module speaks to a cache. */
    if (r->background || u->schema.len < 4 || ngx_strncasecmp(u->schema.data, (u_char *)"http", 4))
        return false;
    return reader ? !r->cached && !reader->fetch->detour : (r->method & (NGX_HTTP_GET | NGX_HTTP_HEAD)) != 0;
}

static ngx_int_t judge_line(ngx_http_request_t *r, ngx_table_elt_t *line, ngx_uint_t unused) {
    if (!larkspur_is_from_cache((larkspur_header){text(line->key), text(line->value)}) || !is_read_from_backend(r) || escape_of(r))
        return NGX_OK;
    larkspur_request request;
    if (ngx_larkspur_name_reader(r, &request) != NGX_OK)
        return NGX_ERROR;
    const ngx_buf_t *sent = r->upstream->request_bufs->buf;
    ngx_str_t cause = string(larkspur_escapes_purges(gate_of(r), text((ngx_str_t){sent->last - sent->start, sent->start}), &request));
    if (!cause.len)
        return NGX_OK;
    bool has_operators_url = ((location_conf_t *)ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module))->url;
    ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "larkspur: %V, as by \"proxy_set_header Host $host\" and no rewrite%s", &cause,
                  has_operators_url ? ", and larkspur_url may name no other host or path" : "");
    visit_t *visit = ngx_larkspur_begin_visit(r);
    escape_t *escape = ngx_palloc(r->pool, sizeof *escape);
    if (!visit || !escape)
        return NGX_ERROR;
    *escape = (escape_t){r->upstream, visit->escapes};
    visit->escapes = escape;
    return NGX_OK;
}

static bool add_key(ngx_array_t *keys, ngx_str_t name, void *value) {
    ngx_hash_key_t *key = ngx_array_push(keys);
    if (key)
        *key = (ngx_hash_key_t){name, ngx_hash_key(name.data, name.len), value};
    return key;
}

/* nginx has no hook for a reply's head, but it looks up each header in this table as it parses it. */
ngx_int_t ngx_larkspur_judge_replies(ngx_conf_t *cf) {
    static const ngx_str_t marks[] = {ngx_string("cache-status"), ngx_string("larkspur-tags")};
    ngx_hash_t *table = &((ngx_http_upstream_main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_upstream_module))->headers_in_hash;
    ngx_array_t *keys = ngx_array_create(cf->temp_pool, 32, sizeof(ngx_hash_key_t));
    ngx_http_upstream_header_t *mark = ngx_palloc(cf->pool, sizeof *mark);
    if (!keys || !mark)
        return NGX_ERROR;
    for (ngx_uint_t bucket = 0; bucket < table->size; bucket++)
        for (ngx_hash_elt_t *it = table->buckets[bucket]; it && it->value; it = (void *)ngx_align_ptr(it->name + it->len, sizeof(void *)))
            if (!add_key(keys, (ngx_str_t){it->len, it->name}, it->value))
                return NGX_ERROR;
    /* This header is passed on like one that nginx does not know. */
    u_char plain[] = "status";
    *mark = *(ngx_http_upstream_header_t *)ngx_hash_find(table, ngx_hash_key(plain, sizeof plain - 1), plain, sizeof plain - 1);
    mark->handler = judge_line;
    if (!add_key(keys, marks[0], mark) || !add_key(keys, marks[1], mark))
        return NGX_ERROR;
    ngx_hash_init_t plan = {table, ngx_hash_key_lc, 512, ngx_align(64, ngx_cacheline_size), "upstream_headers_in_hash", cf->pool, NULL};
    return ngx_hash_init(&plan, keys->elts, keys->nelts);
}

/* Only once, since the refusal comes through the same checks. */
static bool take_escape(ngx_http_request_t *r) {
    escape_t *escape = escape_of(r);
    if (escape)
        escape->upstream = NULL;
    return escape;
}

ngx_int_t ngx_larkspur_check_passed_reply(ngx_http_request_t *r) {
    reader_t *reader = reader_of(r);
    /* An upstream that has ended has no cleanup. An error_page with a whole URL then redirects, and runs no phase. */
    if (!r->upstream || !(r->upstream->cleanup || r->headers_out.location) || !take_escape(r))
        return NGX_DECLINED;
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
    if (!take_escape(r))
        return NGX_DECLINED;
    /* nginx has taken some of the reply's headers, such as Cache-Control. */
    ngx_http_clean_header(r);
    return NGX_HTTP_BAD_GATEWAY;
}
