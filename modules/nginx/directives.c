#include "directives.h"
#include "children.h"
#include "maps.h"

typedef char *setter_t(ngx_conf_t *cf, ngx_command_t *command, void *conf);
typedef ngx_int_t watcher_t(ngx_conf_t *cf, struct directives *seen);

typedef struct {
    ngx_command_t *command;
    setter_t *set;
    watcher_t *watcher;
} watch_t;

typedef struct directives {
    ngx_array_t watches;
    /* Of names. */
    ngx_array_t assigned, headers;
    /* While an `if` is read that may hold for only some readers of a page, the settings of the block that it is in. */
    void **branching;
} directives_t;

static location_conf_t *block_of(ngx_conf_t *cf) {
    return ngx_http_conf_get_module_loc_conf(cf, ngx_http_larkspur_module);
}

static location_conf_t *branching_block(const directives_t *seen) {
    return seen->branching[ngx_http_larkspur_module.ctx_index];
}

static ngx_str_t word_at(const ngx_conf_t *cf, ngx_uint_t place) {
    return place < cf->args->nelts ? ((ngx_str_t *)cf->args->elts)[place] : (ngx_str_t)ngx_string("");
}

static ngx_int_t add_name(ngx_array_t *names, ngx_str_t name) {
    ngx_str_t *room = ngx_array_push(names);
    if (room)
        *room = name;
    return room ? NGX_OK : NGX_ERROR;
}

static bool has(const ngx_array_t *names, ngx_str_t name) {
    for (const ngx_str_t *it = names->elts, *end = it + names->nelts; it < end; it++)
        if (it->len == name.len && !ngx_strncasecmp(it->data, name.data, name.len))
            return true;
    return false;
}

static bool is_in_name(u_char byte) {
    return isalnum(byte) || byte == '_' || byte == '{';
}

/* Each of these is the same for all who read one copy of a child's. */
static bool is_of_page(ngx_str_t variable) {
    static ngx_str_t names[] = {
        ngx_string("uri"), ngx_string("document_uri"), ngx_string("request_uri"), ngx_string("request_filename"),
        ngx_string("request_method"),
    };
    return has(&(ngx_array_t){.elts = names, .nelts = sizeof names / sizeof *names}, variable);
}

static bool names_readers_variable(const ngx_conf_t *cf) {
    for (ngx_uint_t place = 1; place < cf->args->nelts; place++) {
        u_char *at = word_at(cf, place).data, *end = at + word_at(cf, place).len;
        while ((at = ngx_strlchr(at, end, '$'))) {
            ngx_str_t variable = {0, ++at};
            while (at + variable.len < end && is_in_name(at[variable.len]))
                variable.len++;
            /* With no name it ends a pattern. */
            if (variable.len && !is_of_page(variable))
                return true;
        }
    }
    return false;
}

static ngx_int_t watch_if(ngx_conf_t *cf, directives_t *seen) {
    seen->branching = names_readers_variable(cf) ? ((ngx_http_conf_ctx_t *)cf->ctx)->loc_conf : NULL;
    return NGX_OK;
}

static ngx_int_t watch_add_header(ngx_conf_t *cf, directives_t *seen) {
    if (!seen->branching)
        return NGX_OK;
    /* Even a caching header does. */
    branching_block(seen)->displaced = seen->branching;
    branching_block(seen)->has_readers_branch |= !ngx_larkspur_is_order(word_at(cf, 1));
    return NGX_OK;
}

static ngx_int_t watch_assignment(ngx_conf_t *cf, directives_t *seen) {
    ngx_str_t variable = word_at(cf, 1);
    return variable.len ? add_name(&seen->assigned, (ngx_str_t){variable.len - 1, variable.data + 1}) : NGX_OK;
}

static ngx_int_t mark_branch(directives_t *seen) {
    if (seen->branching)
        branching_block(seen)->has_readers_branch = true;
    return NGX_OK;
}

static ngx_int_t watch_header_script(ngx_conf_t *cf, directives_t *seen) {
    block_of(cf)->scripts_headers = true;
    return mark_branch(seen);
}

static ngx_int_t watch_body_script(ngx_conf_t *cf, directives_t *seen) {
    block_of(cf)->scripts_body = true;
    return mark_branch(seen);
}

