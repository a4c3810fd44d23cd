"""Runs a federation as separate processes, and talks to it as users and operators do."""

import base64
import hashlib
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

LATTICE = os.path.abspath("target/current/bin/lattice")
BASE_PORT = int(os.environ.get("BASE_PORT", "12500"))
JAVA = "-Xms128m -Xmx768m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
USERS = ("ann", "bob", "cat")
C = "/v1/conversations/"


class SetupError(Exception):
    """The harness could not bring about what the case needs."""


def until(what: str, check: Callable[[], object], seconds: float = 60) -> None:
    if not within(seconds, check):
        raise SetupError("gave up waiting until " + what)


def within(seconds: float, check: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not check():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def varint(number: int) -> bytes:
    out = bytearray()
    while number > 0x7F:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes(out) + bytes([number])


def field(number: int, value: int | str | bytes) -> bytes:
    """One Protobuf field. An empty value is left out."""
    if not value:
        return b""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    data = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(data)) + data


def fields(data: bytes) -> list[tuple[int, Any]]:
    found: list[tuple[int, Any]] = []
    at = 0

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            value |= (data[at] & 0x7F) << shift
            at, shift = at + 1, shift + 7
            if data[at - 1] < 0x80:
                return value

    while at < len(data):
        tag, value = number(), number()
        if tag & 7 == 2:
            found.append((tag >> 3, data[at : at + value]))
            at += value
        else:
            found.append((tag >> 3, value))
    return found


class Writer:
    """Makes one writer's deltas, each of which posts a message."""

    def __init__(self, author: str, conversation: str) -> None:
        self.author, self.conversation = author, conversation
        self.id = 1 + int.from_bytes(os.urandom(6))
        self.number, self.previous = 0, b""

    def post(self, text: str) -> bytes:
        """Returns a `Submit`, as a `ClientMessage`."""
        self.number += 1
        message = 1 + int.from_bytes(os.urandom(6))
        base = hashlib.sha256(b"lattice-conversation-1:" + self.conversation.encode()).digest()
        delta = field(1, self.author) + field(2, self.id) + field(3, self.number)
        delta += field(5, base) + field(6, self.previous) + field(7, field(2, field(1, message)))
        delta += field(7, field(1, field(1, message) + field(2, field(2, field(1, text)))))
        self.previous = hashlib.sha256(delta).digest()[:16]
        return field(4, field(1, self.conversation) + field(2, delta))


class Socket:
    """Just enough of a WebSocket and of the client protocol."""

    KINDS = (
        "welcome snapshot resumed update held saved refused deferred closed status cursors "
        "inbox_changed goodbye leap"
    ).split()

    def __init__(self, port: int, token: str) -> None:
        self.link = socket.create_connection(("127.0.0.1", port), 20)
        self.unread = b""
        self.heard: list[tuple[str, dict[int, Any]]] = []
        key = base64.b64encode(os.urandom(16)).decode()
        self.link.sendall(
            f"GET /v1/socket HTTP/1.1\r\nHost: 127.0.0.1:{port}\r\nConnection: Upgrade\r\n"
            f"Upgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            f"Sec-WebSocket-Key: {key}\r\n\r\n".encode()
        )
        while b"\r\n\r\n" not in self.unread:
            self.fill()
        self.unread = self.unread.split(b"\r\n\r\n", 1)[1]
        self.send(field(1, field(1, 1) + field(2, token)))
        if self.expect("welcome", 20) is None:
            raise SetupError("no Welcome")

    def fill(self) -> None:
        data = self.link.recv(1 << 16)
        if not data:
            raise SetupError(f"the node hung up, after {self.heard[-3:]}")
        self.unread += data

    def send(self, *messages: bytes) -> None:
        data = b"".join(field(1, message) for message in messages)
        size = len(data)
        if size < 126:
            head = bytes([0x80 | size])
        else:
            head = b"\xfe" + size.to_bytes(2) if size < 65536 else b"\xff" + size.to_bytes(8)
        self.link.settimeout(60)
        self.link.sendall(b"\x82" + head + bytes(4) + data)

    def parse(self) -> bool:
        if len(self.unread) < 2:
            return False
        size = self.unread[1]
        start = {126: 4, 127: 10}.get(size, 2)
        size = size if start == 2 else int.from_bytes(self.unread[2:start])
        if len(self.unread) < start + size:
            return False
        if self.unread[0] == 0x82:
            for number, message in fields(self.unread[start : start + size]):
                for kind, body in fields(message) if number == 1 else []:
                    self.heard.append((self.KINDS[kind - 1], dict(fields(body))))
        self.unread = self.unread[start + size :]
        return True

    def expect(self, kind: str, seconds: float, count: int = 1) -> dict[int, Any] | None:
        """The fields of the `count`th message of this kind, or None if it does not come."""
        deadline = time.monotonic() + seconds
        while True:
            while self.parse():
                pass
            found = [body for name, body in self.heard if name == kind]
            if len(found) >= count:
                return found[count - 1]
            self.link.settimeout(max(0.01, deadline - time.monotonic()))
            try:
                self.fill()
            except TimeoutError:
                return None


