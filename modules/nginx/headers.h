/* Lists of header lines. Names match in any case. */
#ifndef LARKSPUR_HEADERS_H
#define LARKSPUR_HEADERS_H

#include "module.h"

#define DEMAND_HEADER "Larkspur-Demand"

static inline bool has_name(const ngx_table_elt_t *line, const char *name) {
    return line->key.len == ngx_strlen(name) && !ngx_strncasecmp(line->key.data, (u_char *)name, line->key.len);
}

/* Moves a cursor, which starts as a copy of a list's `part`, past the next entry. */
static inline ngx_table_elt_t *next_in_list(ngx_list_part_t *rest) {
    while (!rest->nelts) {
        if (!rest->next)
            return NULL;
        *rest = *rest->next;
    }
    ngx_table_elt_t *line = rest->elts;
    rest->elts = line + 1;
    rest->nelts--;
    return line;
}

/* The same, for the next line with this name. NULL names any. */
static inline ngx_table_elt_t *next_line(ngx_list_part_t *rest, const char *name) {
    for (ngx_table_elt_t *line; (line = next_in_list(rest));)
        /* nginx clears a removed line's hash, and makes up lines with no value for a missing Date or Server. */
        if ((!name || has_name(line, name)) && line->hash && line->value.data)
            return line;
    return NULL;
}

static inline ngx_table_elt_t *first_line(const ngx_list_t *lines, const char *name) {
    ngx_list_part_t rest = lines->part;
    return next_line(&rest, name);
}

/* It has no `first` for want of memory. */
static inline larkspur_lines lines_of(ngx_pool_t *pool, const ngx_list_t *list) {
    size_t count = 0;
    for (ngx_list_part_t rest = list->part; next_line(&rest, NULL);)
        count++;
    larkspur_header *first = ngx_palloc(pool, count * sizeof *first), *place = first;
    ngx_list_part_t rest = list->part;
    for (ngx_table_elt_t *line; first && (line = next_line(&rest, NULL));)
        *place++ = (larkspur_header){text(line->key), text(line->value)};
    return (larkspur_lines){first, first ? count : 0};
}

/* A line cannot be taken out of a request, so it becomes one that no proxy passes on. */
static inline void erase_request_line(ngx_table_elt_t *line) {
    ngx_str_set(&line->key, "keep-alive");
    ngx_str_set(&line->value, "");
    line->lowcase_key = line->key.data;
    line->hash = ngx_hash_key(line->key.data, line->key.len);
}

/* Empty if there is no line. */
static inline larkspur_text value_of(const ngx_table_elt_t *line) {
    return line ? text(line->value) : (larkspur_text){0};
}

static inline ngx_table_elt_t *add_reply_line(ngx_http_request_t *r, const char *name, larkspur_text value) {
    ngx_table_elt_t *line = ngx_list_push(&r->headers_out.headers);
    if (line)
        *line = (ngx_table_elt_t){.hash = 1, .key = {ngx_strlen(name), (u_char *)name}, .value = string(value)};
    return line;
}

#endif
