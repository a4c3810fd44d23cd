"""A disk that fills during an upload, a split, a move or a drain costs a saved post or file.

A preloaded library fills a disk at a chosen write, and fails all that needs room until the case
makes some. Ann posts throughout. No process may end, each step must finish, and every node must
then have exactly what was saved, also after all are killed. In the control no disk fills.

Tags: long
"""

import mmap
import os
import signal
import struct
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256

import shards
from preloaded import compiled, preloading
from rig import CONTROL, Domain, Node, Rig, main, need, until, within

FILLING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(name) *) dlsym(RTLD_NEXT, #name))
/* Once `left` bytes have gone to paths that contain `where`, the whole disk is full. */
static struct disk { volatile long watched, left; char where[48]; } *disks;
__attribute__((constructor)) static void begin(void) {
  int file = open(getenv("DISKS"), O_RDWR);
  disks = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}
static int lacks(const char *path, long size) {
  const char *data = strstr(path, "alpha.test/data");
  if (!disks || !data) return 0;
  struct disk *disk = disks + atoi(data + strlen("alpha.test/data"));
  if (!disk->watched) return 0;
  if (strstr(data, disk->where)) __sync_fetch_and_sub(&disk->left, size);
  return disk->left < 0 && (errno = ENOSPC);
}
static int full(int file, off_t at, size_t size) {
  char link[40], path[512] = "";
  struct stat about;
  if (fstat(file, &about) || !S_ISREG(about.st_mode)) return 0;
  sprintf(link, "/proc/self/fd/%d", file);
  return readlink(link, path, 511) > 0 && lacks(path, size)
      && (at < 0 || at + size > about.st_size);
}
ssize_t write(int f, const void *b, size_t n) { return full(f, -1, n) ? -1 : REAL(write)(f, b, n); }
ssize_t writev(int f, const struct iovec *v, int n) {
  return n && full(f, -1, v->iov_len) ? -1 : REAL(writev)(f, v, n);
}
ssize_t pwrite(int f, const void *b, size_t n, off_t at) { return pwrite64(f, b, n, at); }
ssize_t pwrite64(int f, const void *b, size_t n, off64_t at) {
  return full(f, at, n) ? -1 : REAL(pwrite64)(f, b, n, at);
}
int mkdir(const char *path, mode_t mode) {
  return access(path, F_OK) && lacks(path, 4096) ? -1 : REAL(mkdir)(path, mode);
}
"""
DISK = struct.Struct("ll48s")
FULL_SECONDS = 8


class Wrong(Exception):
    """What the system got wrong."""


def expect(what: str, test: Callable[[], object]) -> None:
    if not within(180, test):
        raise Wrong(f"it never came true that {what}")


class Work:
    def __init__(self, alpha: Domain, disks: mmap.mmap) -> None:
        self.alpha, self.disks = alpha, disks
        self.posts = {alpha.create("ann", f"c{n}"): ["first"] for n in range(4)}
        self.files: dict[str, bytes] = {}
        self.done = threading.Event()

    def keep_posting(self) -> None:
        while not self.done.wait(0.5):
            for pad, texts in self.posts.items():
                text, path = os.urandom(8).hex(), f"/conversations/{pad}/messages"
                expect("a post is saved",
                       lambda: self.alpha.api("ann", "POST", path, {"text": text}, text,
                                              self.alpha.nodes[1])[0] == 201)
                texts.append(text)

    def upload(self) -> None:
        path = "/conversations/" + self.alpha.create("ann", f"file{len(self.files)}")
        content = os.urandom(24 << 20)

        def shared() -> bool:
            code, answer = self.alpha.api("ann", "POST", path + "/files?name=a.bin", content)
            if code == 201:
                self.alpha.save("ann", "POST", path + "/messages", {"spans": [answer["span"]]})
            else:
                time.sleep(2)
            return code == 201
        expect("a file is taken", shared)
        self.files[f"{path}/files/{sha256(content).hexdigest()}"] = content

    def fill(self, numbers: list[int], where: str, after_bytes: int, what: str,
             step: Callable[[], object]) -> None:
        print(f"disks {numbers} fill during {what}")
        for number in numbers:
            DISK.pack_into(self.disks, number * DISK.size, not CONTROL, after_bytes, where.encode())
        with ThreadPoolExecutor(1) as pool:
            stepping = pool.submit(step)
            filled = CONTROL or within(90, lambda: any(
                DISK.unpack_from(self.disks, number * DISK.size)[1] < 0 for number in numbers))
            time.sleep(FULL_SECONDS)
            self.disks[:] = bytes(len(self.disks))
            if ended := [node for node in self.alpha.nodes if not node.running()]:
                raise Wrong(f"{ended[0].config.stem} ended in {what}: {ended[0].log()[-2000:]}")
            stepping.result()
        need(filled, f"no disk filled during {what}")
        expect(f"all serve after {what}", self.alpha.serves)

    def compare(self, node: Node) -> None:
        for pad, texts in self.posts.items():
            if (shown := self.alpha.read("ann", pad, node)) != texts:
                raise Wrong(f"saved {texts}, but {node.config.stem} has {shown}")
        for path, content in self.files.items():
            expect(f"{node.config.stem} gives {path}",
                   lambda: self.alpha.api("ann", "GET", path, node=node) == (200, content))


def operate(rig: Rig, alpha: Domain, work: Work) -> None:
    first, asked, _ = alpha.nodes

    def split() -> None:
        count = shards.count(asked)
        need(count, "the shards are not known")

        def is_split() -> bool:
            asked.admin("POST", f"/shards/{count - 1}/halve?shards={count}")
            return all(shards.count(node) == count + 1 for node in alpha.nodes)
        expect("the split ends", is_split)

    def seats(number: int) -> int | None:
        code, found = asked.admin("GET", "/nodes")
        if code != 200 or any(shard.get("move") for shard in found["shards"]):
            return None
        return sum(number in shard["nodes"] for shard in found["shards"])

    def grow() -> None:
        shards.add_node(rig, alpha, 3)
        expect("node 3 has a copy", lambda: seats(3))

    def drain() -> None:
        until("the drain begins", lambda: asked.admin("POST", "/nodes/0/drain")[0] in (200, 204))
        expect("node 0 has no copy", lambda: seats(0) == 0)
        alpha.nodes.remove(first)
        first.stop()

    work.fill([2], "/", 8 << 20, "an upload", work.upload)
    work.fill([0, 1, 2], "/", 8 << 20, "an upload", work.upload)
    work.fill([2], "/shards", 0, "a split", split)
    work.fill([0, 1, 2], "/shards/2", 0, "a split", split)
    work.fill([3], "/", 1 << 20, "a move", grow)
    work.fill([1, 2, 3], "/", 1 << 20, "a drain", drain)


def story(rig: Rig) -> str | None:
    file = rig.folder / "disks"
    file.write_bytes(bytes(4096))
    rig.also_stop.enter_context(preloading(compiled(rig, FILLING), DISKS=str(file)))
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    work = Work(alpha, mmap.mmap(os.open(file, os.O_RDWR), 0))
    try:
        with ThreadPoolExecutor(1) as pool:
            posting = pool.submit(work.keep_posting)
            try:
                operate(rig, alpha, work)
            finally:
                work.done.set()
            posting.result()
        for restarted in False, True:
            if restarted:
                alpha.stop(signal.SIGKILL)
                alpha.start()
            for node in alpha.nodes:
                work.compare(node)
    except Wrong as wrong:
        return str(wrong)
    print("Compared", sum(map(len, work.posts.values())), "posts and", len(work.files), "files")
    return None


main(story)
