"""Someone who leaves a group keeps a way into its conversation, or a joiner has to wait.

Both domains are split, and Gamma, on 0.5.0, is listed as outdated. Bob leaves beta's
group while alpha is down, and Eve joins it. His socket, stream, file, search, inbox, export and
hook must all end, and he must get nothing that is written later. Edits that beta holds must then
meet the lock and the ban that alpha has made meanwhile. Last, restores must let nobody back in.
"""

import contextlib
import http.client
from typing import Any

import links
from access import back_up, give, remove, restore
from rig import Domain, Rig, call, each, main, need, release, within
from shards import allow_splits, split
from sockets import Socket, Writer
from teams import Team, listed


def opened(domain: Domain, user: str, pad: str) -> tuple[Socket, Any]:
    socket = Socket(domain.serving(), domain.tokens[user], level=2)
    socket.send({"open": {"conversation": pad}})
    need(snapshot := socket.expect("snapshot", 30), f"{user} gets no snapshot: {socket.heard}")
    return socket, snapshot


def leaver(alpha: Domain, team: Team, pad: str) -> str | None:
    beta, path = team.domain, f"/conversations/{pad}"
    file = beta.save("bob", "POST", f"{path}/files?name=plan.txt", b"the plan")
    beta.save("bob", "POST", f"{path}/messages", {"spans": [file["span"]]})
    wanted = {"label": "alerts", "access": "hook", "conversation": pad}
    hook = beta.save("bob", "POST", "/tokens", wanted)["hook"]
    socket, _ = opened(beta, "bob", pad)
    link = http.client.HTTPConnection("127.0.0.1", beta.nodes[0].port)
    link.request("GET", f"/v1{path}/events",
                 headers={"Authorization": "Bearer " + beta.tokens["bob"]})
    events, lines = link.getresponse(), list[bytes]()

    def follow() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            lines.extend(events)

    def ways(user: str) -> list[object]:
        reads = ("", "/changes?after=0", f"/files/{file['digest']}", "/export?format=html",
                 "/participants", "/names")
        return [listed(beta, user), listed(beta, user, "?q=first"),
                *(beta.api(user, "GET", path + it)[0] == 200 for it in reads)]

    stream = links.start(follow)
    every = [[pad], [pad], *[True] * 6]
    need(ways("bob") == every, f"as a member, Bob has {ways('bob')}")
    alpha.stop()
    team.become("dan", "eve", "fay")
    if (found := ways("bob")) != [[], [], *[False] * 6] or ways("eve") != every:
        return f"while the host is down, Bob has {found}, and Eve {ways('eve')}"
    stream.join(10)
    if stream.is_alive() or (socket.expect("closed", 10) or {}).get("cause") != "REMOVED":
        return f"Bob's stream or socket goes on: {lines[-3:]}, {socket.heard[-3:]}"
    call(beta.nodes[0].port, "POST", hook, body={"text": "by the hook"})
    alpha.start()
    alpha.post("ann", pad, "later")
    beta.post("eve", pad, "by the joiner")
    if (code := call(beta.nodes[0].port, "POST", hook, body={"text": "by the hook"})[0]) != 404:
        return f"Bob's hook gets {code}"
    if socket.expect("update", 1) or "hook" in str(alpha.read("ann", pad)):
        return f"Bob heard {socket.heard[-1]}, and Ann reads {alpha.read('ann', pad)}"
    return None


def held_edits(rig: Rig, alpha: Domain, beta: Domain, pad: str) -> str | None:
    """Their bases are from before the lock and the ban."""
    path = f"/conversations/{pad}"
    status = alpha.save("ann", "GET", path)["messages"][0]["id"]
    sockets = {user: opened(beta, user, pad) for user in ("dan", "eve", "fay")}
    rig.relay.stop()
    for user, (socket, snapshot) in sockets.items():
        writer = Writer(f"{user}@beta.test", pad, snapshot)
        rewrite = {"edit": {"message": status, "steps": [{"insert": {"text": "dan's first "}}]}}
        first = writer.submit(rewrite) if user == "dan" else writer.post(f"{user}'s first")
        socket.send(first, writer.post(f"{user}'s second"))
        need(socket.expect("held", 30), f"{user}'s edits are not held: {socket.heard}")
    controls = {f"!lock.{status}": "1", "!ban.eve@beta.test": "1"}
    alpha.save("ann", "PATCH", path, {"attributes": controls})
    rig.relay.start()
    for user, code in ("dan", "forbidden"), ("eve", "not_participant"):
        refusal = sockets[user][0].expect("refused", 90) or {}
        if (refusal.get("code"), refusal.get("number")) != (code, 1):
            return f"{user} is told {refusal}"
        kept = str(beta.save(user, "GET", "/refused"))
        if f"{user}'s first" not in kept or f"{user}'s second" not in kept:
            return f"of {user}'s edits, beta keeps {kept}"
    need(sockets["fay"][0].expect("saved", 90, 2), "Fay's edits are not saved")
    texts = str(alpha.read("ann", pad))
    return f"Ann reads {texts}" if "dan's" in texts or "eve's" in texts else None


def restores(alpha: Domain, team: Team, pad: str) -> str | None:
    beta = team.domain
    backup = back_up(beta)
    team.become("dan")
    restore(beta, backup)
    if (reads := [beta.read(user, pad) for user in ("dan", "fay")]) != [404, 404]:
        return f"after a restore, a member and a leaver read {reads}"
    team.become("dan")
    beta.serving().cli("groups", "publish", "sre")
    if beta.read("dan", pad) != alpha.read("ann", pad) or beta.read("fay", pad) != 404:
        return "once the directory has sent the group again, its members are wrong"

    notice = alpha.create("ann", "notice")
    give(alpha, "ann", notice, "_all@alpha.test", "reader")
    backup = back_up(alpha)
    alpha.save("ann", "PATCH", f"/conversations/{notice}",
               {"attributes": {"!ban.amy@alpha.test": "1"}})
    restore(alpha, backup)
    alpha.post("ann", notice, "after the restore")
    if (read := alpha.read("amy", notice)) != 404:
        return f"after a restore, Amy, who was banned, reads {read}"
    return None


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    gamma = rig.domain("gamma.test", 1, release("0.5.0"))
    each(allow_splits, (alpha, beta))
    rig.federate()
    each(lambda pair: pair[0].add(pair[1]), [(alpha, "ann"), (alpha, "amy"), (gamma, "cat")])
    each(lambda domain: split(domain, 0), (alpha, beta))
    team = Team(beta, ["bob", "dan", "eve", "fay"], ["bob", "dan", "fay"])
    pad = alpha.create("ann", "pad")
    give(alpha, "ann", pad, team.address, "editor")
    give(alpha, "ann", pad, "cat@gamma.test", "editor")
    own = beta.create("dan", "own")
    give(beta, "dan", own, team.address, "reader")
    team.become("dan", "fay")
    if beta.read("bob", own) != 404:
        return "a leaver reads in another shard"
    remove(beta, "dan", own, team.address)
    team.become("bob", "dan", "fay")
    wrong = (leaver(alpha, team, pad) or held_edits(rig, alpha, beta, pad)
             or restores(alpha, team, pad))
    told = within(60, lambda: "outdated" in str(alpha.api("ann", "GET", f"/conversations/{pad}")))
    if not wrong and not (told and gamma.read("cat", pad) == 404):
        return f"0.5.0 is not stated outdated, or reads {gamma.read('cat', pad)}"
    return wrong


main(story)
