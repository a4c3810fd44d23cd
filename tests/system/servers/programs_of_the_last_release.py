"""An example of the last release, or one of its client packages, fails against this one.

They run while the domains are whole, while they split, and afterwards through an added node. The
Java program asks a question and waits, and the TypeScript one answers it. FROM=0.3.0 takes that
release's instead.

Tags: long
"""

import os
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from access import set_password
from rig import LAST_RELEASE, Domain, Rig, each, main, release, until
from shards import add_node

CHECKOUT = Path(release(os.environ.get("FROM", LAST_RELEASE))).parents[3]


def story(rig: Rig) -> str | None:
    def run(*words: object, **environment: str) -> "subprocess.Popen[str]":
        child = subprocess.Popen(list(map(str, words)), cwd=rig.folder, text=True,
                                 env=os.environ | environment, stdout=subprocess.PIPE)
        rig.also_stop.callback(child.kill)
        return child

    def output(child: "subprocess.Popen[str]") -> str:
        said = child.communicate(timeout=400)[0].strip()
        return f"status {child.returncode}" if child.returncode else said

    shutil.copytree(CHECKOUT / "examples", rig.folder, dirs_exist_ok=True)
    maven = ["bash", "-c", '. "$0"/tools.sh; . "$0"/build.sh; need_jdk; maven "$@"',
             f"{CHECKOUT}/scripts", "-q", "-f", "java-client", "-Dmaven.repo.local=fetched"]
    for command in ([f"{CHECKOUT}/lattice", "clients", "clients"], [*maven, "compile"],
                    "npm --prefix node-client install --no-audit --no-fund".split(),
                    "npm --prefix node-client run build".split()):
        subprocess.run(command, cwd=rig.folder, check=True)

    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 3)
    rig.federate()

    def fault(name: str, meanwhile: Callable[[], object] = lambda: None) -> str | None:
        for domain in rig.domains:
            domain.add(name)
            set_password(domain, name, "a long password", "--keep-tokens")
        ours, theirs = (f"http://127.0.0.1:{domain.nodes[-1].port}" for domain in rig.domains)
        given = {"LATTICE_URL": ours, "LATTICE_TOKEN": alpha.tokens[name],
                 "LATTICE_PASSWORD": "a long password"}
        guest = f"{name}@beta.test"

        def inbox() -> list[str]:
            return [one["id"] for one in beta.save(name, "GET", "/conversations")["conversations"]]

        bot = run("./alert-bot.py", "disk", "Disk is full", guest, **given)
        until("the bot has posted", inbox)
        alert = inbox()[0]
        ask = run(*maven, "exec:java", f"-Dexec.args={ours} {name} {guest} Up?", **given)
        until("the Java program has asked", lambda: len(inbox()) == 2)
        meanwhile()
        said = [output(run("node", "node-client/dist/answer.js", theirs, name, "Yes.", **given)),
                output(ask)]
        beta.post(name, alert, "ack")
        said += [output(bot), output(run("./tour.sh", guest, **given))]
        wanted = ["Up?", "Yes.", f"acknowledged by {guest}", "Found: Checkout is down"]
        right = all(part in text for part, text in zip(wanted, said)) and "resolved" in said[-1]
        return None if right else f"in the round `{name}`, the programs say {said}"

    def split(domain: Domain) -> None:
        domain.nodes[0].cli("split", "--hosted", 2, "--followed", 2, "--yes")

    if found := fault("whole") or fault("splitting", lambda: each(split, rig.domains)):
        return found
    for domain in rig.domains:
        add_node(rig, domain, 3)
        until("the added node serves", domain.serves)
    return fault("grown")


main(story)
