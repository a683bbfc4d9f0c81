#include "tailoring.h"
#include "children.h"
#include "directives.h"
#include "headers.h"
#include "maps.h"
#include "trial.h"
#include "vary.h"

extern ngx_module_t ngx_http_headers_filter_module;
/* An nginx may be built without it. */
extern ngx_module_t ngx_http_sub_filter_module __attribute__((weak));

/* Those modules' private settings, or how they begin. */
typedef struct {
    ngx_http_complex_value_t value;
    ngx_str_t name;
    void *handler;
    ngx_uint_t offset, always;
} added_line_t;

typedef struct {
    int expires;
    time_t expires_time;
    ngx_http_complex_value_t *expires_value;
    ngx_array_t *lines;
} headers_conf_t;

typedef struct {
    ngx_http_complex_value_t match, value;
} substitution_t;

typedef struct {
    ngx_uint_t is_dynamic;
    ngx_array_t *substitutions;
    void *tables;
    ngx_hash_t types;
} sub_conf_t;

/* These tell of this nginx and its link to the child, and nothing of the reader. */
static bool is_of_server(ngx_str_t name) {
    static const ngx_str_t names[] = {
        ngx_string("hostname"),    ngx_string("nginx_version"), ngx_string("pid"),          ngx_string("server_addr"),
        ngx_string("server_name"), ngx_string("server_port"),   ngx_string("scheme"),       ngx_string("https"),
        ngx_string("msec"),        ngx_string("time_iso8601"),  ngx_string("request_time"), ngx_string("time_local"),
        ngx_string("larkspur_cache_status"),
    };
    for (size_t index = 0; index < sizeof names / sizeof *names; index++)
        if (is_same_text(name, names[index]))
            return true;
    return false;
}

/* Whether something else may give a map's variable its value. A named capture or a script shows only once it has. */
static bool is_overridden(ngx_http_request_t *r, ngx_uint_t index) {
    const ngx_http_variable_value_t *value = &r->variables[index];
    if (ngx_larkspur_is_assigned(r, index))
        return true;
    if (!ngx_larkspur_is_settled(r, index))
        return false;
    ngx_http_variable_value_t *variables = copy_variables(r);
    if (!variables)
        return true;
    variables[index] = (ngx_http_variable_value_t){0};
    real_values_t real = ngx_larkspur_begin_trial(r, variables);
    const ngx_http_variable_value_t *mapped = ngx_http_get_indexed_variable(r, index);
    ngx_larkspur_end_trial(r, real);
    return !mapped || !is_same_text((ngx_str_t){value->len, value->data}, (ngx_str_t){mapped->len, mapped->data});
}

/* A map counts by its inputs. Whatever is not known, such as the value of a `set`, may be the reader's. */
static bool may_be_readers(ngx_http_request_t *r, ngx_uint_t index) {
    const ngx_http_variable_t *variable = variable_at(r, index);
    if (ngx_larkspur_inputs_of(r, index))
        return is_overridden(r, index);
    if (ngx_larkspur_is_of_reply(r, index) || is_of_server(variable->name))
        return false;
    size_t stem = ngx_strlen("http_");
    bool is_header = begins(variable->name, "http_") && !(variable->flags & NGX_HTTP_VAR_CHANGEABLE);
    return !is_header || !ngx_larkspur_varies_by(r, (ngx_str_t){variable->name.len - stem, variable->name.data + stem});
}

static bool reads_request(ngx_http_request_t *r, const ngx_http_complex_value_t *text) {
    /* A capture such as $1 is not among its variables. */
    for (size_t place = 1; text->lengths && place < text->value.len; place++)
        if (text->value.data[place - 1] == '$' && text->value.data[place] >= '1' && text->value.data[place] <= '9')
            return true;
    return ngx_larkspur_may_read(r, text->flushes, may_be_readers);
}

