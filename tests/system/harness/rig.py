"""Runs Lattice's own programs as separate processes, on loopback, in a temporary folder."""

import hashlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NoReturn, TypeVar

LATTICE = os.path.abspath(os.environ.get("LATTICE", "target/current/bin/lattice"))
CONTROL = "--control" in sys.argv
OPTIONS = "-Xms192m -Xmx768m -XX:ActiveProcessorCount=2 -XX:MaxRAM=4g -XX:TieredStopAtLevel=1"
LAST_RELEASE = "0.6.0"
NEWEST_FORMAT = "format 7"  # As an earlier release names it, when it refuses this one's data.
T = TypeVar("T")


class HarnessError(Exception):
    """The story could not be set up, so it shows nothing."""


def need(ok: object, what: str) -> None:
    if not ok:
        raise HarnessError(what)


def release(version: str) -> str:
    """The launcher of an earlier release."""
    script = Path(__file__).parent.parent / "release"
    return subprocess.check_output([script, version], text=True).strip()


def until(what: str, test: Callable[[], object]) -> None:
    need(within(60, test), f"gave up waiting until {what}")


def within(seconds: float, test: Callable[[], object], pause: float = 0.1) -> bool:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if test():
            return True
        time.sleep(pause)
    return False


def each(function: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(function, items))


def call(port: int, method: str, path: str, token: str = "", body: object = None,
         key: str = "") -> tuple[int, Any]:
    """Status 0 means no answer."""
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=12)
    headers = {"Content-Type": "application/json"} if body is not None else {}
    if token:
        headers["Authorization"] = "Bearer " + token
    if key:
        headers["Idempotency-Key"] = key
    try:
        sent = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        link.request(method, path, sent, headers)
        answer = link.getresponse()
        data = answer.read()
        is_json = data and "json" in answer.getheader("Content-Type", "")
        return answer.status, json.loads(data) if is_json else data
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        link.close()


def steadily(attempt: Callable[[], tuple[int, Any]]) -> tuple[int, Any]:
    """Repeats a call, for up to a minute, while it gets 503 or no answer, and says so."""
    began = time.monotonic()
    first = answer = attempt()
    while answer[0] in (0, 503) and time.monotonic() < began + 60:
        time.sleep(0.2)
        answer = attempt()
    if answer is not first:
        print(f"Repeated for {time.monotonic() - began:.1f} s after {first!s:.160}")
    return answer


def texts_in(answer: tuple[int, Any]) -> list[str] | int:
    code, body = answer
    return [message["text"] for message in body["messages"]] if code == 200 else code


def lattice(*words: object, check: bool = True, given: bytes = b"",
            launcher: str = LATTICE) -> tuple[int, str]:
    """A command that must succeed is repeated while it meets a node that does not serve."""
    for _ in range(20):
        done = subprocess.run([launcher, *map(str, words)], input=given, stdout=subprocess.PIPE,
                              stderr=subprocess.STDOUT, timeout=120)
        said = done.stdout.decode(errors="replace").strip()
        unserved = "is serving this command" in said or "this node is not serving" in said
        if not (check and done.returncode and unserved):
            break
        print(f"Repeated lattice {words[0]} after {said!r:.160}")
    need(not check or done.returncode == 0, f"lattice {words}: {said}")
    return done.returncode, said