class Process:
    def __init__(self, arguments: list[str], log: Path, port: int = 0) -> None:
        self.arguments, self.log, self.port = arguments, log, port
        self.child: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with open(self.log, "ab") as log:
            self.child = subprocess.Popen(
                [LATTICE, *self.arguments],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"LATTICE_JAVA_OPTS": JAVA},
            )

    def is_running(self) -> bool:
        return self.child is not None and self.child.poll() is None

    def send(self, number: int) -> None:
        if self.child:
            self.child.send_signal(number)

    def kill(self, number: int = signal.SIGKILL) -> None:
        if self.child:
            self.child.send_signal(number)
            self.child.wait(60)
            self.child = None


def request(
    port: int, method: str, path: str, token: str = "", body: object = None, key: str = ""
) -> tuple[int, Any]:
    """Status 0 means no answer."""
    headers = {"Authorization": "Bearer " + token} if token else {}
    if key:
        headers["Idempotency-Key"] = key
    if body is not None:
        headers["Content-Type"] = "application/json"
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    try:
        link.request(method, path, None if body is None else json.dumps(body), headers)
        answer = link.getresponse()
        data = answer.read()
        is_json = data and "json" in answer.getheader("Content-Type", "")
        return answer.status, json.loads(data) if is_json else data
    except (OSError, http.client.HTTPException):
        return 0, None
    finally:
        link.close()


