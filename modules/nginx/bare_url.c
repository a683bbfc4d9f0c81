#include "bare_url.h"
#include "foreign.h"
#include "replay.h"

extern ngx_module_t ngx_http_proxy_module __attribute__((weak));

#if __has_include(<ngx_http_proxy_module.h>)
#include <ngx_http_proxy_module.h>
#else
/* How the proxy module's settings begin, in the releases that have no header for them. */
typedef struct {
    ngx_http_upstream_conf_t upstream;
    ngx_array_t *body_script[3];
    ngx_str_t body;
    struct {
        ngx_array_t *script[3];
        ngx_hash_t names;
    } headers[2];
    ngx_array_t *headers_source, *proxy_lengths, *proxy_values;
} ngx_http_proxy_loc_conf_t;
#endif

typedef enum { SAME_KEY, OTHER_KEY, UNKNOWN_KEY } likeness_t;

/* The default key ends in the URL for the origin. If proxy_pass has variables, nginx reuses what it has made of them. */
static likeness_t compare_passed_url(ngx_http_request_t *r, ngx_http_request_t *copy, ngx_str_t real, ngx_str_t tried) {
    const ngx_http_proxy_loc_conf_t *own = ngx_http_get_module_loc_conf(r, ngx_http_proxy_module);
    const ngx_http_proxy_loc_conf_t *proxy = ngx_http_get_module_loc_conf(copy, ngx_http_proxy_module);
    if (proxy->proxy_lengths != own->proxy_lengths)
        return UNKNOWN_KEY;
    if (!proxy->proxy_lengths || tried.data != real.data || real.data == r->unparsed_uri.data)
        return is_same_text(real, tried) ? SAME_KEY : OTHER_KEY;
    ngx_str_t url;
    if (!ngx_http_script_run(copy, &url, proxy->proxy_lengths->elts, 0, proxy->proxy_values->elts))
        return UNKNOWN_KEY;
    /* nginx may have supplied the first slash. */
    size_t length = real.len - 1;
    return url.len >= length && !ngx_memcmp(url.data + url.len - length, real.data + 1, length) ? SAME_KEY : OTHER_KEY;
}

static likeness_t compare_key(ngx_http_request_t *r, ngx_http_request_t *copy) {
    ngx_http_cache_t tried = {0};
    if (ngx_array_init(&tried.keys, r->pool, 2, sizeof(ngx_str_t)) != NGX_OK)
        return UNKNOWN_KEY;
    const ngx_str_t upstream_uri = r->upstream->uri;
    copy->cache = &tried;
    ngx_int_t outcome = r->upstream->create_key(copy);
    copy->cache = NULL;
    r->upstream->uri = upstream_uri;
    if (outcome != NGX_OK || tried.keys.nelts != r->cache->keys.nelts)
        return UNKNOWN_KEY;
    const ngx_str_t *real = r->cache->keys.elts, *parts = tried.keys.elts;
    if (!is_same_text(real[0], parts[0]))
        return OTHER_KEY;
    return is_default_key(r->cache) ? compare_passed_url(r, copy, real[1], parts[1]) : SAME_KEY;
}

/* Has nginx make the key for a replay of the request. */
static likeness_t try_key(ngx_http_request_t *r, replay_mode_t mode, ngx_http_request_t *copy) {
    if (ngx_larkspur_replay(r, mode, copy) != REPLAY_ARRIVED)
        return UNKNOWN_KEY;
    likeness_t likeness = compare_key(r, copy);
    if (likeness != OTHER_KEY || mode == WITH_QUERY || is_same_text(copy->uri, r->uri))
        return likeness;
    /* A check may refuse the copy by rewriting it to another page. */
    copy->uri = r->uri;
    return compare_key(r, copy);
}

ngx_int_t ngx_larkspur_try_bare_url(ngx_http_request_t *r, larkspur_request *request) {
    if (!r->args.len && path_length(text(r->unparsed_uri)) == r->unparsed_uri.len)
        return NGX_OK;
    /* A variable's module may keep a pointer to it until the request ends. */
    ngx_http_request_t *copy = ngx_palloc(r->pool, sizeof *copy);
    if (!copy)
        return NGX_ERROR;
    /* The scripts have given their warnings once already. */
    ngx_uint_t log_level = r->connection->log->log_level;
    r->connection->log->log_level = ngx_min(log_level, NGX_LOG_ERR);
    ngx_larkspur_bar_foreign_code(r);
    bool is_shared = try_key(r, WITHOUT_READERS_QUERY, copy) != OTHER_KEY;
    bool gains_query = copy->args.len;
    /* Another key shows nothing unless a replay with the query comes to the real one. */
    is_shared = is_shared || (ngx_larkspur_has_run_script(r) && try_key(r, WITH_QUERY, copy) != SAME_KEY);
    if (is_shared)
        request->needless_query = text(ngx_larkspur_first_query(r));
    if (gains_query || !is_same_text(r->args, ngx_larkspur_first_query(r)))
        is_shared = try_key(r, WITHOUT_ANY_QUERY, copy) == SAME_KEY;
    /* Only another module could have said what the key would be. */
    request->ignores_query = ngx_larkspur_admit_foreign_code(r) || is_shared;
    r->connection->log->log_level = log_level;
    return NGX_OK;
}
