"""A domain is upgraded from the last release, goes back, and is upgraded for good, under load.

Its peer and the relay stay on the last release. Typists and the clients of `checker.churn` are
recorded throughout, and the independent checker must pass both records. The output has the
typists' longest wait in each step. With CHURN=0 they type alone, which suits a measurement.
FROM=0.4.0 begins with that release instead.

Tags: quick, long
"""

import asyncio
import multiprocessing
import os
import signal
import time
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

from checker.check import check_recording
from checker.churn.domain import Domain as Reached
from checker.churn.recorder import record_churn, record_typing
from checker.churn.timeline import Timeline
from rig import LAST_RELEASE, LATTICE, NEWEST_FORMAT, Domain, Node, Rig, main, need, release, until
from upgrades import finish, install, old_federation, refusal, start

OLD = release(os.environ.get("FROM", LAST_RELEASE))
Recorder = Callable[[list[Reached], Path, Timeline, int], Coroutine[Any, Any, None]]
RECORDERS: dict[str, Recorder] = {"typists": record_typing}
if os.environ.get("CHURN") != "0":
    RECORDERS["churn"] = record_churn
LEAST_STEP_SECONDS = 2


def rebuild(node: Node) -> None:
    node.stop()
    node.cli("replace-node")
    start(node, node.launcher)


def cannot_finish(asker: Node, culprit: Node) -> None:
    code, said = finish(asker, check=False)
    need(code and f"node {culprit.config.stem[-1]}" in said, f"finish-upgrade says: {said}")
    need(asker.status()["upgrading"], "a refused finish-upgrade took effect")


def steps(alpha: Domain) -> Iterator[str]:
    """Names each step before it takes it."""
    def by_role() -> list[Node]:
        leader = alpha.leader()
        return [leader, *(node for node in alpha.nodes if node is not leader)]

    a, b, c = by_role()
    yield "a follower is upgraded"
    install(b, LATTICE)
    yield "it is rebuilt from old siblings"
    rebuild(b)
    yield "the other follower is upgraded"
    install(c, LATTICE)
    cannot_finish(b, a)
    yield "the old leader restarts, and a new one leads"
    install(a, OLD)
    yield "it is rebuilt from new siblings"
    rebuild(a)
    yield "the last node is upgraded"
    install(a, LATTICE)

    a, b, c = by_role()
    yield "a follower goes back"
    b.stop()
    cannot_finish(a, b)
    start(b, OLD)
    yield "the other is killed, and goes back"
    install(c, OLD, signal.SIGKILL)
    yield "the new leader goes back"
    install(a, OLD)

    for count, node in enumerate(by_role(), 1):
        yield f"node {count} of 3 is upgraded again"
        install(node, LATTICE)
    yield "the upgrade is finished"
    finish(a)
    until("no node is upgrading", lambda: not any(it.status()["upgrading"] for it in alpha.nodes))
    yield "a node tries to go back"
    node = by_role()[1]
    node.stop()
    said = refusal(node, OLD)
    need(NEWEST_FORMAT in said, f"the last release says: {said}")
    start(node, LATTICE)


def story(rig: Rig) -> str | None:
    alpha, beta = old_federation(rig, OLD)
    domains = [Reached(domain.nodes[0].config) for domain in (alpha, beta)]
    timeline = Timeline("nothing happens yet")

    def record(name: str) -> None:
        asyncio.run(RECORDERS[name](domains, rig.folder / name, timeline, 1))

    # Each has a process, so that the churn does not add to the typists' waits.
    clients = [multiprocessing.get_context("fork").Process(target=record, args=[name])
               for name in RECORDERS]
    for process in clients:
        process.start()
        rig.also_stop.callback(process.kill)
    until("the clients have their accounts",
          lambda: all((rig.folder / name).exists() for name in RECORDERS))
    time.sleep(LEAST_STEP_SECONDS)
    led_a_mixture = set()
    for step in steps(alpha):
        time.sleep(LEAST_STEP_SECONDS)
        if len({node.launcher for node in alpha.nodes}) > 1:
            led_a_mixture.add(alpha.leader().launcher)
        print(step)
        timeline.begin(step)
    time.sleep(LEAST_STEP_SECONDS)
    timeline.end()
    need(len(led_a_mixture) == 2, "one release never led the other")

    wrong = []
    for name, process in zip(RECORDERS, clients):
        process.join(180)
        need(process.exitcode == 0, f"the {name} did not end well")
        timeline.write(rig.folder / name)
        findings = check_recording(rig.folder / name, 2, {})
        need(len(findings.longest_waits_s) > 1, f"the {name} did not edit during the steps")
        if name == "churn":
            findings.longest_waits_s.clear()  # Its writers stay away for seconds on purpose.
        print(f"The {name}: {findings.report()}")
        wrong += [f"the {name} saw {promise} broken" for promise in findings.broken]
    # Nodes compare their histories, and one that differs would repair itself in silence.
    for node in alpha.nodes + beta.nodes:
        wrong += [line for line in node.log().splitlines() if "holds another history of" in line]
    return "; ".join(wrong) or None


main(story)
