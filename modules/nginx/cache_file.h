/*
 * The module's note in a cache file. It lies between the origin's headers and the body, where nginx does not look.
 * It has room to spare, so that a 304 rewrites it in place however large the body is.
 */
#ifndef LARKSPUR_CACHE_FILE_H
#define LARKSPUR_CACHE_FILE_H

#include "module.h"

/* A cache file gives the body's offset in 16 bits. */
#define MAX_BODY_START 65535

/* These three are of the file that this request has opened. */
static inline ngx_http_file_cache_header_t *header_of(const ngx_http_cache_t *c) {
    return (ngx_http_file_cache_header_t *)c->buf->pos;
}

static inline larkspur_text head_of(const ngx_http_cache_t *c) {
    return text((ngx_str_t){ngx_min(c->body_start, (size_t)(c->buf->last - c->buf->pos)), c->buf->pos});
}

/* It is empty if it is missing or torn, and that reads as purged. */
larkspur_note ngx_larkspur_read_note(ngx_http_cache_t *c);

/* The head of a new file with a note added, or NULL if that is too long. */
ngx_buf_t *ngx_larkspur_add_note(ngx_http_request_t *r, const ngx_buf_t *head, larkspur_text stamp);

/* Whichever has the request's key by now. */
static inline larkspur_file file_of(const ngx_http_cache_t *c) {
    return (larkspur_file){text(c->file.name), offsetof(ngx_http_file_cache_header_t, body_start)};
}

/* Reads the start of that file. Returns false if there is none. */
bool ngx_larkspur_read_header(const ngx_http_cache_t *c, ngx_http_file_cache_header_t *header);

static inline bool is_condemned(larkspur_note note) {
    return note.room && !note.stamp.length;
}

/* Deletes the file that this request has opened, unless that has been replaced. */
void ngx_larkspur_delete_copy(ngx_http_cache_t *c);

#endif
