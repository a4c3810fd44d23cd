"""A promise breaks while a domain outgrows its shard, splits by itself, and loses a node in that.

Files make it large, so this needs about 10 GB of disk.

Tags: by name
"""

import signal
import time
from collections.abc import Iterator
from hashlib import sha256
from random import Random

import links
import rig as harness
import shards
from checker.churn.recorder import record_churn, record_typing
from clerks import Clerks, File
from records import SEED, Record, await_all
from rig import LAST_RELEASE, Domain, Rig, main, need, release, within

FILES, FILE_BYTES = 36, 32 << 20
# Only the optimising compiler hashes a gigabyte quickly.
harness.OPTIONS = harness.OPTIONS.replace("-XX:TieredStopAtLevel=1", "")


def steps(alpha: Domain, clerks: Clerks) -> Iterator[str]:
    random = Random(SEED)
    victim, struck = random.choice(alpha.nodes), []

    def strike() -> None:
        while shards.count(victim) == 1 or not victim.admin("GET", "/shards")[0] == 200:
            time.sleep(0.02)
        victim.stop(signal.SIGKILL)
        victim.start()
        struck.append(victim)

    links.start(strike)
    yield "files fill the shard, and a node is killed as it splits"
    for n in range(FILES):
        path = f"/v1/conversations/{alpha.create('clerk', f'large{n}')}"
        data, token = random.randbytes(FILE_BYTES), alpha.tokens["clerk"]
        answer = clerks.ask(alpha.nodes, token, "POST", f"{path}/files?name=a", data)
        need(answer[0] < 300, f"an upload is answered with {answer}")
        clerks.files.append(File(path, sha256(data).hexdigest(), [alpha]))
    yield "it goes on splitting"
    need(within(180, lambda: struck and shards.count(alpha.serving()) >= 3), "it stays too large")
    await_all(alpha)
    print(alpha.nodes[0].cli("status", check=False)[1])


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.domain("beta.test", 1, release(LAST_RELEASE))
    rig.domain("gamma.test", 1)
    for node in alpha.nodes:
        node.config.write_text("largest_shard_mib = 1024\n" + node.config.read_text())
    links.federate(rig)
    record = Record(rig)
    record.start("typists", record_typing)
    record.start("churn", record_churn)
    clerks = Clerks(record, 2)
    record.take(steps(alpha, clerks))
    clerks.finish()
    return record.verdict()


main(story)
