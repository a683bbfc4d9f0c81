/*
 * Runs the operator's own rules for a purge that an intake has answered, since an observing cache obeys no other.
 *
 * It is the same request throughout, because a subrequest would skip the rules' access checks. The intake's answer is held
 * back, the reply of those rules is dropped, and then the sender gets that answer.
 */

#include "headers.h"
#include "own_purge.h"

/* An intake's answer is far shorter. */
#define MAX_ANSWER_BYTES 4096

struct own_purge {
    enum { AT_INTAKE, IN_OWN_RULES, ANSWERED } stage;
    /* As the request came. */
    ngx_str_t uri, args;
    ngx_uint_t method;
    ngx_str_t method_name;
    bool has_valid_unparsed_uri;
    /* The intake's location may work out more, such as $http_authorization, and nginx would keep their values. */
    ngx_http_variable_value_t *variables;
    ngx_http_headers_out_t head;
    ngx_buf_t *body;
    ngx_http_output_header_filter_pt send_head;
    ngx_event_t timer;
};

static ngx_http_output_body_filter_pt next_body_filter;

/* In this worker. While there are none, no reply pays for a search. */
static ngx_uint_t open_purges;

static void end_purge(void *untyped) {
    struct own_purge *purge = untyped;
    if (purge->timer.timer_set)
        ngx_del_timer(&purge->timer);
    open_purges--;
}

/* It is kept among the pool's cleanups, which outlast redirects. NULL once it is answered. */
static struct own_purge *purge_of(ngx_http_request_t *r) {
    for (ngx_pool_cleanup_t *it = open_purges && r == r->main ? r->pool->cleanup : NULL; it; it = it->next)
        if (it->handler == end_purge)
            return ((struct own_purge *)it->data)->stage == ANSWERED ? NULL : it->data;
    return NULL;
}

bool ngx_larkspur_is_in_own_rules(ngx_http_request_t *r) {
    return purge_of(r) && purge_of(r)->stage == IN_OWN_RULES;
}

/* The rules may pass the request to a cache behind, but not its token. auth_basic still has its own copy of that line. */
static ngx_int_t hide_token(ngx_http_request_t *r) {
    ngx_table_elt_t *copy = ngx_palloc(r->pool, sizeof *copy);
    if (!copy)
        return NGX_ERROR;
    if (r->headers_in.authorization)
        r->headers_in.authorization = memcpy(copy, r->headers_in.authorization, sizeof *copy);
    ngx_list_part_t rest = r->headers_in.headers.part;
    for (ngx_table_elt_t *line; (line = next_in_list(&rest));)
        if (larkspur_is_token_header(text(line->key)))
            erase_request_line(line);
    /* A token that no intake takes, so that a cache behind cannot purge on the strength of this one's address. */
    ngx_table_elt_t *withheld = ngx_list_push(&r->headers_in.headers);
    if (!withheld)
        return NGX_ERROR;
    *withheld = (ngx_table_elt_t){.key = ngx_string("Fastly-Key"), .value = string(larkspur_withheld_token())};
    withheld->lowcase_key = (u_char *)"fastly-key";
    withheld->hash = ngx_hash_key(withheld->lowcase_key, withheld->key.len);
    return NGX_OK;
}

/* As an internal redirect, but `internal` locations stay closed. */
static void run_own_rules(ngx_http_request_t *r, struct own_purge *purge) {
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    const ngx_http_core_srv_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_core_module);
    purge->stage = IN_OWN_RULES;
    r->headers_out = (ngx_http_headers_out_t){.content_length_n = -1, .last_modified_time = -1};
    if (ngx_list_init(&r->headers_out.headers, r->pool, 20, sizeof(ngx_table_elt_t)) != NGX_OK ||
        ngx_list_init(&r->headers_out.trailers, r->pool, 4, sizeof(ngx_table_elt_t)) != NGX_OK || hide_token(r) != NGX_OK) {
        ngx_http_finalize_request(r, NGX_ERROR);
        return;
    }
    r->variables = purge->variables;
    r->uri = purge->uri;
    r->args = purge->args;
    r->method = purge->method;
    r->method_name = purge->method_name;
    r->valid_unparsed_uri = purge->has_valid_unparsed_uri;
    r->internal = r->error_page = r->uri_changed = 0;
    r->valid_location = 1;
    r->upstream = NULL;
    r->content_handler = NULL;
    ngx_memzero(r->ctx, sizeof(void *) * ngx_http_max_module);
    r->loc_conf = server->ctx->loc_conf;
    ngx_http_update_location_config(r);
    r->phase_handler = core->phase_engine.server_rewrite_index;
    r->write_event_handler = ngx_http_core_run_phases;
    ngx_http_core_run_phases(r);
}

