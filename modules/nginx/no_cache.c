#include "no_cache.h"
#include "foreign.h"
#include "headers.h"
#include "trial.h"

#define NO_MORE_VARIABLES ((ngx_uint_t)-1)

typedef struct {
    bool holds, has_read_reply;
} verdict_t;

static const ngx_array_t *variables_of(ngx_http_request_t *r) {
    return &((ngx_http_core_main_conf_t *)ngx_http_get_module_main_conf(r, ngx_http_core_module))->variables;
}

/* A config may give its own variables such names too. */
static bool is_builtin(ngx_http_request_t *r, ngx_uint_t index, const char *start) {
    const ngx_http_variable_t *variable = (const ngx_http_variable_t *)variables_of(r)->elts + index;
    return !(variable->flags & NGX_HTTP_VAR_CHANGEABLE) && begins(variable->name, start);
}

static bool is_known(const ngx_http_variable_value_t *value) {
    return value->valid || value->not_found;
}

static bool awaits_reply(ngx_http_request_t *r, ngx_uint_t index) {
    bool is_settled = is_known(&r->variables[index]) && !r->variables[index].no_cacheable;
    return !is_settled && (is_builtin(r, index, "upstream_") || is_builtin(r, index, "sent_") || is_builtin(r, index, "status"));
}

static verdict_t try(ngx_http_request_t *r, ngx_array_t *conditions) {
    ngx_http_variable_value_t *values = copy_variables(r);
    if (!values)
        return (verdict_t){.holds = true};
    for (ngx_uint_t index = 0; index < variables_of(r)->nelts; index++)
        if (awaits_reply(r, index))
            values[index] = (ngx_http_variable_value_t){0};
    real_values_t real = ngx_larkspur_begin_trial(r, values);
    ngx_larkspur_bar_foreign_code(r);
    verdict_t verdict = {.holds = ngx_http_test_predicates(r, conditions) != NGX_OK};
    /* Another module's variable may have any value, and may go by the reply. */
    if (ngx_larkspur_admit_foreign_code(r))
        verdict = (verdict_t){.holds = true, .has_read_reply = true};
    ngx_larkspur_end_trial(r, real);
    for (ngx_uint_t index = 0; index < variables_of(r)->nelts; index++)
        verdict.has_read_reply |= awaits_reply(r, index) && is_known(&values[index]);
    return verdict;
}

static ngx_uint_t count_conditions(const ngx_http_request_t *r) {
    return r->upstream->conf->no_cache ? r->upstream->conf->no_cache->nelts : 0;
}

static ngx_http_complex_value_t *condition_at(const ngx_http_request_t *r, ngx_uint_t place) {
    return (ngx_http_complex_value_t *)r->upstream->conf->no_cache->elts + place;
}

static verdict_t try_one(ngx_http_request_t *r, ngx_uint_t place) {
    return try(r, &(ngx_array_t){.elts = condition_at(r, place), .nelts = 1});
}

bool ngx_larkspur_is_withheld(ngx_http_request_t *r) {
    for (ngx_uint_t place = 0; place < count_conditions(r); place++) {
        verdict_t verdict = try_one(r, place);
        if (verdict.holds && !verdict.has_read_reply)
            return true;
    }
    return false;
}

/* A map that reads the reply may have a branch that reads the request, and the config may yet change what is sent. */
static bool names_only_reply(ngx_http_request_t *r, ngx_uint_t place) {
    const ngx_uint_t *variable = condition_at(r, place)->flushes;
    while (variable && *variable != NO_MORE_VARIABLES && awaits_reply(r, *variable) && !is_builtin(r, *variable, "sent_"))
        variable++;
    return variable && *variable == NO_MORE_VARIABLES;
}

bool ngx_larkspur_goes_by_reply_alone(ngx_http_request_t *r) {
    for (ngx_uint_t place = 0; place < count_conditions(r); place++) {
        verdict_t verdict = names_only_reply(r, place) ? (verdict_t){0} : try_one(r, place);
        if (verdict.holds || verdict.has_read_reply)
            return false;
    }
    return true;
}

/* Shows the conditions the reply as nginx will, once it has copied it to be sent. */
bool ngx_larkspur_is_exempt(ngx_http_request_t *r) {
    if (!count_conditions(r))
        return false;
    ngx_http_upstream_t *u = r->upstream;
    ngx_http_headers_out_t sent = r->headers_out;
    if (!sent.status) {
        const ngx_table_elt_t *type = first_line(&u->headers_in.headers, "Content-Type");
        r->headers_out.status = u->headers_in.status_n;
        r->headers_out.headers = u->headers_in.headers;
        r->headers_out.content_type = type ? type->value : sent.content_type;
    } else if (sent.charset.len && sent.content_type_len == sent.content_type.len) {
        u_char *type = ngx_pnalloc(r->pool, sent.content_type.len + sizeof "; charset=" + sent.charset.len);
        if (!type)
            return true;
        r->headers_out.content_type = (ngx_str_t){ngx_sprintf(type, "%V; charset=%V", &sent.content_type, &sent.charset) - type, type};
    }
    bool holds = try(r, u->conf->no_cache).holds;
    r->headers_out = sent;
    return holds;
}