class Server:
    def __init__(self, kind: str, config: Path) -> None:
        self.kind, self.config, self.launcher = kind, config, LATTICE
        self.child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.config.with_suffix(".log").open("ab") as log:
            self.child = subprocess.Popen(
                [self.launcher, self.kind, str(self.config)], stdin=subprocess.DEVNULL,
                stdout=log, stderr=log, env={**os.environ, "LATTICE_JAVA_OPTS": OPTIONS})

    def log(self) -> str:
        return self.config.with_suffix(".log").read_text(errors="replace")

    def running(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def send(self, what: signal.Signals) -> None:
        if self.child:
            self.child.send_signal(what)

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        if self.child and self.running():
            self.child.send_signal(how)
            try:
                self.child.wait(30)
            except subprocess.TimeoutExpired:
                self.child.kill()
                self.child.wait()


class Node(Server):
    def __init__(self, config: Path, port: int, data: Path, secret: str) -> None:
        super().__init__("node", config)
        self.port, self.data, self.secret = port, data, secret

    def cli(self, *words: object, check: bool = True, given: bytes = b"") -> tuple[int, str]:
        return lattice(*words, "--config", self.config, check=check, given=given,
                       launcher=self.launcher)

    def lose_power(self) -> None:
        """Kills it, and takes away what its machine's memory says for each of its folders."""
        self.stop(signal.SIGKILL)
        for folder in [self.data, *self.data.glob("shards/*")]:
            name = hashlib.sha256(bytes(folder.resolve())).hexdigest()
            Path(f"/dev/shm/lattice-{os.getuid()}", name).unlink(missing_ok=True)

    def ready(self) -> bool:
        return call(self.port, "GET", "/ready")[0] == 200

    def admin(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        return call(self.port, method, "/admin" + path, self.secret, body)

    def status(self) -> dict[str, Any]:
        code, body = self.admin("GET", "/status")
        return dict(body) if code == 200 else {}


class Domain:
    def __init__(self, folder: Path, name: str, count: int, port: int, relay: int) -> None:
        self.name, self.folder, self.keys = name, folder, folder / "keys"
        self.tokens: dict[str, str] = {}
        self.nodes: list[Node] = []
        self.founded = False
        folder.mkdir()
        secret = os.urandom(16).hex()
        (folder / "admin.secret").write_text(secret)
        listed = "".join(f'[[nodes]]\nurl = "http://127.0.0.1:{port + i}"\n'
                         f'address = "127.0.0.1:{port + 3 + i}"\n' for i in range(count))
        for i in range(count):
            config = folder / f"node{i}.toml"
            config.write_text(f'domain = "{name}"\nnode = {i}\ndata = "data{i}"\n'
                              f'relay = "127.0.0.1:{relay}"\ntls = false\n{listed}')
            self.nodes.append(Node(config, port + i, folder / f"data{i}", secret))

    def tool(self, *words: object, check: bool = True) -> tuple[int, str]:
        return lattice(*words, "--keys", self.keys, check=check, launcher=self.nodes[0].launcher)

    def trust(self, other: "Domain") -> None:
        self.tool("trust", "add", other.name, other.keys / "root.pem")

    def start(self) -> None:
        each(Node.start, self.nodes)
        if not self.founded:
            self.found()
        need(within(90, self.serves), f"{self.name} does not serve")

    def found(self) -> None:
        """Releases before 0.5.0 lack the call, and begin without it."""
        need(within(90, lambda: self.nodes[0].admin("POST", "/found")[0] not in (0, 503)),
             f"{self.name} was not founded")
        self.founded = True

    def serves(self) -> bool:
        return all(node.ready() for node in self.nodes)

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        each(lambda node: node.stop(how), self.nodes)

    def leader(self) -> Node:
        for _ in range(600):
            for node in self.nodes:
                if node.status().get("leading"):
                    return node
            time.sleep(0.1)
        raise HarnessError(f"{self.name} has no leader")

    def lead_by(self, *wanted: Node) -> None:
        """Has any other leader step down, until one of those leads and all serve."""
        def leads() -> bool:
            if (leader := self.leader()) not in wanted:
                leader.admin("POST", "/step-down")
            return leader in wanted and self.serves()
        until("the wanted node leads", leads)

    def serving(self) -> Node:
        for _ in range(600):
            for node in self.nodes:
                if node.ready():
                    return node
            time.sleep(0.1)
        raise HarnessError(f"no node of {self.name} serves")

    def add(self, name: str) -> None:
        token = self.tokens.setdefault(name, f"{name}.{os.urandom(12).hex()}")
        listed = [{"name": name, "token": token}]
        # Stories invite more strangers than people may. Earlier releases take only the second.
        paths = "/accounts?exempt=1", "/accounts"

        def post() -> bool:
            statuses = (self.serving().admin("POST", path, listed)[0] for path in paths)
            return next((status for status in statuses if status != 400), 400) == 204

        need(within(30, post), f"{name} was not added")

    def api(self, user: str, method: str, path: str, body: object = None, key: str = "",
            node: Node | None = None) -> tuple[int, Any]:
        port = (node or self.serving()).port
        return call(port, method, "/v1" + path, self.tokens[user], body, key)

    def ask(self, user: str, method: str, path: str, body: object = None, key: str = "",
            node: Node | None = None) -> tuple[int, Any]:
        """As `api`, but waits for a final answer."""
        return steadily(lambda: self.api(user, method, path, body, key, node))

    def save(self, user: str, method: str, path: str, body: object = None,
             node: Node | None = None) -> Any:
        """Repeats a write under one key until it is saved."""
        key, end = os.urandom(8).hex(), time.monotonic() + 60
        while True:
            code, answer = self.api(user, method, path, body, key, node)
            if code in (200, 201, 204):
                return answer
            need(code in (0, 202, 404, 503) and time.monotonic() < end, f"{path}: {code} {answer}")
            time.sleep(0.2)

    def create(self, user: str, name: str, *editors: str) -> str:
        people = [{"address": address, "role": "editor"} for address in editors]
        self.save(user, "POST", "/conversations",
                  {"name": name, "text": "first", "participants": people})
        return f"{self.name}/{name}"

    def post(self, user: str, conversation: str, text: str, node: Node | None = None) -> Any:
        return self.save(user, "POST", f"/conversations/{conversation}/messages",
                         {"text": text}, node)

    def texts(self, user: str, conversation: str, node: Node | None = None) -> list[str] | int:
        """The messages, or else the status of the answer."""
        return texts_in(self.api(user, "GET", f"/conversations/{conversation}", node=node))

    def read(self, user: str, conversation: str, node: Node | None = None) -> list[str] | int:
        """As `texts`, but waits for a final answer."""
        return texts_in(self.ask(user, "GET", f"/conversations/{conversation}", node=node))


class Rig:
    def __init__(self) -> None:
        self.base = int(os.environ.get("BASE_PORT", "13000"))
        self.folder = Path(tempfile.mkdtemp(prefix="lattice-"))
        self.domains: list[Domain] = []
        self.also_stop = ExitStack()
        (self.folder / "relay.toml").write_text(f'shards = ["127.0.0.1:{self.base}"]\n'
                                                "faults.allow = true\n")
        self.relay = Server("relay", self.folder / "relay.toml")

    def domain(self, name: str, count: int, launcher: str = LATTICE) -> Domain:
        port = self.base + 1 + 6 * len(self.domains)
        domain = Domain(self.folder / name, name, count, port, self.base)
        self.domains.append(domain)
        for node in domain.nodes:
            node.launcher = launcher
        domain.tool("keys", "init", name)
        return domain

    def federate(self) -> None:
        """Everyone trusts everyone, and starts."""
        def join(domain: Domain) -> None:
            for other in self.domains:
                if other is not domain:
                    domain.trust(other)
            domain.start()
        self.relay.start()
        each(join, self.domains)

    def close(self, keep: bool) -> None:
        self.also_stop.close()
        for server in [self.relay, *(node for domain in self.domains for node in domain.nodes)]:
            server.stop(signal.SIGKILL)
        if keep or os.environ.get("KEEP"):
            print("kept", self.folder)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


def main(story: Callable[[Rig], str | None]) -> NoReturn:
    """The story returns what is wrong, if anything is."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    rig, code = Rig(), 2
    try:
        wrong = story(rig)
        code, line = (1, f"BUG: {wrong}") if wrong else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"HARNESS FAILED: {error}"
    finally:
        rig.close(keep=code != 0)
    print(line, flush=True)
    sys.exit(code)
