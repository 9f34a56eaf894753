// Preloaded, it makes one listing of the store `a` take two seconds, once the file that STALL names is there.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

DIR *opendir(const char *path) {
    if (strstr(path, "/a/") && !unlink(getenv("STALL"))) sleep(2);
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
