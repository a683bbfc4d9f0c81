/* Preloaded, it makes a process's disk hang for as long as the file that HUNG_WHILE names exists. */

#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    while (access(getenv("HUNG_WHILE"), F_OK) == 0) usleep(10000);
    return (int)syscall(SYS_fsync, fd);
}
