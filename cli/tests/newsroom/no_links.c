// Preloaded into a program, whose disk then has no hard links, like exFAT.
#include <errno.h>

int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    errno = EPERM;
    return -1;
}
