/* Preloaded into a node: adds the seconds in the file $WALL_CLOCK_OFFSET_FILE to the wall clock. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    FILE *file = clock == CLOCK_REALTIME ? fopen(getenv("WALL_CLOCK_OFFSET_FILE"), "re") : NULL;
    long offset_s;
    if (file && fscanf(file, "%ld", &offset_s) == 1) time->tv_sec += offset_s;
    if (file) fclose(file);
    return result;
}
