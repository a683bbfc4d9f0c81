#include "cache_file.h"

/* For a new Date, Expires and the like, and a few more tags. Every hit reads it. */
#define SPARE_BYTES 512
/* No headers end in these bytes. Nor does the bare stamp of release 0.2.0, which may lack keys and so reads as purged. */
#define FOOTER_MARK 0x4c4c

/* The note's last bytes. The stamp, the changes and the spare room come before it. */
typedef struct {
    /* A read is not atomic against a write in place, and nor is a power cut. */
    uint64_t checksum;
    uint16_t stamp_length, changes_length, room, mark;
} footer_t;

/* Eight bytes at a time, since every hit runs this. */
static uint64_t checksum(const u_char *note, footer_t footer) {
    size_t length = footer.stamp_length + footer.changes_length, whole = length & ~(size_t)7;
    uint64_t sum = (uint64_t)footer.stamp_length << 16 | footer.changes_length, word;
#pragma GCC unroll 8
    for (size_t offset = 0; offset < whole; offset += sizeof word) {
        ngx_memcpy(&word, note + offset, sizeof word);
        sum = ((sum << 29 | sum >> 35) ^ word) * 0x9e3779b97f4a7c15;
    }
    for (size_t offset = whole; offset < length; offset++)
        sum = sum * 257 + note[offset];
    return sum;
}

static void write_note(u_char *to, note_t note) {
    footer_t footer = {0, note.stamp.length, note.changes.len, note.room, FOOTER_MARK};
    ngx_memzero(to, note.room);
    ngx_memcpy(to, note.stamp.data, note.stamp.length);
    if (note.changes.len)
        ngx_memcpy(to + note.stamp.length, note.changes.data, note.changes.len);
    footer.checksum = checksum(to, footer);
    ngx_memcpy(to + note.room, &footer, sizeof footer);
}

/* Takes all that comes before a file's body. */
static note_t parse_note(u_char *head, size_t length) {
    footer_t footer;
    if (length < sizeof footer)
        return (note_t){0};
    ngx_memcpy(&footer, head + length - sizeof footer, sizeof footer);
    if (footer.mark != FOOTER_MARK)
        return (note_t){0};
    length -= sizeof footer;
    if (footer.room > length || footer.stamp_length + footer.changes_length > footer.room)
        return (note_t){0};
    u_char *note = head + length - footer.room;
    if (checksum(note, footer) != footer.checksum)
        return (note_t){0};
    return (note_t){
        .stamp = {(const char *)note, footer.stamp_length},
        .changes = {footer.changes_length, note + footer.stamp_length},
        .room = footer.room,
    };
}

/* After a restart nginx does not know how long a head is. The guard then has it read the most, which need happen once. */
static void remember_head_length(ngx_http_cache_t *c) {
    ngx_shmtx_lock(&c->file_cache->shpool->mutex);
    if (!c->node->body_start)
        c->node->body_start = c->body_start;
    ngx_shmtx_unlock(&c->file_cache->shpool->mutex);
}

note_t ngx_larkspur_read_note(ngx_http_cache_t *c) {
    if (!c->node->body_start)
        remember_head_length(c);
    bool is_whole = (size_t)(c->buf->last - c->buf->pos) >= c->body_start;
    return is_whole ? parse_note(c->buf->pos, c->body_start) : (note_t){0};
}

ngx_buf_t *ngx_larkspur_add_note(ngx_pool_t *pool, const ngx_buf_t *head, larkspur_text stamp) {
    note_t note = {.stamp = stamp, .room = stamp.length + SPARE_BYTES};
    size_t head_length = head->last - head->pos, body_start = head_length + note.room + sizeof(footer_t);
    ngx_buf_t *longer = body_start <= MAX_BODY_START ? ngx_create_temp_buf(pool, body_start) : NULL;
    if (longer) {
        write_note(ngx_cpymem(longer->pos, head->pos, head_length), note);
        longer->last = longer->end;
        ((ngx_http_file_cache_header_t *)longer->pos)->body_start = body_start;
    }
    return longer;
}

/* Sets `end` to the offset of the note's end. */
static note_t read_note_from(ngx_pool_t *pool, ngx_fd_t file, off_t *end) {
    ngx_http_file_cache_header_t header;
    u_char *head = NULL;
    bool is_read = pread(file, &header, sizeof header, 0) == sizeof header && (head = ngx_pnalloc(pool, header.body_start)) &&
                   pread(file, head, header.body_start, 0) == header.body_start;
    *end = is_read ? header.body_start : 0;
    return is_read ? parse_note(head, header.body_start) : (note_t){0};
}

static bool write_note_to(ngx_pool_t *pool, ngx_fd_t file, off_t end, note_t note) {
    ssize_t length = note.room + sizeof(footer_t);
    u_char *bytes = ngx_pnalloc(pool, length);
    if (bytes)
        write_note(bytes, note);
    return bytes && pwrite(file, bytes, length, end - length) == length;
}

static ngx_fd_t open_current_file(const ngx_http_cache_t *c, int mode) {
    return c->file.name.len ? ngx_open_file(c->file.name.data, mode, NGX_FILE_OPEN, 0) : NGX_INVALID_FILE;
}

note_t ngx_larkspur_read_current_note(ngx_http_request_t *r) {
    ngx_fd_t file = open_current_file(r->cache, NGX_FILE_RDONLY);
    if (file == NGX_INVALID_FILE)
        return (note_t){0};
    off_t end;
    note_t note = read_note_from(r->pool, file, &end);
    ngx_close_file(file);
    return note;
}

void ngx_larkspur_condemn_copy(ngx_http_request_t *r) {
    ngx_fd_t file = open_current_file(r->cache, NGX_FILE_RDWR);
    if (file == NGX_INVALID_FILE)
        return;
    off_t end;
    note_t blank = {.stamp = {"", 0}, .room = read_note_from(r->pool, file, &end).room};
    if (blank.room && !write_note_to(r->pool, file, end, blank))
        ngx_larkspur_delete_copy(r->cache);
    ngx_close_file(file);
}

bool ngx_larkspur_rewrite_note(ngx_http_request_t *r, note_t note) {
    const ngx_http_cache_t *c = r->cache;
    bool fits = note.stamp.length + note.changes.len <= note.room;
    ngx_fd_t file = fits ? open_current_file(c, NGX_FILE_WRONLY) : NGX_INVALID_FILE;
    if (file == NGX_INVALID_FILE)
        return false;
    /* The request holds the old file open, so no other can have its inode. */
    ngx_file_info_t info;
    bool is_done = ngx_fd_info(file, &info) != NGX_FILE_ERROR &&
                   (ngx_file_uniq(&info) != c->uniq || write_note_to(r->pool, file, c->body_start, note));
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
