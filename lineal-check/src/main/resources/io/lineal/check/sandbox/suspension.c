/*
 * A library for LD_PRELOAD that subtracts the time spent in suspensions from the monotonic clocks,
 * as Linux does for a suspended machine. CLOCK_REALTIME and CLOCK_BOOTTIME count that time.
 * SUSPENSION_FILE holds the nanoseconds, which change only while the process is stopped, and then
 * the nanoseconds by which the wall clock is stepped.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

#define NANOS_PER_SECOND 1000000000LL
/* No uptime reaches this many seconds, and every date since 2001 exceeds it. */
#define MIN_REALTIME_SECONDS 1000000000LL

static int (*next_clock_gettime)(clockid_t, struct timespec *);
static int (*next_cond_clockwait)(pthread_cond_t *, pthread_mutex_t *, clockid_t,
                                  const struct timespec *);
static const volatile int64_t *suspended_nanos;
static const volatile int64_t *step_nanos;

__attribute__((constructor)) static void initialize_library(void) {
  next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  next_cond_clockwait = dlsym(RTLD_NEXT, "pthread_cond_clockwait");
  int file = open(getenv("SUSPENSION_FILE"), O_RDONLY | O_CLOEXEC);
  suspended_nanos = mmap(NULL, 2 * sizeof(int64_t), PROT_READ, MAP_SHARED, file, 0);
  if (suspended_nanos == MAP_FAILED) {
    abort();
  }
  step_nanos = suspended_nanos + 1;
}

static int is_monotonic(clockid_t clock) {
  return clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE ||
         clock == CLOCK_MONOTONIC_RAW;
}

static void add_nanos(struct timespec *time, int64_t nanos) {
  int64_t sum = time->tv_sec * NANOS_PER_SECOND + time->tv_nsec + nanos;
  time->tv_sec = sum / NANOS_PER_SECOND;
  time->tv_nsec = sum % NANOS_PER_SECOND;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int64_t nanos;
  int result;
  do { /* A suspension between the two readings would make the clock jump. */
    nanos = *suspended_nanos;
    result = next_clock_gettime(clock, time);
  } while (nanos != *suspended_nanos);
  if (result == 0 && is_monotonic(clock)) {
    add_nanos(time, -nanos);
  } else if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    add_nanos(time, *step_nanos);
  }
  return result;
}

/* The kernel compares a deadline with its own clock, so an unconverted one would expire at once. */
int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock,
                           const struct timespec *deadline) {
  struct timespec converted = *deadline;
  if (is_monotonic(clock) && converted.tv_sec < MIN_REALTIME_SECONDS) {
    add_nanos(&converted, *suspended_nanos);
  } else if (clock == CLOCK_REALTIME) {
    add_nanos(&converted, -*step_nanos);
  }
  return next_cond_clockwait(condition, mutex, clock, &converted);
}

/* POSIX has no function that returns a condition variable's clock. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex,
                           const struct timespec *deadline) {
  clockid_t clock = deadline->tv_sec < MIN_REALTIME_SECONDS ? CLOCK_MONOTONIC : CLOCK_REALTIME;
  return pthread_cond_clockwait(condition, mutex, clock, deadline);
}
