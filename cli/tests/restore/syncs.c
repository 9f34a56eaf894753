// Preloaded, it says on standard error which files the program syncs.
// A sync fails if its path ends in FAILING_SYNC. With FULL_DISK, no folder can be made.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "synced %s\n", path);
    const char *ending = getenv("FAILING_SYNC"), *found = ending ? strstr(path, ending) : NULL;
    if (found && strcmp(found, ending) == 0) return errno = EIO, -1;
    return syscall(SYS_fsync, file);
}

int mkdir(const char *path, mode_t mode) {
    if (getenv("FULL_DISK") && access(path, F_OK) != 0) return errno = ENOSPC, -1;
    return mkdirat(AT_FDCWD, path, mode);
}
