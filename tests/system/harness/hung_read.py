"""One place in one file hangs for whoever reads it, in a process that starts from now on."""

import mmap
import os
import struct

from preloaded import compiled, preloading
from rig import Node, Rig

SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile struct { long pid, inode, at; } *bad;
__attribute__((constructor)) static void begin(void) {
  int file = open(getenv("BAD"), O_RDWR);
  bad = mmap(0, 24, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}
ssize_t pread64(int f, void *b, size_t n, off64_t at) {
  struct stat about;
  char thread[17] = "";
  if (bad && bad->pid == getpid() && !fstat(f, &about)) {
    prctl(PR_GET_NAME, thread);
    if (!bad->inode && (CAUGHT)) bad->at = at + n / 2, bad->inode = about.st_ino;
    while (bad->pid && bad->inode == about.st_ino && at <= bad->at && bad->at < at + n)
      usleep(50000);
  }
  return syscall(SYS_pread64, f, b, n, at);
}
ssize_t pread(int f, void *b, size_t n, off_t at) { return pread64(f, b, n, at); }
"""


class HungRead:
    """`caught` is a condition in C on the name of the `thread` and the `n` bytes that it reads."""

    def __init__(self, rig: Rig, caught: str) -> None:
        file = rig.folder / "bad"
        file.write_bytes(bytes(24))
        self.bad = mmap.mmap(os.open(file, os.O_RDWR), 0)
        library = compiled(rig, SOURCE, f"-DCAUGHT={caught}")
        rig.also_stop.enter_context(preloading(library, BAD=str(file)))

    def lie_in_wait(self, node: Node) -> None:
        """The place of its next such read becomes bad."""
        assert node.child
        struct.pack_into("l", self.bad, 0, node.child.pid)

    def is_met(self) -> bool:
        return bool(struct.unpack_from("l", self.bad, 8)[0])
