"""One read of a node's disk hangs while others succeed, and the node never steps aside.

The store is larger than the heap, so other threads read ahead. One place in one table then hangs
for whoever reads it. Bob posts in that conversation, and opens another old one every 4 s.
With --control he opens none. The node is the leader.

Tags: long
"""

import mmap
import os
import struct
import threading
import time

import rig as harness
from preloaded import compiled, preloading
from rig import CONTROL, Domain, Rig, each, main, need, within

HANGING = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
/* The next place that process `pid` reads ahead becomes bad. */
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
    if (!bad->inode && !strcmp(thread, "reader")) bad->at = at, bad->inode = about.st_ino;
    while (bad->pid && bad->inode == about.st_ino && at <= bad->at && bad->at < at + n)
      usleep(50000);
  }
  return syscall(SYS_pread64, f, b, n, at);
}
ssize_t pread(int f, void *b, size_t n, off_t at) { return pread64(f, b, n, at); }
"""
harness.OPTIONS = harness.OPTIONS.replace("-Xmx768m", "-Xmx256m").replace(
    "-XX:TieredStopAtLevel=1", "")
SECONDS = 70


def play(alpha: Domain, bad: mmap.mmap, role: str) -> str:
    old = [f"alpha.test/{role}{n}" for n in range(25)]
    cold, warm, key = "", "alpha.test/warm", os.urandom(8).hex()
    bad[:] = bytes(24)
    alpha.stop()
    alpha.start()
    alpha.post("ann", warm, "before")
    leader = alpha.leader()
    victim = next(node for node in alpha.nodes if (node is leader) == (role == "leader"))
    asked = next(node for node in alpha.nodes if node is not victim)
    need(isinstance(alpha.read("ann", warm, victim), list), "it does not serve")
    struct.pack_into("l", bad, 0, victim.child.pid if victim.child else 0)

    def post() -> int:
        return alpha.api("bob", "POST", f"/conversations/{cold}/messages", {"text": "late"},
                         key, asked)[0]

    def browse() -> None:
        for pad in old:
            threading.Thread(target=alpha.texts, args=("bob", pad, victim), daemon=True).start()
            time.sleep(4)

    while not struct.unpack_from("l", bad, 8)[0]:  # Some are in the store's cache.
        need(len(old) > 18, "no read was caught")
        cold = old.pop()
        threading.Thread(target=post, daemon=True).start()
        within(5, lambda: struct.unpack_from("l", bad, 8)[0])
    if not CONTROL:
        threading.Thread(target=browse, daemon=True).start()
    began = time.monotonic()
    while time.monotonic() < began + SECONDS:
        posted, ready = post(), victim.ready()
        shown = alpha.texts("ann", warm, victim) if ready else None
        print(f"{role}, {time.monotonic() - began:.0f} s: post {posted}, ready {ready}, {shown}")
        if posted == 201 and (not ready or isinstance(shown, list)):
            return ""
        time.sleep(2)
    print(asked.cli("status", check=False)[1])
    print(asked.cli("may-stop", check=False))
    return f"at the {role}, the post still gets {posted}, and a read at that node {shown}. "


def story(rig: Rig) -> str | None:
    file = rig.folder / "bad"
    file.write_bytes(bytes(24))
    bad = mmap.mmap(os.open(file, os.O_RDWR), 0)
    rig.also_stop.enter_context(preloading(compiled(rig, HANGING), BAD=str(file)))
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    alpha.add("ann")
    alpha.add("bob")
    roles = ["leader"]
    pads = {name: "bob" for role in roles for name in (f"{role}{n}" for n in range(25))}
    pads["warm"] = "ann"
    each(lambda name: alpha.post(pads[name], alpha.create(pads[name], name),
                                 "first" if name == "warm" else os.urandom(9000).hex()), pads)
    files = f"/conversations/{alpha.create('ann', 'files')}/files?name=a"
    each(lambda _: need(alpha.ask("ann", "POST", files, os.urandom(4 << 20))[0] == 201,
                        "an upload failed"), range(76))
    # Until the index is on disk, each start reads every conversation.
    time.sleep(90)
    return "".join(play(alpha, bad, role) for role in roles) or None


main(story)
