#include "children.h"
#include "headers.h"
#include "trial.h"

static void end_admission(void *untyped) {
    visit_t *visit = untyped;
    if (visit->admission_timer.timer_set)
        ngx_del_timer(&visit->admission_timer);
    larkspur_child_free(visit->child);
}

larkspur_child *ngx_larkspur_child(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_visit(r);
    return visit && visit->is_admitted ? visit->child : NULL;
}

static void resume(ngx_event_t *timer) {
    ngx_http_request_t *r = timer->data;
    ngx_connection_t *connection = r->connection;
    r->write_event_handler = ngx_http_core_run_phases;
    ngx_http_core_run_phases(r);
    ngx_http_run_posted_requests(connection);
}

ngx_int_t ngx_larkspur_admit(ngx_http_request_t *r) {
    visit_t *visit = ngx_larkspur_visit(r);
    for (ngx_table_elt_t *line; (line = first_line(&r->headers_in.headers, "Larkspur-Demand")); erase_request_line(line)) {
        if (visit)
            continue;
        if (!(visit = ngx_larkspur_begin_visit(r)) || at_end(r->pool, end_admission, visit) != NGX_OK)
            return NGX_ERROR;
        visit->child = larkspur_child_admit(gate_of(r), text(line->value));
        visit->arrived = larkspur_now();
        visit->admission_timer = (ngx_event_t){.handler = resume, .data = r, .log = r->connection->log};
    }
    if (!visit)
        return NGX_DECLINED;
    int standing = larkspur_child_standing(gate_of(r), visit->child);
    ngx_msec_t wait_ms = standing < 0 ? -standing : 0;
    /* While the gate is unconfirmed, children that look up together share one revalidation. */
    if (standing == 0 && !visit->has_gathered) {
        visit->has_gathered = true;
        wait_ms = 1000 * larkspur_gather_s(gate_of(r), text(r->headers_in.server));
    }
    if (wait_ms) {
        r->write_event_handler = ngx_http_request_empty_handler;
        ngx_add_timer(&visit->admission_timer, wait_ms);
        return NGX_AGAIN;
    }
    visit->is_admitted = standing == 0;
    return visit->is_admitted ? NGX_DECLINED : standing;
}

static bool key_has_host(ngx_http_request_t *r) {
    const ngx_str_t *parts = r->cache->keys.elts, host = r->headers_in.server;
    /* cache_rules.c adds it for a shield that has shields itself. */
    if (is_default_key(r->cache))
        return parts->len > host.len && parts->data[parts->len - host.len - 1] == ' ' &&
               is_same_text((ngx_str_t){host.len, parts->data + parts->len - host.len}, host);
    /* The key's text cannot tell, since a URL or an upstream's name may hold the host. None holds a zero. */
    ngx_http_variable_value_t *variables = copy_variables(r), zero = {.valid = 1, .len = 1, .data = (u_char *)""};
    if (variables)
        variables[main_conf_of(r)->host_index] = variables[main_conf_of(r)->host_line_index] = zero;
    ngx_array_t tried;
    if (ngx_larkspur_try_key(r, variables, &tried) != NGX_OK || !tried.nelts)
        return false;
    const ngx_str_t *key = tried.elts;
    return memchr(key->data, 0, key->len) && !memchr(parts->data, 0, parts->len);
}

ngx_int_t ngx_larkspur_keep_hosts_apart(ngx_http_request_t *r) {
    return key_has_host(r) ? NGX_OK : extend_key_for_children(r, r->headers_in.server);
}

ngx_int_t ngx_larkspur_partition(ngx_http_request_t *r, const larkspur_child *child) {
    larkspur_text partition = larkspur_child_partition(child);
    if (!partition.length)
        return NGX_OK;
    ngx_str_t *part = ngx_array_push(&r->cache->keys);
    if (!part)
        return NGX_ERROR;
    *part = (ngx_str_t){partition.length, (u_char *)partition.data};
    ngx_http_file_cache_create_key(r);
    return NGX_OK;
}

