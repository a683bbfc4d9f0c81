#include "maps.h"

/* An nginx may be built without it. */
extern ngx_module_t ngx_http_map_module __attribute__((weak));

/* How the private data of a map's variable begin. */
typedef struct {
    ngx_http_map_t branches;
    ngx_http_complex_value_t source;
    ngx_http_variable_value_t *fallback;
} map_t;

/* In a table of wildcards, a pointer has two flags. This one says that it leads to a further table. */
#define IS_TABLE 2
#define POINTER_FLAGS 3

static bool add_input(ngx_array_t *inputs, ngx_uint_t variable) {
    for (ngx_uint_t place = 0; place < inputs->nelts; place++)
        if (((ngx_uint_t *)inputs->elts)[place] == variable)
            return true;
    ngx_uint_t *room = ngx_array_push(inputs);
    if (room)
        *room = variable;
    return room;
}

static bool add_text(ngx_array_t *inputs, const ngx_http_complex_value_t *text) {
    for (const ngx_uint_t *variable = text->flushes; variable && *variable != NO_MORE_VARIABLES; variable++)
        if (!add_input(inputs, *variable))
            return false;
    return true;
}

/* One that is not yet valid points to a text with variables. */
static bool add_branch(ngx_array_t *inputs, const ngx_http_variable_value_t *value) {
    return !value || value->valid || add_text(inputs, (const ngx_http_complex_value_t *)value->data);
}

static bool add_wildcards(ngx_array_t *inputs, const ngx_hash_wildcard_t *table);

static bool add_table(ngx_array_t *inputs, const ngx_hash_t *table) {
    for (ngx_uint_t bucket = 0; bucket < table->size; bucket++) {
        const ngx_hash_elt_t *entry = table->buckets[bucket];
        for (; entry && entry->value; entry = (const void *)ngx_align_ptr(entry->name + entry->len, sizeof(void *))) {
            const void *target = (const void *)((uintptr_t)entry->value & ~(uintptr_t)POINTER_FLAGS);
            if (!((uintptr_t)entry->value & IS_TABLE ? add_wildcards(inputs, target) : add_branch(inputs, target)))
                return false;
        }
    }
    return true;
}

static bool add_wildcards(ngx_array_t *inputs, const ngx_hash_wildcard_t *table) {
    return !table || (add_branch(inputs, table->value) && add_table(inputs, &table->hash));
}

/* NULL for want of memory. */
static const ngx_uint_t *list_inputs(ngx_pool_t *pool, const map_t *map) {
    const ngx_hash_combined_t *tables = &map->branches.hash;
    ngx_array_t *inputs = ngx_array_create(pool, 4, sizeof(ngx_uint_t));
    bool is_whole = inputs && add_text(inputs, &map->source) && add_branch(inputs, map->fallback) &&
                    add_table(inputs, &tables->hash) && add_wildcards(inputs, tables->wc_head) &&
                    add_wildcards(inputs, tables->wc_tail);
#if (NGX_PCRE)
    for (ngx_uint_t place = 0; is_whole && place < map->branches.nregex; place++)
        is_whole = add_branch(inputs, map->branches.regex[place].value);
#endif
    return is_whole && add_input(inputs, NO_MORE_VARIABLES) ? inputs->elts : NULL;
}

/* Only its handler tells a map's variable from others, and that is private. So this declares an empty map. */
static const ngx_http_variable_t *sample_map(const ngx_conf_t *real) {
    ngx_str_t words[] = {ngx_string("map"), ngx_string(""), ngx_string("$larkspur_map")}, name = ngx_string("larkspur_map");
    u_char end = '}';
    ngx_conf_file_t file = *real->conf_file;
    file.buffer = &(ngx_buf_t){.start = &end, .pos = &end, .last = &end + 1, .end = &end + 1};
    file.dump = NULL;
    ngx_conf_t sample = *real, *cf = &sample;
    cf->conf_file = &file;
    cf->args = &(ngx_array_t){.elts = words, .nelts = 3, .size = sizeof *words, .nalloc = 3, .pool = cf->pool};
    for (ngx_command_t *command = ngx_http_map_module.commands; command->name.len; command++)
        if (is_same_text(command->name, words[0]) &&
            command->set(cf, command, ngx_http_conf_get_module_main_conf(cf, ngx_http_map_module)) == NGX_CONF_OK)
            return ngx_http_add_variable(cf, &name, NGX_HTTP_VAR_CHANGEABLE);
    return NULL;
}

ngx_int_t ngx_larkspur_read_maps(ngx_conf_t *cf) {
    main_conf_t *conf = ngx_http_conf_get_module_main_conf(cf, ngx_http_larkspur_module);
    if (!&ngx_http_map_module)
        return NGX_OK;
    const ngx_http_core_main_conf_t *core = ngx_http_conf_get_module_main_conf(cf, ngx_http_core_module);
    const ngx_http_variable_t *sample = sample_map(cf), *used = core->variables.elts;
    conf->map_count = core->variables.nelts;
    if (!sample || !(conf->map_inputs = ngx_pcalloc(cf->pool, conf->map_count * sizeof *conf->map_inputs)))
        return NGX_ERROR;
    const ngx_array_t *declared = &core->variables_keys->keys;
    for (const ngx_hash_key_t *key = declared->elts, *end = key + declared->nelts; key < end; key++) {
        const ngx_http_variable_t *variable = key->value;
        for (ngx_uint_t index = 0; variable->get_handler == sample->get_handler && index < conf->map_count; index++)
            if (is_same_text(used[index].name, variable->name) &&
                !(conf->map_inputs[index] = list_inputs(cf->pool, (const map_t *)variable->data)))
                return NGX_ERROR;
    }
    return NGX_OK;
}

bool ngx_larkspur_is_settled(ngx_http_request_t *r, ngx_uint_t variable) {
    const ngx_http_variable_value_t *value = &r->variables[variable];
    return (value->valid || value->not_found) && !value->no_cacheable;
}

const ngx_uint_t *ngx_larkspur_inputs_of(ngx_http_request_t *r, ngx_uint_t variable) {
    return variable < main_conf_of(r)->map_count ? main_conf_of(r)->map_inputs[variable] : NULL;
}

bool ngx_larkspur_is_of_reply(ngx_http_request_t *r, ngx_uint_t variable) {
    ngx_str_t name = variable_at(r, variable)->name;
    return !(variable_at(r, variable)->flags & NGX_HTTP_VAR_CHANGEABLE) &&
           (begins(name, "upstream_") || begins(name, "sent_") || is_same_text(name, (ngx_str_t)ngx_string("status")));
}

bool ngx_larkspur_awaits_reply(ngx_http_request_t *r, ngx_uint_t variable) {
    return ngx_larkspur_is_of_reply(r, variable) && !ngx_larkspur_is_settled(r, variable);
}

static bool may_read(ngx_http_request_t *r, const ngx_uint_t *variables, variable_test_t *is_meant, bool *seen) {
    for (; variables && *variables != NO_MORE_VARIABLES; variables++) {
        if (!seen || is_meant(r, *variables))
            return true;
        bool is_new = !seen[*variables];
        seen[*variables] = true;
        if (is_new && may_read(r, ngx_larkspur_inputs_of(r, *variables), is_meant, seen))
            return true;
    }
    return false;
}

bool ngx_larkspur_may_read(ngx_http_request_t *r, const ngx_uint_t *variables, variable_test_t *is_meant) {
    return variables && may_read(r, variables, is_meant, new_marks(r));
}