class Federation:
    """`lattice up` writes keys and configuration. Then each node runs as a child of this one."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.root = folder, folder / "federation"
        self.processes: list[Process] = []
        self.nodes: dict[str, list[Process]] = {}
        self.tokens: dict[str, str] = {}
        self.relay_port = 0

    def start(self, domains: int) -> None:
        arguments = f"--base-port {BASE_PORT} --domains {domains}".split()
        up = Process(["up", "--dir", str(self.root), *arguments], self.folder / "up.log")
        up.start()
        try:
            within(180, lambda: "Ready." in up.log.read_text() or not up.is_running())
            if "Ready." not in up.log.read_text():
                raise SetupError("lattice up failed: " + up.log.read_text()[-500:])
            described = json.loads((self.root / "federation.json").read_text())["domains"]
        finally:
            up.kill(signal.SIGTERM)
        self.relay_port = BASE_PORT + 6 * domains
        relay = self.root / "relay" / "shard0.toml"
        relay.write_text(relay.read_text() + "\n[faults]\nallow = true\n")
        self.processes.append(Process(["relay", str(relay)], self.folder / "relay.log"))
        for domain in described:
            name = domain["name"]
            for i, (url, config) in enumerate(zip(domain["urls"], domain["configs"])):
                text = Path(config).read_text()
                Path(config).write_text(text.replace("injection = false", "injection = true"))
                port = int(url.rsplit(":", 1)[1])
                node = Process(["node", config], self.folder / f"{name}-{i}.log", port)
                self.nodes.setdefault(name, []).append(node)
                self.processes.append(node)
        for process in self.processes:
            process.start()
        for name in self.nodes:
            self.await_serving(name)
            tokens = {user: f"{user}.{os.urandom(12).hex()}" for user in USERS}
            self.admin(name, "POST", "accounts", [{"name": u, "token": tokens[u]} for u in USERS])
            self.tokens |= {f"{user}@{name}": token for user, token in tokens.items()}

    def stop(self) -> None:
        for process in self.processes:
            process.kill()

    def await_serving(self, domain: str) -> None:
        ports = [node.port for node in self.nodes[domain]]
        until(domain + " serves", lambda: all(request(p, "GET", "/ready")[0] == 200 for p in ports))

    def secret(self, domain: str) -> str:
        return (self.root / domain / "admin.secret").read_text().strip()

    def insist(self, nodes: list[Process], method: str, path: str, token: str, body: object) -> Any:
        key = "" if method == "GET" else os.urandom(8).hex()
        nodes = [node for node in nodes if node.child]
        deadline, tries = time.monotonic() + 60, 0
        while True:
            status, answer = request(nodes[tries % len(nodes)].port, method, path, token, body, key)
            if status in (200, 201, 204):
                return answer
            if time.monotonic() > deadline:
                raise SetupError(f"{method} {path}: {status} {answer}")
            tries += 1
            time.sleep(0.1)

    def admin(
        self, domain: str, method: str, path: str, body: object = None, node: Process | None = None
    ) -> Any:
        nodes = [node] if node else self.nodes[domain]
        return self.insist(nodes, method, "/admin/" + path, self.secret(domain), body)

    def must(self, address: str, method: str, path: str, body: object = None) -> Any:
        """A call by an account, repeated until it succeeds."""
        nodes = self.nodes[address.split("@")[1]]
        return self.insist(nodes, method, path, self.tokens[address], body)

    def call(
        self, who: str, node: Process, method: str, path: str, body: object = None, key: str = ""
    ) -> tuple[int, Any]:
        return request(node.port, method, path, self.tokens[who], body, key)

    def create(self, owner: str, name: str, *editors: str) -> str:
        people = [{"address": editor, "role": "editor"} for editor in editors]
        body = {"name": name, "text": "hello", "participants": people}
        return str(self.must(owner, "POST", C[:-1], body)["conversation"])

    def leads(self, node: Process) -> bool:
        domain = next(name for name, nodes in self.nodes.items() if node in nodes)
        status, answer = request(node.port, "GET", "/admin/status", self.secret(domain))
        return status == 200 and bool(answer["leading"])

    def by_role(self, domain: str) -> list[Process]:
        """The leader first."""
        for _ in range(200):
            for node in self.nodes[domain]:
                if self.leads(node):
                    return [node] + [other for other in self.nodes[domain] if other is not node]
            time.sleep(0.1)
        raise SetupError(domain + " has no leader")

    def command(self, domain: str, node: int, *arguments: str) -> str:
        """One of the operator's commands."""
        config = self.nodes[domain][node].arguments[1]
        done = subprocess.run(
            [LATTICE, *arguments],
            env=os.environ | {"LATTICE_CONFIG": config},
            capture_output=True,
            text=True,
            timeout=120,
        )
        if done.returncode:
            raise SetupError(f"lattice {arguments}: {done.stdout} {done.stderr}")
        return done.stdout

    def restore(self, domain: str, backup: str) -> None:
        """Kills the domain's nodes, and starts them from the backup."""
        for node in self.nodes[domain]:
            node.kill()
        for i in range(len(self.nodes[domain])):
            self.command(domain, i, "restore", "--keep-tokens", backup)
        for node in self.nodes[domain]:
            node.start()
        self.await_serving(domain)

    def control(self, change: bytes) -> None:
        """One request to the relay, as docs/relay.md describes."""
        with socket.create_connection(("127.0.0.1", self.relay_port), 10) as link:
            for message in b"lattice-relay/1 control", b"\x08" + change:
                link.sendall(struct.pack(">I", len(message)) + message)
            with link.makefile("rb") as replies:
                while True:
                    reply = replies.read(struct.unpack(">I", replies.read(4))[0])
                    if reply[:2] == b"\x09\x0a":
                        raise SetupError(f"the relay refused: {reply[3:]!r}")
                    if reply[:1] == b"\x09":
                        return

    def link_down(self, domain: str) -> None:
        self.control(field(2, field(1, domain)))

    def link_up(self, domain: str) -> None:
        self.control(field(3, field(1, domain)))


def run(scenario: Callable[[Federation, bool], str | None], domains: int) -> NoReturn:
    """The scenario is told whether it is the control, and returns what went wrong, or None."""
    folder = Path(tempfile.mkdtemp(prefix="lattice-"))
    federation = Federation(folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        federation.start(domains)
        wrong = scenario(federation, "--control" in sys.argv)
        code, line = (1, "BUG: " + wrong) if wrong else (0, "OK")
    except Exception as error:
        traceback.print_exc()
        code, line = 2, f"THE HARNESS FAILED: {error!r}"
    finally:
        federation.stop()
        if not os.environ.get("KEEP_FOLDER"):
            shutil.rmtree(folder, ignore_errors=True)
    print(line)
    sys.exit(code)
