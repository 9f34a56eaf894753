// Preloaded into a process, puts its wall clock DAYS_AHEAD days ahead.
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atol(getenv("DAYS_AHEAD")) * 86400;
    return result;
}

// The kernel would stamp packets by the true date, so that each seemed to have waited since the process began.
int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level == SOL_SOCKET && name == SO_TIMESTAMPNS) return 0;
    return syscall(SYS_setsockopt, socket, level, name, value, length);
}
