/* larkspur_shield URL [same_as=URL] [timeout=TIME] [trusted=FILE]; in the upstream block of the origin. */

#include "shield.h"

#define DEFAULT_TIMEOUT_MS 5000
#define DEFAULT_TRUSTED "/etc/ssl/certs/ca-certificates.crt"
#define VERIFY_DEPTH 4

static bool take_prefix(ngx_str_t *word, const char *prefix) {
    bool has_it = begins(*word, prefix);
    if (has_it)
        *word = (ngx_str_t){word->len - ngx_strlen(prefix), word->data + ngx_strlen(prefix)};
    return has_it;
}

/* NULL on failure. The location's proxy_ssl settings are for the origin. */
static void *make_tls(ngx_conf_t *cf, ngx_str_t *trusted) {
#if (NGX_HTTP_SSL)
    ngx_ssl_t *tls = ngx_pcalloc(cf->pool, sizeof *tls);
    if (!tls)
        return NULL;
    tls->log = cf->log;
    bool is_made = ngx_ssl_create(tls, NGX_SSL_TLSv1_2 | NGX_SSL_TLSv1_3, NULL) == NGX_OK &&
                   at_end(cf->pool, ngx_ssl_cleanup_ctx, tls) == NGX_OK &&
                   ngx_ssl_trusted_certificate(cf, tls, trusted, VERIFY_DEPTH) == NGX_OK &&
                   ngx_ssl_client_session_cache(cf, tls, 1) == NGX_OK;
    return is_made ? tls : NULL;
#else
    return NULL;
#endif
}

static bool add_backend(shield_t *shield, ngx_str_t name) {
    larkspur_text *added = ngx_array_push(&shield->backends);
    if (added)
        *added = text(name);
    return added;
}

/* A site's former server is often kept as one that is down or a backup, so those do not count. */
static bool add_own_servers(shield_t *shield, const ngx_array_t *servers) {
    bool has_room = true;
    for (const ngx_http_upstream_server_t *each = servers->elts, *end = each + servers->nelts; each < end; each++) {
        if (each->down || each->backup)
            continue;
        has_room &= add_backend(shield, each->name);
        for (ngx_uint_t place = 0; place < each->naddrs; place++)
            has_room &= add_backend(shield, each->addrs[place].name);
    }
    return has_room;
}

char *ngx_larkspur_set_shield(ngx_conf_t *cf, ngx_command_t *command, void *conf) {
    server_conf_t *upstream = conf;
    if (upstream->shield)
        return "is duplicate";
    shield_t *shield = upstream->shield = ngx_pcalloc(cf->pool, sizeof *shield);
    if (!shield || ngx_array_init(&shield->backends, cf->pool, 2, sizeof(larkspur_text)) != NGX_OK)
        return NGX_CONF_ERROR;
    shield->timeout = DEFAULT_TIMEOUT_MS;
    ngx_str_t *words = cf->args->elts, trusted = ngx_string(DEFAULT_TRUSTED), same_as = ngx_null_string;
    ngx_url_t url = {.url = words[1], .no_resolve = 1};
    bool has_tls = take_prefix(&url.url, "https://");
    if (!has_tls && !take_prefix(&url.url, "http://"))
        return "takes a URL that begins with http:// or https://";
    for (ngx_uint_t place = 2; place < cf->args->nelts; place++) {
        ngx_str_t word = words[place];
        if (has_tls && take_prefix(&word, "trusted="))
            trusted = word;
        else if (begins(word, "same_as=http") && take_prefix(&word, "same_as="))
            same_as = word;
        else if (!take_prefix(&word, "timeout=") || (ngx_int_t)(shield->timeout = ngx_parse_time(&word, 0)) <= 0)
            return "takes only same_as=URL and timeout=TIME after its URL, and trusted=FILE for https";
    }
    if (same_as.len && !add_backend(shield, same_as))
        return NGX_CONF_ERROR;
    url.default_port = has_tls ? 443 : 80;
    if (!(shield->servers = ngx_http_upstream_add(cf, &url, 0)))
        return NGX_CONF_ERROR;
    return !has_tls || (shield->tls = make_tls(cf, &trusted)) ? NGX_CONF_OK : "cannot set up TLS";
}

/* An upstream that only a URL names has no settings. */
static shield_t *shield_of(const ngx_http_upstream_srv_conf_t *upstream) {
    return upstream->srv_conf ? ((server_conf_t *)ngx_http_conf_upstream_srv_conf(upstream, ngx_http_larkspur_module))->shield : NULL;
}

ngx_int_t ngx_larkspur_install_shields(ngx_conf_t *cf) {
    const ngx_http_upstream_main_conf_t *all = ngx_http_conf_get_module_main_conf(cf, ngx_http_upstream_module);
    for (ngx_http_upstream_srv_conf_t **each = all->upstreams.elts, **end = each + all->upstreams.nelts; each < end; each++) {
        shield_t *shield = shield_of(*each);
        if (!shield)
            continue;
        if (shield_of(shield->servers)) {
            ngx_log_error(NGX_LOG_EMERG, cf->log, 0, "larkspur: the shield \"%V\" may have no larkspur_shield itself", &shield->servers->host);
            return NGX_ERROR;
        }
        if (!shield->backends.nelts && !add_own_servers(shield, (*each)->servers))
            return NGX_ERROR;
        shield->init_origin = (*each)->peer.init;
        (*each)->peer.init = ngx_larkspur_init_peer;
    }
    return NGX_OK;
}
