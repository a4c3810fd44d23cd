"""Programs that use files, mentions, tokens, hooks, successors and names, and check each answer."""

import itertools
import json
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha256
from random import Random
from typing import Any, NamedTuple

from records import SEED, Record
from rig import LATTICE, Domain, HarnessError, Node, call, each, within
from sockets import Socket

PATIENCE_SECONDS = 150
SCIM = "urn:ietf:params:scim:"
NUMBERS = itertools.count()


class Broken(Exception):
    """The rest of this round would only show the same again."""


class File(NamedTuple):
    path: str
    digest: str
    holders: list[Domain]


class Read(NamedTuple):
    """What every node of a domain must answer at the end: the texts that are left, or a status."""
    domain: Domain
    token: str
    path: str
    texts: list[str] | int


def is_new(domain: Domain) -> bool:
    return domain.nodes[0].launcher == LATTICE


class Clerks:
    """Each round has a new conversation of every domain's `clerk`. No `outsider` is ever in one."""

    def __init__(self, record: Record, count: int, kinds: Sequence[type["Round"]] = ()) -> None:
        self.domains = record.rig.domains
        self.files: list[File] = []
        self.texts: dict[str, list[str]] = {}
        self.reads: list[Read] = []
        self._kinds: Iterator[type[Round]] = itertools.cycle([Round, *kinds])
        self._record = record
        self._tested: Counter[str] = Counter()
        self._lock = threading.Lock()
        self._log = (record.rig.folder / "clerks.jsonl").open("a", buffering=1)
        self._stopped = False
        for domain in self.domains:
            each(domain.add, ["clerk", "outsider"])
        pool = ThreadPoolExecutor(count)
        self._running = [pool.submit(self._work, Random(f"{SEED}/{next(NUMBERS)}"))
                         for _ in range(count)]

    def _work(self, random: Random) -> None:
        while self._record.timeline.goes_on() and not self._stopped:
            with suppress(Broken):
                next(self._kinds)(self, random).play()
            time.sleep(0.5)

    def stop(self) -> None:
        self._stopped = True
        for work in self._running:
            work.result()

    def finish(self) -> None:
        """Every node must still have all that was saved."""
        self.stop()
        each(lambda place: self._read_all(*place),
             [(domain, node) for domain in self.domains for node in domain.nodes])
        print(f"The clerks: {len(self.texts)} rounds, and these checks: {dict(self._tested)}")
        if not self.texts:
            self._record.wrong.append("no clerk finished a round")

    def _read_all(self, domain: Domain, node: Node) -> None:
        token = domain.tokens["clerk"]
        with suppress(Broken):
            for file in self.files:
                if domain in file.holders:
                    self.download("files_stay", [node], token, file)
            for path, texts in self.texts.items():
                got = self.ask([node], token, "GET", path)
                self.expect("saved_stays", texts_of(got) == texts, path, got)
            for read in self.reads:
                if read.domain is domain:
                    got = self.ask([node], read.token, "GET", read.path)
                    self.expect("ends_right", texts_left(got) == read.texts, read, got)

    def download(self, promise: str, nodes: list[Node], token: str, file: File) -> None:
        status, data = self.ask(nodes, token, "GET", f"{file.path}/files/{file.digest}?wait=5")
        same = status == 200 and sha256(data).hexdigest() == file.digest
        self.expect(promise, same, file.path, nodes[0].port, status, data)

    def ask(self, nodes: list[Node], token: str, method: str, path: str, body: object = None,
            key: str = "") -> tuple[int, Any]:
        """Repeats it at any of these nodes until the answer is final."""
        end = time.monotonic() + PATIENCE_SECONDS
        while True:
            port, asked = Random().choice(list(nodes)).port, time.time()
            status, answer = call(port, method, path, token, body, key)
            line = [asked, time.time(), port, method, path, key, f"{body!s:.200}", status,
                    f"{answer!s:.400}"]
            with self._lock:
                print(json.dumps(line), file=self._log)
            if (final := status not in (0, 202, 503)) or time.monotonic() > end:
                self.expect("answered", final, *line)
                return status, answer
            time.sleep(0.2)

    def expect(self, promise: str, held: object, *facts: object) -> None:
        with self._lock:
            self._tested[promise] += 1
        if not held:
            print(time.strftime("%T"), "BROKEN", promise, *(f"{it!s:.400}" for it in facts))
            if (wrong := f"the clerks saw {promise} broken") not in self._record.wrong:
                self._record.wrong.append(wrong)
            raise Broken


