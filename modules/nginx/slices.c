/* Keeps a `slice` download to one version of its file. Each slice is a copy of its own, so a purge may reach only some. */

#include "hooks.h"
#include "reader.h"

/* An nginx may be built without it. */
extern ngx_module_t ngx_http_slice_filter_module __attribute__((weak));

static void *context_of(ngx_http_request_t *r) {
    return &ngx_http_slice_filter_module ? ngx_http_get_module_ctx(r, ngx_http_slice_filter_module) : NULL;
}

larkspur_text ngx_larkspur_slice_range(ngx_http_request_t *r) {
    static ngx_str_t name = ngx_string("slice_range");
    const ngx_http_variable_value_t *range =
        context_of(r) ? ngx_http_get_variable(r, &name, ngx_hash_key(name.data, name.len)) : NULL;
    return range && !range->not_found ? (larkspur_text){(const char *)range->data, range->len} : (larkspur_text){0};
}

/* Without its context, a slice asks for the whole file, and any reply at all is sent in its place. */
ngx_int_t ngx_larkspur_note_slice(ngx_http_request_t *r) {
    void *context = r != r->main ? context_of(r) : NULL;
    if (!context)
        return NGX_OK;
    visit_t *visit = ngx_larkspur_begin_visit(r);
    if (!visit)
        return NGX_ERROR;
    visit->slice = r;
    visit->slice_context = context;
    return NGX_OK;
}

void ngx_larkspur_restore_slice(ngx_http_request_t *r) {
    const visit_t *visit = ngx_larkspur_visit(r);
    if (visit && visit->slice == r)
        ngx_http_set_ctx(r, visit->slice_context, ngx_http_slice_filter_module);
}

/* The validator that a download's slices are compared by, if the first has any. */
static const ngx_table_elt_t *validator_of(const ngx_http_upstream_t *u) {
    const ngx_table_elt_t *etag = u->headers_in.etag;
    /* A cache file has no room for a longer one. */
    return etag && etag->value.len <= NGX_HTTP_CACHE_ETAG_LEN ? etag : u->headers_in.last_modified;
}

static bool is_hidden(const ngx_http_upstream_t *u, const ngx_table_elt_t *line) {
    return ngx_hash_find(&u->conf->hide_headers_hash, line->hash, line->lowcase_key, line->key.len);
}

static larkspur_text stamp_of(const reader_t *reader) {
    return reader->fetch && reader->fetch->stamp.length ? reader->fetch->stamp
           : reader->is_refused                         ? (larkspur_text){0}
                                                        : reader->note.stamp;
}

larkspur_joint ngx_larkspur_check_joint(ngx_http_request_t *r, slice_t next) {
    const reader_t *first = is_clone(r) && !r->background ? reader_of(r->parent) : NULL;
    if (!first || is_stock(r->parent))
        return LARKSPUR_JOINT_SOUND;
    const ngx_http_upstream_t *u = first->upstream;
    const ngx_table_elt_t *validator = validator_of(u);
    bool is_same = validator && (validator == u->headers_in.etag ? is_same_text(next.etag, validator->value)
                                                                 : next.last_modified == u->headers_in.last_modified_time);
    larkspur_likeness likeness = is_same                                  ? LARKSPUR_LIKENESS_SAME
                                 : !validator || is_hidden(u, validator) ? LARKSPUR_LIKENESS_UNKNOWN
                                 : next.is_stored                        ? LARKSPUR_LIKENESS_COPY_DIFFERS
                                                                         : LARKSPUR_LIKENESS_REPLY_DIFFERS;
    return larkspur_check_joint(gate_of(r), &first->request, stamp_of(first), next.stamp, likeness);
}

ngx_int_t ngx_larkspur_abandon_download(ngx_http_request_t *r) {
    ngx_log_error(NGX_LOG_ERR, r->connection->log, 0, "larkspur: the file may have changed since its first slice");
    /* The next download must not begin with it. */
    if (r->parent->cache && !larkspur_condemn(file_of(r->parent->cache)))
        ngx_larkspur_delete_copy(r->parent->cache);
    return NGX_ERROR;
}

bool ngx_larkspur_has_file_changed(ngx_http_request_t *r) {
    const reader_t *first = reader_of(is_clone(r) ? r->parent : r);
    return first && is_condemned(first->note);
}
