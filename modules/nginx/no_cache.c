#include "no_cache.h"
#include "headers.h"

typedef bool name_test_t(ngx_str_t variable);

static bool begins(ngx_str_t name, const char *start) {
    return name.len >= ngx_strlen(start) && !ngx_strncmp(name.data, start, ngx_strlen(start));
}

static bool is_of_request(ngx_str_t variable) {
    return begins(variable, "http_") || begins(variable, "cookie_") || begins(variable, "remote_");
}

static bool is_of_reply(ngx_str_t variable) {
    return begins(variable, "upstream_") || begins(variable, "sent_") || is_same_text(variable, (ngx_str_t)ngx_string("status"));
}

static bool is_yet_to_be_sent(ngx_str_t variable) {
    return begins(variable, "sent_") && !is_same_text(variable, (ngx_str_t)ngx_string("sent_http_content_type"));
}

static const ngx_array_t *variables_of(ngx_http_request_t *r) {
    return &((ngx_http_core_main_conf_t *)ngx_http_get_module_main_conf(r, ngx_http_core_module))->variables;
}

static ngx_str_t name_of(ngx_http_request_t *r, ngx_uint_t index) {
    return ((const ngx_http_variable_t *)variables_of(r)->elts)[index].name;
}

typedef struct {
    bool holds;
    /* Of the request's headers and of the reply, only those that the conditions have read are set. NULL for want of memory. */
    const ngx_http_variable_value_t *values;
} trial_t;

static trial_t try(ngx_http_request_t *r, ngx_array_t *conditions) {
    ngx_http_variable_value_t *real = r->variables, *copy = copy_variables(r);
    if (!copy)
        return (trial_t){.holds = true};
    for (ngx_uint_t index = 0; index < variables_of(r)->nelts; index++)
        if (is_of_request(name_of(r, index)) || is_of_reply(name_of(r, index)))
            copy[index] = (ngx_http_variable_value_t){0};
    r->variables = copy;
    bool holds = ngx_http_test_predicates(r, conditions) != NGX_OK;
    r->variables = real;
    return (trial_t){holds, copy};
}

static trial_t try_one(ngx_http_request_t *r, ngx_uint_t place) {
    return try(r, &(ngx_array_t){.elts = (ngx_http_complex_value_t *)r->upstream->conf->no_cache->elts + place, .nelts = 1});
}

static ngx_uint_t count_conditions(const ngx_http_request_t *r) {
    return r->upstream->conf->no_cache ? r->upstream->conf->no_cache->nelts : 0;
}

static bool has_read(ngx_http_request_t *r, trial_t trial, name_test_t *is_meant) {
    for (ngx_uint_t index = 0; trial.values && index < variables_of(r)->nelts; index++)
        if ((trial.values[index].valid || trial.values[index].not_found) && is_meant(name_of(r, index)))
            return true;
    return false;
}

bool ngx_larkspur_is_withheld(ngx_http_request_t *r) {
    for (ngx_uint_t place = 0; place < count_conditions(r); place++) {
        trial_t trial = try_one(r, place);
        if (trial.holds && !has_read(r, trial, is_of_reply))
            return true;
    }
    return false;
}

void ngx_larkspur_name_what_is_read(ngx_http_request_t *r, larkspur_fetch *fetch) {
    for (ngx_uint_t place = 0; place < count_conditions(r); place++) {
        trial_t trial = try_one(r, place);
        if (!has_read(r, trial, is_of_reply))
            continue;
        for (ngx_uint_t index = 0; index < variables_of(r)->nelts; index++) {
            const ngx_http_variable_value_t *value = &trial.values[index];
            if (value->valid && value->len && is_of_request(name_of(r, index))) {
                larkspur_fetch_keep_apart(fetch, text(name_of(r, index)));
                larkspur_fetch_keep_apart(fetch, (larkspur_text){(const char *)value->data, value->len});
            }
        }
    }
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
