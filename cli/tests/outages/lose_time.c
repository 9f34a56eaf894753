// Preloaded into a process, puts its raw clock a minute back, as if a sleep since the last process had gone uncounted.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC_RAW) time->tv_sec -= 60;
    return result;
}
