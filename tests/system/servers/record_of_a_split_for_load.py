"""A promise breaks while a flood of edits makes a domain split by itself, and a node is killed.

The flood is too large to record. Each of its deltas must be saved at the version of its number.

Tags: by name
"""

import multiprocessing
import signal
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from random import Random

import links
import rig as harness
import shards
from checker.churn.recorder import record_typing
from checker.wire import Json
from clerks import Clerks
from records import SEED, Record, metric, restart
from rig import LAST_RELEASE, Domain, Rig, main, need, release, within
from sockets import Socket, Writer

FLOODERS, IN_FLIGHT = 32, 8
LENGTH = 800  # Each delta formats this much, so that it costs a node more than its writer.
# Three nodes of two cores never split for load.
harness.OPTIONS = harness.OPTIONS.replace("ProcessorCount=2", "ProcessorCount=4")


class Flooder:
    def __init__(self, alpha: Domain, number: int) -> None:
        """Each has an account, since one account alone cannot keep a thread so busy."""
        self.name = f"flood{number}"
        address = f"{self.name}@alpha.test"
        alpha.add(self.name)
        self.socket = Socket(alpha.nodes[0], alpha.tokens[self.name])
        self.writer = Writer(address, f"alpha.test/{self.name}")
        self.unsaved: dict[int, Json] = {}
        self.count = 0
        self.random = Random(SEED + number)
        self.make({"set_participant": {"address": address, "role": "OWNER"}},
                  {"add_message": {"id": 1}},
                  {"edit": {"message": 1, "steps": [{"insert": {"text": "x" * LENGTH}}]}})
        self.socket.send(*self.unsaved.values())

    def make(self, *ops: Json) -> None:
        self.count += 1
        self.unsaved[self.count] = self.writer.submit(*ops)

    def send_more(self) -> None:
        for _ in range(IN_FLIGHT):
            style = [{"key": "bold", "value": self.random.choice(("", "1"))}]
            self.make({"edit": {"message": 1, "steps": [
                {"format": {"count": LENGTH, "attributes": style}},
                {"keep": self.random.randrange(self.count), "insert": {"text": "k"}}]}})
        self.socket.send(*self.unsaved.values())

    def await_answers(self) -> None:
        while self.unsaved:
            self.socket.expect("saved", 0.01)
            for saved in self.socket.all("saved"):
                need(saved["version"] == saved["number"], f"a flooder is told {saved}")
                self.unsaved.pop(saved["number"], None)
                if saved["number"] == self.count:
                    self.writer.head |= {"base_version": self.count, "base_hash": saved["hash"]}
            need(not self.socket.all("refused"), "a flooder is refused")
            if deferred := self.socket.all("deferred"):
                time.sleep(deferred[0].get("retry_ms", 0) / 1000)
                self.socket.send(*self.unsaved.values())
            self.socket.heard.clear()


def flood(alpha: Domain, enough: Event) -> None:
    flooders = [Flooder(alpha, number) for number in range(FLOODERS)]
    while not enough.is_set():
        for flooder in flooders:
            flooder.await_answers()
            flooder.send_more()
    for flooder in flooders:
        flooder.await_answers()
        path = f"/conversations/{flooder.writer.conversation}"
        kept = alpha.save(flooder.name, "GET", path)["version"]
        need(kept == flooder.count, f"{kept} of {flooder.count} deltas are kept")
    print("The flood had", sum(it.count for it in flooders), "deltas", flush=True)


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.domain("beta.test", 1, release(LAST_RELEASE))
    rig.domain("gamma.test", 1)
    links.federate(rig)
    record, enough = Record(rig), multiprocessing.Event()
    record.start("typists", record_typing)
    flooding = multiprocessing.get_context("fork").Process(target=flood, args=[alpha, enough])
    flooding.start()
    rig.also_stop.callback(flooding.kill)
    clerks = Clerks(record, 2)

    def steps() -> Iterator[str]:
        yield "the flood makes the domain split"
        has_split = within(150, lambda: shards.count(alpha.nodes[0]) > 1)
        print("  seconds busy:", [metric(it, "loop_busy_seconds_total") for it in alpha.nodes])
        need(has_split, "the domain has not split")
        yield "a node is killed"
        restart(alpha, alpha.nodes[1], how=signal.SIGKILL)
    record.take(steps())
    enough.set()
    flooding.join(120)
    if flooding.exitcode != 0:
        record.wrong.append("the flood did not end well")
    clerks.finish()
    return record.verdict()


main(story)
