#include "names.h"
#include "headers.h"

/* As sent, as rewritten, and from larkspur_url. */
#define USUAL_URLS 3

/* Where one request or subrequest has been. */
typedef struct trail {
    ngx_http_request_t *request;
    struct trail *next;
    /* Of larkspur_url and larkspur_header. */
    ngx_array_t urls, headers;
    /* The last that were noted. */
    const u_char *uri;
    const ngx_http_upstream_t *upstream;
    /* A fragment is purged by the URL that its page names, and the text of an error by its own. Others have none. */
    larkspur_text part;
} trail_t;

static trail_t *trail_of(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_visit(r);
    trail_t *trail = visit ? visit->trails : NULL;
    while (trail && trail->request != r)
        trail = trail->next;
    return trail;
}

static ngx_int_t append(ngx_array_t *to, const ngx_array_t *from) {
    void *room = ngx_array_push_n(to, from->nelts);
    if (!room)
        return NGX_ERROR;
    ngx_memcpy(room, from->elts, from->nelts * from->size);
    return NGX_OK;
}

static const trail_t *own_or_inherited_trail(ngx_http_request_t *r) {
    const trail_t *trail;
    while (!(trail = trail_of(r)) && is_clone(r))
        r = r->parent;
    return trail;
}

static trail_t *begin_trail(ngx_http_request_t *r) {
    trail_t *trail = trail_of(r);
    if (trail)
        return trail;
    const trail_t *inherited = own_or_inherited_trail(r);
    visit_t *visit = ngx_larkspur_begin_visit(r);
    if (!visit || !(trail = ngx_pcalloc(r->pool, sizeof *trail)) ||
        ngx_array_init(&trail->urls, r->pool, 2, sizeof(larkspur_url)) != NGX_OK ||
        ngx_array_init(&trail->headers, r->pool, 1, sizeof(larkspur_header)) != NGX_OK)
        return NULL;
    if (inherited) {
        if (append(&trail->urls, &inherited->urls) != NGX_OK || append(&trail->headers, &inherited->headers) != NGX_OK)
            return NULL;
        trail->uri = inherited->uri;
        trail->part = inherited->part;
    }
    trail->request = r;
    trail->next = visit->trails;
    return visit->trails = trail;
}

static ngx_int_t add_url(ngx_array_t *urls, ngx_str_t host, larkspur_text target) {
    larkspur_url *url = target.data ? ngx_array_push(urls) : NULL;
    if (!url)
        return NGX_ERROR;
    *url = (larkspur_url){text(host), target};
    return NGX_OK;
}

/* nginx parses a URL in place, so its parts still lie in the request line unless something has changed them. */
static bool is_as_sent(const ngx_http_request_t *r) {
    const u_char *path_end = r->uri.data + r->uri.len, *end = r->unparsed_uri.data + r->unparsed_uri.len;
    return r->uri.data == r->unparsed_uri.data &&
           (r->args.len ? r->args.data == path_end + 1 && r->args.data + r->args.len == end : path_end == end);
}

/* The path and query as they stand now. It has no data if memory has run out. */
static larkspur_text current_target(ngx_http_request_t *r) {
    if (is_as_sent(r))
        return text(r->unparsed_uri);
    size_t escapes = ngx_escape_uri(NULL, r->uri.data, r->uri.len, NGX_ESCAPE_URI);
    u_char *start = ngx_pnalloc(r->pool, r->uri.len + 2 * escapes + 1 + r->args.len);
    if (!start)
        return (larkspur_text){0};
    u_char *end = (u_char *)ngx_escape_uri(start, r->uri.data, r->uri.len, NGX_ESCAPE_URI);
    if (r->args.len)
        end = ngx_sprintf(end, "?%V", &r->args);
    return (larkspur_text){(const char *)start, end - start};
}

static ngx_int_t note_reply(trail_t *trail, const ngx_http_upstream_t *u) {
    trail->upstream = u;
    /* nginx decodes it, and a publisher may purge it as the origin wrote it. */
    larkspur_text target = value_of(u->headers_in.x_accel_redirect);
    if (begins(string(target), "/") && memchr(target.data, '%', target.length) &&
        add_url(&trail->urls, sent_host_of(trail->request), target) != NGX_OK)
        return NGX_ERROR;
    larkspur_lines lines = lines_of(trail->headers.pool, &u->headers_in.headers);
    return lines.first ? append(&trail->headers, &(ngx_array_t){(void *)lines.first, lines.count, .size = sizeof *lines.first}) : NGX_ERROR;
}

ngx_int_t ngx_larkspur_note_step(ngx_http_request_t *r) {
    if (!r->internal)
        return NGX_DECLINED;
    trail_t *trail = begin_trail(r);
    if (!trail || (r->upstream && r->upstream != trail->upstream && note_reply(trail, r->upstream) != NGX_OK))
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    if (r->uri.data != trail->uri && !is_as_sent(r) &&
        add_url(&trail->urls, sent_host_of(r), current_target(r)) != NGX_OK)
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    trail->uri = r->uri.data;
    bool is_new_fragment = original_of(r) != r->main && !trail->part.data;
    if ((is_new_fragment || r->err_status >= NGX_HTTP_BAD_REQUEST) && !(trail->part = current_target(r)).data)
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    return NGX_DECLINED;
}

