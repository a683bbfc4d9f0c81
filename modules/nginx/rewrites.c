/* nginx has no hook between two rewrites of one block. So the step that ends each is made to note its URL. */

#include "hooks.h"
#include "names.h"

#if (NGX_PCRE)

/* An nginx may be built without it. Its private settings begin with the block's script. */
extern ngx_module_t ngx_http_rewrite_module __attribute__((weak));

static void end_rewrite(ngx_http_script_engine_t *e) {
    static uintptr_t end_of_script;
    ngx_http_script_regex_end_code(e);
    if (ngx_larkspur_note_step(e->request) != NGX_DECLINED) {
        e->ip = (u_char *)&end_of_script;
        e->status = NGX_HTTP_INTERNAL_SERVER_ERROR;
    }
}

void ngx_larkspur_follow_rewrites(ngx_conf_t *cf) {
    ngx_array_t **script = &ngx_http_rewrite_module ? ngx_http_conf_get_module_loc_conf(cf, ngx_http_rewrite_module) : NULL;
    if (!script || !*script)
        return;
    /* Each step is aligned, and begins with its function. The array counts bytes. */
    ngx_http_script_code_pt *words = (*script)->elts;
    for (size_t place = 0; place < (*script)->nelts / sizeof *words; place++)
        if (words[place] == ngx_http_script_regex_end_code)
            words[place] = end_rewrite;
}

#else

void ngx_larkspur_follow_rewrites(ngx_conf_t *cf) {}

#endif
