"""Further rounds for the clerks, which erase and use groups."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from typing import Any

from clerks import SCIM, Clerks, Read, Round, is_new, texts_left
from rig import Domain, HarnessError, call
from sockets import Socket

SECRET, KEPT = "hunter2-Zq9x", "keeper7-Vb4k"


class NewRound(Round):
    """Its host runs this release."""

    def __init__(self, clerks: Clerks, random: Random) -> None:
        super().__init__(clerks, random)
        if not is_new(self.host):
            self.host = self.author
            self.conversation = f"{self.host.name}/{self.name}"
            self.path = f"/v1/conversations/{self.conversation}"

    def post(self, domain: Domain, text: str, token: str = "") -> tuple[int, Any]:
        """The text is its key, so posting it again is a repeat."""
        return self.clerks.ask(domain.nodes, token or domain.tokens["clerk"], "POST",
                               f"{self.path}/messages", {"text": text}, text[-20:])

    def save(self, domain: Domain, text: str, token: str = "") -> Any:
        status, answer = self.post(domain, text, token)
        self.expect("lawful_calls", status == 201, domain.name, self.path, status, answer)
        return answer

    def comes_to(self, promise: str, domain: Domain, texts: list[str] | int,
                 token: str = "") -> None:
        self.eventually(
            promise, lambda: texts_left(self.ask(domain, "GET", self.path, token=token)) == texts)
        self.is_now("never_back", domain, texts, token)

    def is_now(self, promise: str, domain: Domain, texts: list[str] | int, token: str = "") -> None:
        for node in list(domain.nodes):
            got = call(node.port, "GET", self.path, token or domain.tokens["clerk"])
            self.expect(promise, texts_left(got) in (texts, 0, 503), self.path, node.port, got)

    def ends_as(self, domain: Domain, texts: list[str] | int, token: str = "") -> None:
        self.clerks.reads.append(Read(domain, token or domain.tokens["clerk"], self.path, texts))


class ErasingMessages(NewRound):
    """An author erases a post, its earlier wording and a file, while someone else writes."""

    def play(self) -> None:
        self.create(self.new)
        for domain in self.new:
            self.comes_to("catches_up", domain, self.texts)
        self.texts += [KEPT + self.word() for _ in range(9)]
        saved = [self.save(self.reader, self.texts[1])]
        with ThreadPoolExecutor(1) as beside:
            others = beside.map(self.write_slowly, self.texts[2:])
            pasted = self.save(self.author, secret := SECRET + self.word())
            self.do(self.author, "PATCH", f"{self.path}/messages/{pasted['message']}",
                    {"version": pasted["version"], "text": SECRET + self.word()})
            file = self.do(self.author, "POST", f"{self.path}/files?name=keys.txt", secret.encode())
            named = self.do(self.author, "POST", f"{self.path}/messages", {"spans": [file["span"]]})
            ids = [pasted["message"], named["message"]]
            asked = {"confirm": self.conversation, "messages": ids}
            if self.reader is not self.host:
                got = self.ask(self.reader, "POST", f"{self.path}/erasure/messages", asked)
                self.expect("only_who_may_erases", got[0] == 403, self.path, got)
            done = self.do(self.author, "POST", f"{self.path}/erasure/messages", asked)
            self.expect("erased_goes", done["erased"] == 2, self.path, done)
            saved += others
        again = self.save(self.author, secret)
        self.expect("same_answer", again["version"] == pasted["version"], self.path, again, pasted)
        for text, first in zip(self.texts[1:], saved):
            again = self.save(self.reader, text)
            within_span = pasted["version"] < first["version"] < done["version"]
            same = again["version"] == first["version"] if within_span else again == first
            self.expect("same_answer", same, self.path, again, first, done)
        for domain in self.new:
            self.comes_to("erased_goes", domain, self.texts)
            for tail in "changes?after=0", "changes", f"files/{file['digest']}":
                got = self.ask(domain, "GET", f"{self.path}/{tail}")
                self.expect("erased_stays_unread", SECRET not in str(got), self.path, tail, got)
            self.ends_as(domain, self.texts)

    def write_slowly(self, text: str) -> Any:
        time.sleep(0.05)
        return self.save(self.reader, text)


class ErasingConversations(NewRound):
    """Every other one has a member of the last release."""

    def play(self) -> None:
        self.create(self.random.choice([self.new, self.clerks.domains]))
        for domain in self.new:
            self.comes_to("catches_up", domain, self.texts)
        self.save(self.author, secret := SECRET + self.word())
        guest = next(it for it in self.new if it is not self.host)
        confirmed = {"confirm": self.conversation}
        got = self.ask(guest, "POST", f"{self.path}/erasure", confirmed)
        self.expect("only_who_may_erases", got[0] == 403, self.path, got)
        self.do(self.host, "POST", f"{self.path}/erasure", confirmed)
        self.is_now("erased_goes", self.host, 404)
        for domain in self.new:
            self.comes_to("erased_goes", domain, 404)
            self.ends_as(domain, 404)
        again = self.ask(self.host, "POST", "/v1/conversations", {"name": self.name, "text": "new"})
        for got in self.post(self.author, secret), again:
            self.expect("erased_takes_nothing", got[0] >= 400, self.path, got)


class ChangingGroups(NewRound):
    """One person takes another's place in a group of the directory, and is then banned."""

    def play(self) -> None:
        home, old = self.author, [it for it in self.clerks.domains if not is_new(it)]
        (_, leaver_id, leaver), (joiners_name, joiner_id, joiner) = self.person(), self.person()
        name, admin = self.word(), home.nodes[0].secret

        def team(member: str) -> object:
            return {"schemas": [f"{SCIM}schemas:core:2.0:Group"], "displayName": name,
                    "members": [{"value": member}]}

        group = f"/scim/v2/Groups/{self.provide('Groups', 'displayName', name, team(leaver_id))}"
        self.do(home, "PUT", group, team(leaver_id), admin)
        self.do(home, "PUT", f"/admin/groups/{name}?directory_group={name}"
                f"&inviters={self.host.name}", token=admin)
        self.create(old)
        seat = f"{self.path}/participants/_g.{name}@{home.name}"
        for domain in old:
            self.comes_to("catches_up", domain, self.texts)
            got = self.ask(self.host, "PUT", seat, {"role": "editor"})
            self.expect("old_members_are_named", got[0] == 422 and domain.name in str(got), got)
            self.do(self.host, "DELETE", f"{self.path}/participants/clerk@{domain.name}")
        self.do(self.host, "PUT", seat, {"role": "editor"})
        self.comes_to("members_have_access", home, self.texts, leaver)
        self.texts.append(self.word())
        self.save(home, self.texts[-1], leaver)
        self.is_now("others_have_none", home, 404, joiner)

        sockets = []
        for node in list(home.nodes):
            with suppress(OSError, HarnessError):
                sockets.append(Socket(node, leaver, 2))
                sockets[-1].send({"open": {"conversation": self.conversation}})
        time.sleep(self.random.uniform(0, 1))
        self.do(home, "PUT", group, team(joiner_id), admin)
        self.is_now("others_have_none", home, 404, leaver)
        self.is_now("members_have_access", home, self.texts, joiner)
        self.texts.append(self.word())
        self.save(home, self.texts[-1], joiner)
        for socket in sockets:
            with suppress(OSError, HarnessError), socket.link:
                socket.expect("closed", 5)
            self.expect("leavers_read_nothing_new", self.texts[-1] not in str(socket.heard),
                        self.path, socket.heard)

        self.do(self.host, "PATCH", self.path,
                {"attributes": {f"!ban.{joiners_name}@{home.name}": "1"}})
        for token in joiner, leaver:
            got = self.post(home, self.word(), token)
            self.expect("others_have_none", got[0] >= 400, self.path, got)
            self.comes_to("others_have_none", home, 404, token)
            self.ends_as(home, 404, token)
        self.ends_as(self.host, self.texts)

    def provide(self, kind: str, field: str, value: str, resource: object) -> str:
        admin = self.author.nodes[0].secret
        self.ask(self.author, "POST", f"/scim/v2/{kind}", resource, admin)  # A repeat gets 409.
        found = self.do(self.author, "GET", f"/scim/v2/{kind}?filter={field}%20eq%20%22{value}%22",
                        token=admin)["Resources"]
        self.expect("provisioning", len(found) == 1, value, found)
        return str(found[0]["id"])

    def person(self) -> tuple[str, str, str]:
        """Their name, their id in the directory, and a token."""
        home, name = self.author, self.word()
        address = f"{name}@{home.name}"
        user = {"schemas": [f"{SCIM}schemas:core:2.0:User"], "userName": address, "active": True}
        found = self.provide("Users", "userName", address, user)
        issued = self.do(home, "POST", f"/admin/accounts/{name}/tokens?label=clerk",
                         token=home.nodes[0].secret)
        return name, found, issued["token"]
