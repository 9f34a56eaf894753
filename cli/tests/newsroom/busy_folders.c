// Preloaded into Wine's server, which holds every open file. Like Windows, it then renames no folder that has one in it.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    char folder[PATH_MAX], file[PATH_MAX];
    int is_busy = 0;
    if (realpath(from, folder)) {
        ssize_t length = strlen(folder);
        DIR *open = opendir("/proc/self/fd");
        for (struct dirent *entry; (entry = readdir(open));)
            is_busy |= readlinkat(dirfd(open), entry->d_name, file, sizeof file) > length &&
                       !strncmp(file, folder, length) && file[length] == '/';
        closedir(open);
    }
    if (is_busy) return errno = EACCES, -1;
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
