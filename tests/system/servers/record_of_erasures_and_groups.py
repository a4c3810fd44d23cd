"""A promise breaks while people erase and groups change, a domain splits, and its nodes fail.

Beta runs the last release, and the relay loses frames. In the end no other domain's disk may have
an erased text.

Tags: by name
"""

import shutil
import signal
import time
from collections.abc import Iterator
from random import Random

import links
import shards
from checker.churn.recorder import record_churn, record_typing
from clerks import Clerks
from erasers import KEPT, SECRET, ChangingGroups, ErasingConversations, ErasingMessages
from records import SEED, Record, await_all, restart, roll_back, snapshot
from rig import LAST_RELEASE, Domain, Node, Rig, each, lattice, main, need, release, within


def steps(rig: Rig, alpha: Domain, gamma: Domain) -> Iterator[str]:
    random = Random(SEED)
    yield "the leader is killed"
    (early := alpha.leader()).stop(signal.SIGKILL)
    time.sleep(5)
    disk = snapshot(early)
    restart(alpha, early)
    yield "the domain is split"
    alpha.serving().cli("split", "--hosted", 2, "--followed", 2, "--yes")
    await_all(alpha)
    for _ in range(2):
        yield "a node is killed"
        (node := random.choice(alpha.nodes)).stop(signal.SIGKILL)
        time.sleep(8)
        restart(alpha, node)
        yield "the root's leader is paused for 11 s"
        (node := alpha.leader()).send(signal.SIGSTOP)
        time.sleep(11)
        node.send(signal.SIGCONT)
        await_all(alpha)
        yield "a node is cut off for 11 s"
        need((node := random.choice(alpha.nodes)).admin("POST", "/cut")[0] == 204, "not cut off")
        time.sleep(11)
        node.admin("POST", "/heal")
        await_all(alpha)
        yield "the peer is killed"
        restart(gamma, gamma.nodes[0], how=signal.SIGKILL)
    yield "a node returns with a disk from before the split"
    roll_back(early, disk)
    restart(alpha, early)
    yield "a node loses its disk"
    (node := random.choice(alpha.nodes)).lose_power()
    shutil.rmtree(node.data)
    restart(alpha, node)
    yield "all nodes and the relay lose power"
    each(Node.lose_power, alpha.nodes)
    rig.relay.stop(signal.SIGKILL)
    rig.relay.start()
    alpha.start()
    yield "all is well"
    time.sleep(10)


def unfinished(domain: Domain) -> list[object]:
    """Hastens the scrub, which otherwise rests for minutes."""
    node = domain.serving()
    node.cli("scrub", check=False)
    found: list[object] = []
    for path in "/erasures", "/erasures/messages":
        status, page = node.admin("GET", f"{path}?limit=1000")
        need(status == 200 and page, f"{path} answers {status} {page}")
        found += [it for it in page if it["domains"] != {
            name: "unsupported" if name == "beta.test" else "erased" for name in it["domains"]}]
    return found


def holds(domain: Domain, text: str) -> str:
    (file := domain.folder / "sought").write_text(text)
    code, said = lattice("find-text", "--text-file", file, *(it.data for it in domain.nodes),
                         check=False)
    return said if code else ""


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.domain("beta.test", 1, release(LAST_RELEASE))
    gamma = rig.domain("gamma.test", 1)
    shards.allow_splits(alpha)
    rig.federate()
    links.impair(rig, [20] * 3, loss=0.02)
    record = Record(rig)
    record.start("typists", record_typing)
    record.start("churn", record_churn)
    clerks = Clerks(record, 8, [ErasingMessages, ErasingConversations, ChangingGroups])
    record.take(steps(rig, alpha, gamma))
    clerks.finish()
    if not within(180, lambda: not unfinished(alpha) + unfinished(gamma)):
        record.wrong.append(f"unfinished: {unfinished(alpha) + unfinished(gamma)!s:.2000}")
    record.verdict()
    for domain in alpha, gamma:
        need("found" in holds(domain, KEPT), "the search misses what was kept")
        if found := holds(domain, SECRET):
            record.wrong.append(f"{domain.name} still has erased text: {found:.2000}")
        record.wrong += [f"{it.config} logs it" for it in domain.nodes if SECRET in it.log()]
    return "; ".join(record.wrong) or None


main(story)
