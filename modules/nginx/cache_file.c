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

/* Sets `end` to the offset of the note's end. */
static larkspur_note read_note_from(ngx_pool_t *pool, ngx_fd_t file, off_t *end) {
    ngx_http_file_cache_header_t header;
    u_char *head = NULL;
    bool is_read = pread(file, &header, sizeof header, 0) == sizeof header && (head = ngx_pnalloc(pool, header.body_start)) &&
                   pread(file, head, header.body_start, 0) == header.body_start;
    *end = is_read ? header.body_start : 0;
    return is_read ? larkspur_note_read(text((ngx_str_t){header.body_start, head})) : (larkspur_note){0};
}

static bool write_note_to(ngx_http_request_t *r, ngx_fd_t file, off_t end, larkspur_note note) {
    larkspur_text bytes = larkspur_note_bytes(note, pool_of(r));
    return bytes.length && pwrite(file, bytes.data, bytes.length, end - bytes.length) == (ssize_t)bytes.length;
}

static ngx_fd_t open_current_file(const ngx_http_cache_t *c, int mode) {
    return c->file.name.len ? ngx_open_file(c->file.name.data, mode, NGX_FILE_OPEN, 0) : NGX_INVALID_FILE;
}

larkspur_note ngx_larkspur_read_current_note(ngx_http_request_t *r) {
    ngx_fd_t file = open_current_file(r->cache, NGX_FILE_RDONLY);
    if (file == NGX_INVALID_FILE)
        return (larkspur_note){0};
    off_t end;
    larkspur_note note = read_note_from(r->pool, file, &end);
    ngx_close_file(file);
    return note;
}

void ngx_larkspur_condemn_copy(ngx_http_request_t *r) {
    ngx_fd_t file = open_current_file(r->cache, NGX_FILE_RDWR);
    if (file == NGX_INVALID_FILE)
        return;
    off_t end;
    larkspur_note blank = {.room = read_note_from(r->pool, file, &end).room};
    if (blank.room && !write_note_to(r, file, end, blank))
        ngx_larkspur_delete_copy(r->cache);
    ngx_close_file(file);
}

bool ngx_larkspur_rewrite_note(ngx_http_request_t *r, larkspur_note note) {
    const ngx_http_cache_t *c = r->cache;
    ngx_fd_t file = open_current_file(c, NGX_FILE_WRONLY);
    if (file == NGX_INVALID_FILE)
        return false;
    /* The request holds the old file open, so no other can have its inode. */
    ngx_file_info_t info;
    bool is_done = ngx_fd_info(file, &info) != NGX_FILE_ERROR &&
                   (ngx_file_uniq(&info) != c->uniq || write_note_to(r, file, c->body_start, note));
    ngx_close_file(file);
    return is_done;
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
