/* Reads the scripts that nginx makes of each block's `rewrite`, `set` and `if`. */

#include "hooks.h"
#include "names.h"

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

/* The variable's place is the step's second word, and the next step begins at the third. */
static bool takes_text(script_t script, size_t place) {
#if (NGX_PCRE)
    /* An `if` can capture it. */
    if (script.words[place] == ngx_http_script_var_code)
        return place + 2 < script.count && script.words[place + 2] == ngx_http_script_regex_start_code;
#endif
    return script.words[place] == ngx_http_script_copy_var_code;
}

ngx_int_t ngx_larkspur_note_sources(ngx_conf_t *cf) {
    main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    script_t script = script_of(cf);
    for (size_t place = 0; place < script.count; place++) {
        const ngx_http_script_var_code_t *step = (const void *)&script.words[place];
        if (!takes_text(script, place) || is_source(conf, step->index))
            continue;
        ngx_uint_t *source = ngx_array_push(&conf->sources);
        if (!source)
            return NGX_ERROR;
        *source = step->index;
    }
    return NGX_OK;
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
