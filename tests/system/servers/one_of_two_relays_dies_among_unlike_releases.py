"""A domain with two relays loses touch with a peer that it could still reach.

The first relay and one peer run the last release, and that peer lists only that relay. The host and
a second peer list both. The first relay freezes without closing its connections, and wakes. Then
the second is killed for good.

Tags: quick
"""

import signal

import rig
from upgrades import OLD


def story(r: rig.Rig) -> str | None:
    host, both = r.domain("host.test", 1), r.domain("both.test", 1)
    old = r.domain("old.test", 1, OLD)
    first, port = f'"127.0.0.1:{r.base}"', r.base + 99
    (r.folder / "second.toml").write_text(f'shards = ["127.0.0.1:{port}"]\n')
    second = rig.Server("relay", r.folder / "second.toml")
    r.also_stop.callback(second.stop, signal.SIGKILL)
    for node in host.nodes + both.nodes:
        node.config.write_text(node.config.read_text().replace(
            f"relay = {first}", f'relays = [{first}, "127.0.0.1:{port}"]'))
    r.relay.launcher = OLD
    second.start()
    r.federate()
    for domain in r.domains:
        domain.add("ann")
    notes = host.create("ann", "notes", "ann@both.test", "ann@old.test")

    def crosses(writer: rig.Domain, reader: rig.Domain, text: str) -> bool:
        writer.post("ann", notes, text)
        return rig.within(60, lambda: text in str(reader.texts("ann", notes)))

    def heard() -> list[int]:
        return [relay["peers"] for relay in host.nodes[0].status()["relays"]]

    if not (crosses(old, both, "from the old") and crosses(both, old, "to the old")):
        return "with both relays up, an edit did not cross"
    if not rig.within(60, lambda: heard() == [2, 1]):
        return f"the host hears {heard()} peers through its relays, not 2 and 1"
    r.relay.send(signal.SIGSTOP)
    if not crosses(both, host, "while it is frozen"):
        return "with the first relay frozen, an edit did not cross"
    r.relay.send(signal.SIGCONT)
    second.stop(signal.SIGKILL)
    if not (crosses(both, old, "after its death") and crosses(old, both, "and back")):
        return "with the second relay dead, an edit did not cross"
    return None


rig.main(story)
