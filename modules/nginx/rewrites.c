/* Reads the scripts that nginx makes of each block's `rewrite`, `set` and `if`. */

#include "foreign.h"
#include "hooks.h"
#include "names.h"
#include "replay.h"

/* An nginx may be built without it. Its private settings begin with the block's script. */
extern ngx_module_t ngx_http_rewrite_module __attribute__((weak));

/* Each step is aligned, and begins with its function. */
typedef struct {
    ngx_http_script_code_pt *words;
    size_t count;
} script_t;

static script_t script_of(ngx_conf_t *cf) {
    ngx_array_t **bytes = &ngx_http_rewrite_module ? ngx_http_conf_get_module_loc_conf(cf, ngx_http_rewrite_module) : NULL;
    return bytes && *bytes ? (script_t){(*bytes)->elts, (*bytes)->nelts / sizeof(ngx_http_script_code_pt)} : (script_t){0};
}

#if (NGX_PCRE)

/* nginx has no hook between two rewrites of one block. So the step that ends each is made to note its URL. */
static void end_rewrite(ngx_http_script_engine_t *e) {
    static uintptr_t end_of_script;
    ngx_http_script_regex_end_code(e);
    if (ngx_larkspur_note_step(e->request) != NGX_DECLINED) {
        e->ip = (u_char *)&end_of_script;
        e->status = NGX_HTTP_INTERNAL_SERVER_ERROR;
    }
}

void ngx_larkspur_follow_rewrites(ngx_conf_t *cf) {
    script_t script = script_of(cf);
    for (size_t place = 0; place < script.count; place++)
        if (script.words[place] == ngx_http_script_regex_end_code)
            script.words[place] = end_rewrite;
}

#else

void ngx_larkspur_follow_rewrites(ngx_conf_t *cf) {}

#endif

/* How the rewrite module's settings begin. */
typedef struct {
    ngx_array_t *script;
    ngx_uint_t stack_size;
} rewrite_conf_t;

bool ngx_larkspur_has_script(void **location) {
    return &ngx_http_rewrite_module && ((rewrite_conf_t *)location[ngx_http_rewrite_module.ctx_index])->script;
}

/* nginx's own step would also apply the block's settings to the connection. */
static void try_if(ngx_http_script_engine_t *e) {
    const ngx_http_script_if_code_t *step = (const void *)e->ip;
    const ngx_http_variable_value_t *value = --e->sp;
    bool holds = value->len > 1 || (value->len && value->data[0] != '0');
    if (holds && step->loc_conf)
        e->request->loc_conf = step->loc_conf;
    e->ip += holds ? sizeof *step : step->next;
}

/* The length of a step that would answer the request with no cache, or else 0. */
static size_t answer_length(ngx_http_request_t *copy, const void *step) {
    const ngx_http_script_return_code_t *answer = step;
    if (answer->code == ngx_http_script_return_code)
        return has_error_page(copy, answer->status) ? 0 : sizeof *answer;
#if (NGX_PCRE)
    const ngx_http_script_regex_code_t *rewrite = step;
    if (rewrite->code == ngx_http_script_regex_start_code && rewrite->redirect)
        return has_error_page(copy, rewrite->status) ? 0 : rewrite->next;
#endif
    return 0;
}

ngx_int_t ngx_larkspur_try_script(ngx_http_request_t *copy, bool drops_queries, bool skips_answers) {
    const rewrite_conf_t *conf = ngx_http_get_module_loc_conf(copy, ngx_http_rewrite_module);
    ngx_http_script_engine_t e = {.ip = conf->script->elts, .request = copy, .quote = 1, .status = NGX_DECLINED};
    if (!(e.sp = ngx_pcalloc(copy->pool, conf->stack_size * sizeof *e.sp)))
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    /* A rewrite that redirects has its status before it adds a header. */
    for (ngx_http_script_code_pt step; e.status == NGX_DECLINED && (step = *(ngx_http_script_code_pt *)e.ip);) {
        size_t skipped = skips_answers ? answer_length(copy, e.ip) : 0;
        e.ip += skipped;
        if (skipped)
            continue;
        if (step == ngx_http_script_return_code)
            return ((ngx_http_script_return_code_t *)e.ip)->status;
#if (NGX_PCRE)
        if (step == end_rewrite)
            step = ngx_http_script_regex_end_code;
        else
#endif
        if (ngx_larkspur_bars_step(e.ip))
            return NGX_HTTP_INTERNAL_SERVER_ERROR;
        (step == ngx_http_script_if_code ? try_if : step)(&e);
        if (drops_queries)
            copy->args.len = 0;
    }
    return e.status;
}
