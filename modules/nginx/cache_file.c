#include "cache_file.h"

/* For a new Date, Expires and the like, and a few more tags. Every hit reads it. */
#define SPARE_BYTES 512

/* After a restart nginx does not know how long a head is. The guard then has it read the most, which need happen once. */
static void remember_head_length(ngx_http_cache_t *c) {
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    if (!c->node->body_start)
        c->node->body_start = c->body_start;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
}

larkspur_note ngx_larkspur_read_note(ngx_http_cache_t *c) {
    if (!c->node->body_start)
        remember_head_length(c);
    bool is_whole = (size_t)(c->buf->last - c->buf->pos) >= c->body_start;
    return is_whole ? larkspur_note_read(head_of(c)) : (larkspur_note){0};
}

ngx_buf_t *ngx_larkspur_add_note(ngx_http_request_t *r, const ngx_buf_t *head, larkspur_text stamp) {
    larkspur_text note = larkspur_note_bytes((larkspur_note){.stamp = stamp, .room = stamp.length + SPARE_BYTES}, pool_of(r));
    size_t head_length = head->last - head->pos, body_start = head_length + note.length;
    ngx_buf_t *longer = note.length && body_start <= MAX_BODY_START ? ngx_create_temp_buf(r->pool, body_start) : NULL;
    if (longer) {
        longer->last = ngx_cpymem(ngx_cpymem(longer->pos, head->pos, head_length), note.data, note.length);
        ((ngx_http_file_cache_header_t *)longer->pos)->body_start = body_start;
    }
    return longer;
}

bool ngx_larkspur_read_header(const ngx_http_cache_t *c, ngx_http_file_cache_header_t *header) {
    ngx_fd_t file = ngx_open_file(c->file.name.data, NGX_FILE_RDONLY, NGX_FILE_OPEN, 0);
    if (file == NGX_INVALID_FILE)
        return false;
    bool is_whole = ngx_read_fd(file, header, sizeof *header) == sizeof *header;
    ngx_close_file(file);
    return is_whole && header->version == NGX_HTTP_CACHE_VERSION && header->vary_len <= NGX_HTTP_CACHE_VARY_LEN;
}

void ngx_larkspur_delete_copy(ngx_http_cache_t *c) {
    /* The request has let go of its node. */
    if (c->updated || !c->node)
        return;
    ngx_http_file_cache_t *cache = c->file_cache;
    ngx_http_file_cache_node_t *node = c->node;
    ngx_shmtx_lock(&cache->shpool->mutex);
    bool is_same_file = node->exists && (!node->uniq || node->uniq == c->uniq);
    if (is_same_file) {
        cache->sh->size -= node->fs_size;
        node->fs_size = 0;
        node->exists = 0;
    }
    ngx_shmtx_unlock(&cache->shpool->mutex);
    if (is_same_file)
        ngx_delete_file(c->file.name.data);
}
