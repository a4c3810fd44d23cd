"""Display names harm a domain that runs the last release.

Two domains with names share a conversation with one of the last release, and one that it hosts.
They ask it for names, which it does not understand. It is then upgraded, and tells its own.

Tags: quick
"""

import rig
from upgrades import OLD, finish, install


def story(r: rig.Rig) -> str | None:
    host, new = r.domain("host.test", 1), r.domain("new.test", 1)
    old = r.domain("old.test", 1, OLD)
    r.federate()

    def rename(domain: rig.Domain, name: str) -> int:
        body = [{"name": "ann", "display_name": name}]
        return domain.nodes[0].admin("POST", "/names", body)[0]

    def shows(conversation: str, *names: str) -> bool:
        def shown() -> list[str]:
            status, body = new.api("ann", "GET", f"/conversations/{conversation}/names")
            return sorted(body["names"].values()) if status == 200 else []
        return rig.within(60, lambda: shown() == list(names))

    def crosses(writer: rig.Domain, reader: rig.Domain, conversation: str) -> bool:
        text = f"from {writer.name}"
        writer.post("ann", conversation, text)
        return rig.within(60, lambda: text in str(reader.texts("ann", conversation)))

    for domain in r.domains:
        domain.add("ann")
    rig.need((rename(host, "Hana"), rename(new, "Nia")) == (204, 204), "names are set")
    ours = host.create("ann", "notes", "ann@new.test", "ann@old.test")
    theirs = old.create("ann", "notes", "ann@new.test", "ann@host.test")
    if not (shows(ours, "Hana", "Nia") and shows(theirs, "Nia")):
        return "the old domain's silence kept other names away"
    if not all(crosses(old, new, one) and crosses(new, old, one) for one in (ours, theirs)):
        return "an edit did not cross after names were asked for"
    blamed = [peer for peer in old.nodes[0].status()["peers"] if peer.get("last_error")]
    if blamed or " ERROR " in old.nodes[0].log():
        return f"the old domain took offence: {blamed}"

    install(old.nodes[0], rig.LATTICE)
    finish(old.nodes[0])
    if rename(old, "Oda") != 204 or not shows(theirs, "Hana", "Nia", "Oda"):
        return "names do not cross after the upgrade"
    return None


rig.main(story)
