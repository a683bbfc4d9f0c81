#include "vary.h"
#include "headers.h"

static bool ignores_vary(const ngx_http_request_t *r) {
    return r->upstream->conf->ignore_headers & NGX_HTTP_UPSTREAM_IGN_VARY;
}

/* As later releases of nginx do it, but with no tabs, which it takes for part of a name. No data for want of memory. */
static ngx_str_t join_lines(ngx_pool_t *pool, const ngx_list_t *lines) {
    size_t room = 0;
    ngx_list_part_t rest = lines->part;
    for (const ngx_table_elt_t *line; (line = next_line(&rest, "Vary"));)
        room += line->value.len + 2;
    ngx_str_t all = {0, ngx_pnalloc(pool, room)};
    rest = lines->part;
    for (const ngx_table_elt_t *line; all.data && (line = next_line(&rest, "Vary"));)
        all.len = ngx_sprintf(all.data + all.len, all.len ? ", %V" : "%V", &line->value) - all.data;
    for (size_t place = 0; place < all.len; place++)
        if (all.data[place] == '\t')
            all.data[place] = ' ';
    return all;
}

ngx_int_t ngx_larkspur_keep_variants_for_child(ngx_http_request_t *r) {
    return ignores_vary(r) ? extend_key_for_children(r, (ngx_str_t)ngx_string("by Vary")) : NGX_OK;
}

ngx_int_t ngx_larkspur_take_vary(ngx_http_request_t *r, const reader_t *reader) {
    ngx_http_cache_t *c = r->cache;
    if (r->cached) {
        /* A renewal writes this back to the file. */
        ngx_http_file_cache_header_t *stored = (ngx_http_file_cache_header_t *)c->buf->pos;
        c->vary = (ngx_str_t){stored->vary_len, stored->vary};
        return NGX_OK;
    }
    if (ignores_vary(r) && !reader->request.child)
        return NGX_OK;
    c->vary = join_lines(r->pool, &r->upstream->headers_in.headers);
    if (!c->vary.data)
        return NGX_ERROR;
    if (c->vary.len > NGX_HTTP_CACHE_VARY_LEN || memchr(c->vary.data, '*', c->vary.len))
        r->upstream->cacheable = 0;
    return NGX_OK;
}

bool ngx_larkspur_is_right_variant(ngx_http_request_t *r) {
    ngx_str_t all = join_lines(r->pool, &r->upstream->headers_in.headers);
    return all.data && is_same_text(all, r->cache->vary);
}

bool ngx_larkspur_varies_by(ngx_http_request_t *r, ngx_str_t header) {
    ngx_str_t all = join_lines(r->pool, &r->headers_out.headers);
    for (size_t start = 0, end = 0; start < all.len; start = ++end) {
        for (; end < all.len && all.data[end] != ',' && all.data[end] != ' '; end++)
            all.data[end] = all.data[end] == '-' ? '_' : ngx_tolower(all.data[end]);
        if (is_same_text((ngx_str_t){end - start, all.data + start}, header))
            return true;
    }
    return false;
}
