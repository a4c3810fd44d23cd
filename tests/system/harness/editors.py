"""An editor on a socket, which can send any operation."""

from checker.wire import Json
from rig import Domain, HarnessError, Node, need
from sockets import Socket, Writer


class Editor:
    """One account's socket, with a conversation open."""

    def __init__(self, domain: Domain, user: str, conversation: str,
                 node: Node | None = None) -> None:
        self.socket = Socket(node or domain.serving(), domain.tokens[user], 2)
        self.socket.send({"open": {"conversation": conversation}})
        snapshot = self.socket.expect("snapshot", 30)
        need(snapshot, f"{user} cannot open {conversation}")
        self.writer = Writer(f"{user}@{domain.name}", conversation, snapshot)

    def submit(self, *ops: Json, seconds: float = 30) -> str:
        """`saved`, or else what came in its place."""
        number = self.writer.head["number"]
        submission = self.writer.submit(*ops)
        self.socket.send(submission)
        try:
            for _ in range(int(seconds * 20)):
                self.socket.expect("none", 0.05)
                heard, self.socket.heard = self.socket.heard, []
                for kind, what in (next(iter(one.items())) for one in heard if one):
                    if kind == "saved" and what["number"] == number:
                        return kind
                    if kind in ("refused", "goodbye"):
                        return f"{kind} {what}"
                    if kind == "deferred":
                        self.socket.expect("none", what.get("retry_ms", 0) / 1000)
                        self.socket.send(submission)
        except (HarnessError, OSError) as error:
            return f"closed {error!s:.300}"
        return "no answer"


def long_domain(number: int) -> str:
    """One of the greatest length."""
    return (f"d{number:06}".ljust(63, "x") + ("." + "y" * 63) * 3)[:248].rstrip(".") + ".test"
