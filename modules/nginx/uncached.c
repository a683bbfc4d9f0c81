#include "uncached.h"
#include "demand.h"
#include "headers.h"
#include "reader.h"
#include "shields.h"

typedef struct uncached {
    struct uncached *earlier;
    ngx_http_upstream_t *upstream;
    /* The proxy module's own callbacks. */
    ngx_http_handler_pt reinit_request, process_header;
    larkspur_fetch *call;
    larkspur_text demand;
} uncached_t;

static uncached_t *uncached_of(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    uncached_t *read = visit ? visit->uncached : NULL;
    while (read && read->upstream != r->upstream)
        read = read->earlier;
    return read;
}

static bool is_from_edge(const ngx_http_upstream_t *u) {
    return first_line(&u->headers_in.headers, "Larkspur-Edge");
}

bool ngx_larkspur_is_from_shield(ngx_http_request_t *r) {
    return uncached_of(r) && is_from_edge(r->upstream);
}

/*
 * A reply with no label may be sound. The upstream may be no shield, and a shield labels no body that ends with its connection.
 * Nor does Varnish label what it pipes. It gives no name with a refusal.
 */
static bool is_refusal(const ngx_http_upstream_t *u) {
    ngx_uint_t status = u->headers_in.status_n;
    bool is_framed = u->headers_in.content_length_n >= 0 || u->headers_in.chunked;
    bool is_from_cache = is_from_edge(u) || first_line(&u->headers_in.headers, "X-Varnish");
    return is_framed && is_from_cache &&
           (status == NGX_HTTP_FORBIDDEN || status == NGX_HTTP_SERVICE_UNAVAILABLE || status == LOOP_DETECTED);
}

/* Only a shield of release 0.3.0 uses its cache. It calls no reply the child's own, so any that has keys may be a copy. */
static bool is_shields_copy(const uncached_t *read) {
    return larkspur_fetch_is_shared(read->call) && larkspur_fetch_may_store(read->call);
}

static bool accept_reply(const uncached_t *read) {
    const ngx_table_elt_t *label = first_line(&read->upstream->headers_in.headers, "Larkspur-Label");
    if (!label)
        return !is_refusal(read->upstream);
    if (!larkspur_fetch_label(read->call, value_of(label)))
        return false;
    if (!is_shields_copy(read))
        return true;
    ngx_larkspur_spare_shield(read->upstream);
    read->upstream->peer.tries = 0;
    return false;
}

static ngx_int_t process_header(ngx_http_request_t *r) {
    uncached_t *read = uncached_of(r);
    ngx_int_t outcome = read ? call_with_own_parser(r, &read->process_header, read->process_header) : NGX_ERROR;
    if (outcome != NGX_OK || accept_reply(read))
        return outcome;
    ngx_log_error(NGX_LOG_WARN, r->connection->log, 0, "larkspur: the shield gave status %ui, and no reply for this reader alone",
                  r->upstream->headers_in.status_n);
    /* That is auth_request. An error_page would ask for another path, which may well give 200. */
    if (r != r->main && r->header_only)
        r->error_page = 1;
    return NGX_HTTP_UPSTREAM_INVALID_HEADER;
}

static ngx_int_t reinit_request(ngx_http_request_t *r) {
    uncached_t *read = uncached_of(r);
    return read ? call_with_own_parser(r, &read->process_header, read->reinit_request) : NGX_ERROR;
}

/* The first hook after the request has been written. */
static ngx_int_t send_request(void *untyped, ngx_chain_t *request) {
    ngx_http_upstream_t *u = untyped;
    ngx_larkspur_raise_version(u);
    return ngx_chain_writer(&u->writer, request);
}

static void end_read(void *call) {
    larkspur_fetch_free(call);
}

/* NULL for want of memory. */
static uncached_t *begin_read(ngx_http_request_t *r) {
    ngx_http_upstream_t *u = r->upstream;
    visit_t *visit = ngx_larkspur_begin_visit(r);
    uncached_t *read = visit ? ngx_palloc(r->pool, sizeof *read) : NULL;
    ngx_pool_cleanup_t *cleanup = read ? ngx_pool_cleanup_add(r->pool, 0) : NULL;
    if (!cleanup || ngx_larkspur_note_slice(r) != NGX_OK)
        return NULL;
    cleanup->handler = end_read;
    cleanup->data = larkspur_fetch_begin(gate_of(r), &(larkspur_request){0});
    *read = (uncached_t){visit->uncached, u, u->reinit_request, u->process_header, cleanup->data,
                         larkspur_fetch_demand_uncached(gate_of(r), cleanup->data)};
    u->reinit_request = reinit_request;
    u->process_header = process_header;
    u->output.output_filter = send_request;
    u->output.filter_ctx = u;
    return visit->uncached = read;
}

larkspur_text ngx_larkspur_demand_uncached(ngx_http_request_t *r) {
    /* A config may read the variable at other times too. */
    bool is_being_written = r->upstream && r->upstream->create_request && !r->upstream->cleanup && !r->upstream->state;
    if (!is_being_written || !is_safe(r) || !ngx_larkspur_may_reach_shield(r))
        return (larkspur_text){"", 0};
    const uncached_t *read = uncached_of(r) ? uncached_of(r) : begin_read(r);
    /* nginx ignores a variable's error, but every shield refuses this. */
    return read ? read->demand : text((ngx_str_t)ngx_string("none"));
}
