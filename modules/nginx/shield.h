/* nginx as a child. An upstream's larkspur_shield takes the first try of a fetch, and its own servers any later one. */
#ifndef LARKSPUR_SHIELD_H
#define LARKSPUR_SHIELD_H

#include "reader.h"

typedef struct shield {
    ngx_http_upstream_srv_conf_t *servers;
    /* Of larkspur_text: the names and addresses of the servers that the shield stands in for. */
    ngx_array_t backends;
    /* For the reply's first byte. */
    ngx_msec_t timeout;
    /* An ngx_ssl_t, or NULL without TLS. */
    void *tls;
    /* The one that chooses among the origin's servers. */
    ngx_http_upstream_init_peer_pt init_origin;
} shield_t;

/* shield_directive.c */
char *ngx_larkspur_set_shield(ngx_conf_t *cf, ngx_command_t *command, void *conf);
/* Call it once each upstream has its balancer. */
ngx_int_t ngx_larkspur_install_shields(ngx_conf_t *cf);

/* shield.c */

/* Takes the place of the balancer of an upstream that has a shield. */
ngx_int_t ngx_larkspur_init_peer(ngx_http_request_t *r, ngx_http_upstream_srv_conf_t *origin);

/* Call it when part of a reply's headers has come. A shield that has begun to reply gets as long as the origin would. */
void ngx_larkspur_wait_for_rest(ngx_http_request_t *r, const fetch_t *fetch);

/* Call it for each reply. If it is false, the reply must not be used, and the next try goes to the origin. */
bool ngx_larkspur_accept_reply(ngx_http_request_t *r, reader_t *reader);

/* A page is to live once over both tiers. Gives the expiry of the copy, for one that nginx has worked out. */
time_t ngx_larkspur_backdate(ngx_http_request_t *r, const fetch_t *fetch, time_t expiry);

#endif
