/* Works out, for a replay, the URLs to which a location's `try_files` and `error_page` lead. */

#include "replay.h"

/* Its private settings are a list of these, which ends with one that has no name. */
extern ngx_module_t ngx_http_try_files_module;

typedef struct {
    ngx_array_t *lengths, *values;
    ngx_str_t name;
    unsigned code : 10, test_dir : 1;
} try_file_t;

/* Each leaves the URL empty if there is none. */
static bool make_last_try(ngx_http_request_t *copy, ngx_str_t *path, ngx_str_t *query) {
    const try_file_t *file = *(try_file_t **)ngx_http_get_module_loc_conf(copy, ngx_http_try_files_module);
    if (!file || !file->name.len)
        return true;
    while (file[1].name.len)
        file++;
    /* A name with no variable counts its final zero. */
    *path = (ngx_str_t){file->name.len - 1, file->name.data};
    if (file->lengths && !ngx_http_script_run(copy, path, file->lengths->elts, 0, file->values->elts))
        return false;
    ngx_http_split_args(copy, path, query);
    return true;
}

static bool make_error_page(ngx_http_request_t *copy, ngx_http_err_page_t *page, ngx_str_t *path, ngx_str_t *query) {
    if (ngx_http_complex_value(copy, &page->value, path) != NGX_OK)
        return false;
    *query = page->args;
    if (page->value.lengths)
        ngx_http_split_args(copy, path, query);
    return true;
}

ngx_int_t ngx_larkspur_try_fallbacks(ngx_http_request_t *copy, ngx_str_t path, ngx_str_t *query) {
    const ngx_array_t *pages = ((ngx_http_core_loc_conf_t *)ngx_http_get_module_loc_conf(copy, ngx_http_core_module))->error_pages;
    ngx_http_variable_value_t *before = copy->variables, *after = NULL;
    for (ngx_uint_t place = 0; place <= (pages ? pages->nelts : 0); place++) {
        /* nginx keeps each value that it works out, and only those of the URL that it took may stay. */
        ngx_http_variable_value_t *values = copy_variables(copy);
        if (!values)
            return NGX_ERROR;
        ngx_str_t its_path = ngx_null_string, its_query = ngx_null_string;
        copy->variables = values;
        bool is_made = place ? make_error_page(copy, (ngx_http_err_page_t *)pages->elts + place - 1, &its_path, &its_query)
                             : make_last_try(copy, &its_path, &its_query);
        copy->variables = before;
        if (!is_made)
            return NGX_ERROR;
        if (!is_same_text(its_path, path))
            continue;
        if (after && !is_same_text(its_query, *query))
            return NGX_DECLINED;
        *query = its_query;
        after = values;
    }
    if (!after)
        return NGX_DECLINED;
    copy->variables = after;
    return NGX_OK;
}
