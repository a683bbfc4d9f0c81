#include "foreign.h"

#include <link.h>

/* Only some releases have this step. */
extern void ngx_http_script_complex_value_end_code(ngx_http_script_engine_t *e) __attribute__((weak));

typedef struct {
    ngx_http_variable_t *variable;
    ngx_http_get_variable_pt handler;
} foreign_variable_t;

/* Where nginx's own executable lies in memory. */
static uintptr_t program_start = UINTPTR_MAX, program_end;
static bool was_wanted;

static int measure_program(struct dl_phdr_info *object, size_t size, void *unused) {
    for (const ElfW(Phdr) *part = object->dlpi_phdr; part < object->dlpi_phdr + object->dlpi_phnum; part++) {
        if (part->p_type == PT_LOAD) {
            program_start = ngx_min(program_start, object->dlpi_addr + part->p_vaddr);
            program_end = ngx_max(program_end, object->dlpi_addr + part->p_vaddr + part->p_memsz);
        }
    }
    /* The first object is the executable. */
    return 1;
}

static bool is_in_program(const void *address) {
    return (uintptr_t)address >= program_start && (uintptr_t)address < program_end;
}

/* If so, no address tells a variable of `perl_set` or `js_set` from one of `map`. */
static bool has_built_in_interpreter(const ngx_cycle_t *cycle) {
    for (ngx_module_t **module = cycle->modules; *module; module++)
        if (is_in_program(*module) && (!ngx_strcmp((*module)->name, "ngx_http_perl_module") || !ngx_strcmp((*module)->name, "ngx_http_js_module")))
            return true;
    return false;
}

ngx_int_t ngx_larkspur_find_foreign_variables(ngx_cycle_t *cycle) {
    main_conf_t *conf = ngx_http_cycle_get_module_main_conf(cycle, ngx_http_larkspur_module);
    if (!conf)
        return NGX_OK;
    dl_iterate_phdr(measure_program, NULL);
    const ngx_array_t *all = &((ngx_http_core_main_conf_t *)ngx_http_cycle_get_module_main_conf(cycle, ngx_http_core_module))->variables;
    if (ngx_array_init(&conf->foreign_variables, cycle->pool, 8, sizeof(foreign_variable_t)) != NGX_OK)
        return NGX_ERROR;
    bool has_interpreter = has_built_in_interpreter(cycle);
    for (ngx_http_variable_t *variable = all->elts, *end = variable + all->nelts; variable < end; variable++) {
        /* A capture has no data, and what `set` defines is weak. */
        bool is_computed_by_config = (variable->flags & (NGX_HTTP_VAR_CHANGEABLE | NGX_HTTP_VAR_WEAK)) == NGX_HTTP_VAR_CHANGEABLE &&
                                     variable->data && !is_same_text(variable->name, (ngx_str_t)ngx_string("args"));
        if (is_in_program(variable->get_handler) && !(has_interpreter && is_computed_by_config))
            continue;
        foreign_variable_t *foreign = ngx_array_push(&conf->foreign_variables);
        if (!foreign)
            return NGX_ERROR;
        *foreign = (foreign_variable_t){variable, variable->get_handler};
    }
    return NGX_OK;
}

static ngx_int_t refuse(ngx_http_request_t *r, ngx_http_variable_value_t *value, uintptr_t unused) {
    was_wanted = true;
    *value = ngx_http_variable_null_value;
    return NGX_OK;
}

static void set_handlers(ngx_http_request_t *r, bool is_barred) {
    const ngx_array_t *all = &main_conf_of(r)->foreign_variables;
    for (const foreign_variable_t *foreign = all->elts, *end = foreign + all->nelts; foreign < end; foreign++)
        foreign->variable->get_handler = is_barred ? refuse : foreign->handler;
}

void ngx_larkspur_bar_foreign_code(ngx_http_request_t *r) {
    was_wanted = false;
    set_handlers(r, true);
}

bool ngx_larkspur_admit_foreign_code(ngx_http_request_t *r) {
    set_handlers(r, false);
    return was_wanted;
}

static bool is_own_step(const void *step) {
    /* They are listed, since a module such as Lua's may be built into the executable. */
    static const ngx_http_script_code_pt own[] = {
        ngx_http_script_value_code, ngx_http_script_complex_value_code, ngx_http_script_set_var_code, ngx_http_script_var_code,
        ngx_http_script_copy_code,  ngx_http_script_copy_var_code,      ngx_http_script_if_code,      ngx_http_script_equal_code,
        ngx_http_script_file_code,  ngx_http_script_not_equal_code,     ngx_http_script_break_code,   ngx_http_script_return_code,
        ngx_http_script_nop_code,   ngx_http_script_start_args_code,    ngx_http_script_complex_value_end_code,
#if (NGX_PCRE)
        ngx_http_script_regex_start_code, ngx_http_script_regex_end_code, ngx_http_script_copy_capture_code,
#endif
    };
    const ngx_http_script_var_handler_code_t *setter = step;
    if (setter->code == ngx_http_script_var_set_handler_code)
        return is_in_program(setter->handler);
    for (size_t index = 0; index < sizeof own / sizeof *own; index++)
        if (setter->code == own[index])
            return true;
    return false;
}

bool ngx_larkspur_bars_step(const void *step) {
    bool is_barred = !is_own_step(step);
    was_wanted |= is_barred;
    return is_barred;
}