static bool forbids_sharing(const ngx_table_elt_t *line) {
    static const char *const words[] = {"private", "no-store", "no-cache"};
    u_char *end = line->value.data + line->value.len;
    for (size_t index = 0; index < sizeof words / sizeof *words; index++)
        if (ngx_strlcasestrn(line->value.data, end, (u_char *)words[index], ngx_strlen(words[index]) - 1))
            return true;
    return false;
}

static ngx_int_t restore_order(ngx_http_request_t *r, const char *name) {
    ngx_list_t *origins = &r->upstream->headers_in.headers;
    ngx_list_part_t rest = r->headers_out.headers.part;
    /* Where the config is stricter than the origin, that holds too. */
    for (ngx_table_elt_t *line; (line = next_line(&rest, name));)
        if (has_line(origins, name, line->value) || !(forbids_sharing(line) || has_name(line, "Vary")))
            line->hash = 0;
    rest = origins->part;
    for (ngx_table_elt_t *line; (line = next_line(&rest, name));)
        if (!add_reply_line(r, name, text(line->value)))
            return NGX_ERROR;
    return NGX_OK;
}

/* nginx hides some of these, and a config may replace others for browsers. A child is to get them as from the origin. */
static const char *const ORDERS[] = {
    "Cache-Control", "CDN-Cache-Control", "Surrogate-Control", "X-Accel-Expires", "Expires", "Vary",
};

bool ngx_larkspur_is_order(ngx_str_t name) {
    for (size_t index = 0; index < sizeof ORDERS / sizeof *ORDERS; index++)
        if (has_name(&(ngx_table_elt_t){.key = name}, ORDERS[index]))
            return true;
    return false;
}

static ngx_int_t restore_orders(ngx_http_request_t *r) {
    for (size_t index = 0; index < sizeof ORDERS / sizeof *ORDERS; index++)
        if (restore_order(r, ORDERS[index]) != NGX_OK)
            return NGX_ERROR;
    return NGX_OK;
}

/* nginx itself passes on the origin's Age as it was, and its own Date. A child would then keep the copy for too long. */
static ngx_int_t tell_age(ngx_http_request_t *r) {
    ngx_table_elt_t *date = first_line(&r->upstream->headers_in.headers, "Date");
    if (date && !r->headers_out.date && !(r->headers_out.date = add_reply_line(r, "Date", text(date->value))))
        return NGX_ERROR;
    if (!r->cached)
        return NGX_OK;
    /* Both times are in whole seconds, so the copy may be up to one older. */
    time_t age = r->upstream->cache_status == NGX_HTTP_CACHE_REVALIDATED ? 0 : ngx_max(ngx_time() - r->cache->date, 0) + 1;
    ngx_table_elt_t *first = first_line(&r->headers_out.headers, "Age");
    if (first) {
        time_t first_age = ngx_atotm(first->value.data, first->value.len);
        age += ngx_min(ngx_max(first_age, 0), INT32_MAX);
        first->hash = 0;
    }
    u_char digits[NGX_TIME_T_LEN];
    ngx_str_t value = {ngx_sprintf(digits, "%T", age) - digits, digits};
    return add_reply_line(r, "Age", text(value)) ? NGX_OK : NGX_ERROR;
}

ngx_int_t ngx_larkspur_label(ngx_http_request_t *r, const larkspur_request *request, larkspur_text stamp) {
#if (NGX_HTTP_GZIP)
    /* Unless `gzip_vary` is on, the child would give the compressed page to every reader. */
    if (!larkspur_child_is_uncached(request->child)) {
        r->gzip_tested = 1;
        r->gzip_ok = 0;
    }
#endif
    if (!add_reply_line(r, "Larkspur-Label", larkspur_child_label(gate_of(r), request, stamp)))
        return NGX_ERROR;
    /* The others would reach browsers, who must not keep a whole page as long as its template. */
    if (request->is_composed)
        return restore_order(r, "X-Accel-Expires");
    return !stamp.length || (restore_orders(r) == NGX_OK && tell_age(r) == NGX_OK) ? NGX_OK : NGX_ERROR;
}
