// Preloaded into an edge. Reads and writes of its file of copies wait for as long as the file $HANG_WHILE exists.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int after_any_hang(int fd) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "larkspur-copies"))
        while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(10000);
    return fd;
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    return syscall(SYS_pread64, after_any_hang(fd), bytes, count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return syscall(SYS_pwrite64, after_any_hang(fd), bytes, count, offset);
}
