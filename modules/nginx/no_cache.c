#include "no_cache.h"
#include "headers.h"
#include "maps.h"
#include "trial.h"

static bool is_yet_to_be_sent(ngx_http_request_t *r, ngx_uint_t variable) {
    return ngx_larkspur_awaits_reply(r, variable) && begins(variable_at(r, variable)->name, "sent_");
}

typedef struct {
    bool holds;
    /* Of the reply's, only those that have been read are set. NULL for want of memory. */
    ngx_http_variable_value_t *values;
    real_values_t real;
} trial_t;

static bool begin_trial(ngx_http_request_t *r, trial_t *trial) {
    *trial = (trial_t){.holds = true, .values = copy_variables(r)};
    if (!trial->values)
        return false;
    for (ngx_uint_t index = 0; index < variables_of(r)->nelts; index++)
        if (ngx_larkspur_awaits_reply(r, index))
            trial->values[index] = (ngx_http_variable_value_t){0};
    trial->real = ngx_larkspur_begin_trial(r, trial->values);
    return true;
}

static trial_t try(ngx_http_request_t *r, ngx_array_t *conditions) {
    trial_t trial;
    if (begin_trial(r, &trial)) {
        trial.holds = ngx_http_test_predicates(r, conditions) != NGX_OK;
        ngx_larkspur_end_trial(r, trial.real);
    }
    return trial;
}

static ngx_http_complex_value_t *condition_at(const ngx_http_request_t *r, ngx_uint_t place) {
    return (ngx_http_complex_value_t *)r->upstream->conf->no_cache->elts + place;
}

static trial_t try_one(ngx_http_request_t *r, ngx_uint_t place) {
    return try(r, &(ngx_array_t){.elts = condition_at(r, place), .nelts = 1});
}

static ngx_uint_t count_conditions(const ngx_http_request_t *r) {
    return r->upstream->conf->no_cache ? r->upstream->conf->no_cache->nelts : 0;
}

static bool has_read(ngx_http_request_t *r, trial_t trial, variable_test_t *is_meant) {
    for (ngx_uint_t index = 0; trial.values && index < variables_of(r)->nelts; index++)
        if ((trial.values[index].valid || trial.values[index].not_found) && is_meant(r, index))
            return true;
    return false;
}

bool ngx_larkspur_is_withheld(ngx_http_request_t *r) {
    for (ngx_uint_t place = 0; place < count_conditions(r); place++) {
        trial_t trial = try_one(r, place);
        if (trial.holds && !has_read(r, trial, ngx_larkspur_awaits_reply))
            return true;
    }
    return false;
}

static bool is_about_reply(ngx_http_request_t *r, ngx_uint_t place) {
    return ngx_larkspur_may_read(r, condition_at(r, place)->flushes, ngx_larkspur_awaits_reply) ||
           has_read(r, try_one(r, place), ngx_larkspur_awaits_reply);
}

/* Names the value of each largest part that no reply can change. */
static void name_values(ngx_http_request_t *r, const ngx_uint_t *variables, bool *seen, larkspur_fetch *fetch) {
    for (; variables && *variables != NO_MORE_VARIABLES; variables++) {
        if (seen[*variables] || ngx_larkspur_awaits_reply(r, *variables))
            continue;
        seen[*variables] = true;
        const ngx_uint_t *inputs = ngx_larkspur_inputs_of(r, *variables);
        if (!ngx_larkspur_is_settled(r, *variables) && ngx_larkspur_may_read(r, inputs, ngx_larkspur_awaits_reply)) {
            name_values(r, inputs, seen, fetch);
            continue;
        }
        const ngx_http_variable_value_t *value = ngx_http_get_flushed_variable(r, *variables);
        if (value && !value->not_found && value->len) {
            larkspur_fetch_keep_apart(fetch, text(variable_at(r, *variables)->name));
            larkspur_fetch_keep_apart(fetch, (larkspur_text){(const char *)value->data, value->len});
        }
    }
}

/* False if that cannot be told, since something other than a map reads the reply. */
static bool name_inputs(ngx_http_request_t *r, ngx_uint_t place, larkspur_fetch *fetch) {
    bool *seen = new_marks(r);
    trial_t trial;
    if (!seen || !begin_trial(r, &trial))
        return false;
    name_values(r, condition_at(r, place)->flushes, seen, fetch);
    ngx_larkspur_end_trial(r, trial.real);
    return !has_read(r, trial, ngx_larkspur_awaits_reply);
}

/* Only the text of such a condition means the same in every config. */
static bool reads_only_reply(ngx_http_request_t *r, ngx_uint_t place) {
    const ngx_uint_t *variable = condition_at(r, place)->flushes;
    while (variable && *variable != NO_MORE_VARIABLES && ngx_larkspur_awaits_reply(r, *variable))
        variable++;
    return variable && *variable == NO_MORE_VARIABLES;
}

static bool needs_lifetime(const ngx_http_request_t *r) {
    return !ngx_http_file_cache_valid(r->upstream->conf->cache_valid, NGX_HTTP_OK);
}

larkspur_rules ngx_larkspur_plain_rules(ngx_http_request_t *r) {
    larkspur_rules rules = LARKSPUR_NO_RULES;
    uint32_t laxity[] = {r->upstream->conf->ignore_headers & ~NGX_CONF_BITMASK_SET, needs_lifetime(r)};
    if (laxity[0])
        rules = larkspur_add_rule(rules, (larkspur_text){(const char *)laxity, sizeof laxity}, false);
    for (ngx_uint_t place = 0; place < count_conditions(r); place++)
        if (reads_only_reply(r, place))
            rules = larkspur_add_rule(rules, text(condition_at(r, place)->value), true);
    return rules;
}

void ngx_larkspur_name_rules(ngx_http_request_t *r, larkspur_fetch *fetch) {
    bool may_share = !ngx_larkspur_is_withheld(r), are_plain = true;
    for (ngx_uint_t place = 0; may_share && place < count_conditions(r); place++) {
        if (reads_only_reply(r, place) || !is_about_reply(r, place))
            continue;
        are_plain = false;
        may_share = name_inputs(r, place, fetch);
    }
    if (!may_share)
        larkspur_fetch_keep_alone(fetch);
    larkspur_fetch_rules(fetch, are_plain ? ngx_larkspur_plain_rules(r) : LARKSPUR_UNNAMED_RULES, needs_lifetime(r));
}

/* Shows the conditions the reply as nginx will, once it has copied it to be sent. */
static trial_t try_reply(ngx_http_request_t *r) {
    if (!count_conditions(r))
        return (trial_t){0};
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
            return (trial_t){.holds = true};
        r->headers_out.content_type = (ngx_str_t){ngx_sprintf(type, "%V; charset=%V", &sent.content_type, &sent.charset) - type, type};
    }
    trial_t trial = try(r, u->conf->no_cache);
    r->headers_out = sent;
    return trial;
}

bool ngx_larkspur_is_exempt(ngx_http_request_t *r) {
    return try_reply(r).holds;
}

bool ngx_larkspur_reads_sent_header(ngx_http_request_t *r) {
    return has_read(r, try_reply(r), is_yet_to_be_sent);
}
