"""Edits from before an erasure are lost or doubled when they arrive, or bring its text back.

Gamma is cut off while Gil types, and so is Bob's device. They return after three hours and 40,000
versions. It needs libfaketime.

Tags: long """

import links
from erasing import SECRET, on_disks, reach, states, verified
from preloaded import clock_in
from rig import Domain, Rig, main, need, until, within
from sockets import Socket, Writer

VERSIONS = 40_000
AT_ONCE = 200


def opened(domain: Domain, user: str, conversation: str) -> tuple[Socket, Writer]:
    socket = Socket(domain.serving(), domain.tokens[user])
    socket.send({"open": {"conversation": conversation}})
    need(snapshot := socket.expect("snapshot", 30), f"{user} cannot open it")
    return socket, Writer(f"{user}@{domain.name}", conversation, snapshot)


def story(rig: Rig) -> str | None:
    (clock := rig.folder / "clock").write_text("+0")
    rig.also_stop.enter_context(clock_in(clock))
    alpha, beta, gamma = (rig.domain(f"{name}.test", 1) for name in ("alpha", "beta", "gamma"))
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (gamma, "gil"):
        domain.add(name)
    pad = alpha.create("ann", "pad", "bob@beta.test", "gil@gamma.test")
    secret = alpha.post("ann", pad, SECRET)["message"]
    until("all have it", lambda: beta.texts("bob", pad) == gamma.texts("gil", pad) == [
        "first", SECRET])

    def typing(writer: Writer, name: str) -> list[dict[str, object]]:
        late = {"edit": {"message": secret, "steps": [{"keep": 3, "insert": {"text": name}}]}}
        return [*(writer.post(f"{name} {n}") for n in range(20)), writer.submit(late)]

    device, writer = opened(beta, "bob", pad)
    device.link.close()
    bobs = typing(writer, "<bob>")
    device, writer = opened(gamma, "gil", pad)
    links.cut(rig, gamma)
    device.send(*typing(writer, "<gil>"))
    need(within(20, lambda: device.expect("held", 1, 99) or any(
        held["number"] == 21 for held in device.all("held"))), "Gil's typing is not held")

    device, writer = opened(alpha, "ann", pad)
    device.send(writer.submit({"add_message": {"id": 7}}))
    key = {"edit": {"message": 7, "steps": [{"insert": {"text": "x"}}]}}
    for _ in range(VERSIONS // AT_ONCE):
        device.heard.clear()
        device.send(*(writer.submit(key) for _ in range(AT_ONCE)))
        need(device.expect("saved", 60, AT_ONCE), f"Ann's typing gets {device.heard[-1:]}")
    device.link.close()
    alpha.save("ann", "POST", f"/conversations/{pad}/erasure/messages",
               {"confirm": pad, "messages": [secret]})
    if not reach(alpha, alpha="pending", beta="erased", gamma="pending"):
        return f"while a member is away: {states(alpha)}"

    clock.write_text("+3h")
    links.mend(rig, gamma)
    if not reach(alpha, alpha="erased", beta="erased", gamma="erased"):
        return f"once it is back: {states(alpha)}"
    answers = []
    for _ in "sent", "repeated":
        device = Socket(beta.serving(), beta.tokens["bob"])
        device.send(*bobs)
        if not device.expect("saved", 60, len(bobs)):
            return f"the device gets {device.heard[-2:]!s:.400}"
        answers.append(sorted((one["number"], one["version"]) for one in device.all("saved")))
    if answers[0] != answers[1]:
        return f"the repeats get other versions: {answers}"

    posts = [f"{name} {n}" for name in ("<gil>", "<bob>") for n in range(20)]
    texts = alpha.read("ann", pad)
    if not isinstance(texts, list) or texts[1] not in ("<gil><bob>", "<bob><gil>") or [
            texts[0], *texts[2:]] != ["first", "x" * VERSIONS, *posts]:
        return f"the host has {str(texts).replace('x' * VERSIONS, 'xxx')}"
    if not within(30, lambda: beta.read("bob", pad) == gamma.read("gil", pad) == texts):
        return "the members have other texts"
    for domain in alpha, beta, gamma:
        if "is intact" not in (said := verified(domain, pad)):
            return f"{domain.name}'s export: {said}"
    return "".join(on_disks(domain, restart=False) for domain in (alpha, beta, gamma)) or None


main(story)
