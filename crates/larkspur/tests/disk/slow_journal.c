// Preloaded into an edge. Its journal's syncs wait while the file `hang-syncs` exists, and its writes while `hang-writes` does.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// Another test names other files.
#ifndef HUNG_FILES
#define HUNG_FILES "disk-journal"
#endif

static int after_any_hang(int fd, const char *flag) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, HUNG_FILES))
        while (access(flag, F_OK) == 0) usleep(10000);
    return fd;
}

int fdatasync(int fd) {
    return syscall(SYS_fdatasync, after_any_hang(fd, "hang-syncs"));
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    return syscall(SYS_pwrite64, after_any_hang(fd, "hang-writes"), bytes, count, offset);
}
