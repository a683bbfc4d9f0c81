/* A visit lies in the slot of a variable, since those outlast redirects. */

#include "headers.h"

/* Some modules give a subrequest variables of its own. */
static ngx_http_variable_value_t *slot_of(ngx_http_request_t *r) {
    return &r->main->variables[main_conf_of(r)->visit_index];
}

visit_t *ngx_larkspur_visit(ngx_http_request_t *r) {
    return (visit_t *)slot_of(r)->data;
}

visit_t *ngx_larkspur_begin_visit(ngx_http_request_t *r) {
    ngx_http_variable_value_t *slot = slot_of(r);
    if (!slot->data)
        slot->data = ngx_pcalloc(r->pool, sizeof(visit_t));
    return (visit_t *)slot->data;
}

ngx_int_t ngx_larkspur_note_arrival(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_begin_visit(r);
    if (!visit)
        return NGX_ERROR;
    visit->has_arrived = true;
    visit->sent_host = r->headers_in.server;
    visit->sent_front_host = string(value_of(first_line(&r->headers_in.headers, "X-Forwarded-Host")));
    return NGX_OK;
}

ngx_int_t ngx_larkspur_note_lookup(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_begin_visit(r);
    if (visit)
        visit->has_looked_up = true;
    return visit ? NGX_OK : NGX_ERROR;
}
