// What a write to a client costs with no server around it. See README.md.
//   cc -O2 -o write-floor write-floor.c && ./write-floor SOCKETS WRITES_PER_SECOND READERS
// The writer has core 0, and the readers have cores 3 and up, as in the comparison.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { FRAME_BYTES = 130, FIRST_READER_CORE = 3, SECONDS = 8, TICKS_PER_SECOND = 200, EVENTS = 64 };

static long must(long result, const char *what) {
  if (result < 0) {
    perror(what);
    exit(1);
  }
  return result;
}

static void pin(int core) {
  cpu_set_t set;
  CPU_ZERO(&set);
  CPU_SET(core, &set);
  must(sched_setaffinity(0, sizeof set, &set), "pinning");
}

static double cpu_micros(void) {
  struct timespec now;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

// Ends when the writer does.
static void read_all(struct sockaddr_in *server, int sockets) {
  int poll = must(epoll_create1(0), "epoll");
  for (int i = 0; i < sockets; i++) {
    int client = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
    must(connect(client, (struct sockaddr *)server, sizeof *server), "connect");
    struct epoll_event readable = {.events = EPOLLIN, .data.fd = client};
    must(epoll_ctl(poll, EPOLL_CTL_ADD, client, &readable), "epoll");
  }
  for (;;) {
    struct epoll_event ready[EVENTS];
    char bytes[4096];
    for (int i = epoll_wait(poll, ready, EVENTS, -1); i-- > 0;) {
      if (read(ready[i].data.fd, bytes, sizeof bytes) <= 0) exit(0);
    }
  }
}

int main(int count, char **arguments) {
  int readers = count == 4 ? atoi(arguments[3]) : 0;
  int sockets = readers > 0 ? atoi(arguments[1]) / readers * readers : 0;
  if (sockets <= 0) {
    fprintf(stderr, "usage: write-floor SOCKETS WRITES_PER_SECOND READERS\n");
    return 2;
  }
  int per_tick = atoi(arguments[2]) / TICKS_PER_SECOND;
  struct sockaddr_in server = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof server;
  int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  must(bind(listener, (struct sockaddr *)&server, size), "bind");
  must(listen(listener, sockets), "listen");
  must(getsockname(listener, (struct sockaddr *)&server, &size), "name");
  for (int i = 0; i < readers; i++) {
    if (must(fork(), "fork") == 0) {
      pin(FIRST_READER_CORE + i);
      read_all(&server, sockets / readers);
    }
  }
  pin(0);
  int *clients = calloc(sockets, sizeof *clients);
  for (int i = 0, on = 1; i < sockets; i++) {
    clients[i] = must(accept(listener, NULL, NULL), "accept");
    must(setsockopt(clients[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "no delay");
  }
  char frame[FRAME_BYTES] = {0};
  struct timespec due;
  clock_gettime(CLOCK_MONOTONIC, &due);
  double start = cpu_micros();
  for (int tick = 0; tick < SECONDS * TICKS_PER_SECOND; tick++) {
    for (int i = 0; i < per_tick; i++) {
      must(send(clients[rand() % sockets], frame, sizeof frame, 0), "send");
    }
    due.tv_nsec += 1000000000 / TICKS_PER_SECOND;
    due.tv_sec += due.tv_nsec / 1000000000;
    due.tv_nsec %= 1000000000;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
  }
  double each = (cpu_micros() - start) / SECONDS / TICKS_PER_SECOND / per_tick;
  printf("%.1f µs of the writer's CPU for each write\n", each);
}
