// Preloaded into a process, puts its date ahead by the number of days in the file that DAYS_FILE names, which may change.
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile unsigned char *days;

__attribute__((constructor)) static void map_days(void) {
    days = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(getenv("DAYS_FILE"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && days) time->tv_sec += *days * 86400L;
    return result;
}

// The kernel's stamps on packets have the true date, so each would seem to have waited for days.
int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == SOL_SOCKET && name == SO_TIMESTAMPNS) return 0;
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
