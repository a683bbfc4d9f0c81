/*
 * Each block that a request passes through is noted, with the request as it came and as it left. A replay runs the same
 * blocks' scripts. The paths between them, and a location's captures, are taken from the notes.
 */

#include "replay.h"

typedef struct {
    ngx_str_t uri, args;
    /* NULL unless the block has a script. */
    ngx_http_variable_value_t *variables;
} moment_t;

typedef struct block {
    const ngx_http_request_t *request;
    struct block *next;
    void **location;
    moment_t before, after;
    /* As an internal redirect to this block left them, or NULL. */
    ngx_http_variable_value_t *redirected;
    bool is_location, is_origins_choice, has_answered, has_moved;
    /* Those of a pattern that the path or the host has matched. */
    u_char *captured;
    int *captures;
    ngx_uint_t capture_count;
} block_t;

static const ngx_array_t *kinds_of(ngx_http_request_t *r) {
    return &((ngx_http_core_main_conf_t *)ngx_http_get_module_main_conf(r, ngx_http_core_module))->variables;
}

static bool is_named(const ngx_http_variable_t *kind, const char *name) {
    return is_same_text(kind->name, (ngx_str_t){ngx_strlen(name), (u_char *)name});
}

#if (NGX_PCRE)
/* nginx writes each match over the last, so this has room for any. */
static int *copy_captures(ngx_http_request_t *r, const int *captures, ngx_uint_t count) {
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    int *copy = ngx_pcalloc(r->pool, core->ncaptures * sizeof *copy);
    return copy && captures ? memcpy(copy, captures, count * sizeof *copy) : copy;
}
#endif

ngx_int_t ngx_larkspur_enter_block(ngx_http_request_t *r) {
    if (!main_conf_of(r)->has_cache)
        return NGX_DECLINED;
    const ngx_http_core_main_conf_t *core = ngx_http_get_module_main_conf(r, ngx_http_core_module);
    const ngx_http_core_srv_conf_t *server = ngx_http_get_module_srv_conf(r, ngx_http_core_module);
    visit_t *visit = ngx_larkspur_begin_visit(r);
    block_t *block = ngx_palloc(r->pool, sizeof *block);
    if (!visit || !block)
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    *block = (block_t){
        .request = r,
        .location = r->loc_conf,
        .before = {r->uri, r->args, NULL},
        .is_location = (ngx_uint_t)r->phase_handler >= core->phase_engine.location_rewrite_index,
        .is_origins_choice = r->upstream && r->upstream->headers_in.x_accel_redirect,
        .has_answered = true,
    };
    if (r->internal && !block->is_location && !(block->redirected = copy_variables(r)))
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
    bool is_nowhere = block->is_location && r->loc_conf == server->ctx->loc_conf;
    if (!is_nowhere && ngx_larkspur_has_script(r->loc_conf) && !(block->before.variables = copy_variables(r)))
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
#if (NGX_PCRE)
    block->capture_count = r->captures_data == r->uri.data || !visit->blocks ? r->ncaptures : 0;
    block->captured = r->captures_data;
    if (block->capture_count && !(block->captures = copy_captures(r, r->captures, r->ncaptures)))
        return NGX_HTTP_INTERNAL_SERVER_ERROR;
#endif
    block->after = block->before;
    *(visit->blocks ? &visit->last_block->next : &visit->blocks) = block;
    visit->last_block = block;
    return NGX_DECLINED;
}

static block_t *next_of(const ngx_http_request_t *r, block_t *block) {
    while (block && block->request != r)
        block = block->next;
    return block;
}

ngx_int_t ngx_larkspur_leave_block(ngx_http_request_t *r) {
    block_t *block = ngx_larkspur_visit(r) ? ngx_larkspur_visit(r)->last_block : NULL;
    /* If another module has made a subrequest meanwhile, a replay gets lost here, which is safe. */
    if (!block || block->request != r)
        return NGX_DECLINED;
    block->after = (moment_t){r->uri, r->args, block->before.variables ? copy_variables(r) : NULL};
    block->has_answered = false;
    block->has_moved = r->uri_changed;
    return block->before.variables && !block->after.variables ? NGX_HTTP_INTERNAL_SERVER_ERROR : NGX_DECLINED;
}

static block_t *first_block(ngx_http_request_t *r) {
    return ngx_larkspur_visit(r) ? next_of(original_of(r), ngx_larkspur_visit(r)->blocks) : NULL;
}

ngx_str_t ngx_larkspur_first_query(ngx_http_request_t *r) {
    const block_t *first = first_block(r);
    return first ? first->before.args : r->args;
}

bool ngx_larkspur_has_run_script(ngx_http_request_t *r) {
    const block_t *first = first_block(r), *block = first;
    while (block && !block->before.variables && (block == first || !block->redirected))
        block = next_of(block->request, block->next);
    return block;
}

/* A subrequest, such as an auth_request, shares the variables and runs the server's script again. */
static bool is_set_again(ngx_http_request_t *r, ngx_uint_t index, ngx_http_variable_value_t earlier, ngx_http_variable_value_t now) {
    if (!is_same_text((ngx_str_t){earlier.len, earlier.data}, (ngx_str_t){now.len, now.data}))
        return false;
    for (const block_t *block = ngx_larkspur_visit(r)->blocks; block; block = block->next)
        if (block->before.variables && block->before.variables[index].data != now.data && block->after.variables[index].data == now.data)
            return true;
    return false;
}

