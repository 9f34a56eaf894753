// Preloaded into a command, kills it just before its KILL_AT_WRITE-th change to a folder, sync or line of output.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int steps, synced_a_folder;

static void step(void) {
    synced_a_folder = 0;
    if (__atomic_add_fetch(&steps, 1, __ATOMIC_SEQ_CST) == atoi(getenv("KILL_AT_WRITE"))) kill(getpid(), SIGKILL);
}

// A kill loses nothing that is unsynced, so no time goes into syncing. Between two folders' syncs nothing has changed.
int fsync(int file) {
    struct stat found;
    int is_folder = fstat(file, &found) == 0 && S_ISDIR(found.st_mode);
    if (!(is_folder && synced_a_folder)) step();
    synced_a_folder = is_folder;
    return 0;
}

int mkdir(const char *path, mode_t mode) {
    if (access(path, F_OK) != 0) step();
    return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int fdatasync(int file) { return fsync(file); }
int rename(const char *from, const char *to) { return step(), syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0); }
int unlinkat(int folder, const char *path, int flags) { return step(), syscall(SYS_unlinkat, folder, path, flags); }
int unlink(const char *path) { return unlinkat(AT_FDCWD, path, 0); }

ssize_t write(int file, const void *bytes, size_t length) {
    if (file == STDOUT_FILENO) step();
    return syscall(SYS_write, file, bytes, length);
}
