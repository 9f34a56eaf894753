// Preloaded into a process, makes its stops pass for sleeps. The raw clock has missed as many seconds as the file $SLEPT
// has bytes, and the boot-time clock has gained on the monotonic one by as many as $COUNTED has.
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long seconds(const char *variable) {
    struct stat file;
    return stat(getenv(variable), &file) == 0 ? file.st_size : 0;
}

static long gain(clockid_t clock) {
    return clock == CLOCK_MONOTONIC_RAW ? -seconds("SLEPT") : clock == CLOCK_BOOTTIME ? seconds("COUNTED") : 0;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    long before;
    int result;
    do {
        before = gain(clock);
        result = syscall(SYS_clock_gettime, clock, time);
    } while (before != gain(clock));
    time->tv_sec += before;
    return result;
}
