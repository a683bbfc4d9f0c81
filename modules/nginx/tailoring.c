#include "tailoring.h"
#include "children.h"
#include "headers.h"
#include "maps.h"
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

/* A map counts by its inputs. Whatever is not known, such as the value of a `set`, may be the reader's. */
static bool may_be_readers(ngx_http_request_t *r, ngx_uint_t index) {
    const ngx_http_variable_t *variable = variable_at(r, index);
    if (ngx_larkspur_inputs_of(r, index) || ngx_larkspur_is_of_reply(r, index) || is_of_server(variable->name))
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

bool ngx_larkspur_adds_headers_on_condition(ngx_conf_t *cf) {
    const ngx_http_core_loc_conf_t *core = ngx_http_conf_get_module_loc_conf(cf, ngx_http_core_module);
    /* That module's merge comes later, so these are not inherited. */
    const headers_conf_t *conf = ngx_http_conf_get_module_loc_conf(cf, ngx_http_headers_filter_module);
    return core->noname && conf->lines;
}

bool ngx_larkspur_fills_in_body(ngx_http_request_t *r) {
    sub_conf_t *conf = settings_of(r, &ngx_http_sub_filter_module);
    if (!conf || !conf->substitutions || !ngx_http_test_content_type(r, &conf->types))
        return false;
    for (const substitution_t *it = conf->substitutions->elts, *end = it + conf->substitutions->nelts; it < end; it++)
        if (reads_request(r, &it->match) || reads_request(r, &it->value))
            return true;
    return false;
}

/* Even a line that is empty for this reader, and so left out, may be due to the next. */
static bool adds_readers_line(ngx_http_request_t *r) {
    const location_conf_t *location = ngx_http_get_module_loc_conf(r, ngx_http_larkspur_module);
    const ngx_array_t *lines = ((const headers_conf_t *)settings_of(r, &ngx_http_headers_filter_module))->lines;
    for (ngx_uint_t place = 0; lines && place < lines->nelts; place++) {
        const added_line_t *line = (const added_line_t *)lines->elts + place;
        if (!ngx_larkspur_is_order(line->name) && (location->adds_headers_on_condition || reads_request(r, &line->value)))
            return true;
    }
    return false;
}

/* As by `userid`, `proxy_cookie_path` or `proxy_redirect`, whose inputs cannot be seen. */
static bool has_rewritten_line(ngx_http_request_t *r) {
    static const char *const names[] = {"Set-Cookie", "Location", "Refresh"};
    for (size_t index = 0; index < sizeof names / sizeof *names; index++) {
        ngx_list_part_t rest = r->headers_out.headers.part;
        for (const ngx_table_elt_t *line; (line = next_line(&rest, names[index]));)
            if (!has_line(&r->upstream->headers_in.headers, names[index], line->value))
                return true;
    }
    return false;
}

bool ngx_larkspur_is_tailored(ngx_http_request_t *r) {
    /* That is the mark of a filter that makes a new body of the whole, such as XSLT or image_filter. */
    return r->main_filter_need_in_memory || ngx_larkspur_fills_in_body(r) || adds_readers_line(r) || has_rewritten_line(r);
}