static ngx_int_t watch_more_headers(ngx_conf_t *cf, directives_t *seen) {
    for (ngx_uint_t place = 1; place < cf->args->nelts; place++) {
        ngx_str_t text = word_at(cf, place);
        u_char *colon = ngx_strlchr(text.data, text.data + text.len, ':');
        ngx_str_t name = {colon ? (size_t)(colon - text.data) : text.len, text.data};
        if (!colon || ngx_larkspur_is_order(name))
            continue;
        set_line_t *line = ngx_palloc(cf->pool, sizeof *line);
        if (!line || add_name(&seen->headers, name) != NGX_OK)
            return NGX_ERROR;
        ngx_http_compile_complex_value_t compile = {.cf = cf, .value = &text, .complex_value = &line->text};
        if (ngx_http_compile_complex_value(&compile) != NGX_OK)
            return NGX_ERROR;
        line->next = block_of(cf)->set_lines;
        block_of(cf)->set_lines = line;
    }
    return mark_branch(seen);
}

static watcher_t *watcher_of(ngx_str_t directive) {
    static const struct {
        const char *name;
        watcher_t *watcher;
    } watchers[] = {
        {"if", watch_if},
        {"add_header", watch_add_header},
        {"set", watch_assignment},
        {"auth_request_set", watch_assignment},
        {"header_filter_by_lua", watch_header_script},
        {"header_filter_by_lua_block", watch_header_script},
        {"header_filter_by_lua_file", watch_header_script},
        {"body_filter_by_lua", watch_body_script},
        {"body_filter_by_lua_block", watch_body_script},
        {"body_filter_by_lua_file", watch_body_script},
        {"js_header_filter", watch_header_script},
        {"js_body_filter", watch_body_script},
        {"more_set_headers", watch_more_headers},
        {"more_clear_headers", watch_more_headers},
    };
    for (size_t index = 0; index < sizeof watchers / sizeof *watchers; index++)
        if (!ngx_strcmp(directive.data, watchers[index].name))
            return watchers[index].watcher;
    return NULL;
}

static char *watch_and_set(ngx_conf_t *cf, ngx_command_t *command, void *conf) {
    directives_t *seen = ((main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module))->directives;
    const watch_t *watch = seen->watches.elts;
    while (watch->command != command)
        watch++;
    void **branching = seen->branching;
    /* An `if` reads its whole block. */
    char *outcome = watch->watcher(cf, seen) == NGX_OK ? watch->set(cf, command, conf) : NGX_CONF_ERROR;
    seen->branching = branching;
    return outcome;
}

/* The commands outlast this config, and the next may lack the module. */
static void end_watches(void *untyped) {
    const ngx_array_t *watches = untyped;
    for (const watch_t *watch = watches->elts, *end = watch + watches->nelts; watch < end; watch++)
        watch->command->set = watch->set;
}

ngx_int_t ngx_larkspur_watch_directives(ngx_conf_t *cf) {
    directives_t *seen = ngx_pcalloc(cf->pool, sizeof *seen);
    if (!seen || ngx_array_init(&seen->watches, cf->pool, 8, sizeof(watch_t)) != NGX_OK ||
        ngx_array_init(&seen->assigned, cf->pool, 8, sizeof(ngx_str_t)) != NGX_OK ||
        ngx_array_init(&seen->headers, cf->pool, 8, sizeof(ngx_str_t)) != NGX_OK ||
        at_end(cf->temp_pool, end_watches, &seen->watches) != NGX_OK)
        return NGX_ERROR;
    ((main_conf_t *)ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module))->directives = seen;
    for (ngx_module_t **module = cf->cycle->modules; *module; module++) {
        for (ngx_command_t *command = (*module)->commands; command && command->name.len; command++) {
            watcher_t *watcher = (*module)->type == NGX_HTTP_MODULE ? watcher_of(command->name) : NULL;
            if (!watcher)
                continue;
            watch_t *watch = ngx_array_push(&seen->watches);
            if (!watch)
                return NGX_ERROR;
            *watch = (watch_t){command, command->set, watcher};
            command->set = watch_and_set;
        }
    }
    return NGX_OK;
}

bool ngx_larkspur_is_assigned(ngx_http_request_t *r, ngx_uint_t variable) {
    return has(&main_conf_of(r)->directives->assigned, variable_at(r, variable)->name);
}

bool ngx_larkspur_is_set_by_config(ngx_http_request_t *r, ngx_str_t header) {
    return has(&main_conf_of(r)->directives->headers, header);
}
