"""Steps that the cases about an account that a restore lost share."""

import signal
import subprocess

import rig

ANN, BOB, NEW = "ann@alpha.test", "bob@beta.test", "new@alpha.test"


def command(node: rig.Process, *words: str) -> None:
    arguments = [rig.LATTICE, *words, "--config", node.arguments[1]]
    subprocess.run(arguments, check=True, capture_output=True, timeout=120)


def restore(fed: rig.Federation, stop: int = signal.SIGTERM) -> None:
    nodes = fed.nodes["alpha.test"]
    for node in nodes:
        node.send(stop)
    for node in nodes:
        node.kill(stop)
        command(node, "restore", str(fed.folder / "backup"), "--keep-tokens")
    for node in nodes:
        node.start()
    fed.await_serving("alpha.test")


def lose_account(fed: rig.Federation, names: list[str]) -> list[str]:
    """NEW owns these conversations with ANN. A restore loses its account, which is added again."""
    command(fed.nodes["alpha.test"][0], "backup", str(fed.folder / "backup"))
    fed.tokens[NEW] = "new." + "a" * 24
    account = [{"name": "new", "token": fed.tokens[NEW]}]
    fed.admin("alpha.test", "POST", "accounts", account)
    conversations = [fed.create(ANN, name, BOB, "cat@alpha.test") for name in names]
    for conversation in conversations:
        fed.must(ANN, "PUT", f"{rig.C}{conversation}/participants/{NEW}", {"role": "owner"})
        fed.must(BOB, "POST", f"{rig.C}{conversation}/messages", {"text": "before"})
    restore(fed)
    for conversation in conversations:
        fed.must(ANN, "POST", f"{rig.C}{conversation}/messages", {"text": "after"})
    fed.admin("alpha.test", "POST", "accounts", account)
    return conversations
