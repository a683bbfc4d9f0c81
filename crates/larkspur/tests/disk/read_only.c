// Preloaded into an edge. A file cannot be changed while there is another of the same name with `.read-only` added.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Another test gives another cause.
#ifndef REFUSAL
#define REFUSAL EROFS
#endif

static int is_refused(int fd) {
    char link[32], path[4096 + sizeof ".read-only"] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4096) < 0 || access(strcat(path, ".read-only"), F_OK) != 0)
        return 0;
    errno = REFUSAL;
    return 1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return is_refused(fd) ? -1 : syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int ftruncate64(int fd, off64_t length) {
    return is_refused(fd) ? -1 : syscall(SYS_ftruncate, fd, length);
}