/* Takes the values that nginx cannot work out again, if something other than a script has given them since `earlier`. */
static void take_assigned(ngx_http_request_t *r, ngx_http_request_t *copy, const ngx_http_variable_value_t *earlier,
                          const ngx_http_variable_value_t *now) {
    const ngx_http_variable_t *kind = kinds_of(copy)->elts;
    for (ngx_uint_t index = 0; index < kinds_of(copy)->nelts; index++, kind++) {
        bool is_new = !earlier || earlier[index].data != now[index].data || earlier[index].len != now[index].len;
        bool is_capture = kind->flags & NGX_HTTP_VAR_CHANGEABLE && !kind->data;
        if (is_new && (kind->flags & NGX_HTTP_VAR_WEAK || is_capture) && !(earlier && is_set_again(r, index, earlier[index], now[index])))
            copy->variables[index] = now[index];
    }
}

/* Sets the copy's query after a step outside any script, which has brought the request to `block` from the query `old`. */
static bool follow_query(ngx_http_request_t *copy, ngx_str_t old, const block_t *block) {
    ngx_str_t new = block->before.args, made;
    if (old.len && old.len == new.len && old.data == new.data)
        return true;
    ngx_int_t outcome = block->redirected && !block->is_origins_choice ? ngx_larkspur_try_fallbacks(copy, block->before.uri, &made) : NGX_DECLINED;
    if (outcome == NGX_OK)
        copy->args = made;
    /* A query of unknown making counts as the same for every reader, which can only cost a fetch. */
    else if (old.len || new.len)
        copy->args = new;
    return outcome != NGX_ERROR;
}

static replay_end_t run_block(ngx_http_request_t *copy, const block_t *block, replay_mode_t mode) {
    for (int round = 0; round < NGX_HTTP_MAX_URI_CHANGES; round++) {
        copy->loc_conf = block->location;
        copy->uri_changed = 0;
#if (NGX_PCRE)
        if (block->capture_count) {
            copy->ncaptures = block->capture_count;
            copy->captures_data = block->captured;
            memcpy(copy->captures, block->captures, block->capture_count * sizeof *copy->captures);
        }
#endif
        if (!block->before.variables)
            return REPLAY_ARRIVED;
        /* A check that the request has passed, as of a signature, must not hide the key from the copy. */
        ngx_int_t status = ngx_larkspur_try_script(copy, mode == WITHOUT_ANY_QUERY, !block->has_answered);
        if (block->has_answered)
            return status == NGX_DECLINED ? REPLAY_LOST : REPLAY_ARRIVED;
        if (status != NGX_DECLINED)
            return REPLAY_LOST;
        if (!block->is_location || !copy->uri_changed || block->has_moved)
            return REPLAY_ARRIVED;
        /* Only the copy looks for a location again. With the same path, it finds this one. */
        if (!is_same_text(copy->uri, block->before.uri))
            break;
    }
    return REPLAY_LOST;
}

static bool begin_copy(ngx_http_request_t *r, replay_mode_t mode, ngx_http_request_t *copy) {
    const block_t *first = first_block(r);
    *copy = *r;
    copy->args = ngx_larkspur_first_query(r);
    if (mode != WITH_QUERY) {
        copy->args.len = 0;
        copy->unparsed_uri.len = path_length(text(r->unparsed_uri));
    }
    if (first)
        copy->uri = first->before.uri;
#if (NGX_PCRE)
    copy->realloc_captures = 0;
    if (!(copy->captures = copy_captures(r, r->captures, r->ncaptures)))
        return false;
    if (first)
        copy->ncaptures = 0;
#endif
    if (!(copy->variables = ngx_pcalloc(r->pool, kinds_of(r)->nelts * sizeof *copy->variables)))
        return false;
    /* It is random, and a config may choose a variant by it. */
    for (ngx_uint_t index = 0; index < kinds_of(r)->nelts; index++)
        if (is_named((const ngx_http_variable_t *)kinds_of(r)->elts + index, "request_id"))
            copy->variables[index] = r->variables[index];
    return true;
}

replay_end_t ngx_larkspur_replay(ngx_http_request_t *r, replay_mode_t mode, ngx_http_request_t *copy) {
    if (!begin_copy(r, mode, copy))
        return REPLAY_LOST;
    const ngx_http_variable_value_t *known = NULL;
    for (const block_t *last = NULL, *block = first_block(r); block; last = block, block = next_of(block->request, block->next)) {
        if (last && block->redirected) {
            take_assigned(r, copy, known, block->redirected);
            known = block->redirected;
        }
        if (last && !(is_same_text(copy->uri, last->after.uri) && follow_query(copy, last->after.args, block)))
            return REPLAY_LOST;
        copy->uri = block->before.uri;
        if (mode == WITHOUT_ANY_QUERY)
            copy->args.len = 0;
        if (block->before.variables) {
            take_assigned(r, copy, known, block->before.variables);
            known = block->after.variables;
        }
        replay_end_t end = run_block(copy, block, mode);
        if (end != REPLAY_ARRIVED)
            return end;
    }
    take_assigned(r, copy, known, r->variables);
    return REPLAY_ARRIVED;
}