def texts_of(answer: tuple[int, Any]) -> list[str] | int:
    return [it["text"] for it in answer[1]["messages"]] if answer[0] == 200 else answer[0]


def texts_left(answer: tuple[int, Any]) -> list[str] | int:
    texts = texts_of(answer)
    return texts if isinstance(texts, int) else [*filter(None, texts)]


class Round:
    def __init__(self, clerks: Clerks, random: Random) -> None:
        self.clerks, self.random, self.expect = clerks, random, clerks.expect
        self.new = [domain for domain in clerks.domains if is_new(domain)]
        self.host = random.choice([clerks.domains[0], *clerks.domains])
        self.author, self.reader = random.sample(self.new, 2)
        self.name = self.word()
        self.conversation = f"{self.host.name}/{self.name}"
        self.path = f"/v1/conversations/{self.conversation}"
        self.texts = ["first"]

    def word(self) -> str:
        return f"w{self.random.getrandbits(80):020x}"

    def ask(self, domain: Domain, method: str, path: str, body: object = None,
            token: str = "") -> tuple[int, Any]:
        key = "" if method == "GET" else self.word()
        return self.clerks.ask(domain.nodes, token or domain.tokens["clerk"], method, path, body,
                               key)

    def do(self, domain: Domain, method: str, path: str, body: object = None,
           token: str = "") -> Any:
        status, answer = self.ask(domain, method, path, body, token)
        self.expect("lawful_calls", status < 300, domain.name, method, path, status, answer)
        return answer

    def eventually(self, promise: str, test: Callable[[], object]) -> None:
        self.expect(promise, within(PATIENCE_SECONDS, test), self.conversation)

    def play(self) -> None:
        self.create(self.clerks.domains)
        self.await_texts()
        file = self.attach()
        self.mention()
        self.limit_a_token()
        self.hook()
        self.await_texts()
        self.continue_it(file)
        self.provision()
        self.clerks.texts[self.path] = self.texts

    def create(self, members: list[Domain]) -> None:
        people = [{"address": f"clerk@{it.name}", "role": "editor"}
                  for it in members if it is not self.host]
        self.do(self.host, "POST", "/v1/conversations",
                {"name": self.name, "text": "first", "participants": people})

    def await_texts(self) -> None:
        def has_all(domain: Domain) -> bool:
            got = texts_of(self.ask(domain, "GET", self.path))
            early = (got == 404 and len(self.texts) == 1 if isinstance(got, int)
                     else got == self.texts[:len(got)])
            self.expect("at_most_once", early, domain.name, self.path, got, self.texts)
            return got == self.texts
        for domain in self.clerks.domains:
            self.eventually("catches_up", lambda: has_all(domain))

    def attach(self) -> File:
        data = self.random.randbytes(self.random.choice((10, 70_000, 300_000, 1_500_000)))
        added = self.do(self.author, "POST", f"{self.path}/files?name=a.bin", data)
        holders = self.new if is_new(self.host) else [self.author]
        file = File(self.path, sha256(data).hexdigest(), holders)
        self.expect("true_digest", added["digest"] == file.digest, added)
        self.do(self.author, "POST", f"{self.path}/messages", {"spans": [added["span"]]})
        self.texts.append(added["span"]["text"])
        self.await_texts()
        for domain in holders:
            self.clerks.download("files_arrive", domain.nodes, domain.tokens["clerk"], file)
            got = self.ask(domain, "GET", f"{self.path}/files/{file.digest}",
                           token=domain.tokens["outsider"])
            self.expect("files_are_private", got[0] == 404, self.path, got)
        self.clerks.files.append(file)
        return file

    def mention(self) -> None:
        span = {"text": "@clerk", "attributes": {"mention": f"clerk@{self.reader.name}"}}
        saved = self.do(self.author, "POST", f"{self.path}/messages", {"spans": [span]})
        self.texts.append("@clerk")
        self.await_texts()
        attention = f"{self.path}/attention"
        told = self.do(self.reader, "GET", attention).get("mention", {})
        true = told.get("by") == f"clerk@{self.author.name}" and told["version"] == saved["version"]
        self.expect("mentions", true, self.path, told)
        self.expect("mentions", "mention" not in self.do(self.author, "GET", attention), self.path)
        self.do(self.reader, "PATCH", attention, {"muted": True})
        self.do(self.reader, "PUT", f"{self.path}/read", {"version": saved["version"]})
        told = self.do(self.reader, "GET", attention)
        self.expect("choices_hold", told["muted"] and "mention" not in told, told)

    def issue(self, domain: Domain, access: str) -> Any:
        return self.do(domain, "POST", "/v1/tokens", {
            "label": "clerk", "access": access, "conversation": self.conversation,
            "secret": self.word() * 2})

    def limit_a_token(self) -> None:
        domain = self.reader
        issued = self.issue(domain, "read")
        token, sockets = issued["token"], []
        self.do(domain, "GET", self.path, token=token)
        for got in (self.ask(domain, "POST", f"{self.path}/messages", {"text": "no"}, token),
                    self.ask(domain, "GET", "/v1/conversations", token=token),
                    self.ask(domain, "GET", "/v1/tokens", token=token)):
            self.expect("tokens_keep_limits", got[0] == 403, self.path, got)
        for node in list(domain.nodes):
            with suppress(OSError, HarnessError):
                sockets.append(Socket(node, token))
                sockets[-1].send({"open": {"conversation": self.conversation}})
        time.sleep(self.random.uniform(0, 2))  # Time for a node to fall behind.
        self.ask(domain, "DELETE", f"/v1/tokens/{issued['id']}")
        self.texts.append(self.word())
        self.do(self.author, "POST", f"{self.path}/messages", {"text": self.texts[-1]})
        self.has_ended(domain, token)
        for socket in sockets:
            with suppress(OSError, HarnessError), socket.link:
                self.expect("tokens_end", socket.expect("goodbye", 60), self.path, socket.heard)
            self.expect("ended_tokens_read_nothing_new", self.texts[-1] not in str(socket.heard),
                        self.path, socket.heard)

    def has_ended(self, domain: Domain, token: str) -> None:
        for node in list(domain.nodes):
            got = call(node.port, "GET", self.path, token)
            self.expect("tokens_end", got[0] in (0, 401, 503), self.path, node.port, got)

    def hook(self) -> None:
        issued = self.issue(self.author, "hook")
        self.texts.append(self.word())
        self.do(self.author, "POST", issued["hook"], {"text": f"*{self.texts[-1]}*"})
        got = self.ask(self.author, "GET", self.path, token=issued["token"])
        self.expect("tokens_keep_limits", got[0] in (401, 403), self.path, got)
        self.ask(self.author, "DELETE", f"/v1/tokens/{issued['id']}")

    def continue_it(self, file: File) -> None:
        domain, name = self.random.choice(file.holders), self.word()
        self.do(domain, "POST", f"{self.path}/successor", {"name": name, "participants": []})
        path = f"/v1/conversations/{domain.name}/{name}"
        got = self.ask(domain, "GET", path)
        self.expect("successors", texts_of(got) == self.texts, path, texts_of(got), self.texts)
        heirloom = File(path, file.digest, [domain])
        self.clerks.download("successors_have_files", domain.nodes, domain.tokens["clerk"],
                             heirloom)
        self.clerks.files.append(heirloom)

    def provision(self) -> None:
        domain, name, shown = self.author, self.word(), self.word()
        secret = domain.nodes[0].secret
        user = {"schemas": [f"{SCIM}schemas:core:2.0:User"], "userName": f"{name}@{domain.name}",
                "displayName": shown, "active": True}
        self.ask(domain, "POST", "/scim/v2/Users", user, secret)  # A repeat gets 409.
        found = self.do(domain, "GET", "/scim/v2/Users?filter=userName%20eq%20"
                        f"%22{name}@{domain.name}%22", token=secret)["Resources"]
        self.expect("provisioning", len(found) == 1, name, found)
        token = self.do(domain, "POST", f"/admin/accounts/{name}/tokens?label=clerk",
                        token=secret)["token"]
        self.do(self.host, "PUT", f"{self.path}/participants/{name}@{domain.name}",
                {"role": "editor"})
        if is_new(self.host):
            self.eventually(
                "names", lambda: shown in str(self.do(self.reader, "GET", f"{self.path}/names")))
        self.do(domain, "PUT", f"/scim/v2/Users/{found[0]['id']}", user | {"active": False}, secret)
        self.has_ended(domain, token)