/* A host alone keeps the request's path. */
static ngx_int_t add_operators_url(ngx_http_request_t *r, ngx_array_t *urls, ngx_http_complex_value_t *source) {
    ngx_str_t url;
    if (ngx_http_complex_value(r, source, &url) != NGX_OK)
        return NGX_ERROR;
    u_char *end = url.data + url.len, *slash = ngx_strlchr(url.data, end, '/');
    /* The scheme makes no difference to a purge. */
    if (slash && end - slash >= 2 && slash[1] == '/' && (slash == url.data || slash[-1] == ':')) {
        url = (ngx_str_t){end - slash - 2, slash + 2};
        slash = ngx_strlchr(url.data, end, '/');
    }
    if (!slash)
        return add_url(urls, url, current_target(r));
    return add_url(urls, (ngx_str_t){slash - url.data, url.data}, text((ngx_str_t){end - slash, slash}));
}

/* Every URL that the request has had since the one that was sent. */
static ngx_int_t add_later_urls(ngx_http_request_t *r, ngx_array_t *urls) {
    const trail_t *trail = own_or_inherited_trail(r);
    if (trail && append(urls, &trail->urls) != NGX_OK)
        return NGX_ERROR;
    return is_as_sent(r) ? NGX_OK : add_url(urls, sent_host_of(r), current_target(r));
}

/* A script may have changed Host. Each URL so far then counts under both hosts. */
static ngx_int_t add_present_host(ngx_http_request_t *r, ngx_array_t *urls) {
    if (is_same_text(sent_host_of(r), r->headers_in.server))
        return NGX_OK;
    for (ngx_uint_t place = 0, count = urls->nelts; place < count; place++)
        if (add_url(urls, r->headers_in.server, ((larkspur_url *)urls->elts)[place].path_and_query) != NGX_OK)
            return NGX_ERROR;
    return NGX_OK;
}

/* The same for X-Forwarded-Host, which is a list. */
static ngx_int_t name_front_hosts(ngx_http_request_t *r, larkspur_request *request) {
    const visit_t *visit = ngx_larkspur_visit(r);
    ngx_str_t present = string(value_of(first_line(&r->headers_in.headers, "X-Forwarded-Host")));
    request->front_host = text(present);
    if (!visit || !visit->sent_front_host.len || is_same_text(visit->sent_front_host, present))
        return NGX_OK;
    u_char *both = ngx_pnalloc(r->pool, present.len + 1 + visit->sent_front_host.len);
    if (!both)
        return NGX_ERROR;
    request->front_host = text((ngx_str_t){ngx_sprintf(both, "%V,%V", &present, &visit->sent_front_host) - both, both});
    return NGX_OK;
}

ngx_int_t ngx_larkspur_name_request(ngx_http_request_t *r, larkspur_request *request) {
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    const trail_t *trail = own_or_inherited_trail(r);
    ngx_array_t urls;
    /* A subrequest answers to its page's URL too, since a config can make the whole page of it by $request_uri. */
    if (ngx_array_init(&urls, r->pool, USUAL_URLS, sizeof(larkspur_url)) != NGX_OK ||
        add_url(&urls, sent_host_of(r), text(r->unparsed_uri)) != NGX_OK ||
        (original_of(r) != r->main && add_later_urls(r->main, &urls) != NGX_OK) || add_later_urls(r, &urls) != NGX_OK ||
        add_present_host(r, &urls) != NGX_OK || (location->url && add_operators_url(r, &urls, location->url) != NGX_OK))
        return NGX_ERROR;
    request->urls = urls.elts;
    request->url_count = urls.nelts;
    request->is_last_url_canonical = location->url;
    if (trail)
        request->headers = (larkspur_lines){trail->headers.elts, trail->headers.nelts};
    return name_front_hosts(r, request);
}

/* The path and query that the upstream's reply stands for. */
static larkspur_text wanted_target(ngx_http_request_t *r) {
    /* No reader or page names the location of an auth_request, so its only URL is the one that is sent. */
    if ((r != r->main && r->header_only) || is_same_text(r->upstream->uri, r->unparsed_uri))
        return text(r->upstream->uri);
    const trail_t *trail = own_or_inherited_trail(r);
    return trail && trail->part.data ? trail->part : text(r->unparsed_uri);
}

ngx_int_t ngx_larkspur_name_reader(ngx_http_request_t *r, larkspur_request *request) {
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    larkspur_text target = wanted_target(r);
    ngx_array_t urls;
    if (ngx_array_init(&urls, r->pool, 2, sizeof(larkspur_url)) != NGX_OK || add_url(&urls, sent_host_of(r), target) != NGX_OK ||
        add_present_host(r, &urls) != NGX_OK)
        return NGX_ERROR;
    if (location->url) {
        if (add_operators_url(r, &urls, location->url) != NGX_OK)
            return NGX_ERROR;
        /* Whether a query shares its path's copy is for the cache that has the copy to say. The host must still be obeyed. */
        larkspur_text *named = &((larkspur_url *)urls.elts)[urls.nelts - 1].path_and_query;
        if (is_same_text(string(*named), r->uri) || is_same_text(string(*named), (ngx_str_t){path_length(target), (u_char *)target.data}))
            *named = target;
    }
    *request = (larkspur_request){.urls = urls.elts, .url_count = urls.nelts};
    return name_front_hosts(r, request);
}