static void answer(ngx_http_request_t *r, struct own_purge *purge) {
    purge->stage = ANSWERED;
    r->upstream = NULL;
    r->headers_out = purge->head;
    ngx_http_clear_content_length(r);
    r->headers_out.content_length_n = ngx_buf_size(purge->body);
    purge->body->temporary = r->headers_out.content_length_n > 0;
    purge->body->last_buf = 1;
    ngx_int_t outcome = purge->send_head(r);
    if (outcome != NGX_ERROR && outcome <= NGX_OK && !r->header_only)
        outcome = next_body_filter(r, &(ngx_chain_t){purge->body, NULL});
    ngx_http_finalize_request(r, outcome);
}

/* No hook shows that a handler has ended, but then only this file holds the request. The next stage takes that hold over. */
static void await_end(ngx_event_t *timer) {
    ngx_http_request_t *r = timer->data;
    ngx_connection_t *c = r->connection;
    struct own_purge *purge = purge_of(r);
    if (r->count > 1) {
        ngx_add_timer(timer, 1);
        return;
    }
    r->done = r->request_complete = r->header_only = 0;
    r->err_status = 0;
    (purge->stage == AT_INTAKE ? run_own_rules : answer)(r, purge);
    ngx_http_run_posted_requests(c);
}

ngx_int_t ngx_larkspur_plan_own_purge(ngx_http_request_t *r) {
    if (!larkspur_observes_any(gate_of(r)))
        return NGX_OK;
    struct own_purge *purge = ngx_palloc(r->pool, sizeof *purge);
    if (!purge)
        return NGX_ERROR;
    *purge = (struct own_purge){
        .uri = r->uri,
        .args = r->args,
        .method = r->method,
        .method_name = r->method_name,
        .has_valid_unparsed_uri = r->valid_unparsed_uri,
        .variables = copy_variables(r),
        .body = ngx_create_temp_buf(r->pool, MAX_ANSWER_BYTES),
        .timer = {.handler = await_end, .data = r, .log = r->connection->log},
    };
    if (!purge->variables || !purge->body || at_end(r->pool, end_purge, purge) != NGX_OK)
        return NGX_ERROR;
    open_purges++;
    return NGX_OK;
}

bool ngx_larkspur_holds_reply(ngx_http_request_t *r, ngx_http_output_header_filter_pt send_head) {
    struct own_purge *purge = purge_of(r);
    if (!purge)
        return false;
    if (purge->stage == AT_INTAKE)
        purge->head = r->headers_out;
    else
        r->header_only = 1;
    purge->send_head = send_head;
    if (!purge->timer.timer_set) {
        r->count++;
        ngx_add_timer(&purge->timer, 1);
    }
    return true;
}

static ngx_int_t filter_body(ngx_http_request_t *r, ngx_chain_t *chain) {
    struct own_purge *purge = purge_of(r);
    if (!purge)
        return next_body_filter(r, chain);
    for (ngx_chain_t *link = chain; link && purge->stage == AT_INTAKE; link = link->next) {
        ngx_buf_t *from = link->buf, *to = purge->body;
        if (ngx_buf_in_memory(from))
            to->last = ngx_cpymem(to->last, from->pos, ngx_min(from->last - from->pos, to->end - to->last));
    }
    ngx_chain_update_sent(chain, NGX_MAX_OFF_T_VALUE);
    return NGX_OK;
}

void ngx_larkspur_add_own_purge_filter(void) {
    next_body_filter = ngx_http_top_body_filter;
    ngx_http_top_body_filter = filter_body;
}