void ngx_larkspur_merge_tailoring(ngx_conf_t *cf, const location_conf_t *parent, location_conf_t *block) {
    const ngx_http_core_loc_conf_t *core = ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module);
    /* That module's merge comes later, so these are not inherited. */
    const headers_conf_t *conf = ngx_http_conf_get_module_loc_conf(cf, ngx_http_headers_filter_module);
    block->scripts_headers |= parent->scripts_headers;
    block->scripts_body |= parent->scripts_body;
    set_line_t **end = &block->set_lines;
    while (*end)
        end = &(*end)->next;
    *end = parent->set_lines;
    if (core->noname) {
        block->adds_headers_on_condition = conf->lines;
        block->displaced = parent->displaced;
        block->has_readers_branch = parent->has_readers_branch;
    }
}

bool ngx_larkspur_fills_in_body(ngx_http_request_t *r) {
    if (((const location_conf_t *)ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module))->scripts_body)
        return true;
    sub_conf_t *conf = settings_of(r, &ngx_http_sub_filter_module);
    if (!conf || !conf->substitutions || !ngx_http_test_content_type(r, &conf->types))
        return false;
    for (const substitution_t *it = conf->substitutions->elts, *end = it + conf->substitutions->nelts; it < end; it++)
        if (reads_request(r, &it->match) || reads_request(r, &it->value))
            return true;
    return false;
}

static const ngx_array_t *added_lines(void **settings) {
    return ((const headers_conf_t *)settings[ngx_http_headers_filter_module.ctx_index])->lines;
}

/* Even a line that is empty for this reader, and so left out, may be due to the next. */
static bool adds_readers_line(ngx_http_request_t *r, void **settings, bool is_conditional) {
    const ngx_array_t *lines = added_lines(settings);
    for (ngx_uint_t place = 0; lines && place < lines->nelts; place++) {
        const added_line_t *line = (const added_line_t *)lines->elts + place;
        if (!ngx_larkspur_is_order(line->name) && (is_conditional || reads_request(r, &line->value)))
            return true;
    }
    return false;
}

static bool may_make_readers_line(ngx_http_request_t *r) {
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    for (const set_line_t *line = location->set_lines; line; line = line->next)
        if (reads_request(r, &line->text))
            return true;
    return location->has_readers_branch || location->scripts_headers ||
           adds_readers_line(r, r->loc_conf, location->adds_headers_on_condition) ||
           (location->displaced && adds_readers_line(r, location->displaced, true));
}

/* A line from add_header has the very bytes of its name. */
static bool is_added(ngx_http_request_t *r, const ngx_table_elt_t *line) {
    const ngx_array_t *lines = added_lines(r->loc_conf);
    for (ngx_uint_t place = 0; lines && place < lines->nelts; place++)
        if (((const added_line_t *)lines->elts)[place].name.data == line->key.data)
            return true;
    return false;
}

static bool is_stored(ngx_http_request_t *r, const ngx_table_elt_t *line) {
    ngx_list_part_t rest = r->upstream->headers_in.headers.part;
    for (const ngx_table_elt_t *stored; (stored = next_line(&rest, NULL));)
        if (is_same_text(stored->value, line->value) && stored->key.len == line->key.len &&
            !ngx_strncasecmp(stored->key.data, line->key.data, line->key.len))
            return true;
    return false;
}

/* Whether something whose inputs cannot be seen has made a line, such as `userid`, `proxy_redirect` or access_by_lua. */
static bool has_unexplained_line(ngx_http_request_t *r) {
    ngx_list_part_t rest = r->headers_out.headers.part;
    for (const ngx_table_elt_t *line; (line = next_line(&rest, NULL));) {
        /* A filter that changes the body weakens the ETag. */
        if (is_stored(r, line) || ngx_larkspur_is_order(line->key) || has_name(line, "ETag") || has_name(line, "Larkspur-Edge"))
            continue;
        if (has_name(line, "Set-Cookie") || !(is_added(r, line) || ngx_larkspur_is_set_by_config(r, line->key)))
            return true;
    }
    return false;
}

bool ngx_larkspur_is_tailored(ngx_http_request_t *r) {
    /* That is the mark of a filter that makes a new body of the whole, such as XSLT or image_filter. */
    return r->main_filter_need_in_memory || ngx_larkspur_fills_in_body(r) || may_make_readers_line(r) || has_unexplained_line(r);
}
