// What one durable write of a round costs, by method. Usage: sync-cost FILE
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { BYTES = 4096, ROUNDS = 500, GAP_MICROS = 4000 };
enum method { SLEEP_ONLY, FDATASYNC, DSYNC, DIRECT_DSYNC, RING, METHODS };
static const char *names[] = {"sleep only", "write, fdatasync", "O_DSYNC", "O_DIRECT, O_DSYNC",
                              "io_uring, O_DIRECT, O_DSYNC"};
static const int flags[] = {0, 0, O_DSYNC, O_DIRECT | O_DSYNC, O_DIRECT | O_DSYNC};

static double micros(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static long sleeps(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_nvcsw;
}

static long write_through_ring(int fd, char *buffer, off_t offset) {
  static struct io_uring_params ring;
  static struct io_uring_sqe *request;
  static char *queues;
  static int ring_fd;
  if (!queues) {
    ring_fd = syscall(SYS_io_uring_setup, 1, &ring);
    if (ring_fd < 0) return -1;
    queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, IORING_OFF_SQ_RING);
    request = mmap(0, sizeof *request, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, IORING_OFF_SQES);
  }
  *request = (struct io_uring_sqe){
      .opcode = IORING_OP_WRITE, .fd = fd, .addr = (long)buffer, .len = BYTES, .off = offset};
  ++*(unsigned *)(queues + ring.sq_off.tail);
  syscall(SYS_io_uring_enter, ring_fd, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0);
  unsigned slot = (*(unsigned *)(queues + ring.cq_off.head))++ % ring.cq_entries;
  return ((struct io_uring_cqe *)(queues + ring.cq_off.cqes))[slot].res;
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

int main(int count, char **arguments) {
  char *buffer = memset(aligned_alloc(BYTES, BYTES), 1, BYTES);
  int prepared = open(arguments[count - 1], O_CREAT | O_WRONLY, 0600);
  for (int i = 0; i < ROUNDS; i++) {
    if (write(prepared, buffer, BYTES) != BYTES) return 1;
  }
  fsync(prepared);
  for (enum method method = 0; method < METHODS; method++) {
    int fd = open(arguments[count - 1], O_WRONLY | flags[method]);
    double took[ROUNDS], cpu = micros(CLOCK_PROCESS_CPUTIME_ID);
    long slept = sleeps();
    for (long i = 0; i < ROUNDS; i++) {
      usleep(GAP_MICROS);
      double start = micros(CLOCK_MONOTONIC);
      long written = method == SLEEP_ONLY ? BYTES
                     : method == RING     ? write_through_ring(fd, buffer, i * BYTES)
                                          : pwrite(fd, buffer, BYTES, i * BYTES);
      if (written != BYTES || (method == FDATASYNC && fdatasync(fd) != 0)) return 1;
      took[i] = micros(CLOCK_MONOTONIC) - start;
    }
    qsort(took, ROUNDS, sizeof *took, ascending);
    printf("%-28s CPU %3.0f us, sleeps %.1f, p50 %4.0f us, p99 %5.0f us\n", names[method],
           (micros(CLOCK_PROCESS_CPUTIME_ID) - cpu) / ROUNDS, (double)(sleeps() - slept) / ROUNDS,
           took[ROUNDS / 2], took[ROUNDS * 99 / 100]);
  }
}
