/* Preloaded into a bank: makes its host lack what the variable HOST_FAULTS lists. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int has_fault(const char *name) {
    const char *faults = getenv("HOST_FAULTS");
    return faults && strstr(faults, name);
}

static int fail_with(int code) {
    errno = code;
    return -1;
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = flags & O_CREAT ? va_arg(arguments, int) : 0;
    va_end(arguments);
    if (flags & O_CREAT && has_fault("read_only")) return fail_with(EROFS);
    if (flags & O_CREAT && has_fault("foreign_receipts") && strstr(path, "/receipts/")) return fail_with(EACCES);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

/* Appends the path of `descriptor` to the file that the variable SYNC_LOG names. */
static void record_sync(int descriptor) {
    const char *log_path = getenv("SYNC_LOG");
    if (!log_path) return;
    char link[32], path[4096];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    int length = readlink(link, path, sizeof path), log = open64(log_path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (length > 0) dprintf(log, "%.*s\n", length, path);
    close(log);
}

int fsync(int descriptor) {
    record_sync(descriptor);
    struct stat status;
    int is_directory = fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode);
    if (has_fault(is_directory ? "no_directory_sync" : "no_file_sync")) return fail_with(EINVAL);
    if (is_directory && has_fault("directory_io_error")) return fail_with(EIO);
    return syscall(SYS_fsync, descriptor);
}

int flock(int descriptor, int operation) {
    return has_fault("no_flock") ? fail_with(ENOLCK) : syscall(SYS_flock, descriptor, operation);
}

int setsockopt(int socket, int level, int name, const void *value, socklen_t length) {
    if (level != IPPROTO_TCP || name != TCP_CONGESTION || !has_fault("no_bbr"))
        return syscall(SYS_setsockopt, socket, level, name, value, length);
    syscall(SYS_setsockopt, socket, level, name, "reno", 4);
    return fail_with(EPERM);
}

/* A firewall that rejects the IPv4 port in the variable BLOCKED_PORT. */
int connect(int socket, const struct sockaddr *address, socklen_t length) {
    const char *port = getenv("BLOCKED_PORT");
    if (port && address->sa_family == AF_INET && ntohs(((const struct sockaddr_in *)address)->sin_port) == atoi(port))
        return fail_with(ECONNREFUSED);
    return syscall(SYS_connect, socket, address, length);
}

int getaddrinfo(const char *host, const char *port, const struct addrinfo *hints, struct addrinfo **result) {
    typeof(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
    return has_fault("no_dns") ? EAI_NONAME : next(host, port, hints, result);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && has_fault("clock_behind")) time->tv_sec -= 1800;
    if (clock == CLOCK_REALTIME && has_fault("two_years_later")) time->tv_sec += 2 * 366 * 86400;
    return result;
}
