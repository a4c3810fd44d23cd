"""People flicker, or linger, where today's lists of cursors meet the last release's single ones.

One domain is new, one is old, and the third is half upgraded, with each kind of leader in turn.
Each hosts a conversation. Each node has a client that repeats its cursor, and one that asks not to.
"""

import time
from itertools import count

import rig
from sockets import Socket
from checker.wire import encode, read

WRITERS = count(1)


class Viewer:
    """Keeps cursors by the rules of docs/client-protocol.md."""

    def __init__(self, node: rig.Node, token: str, conversation: str, asks: bool) -> None:
        self.name = f"{'an asking' if asks else 'a repeating'} client of port {node.port}"
        self.socket = Socket(node, token)
        self.conversation = conversation
        self.asks = asks
        self.writer = next(WRITERS)
        self.lasting = False
        self.sent_at = 0.0
        self.heard_at: dict[int, float] = {}
        self.socket.send({"open": {"conversation": conversation}})
        rig.need(self.socket.expect("snapshot", 30), "no snapshot")

    def look(self) -> set[int]:
        """The writers that it shows now."""
        now = time.monotonic()
        self.socket.expect("goodbye", 0)
        for message in self.socket.heard:
            cursors = read("Cursors", message.get("cursors", b""))
            if cursors.get("whole") and self.asks:
                self.lasting, self.heard_at = True, {}
            for cursor in cursors.get("cursors", []):
                self.heard_at[cursor["writer"]] = now
                if cursor.get("gone"):
                    del self.heard_at[cursor["writer"]]
        self.socket.heard.clear()
        if not self.lasting and now - self.sent_at >= 5:
            self.sent_at = now
            cursor = {"writer": self.writer, "lasting": int(self.asks)}
            self.socket.send({"cursors": encode(
                "Cursors", {"conversation": self.conversation, "cursors": [cursor]})})
        return {writer for writer, at in self.heard_at.items() if self.lasting or now - at < 12}


def mistake(viewers: list[Viewer]) -> str | None:
    found = None
    for viewer in viewers:
        wanted = {it.writer for it in viewers if it.conversation == viewer.conversation}
        if (shown := viewer.look()) != wanted:
            found = f"in {viewer.conversation}, {viewer.name} shows {shown}, and not {wanted}"
    return found


def stays_right(viewers: list[Viewer], looks: int) -> str | None:
    if not rig.within(30, lambda: not mistake(viewers)):
        return mistake(viewers)
    for _ in range(looks):
        time.sleep(0.5)
        if wrong := mistake(viewers):
            return f"after a while, {wrong}"
    return None


def story(r: rig.Rig) -> str | None:
    last = rig.release("0.5.0")
    half = r.domain("half.test", 3, last)
    domains = [r.domain("new.test", 1), r.domain("old.test", 1, last), half]
    r.federate()
    half.nodes[0].stop()
    half.nodes[0].launcher = rig.LATTICE
    half.nodes[0].start()
    rig.until("the upgraded node", half.nodes[0].ready)
    for domain in domains:
        domain.add("ann")
    conversations = [
        host.create("ann", "c", *(f"ann@{it.name}" for it in domains if it is not host))
        for host in domains]
    for leader in half.nodes[:2]:
        half.lead_by(leader)
        viewers = [Viewer(node, domain.tokens["ann"], conversation, asks)
                   for conversation in conversations for domain in domains
                   for node in domain.nodes[:2] for asks in (True, False)]
        wrong = stays_right(viewers, 50)
        # The repeating ones leave, so that nothing but the servers keeps the others present.
        for viewer in viewers[1::2]:
            viewer.socket.link.close()
        if wrong := wrong or stays_right(viewers[::2], 50):
            return wrong
        for viewer in viewers[::2]:
            viewer.socket.link.close()
    return None


rig.main(story)
