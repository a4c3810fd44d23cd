"""An erased message stays on some disk, takes others' history with it, or stops a member.

Release 0.5.0 stores the history, and its host is then upgraded and split. One member is away
under a hold, one has left and runs 0.5.0 until the end, and one comes later.

Tags: long """

import json
import signal

from erasing import SECRET, kinds, move_old_data_away, on_disks, reach, states, traces, verified
from rig import LATTICE, Rig, main, release, until, within
from shards import allow_splits, split
from upgrades import restore, upgrade

OLD = release("0.5.0")


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3, OLD), rig.domain("beta.test", 1)
    gamma, delta = rig.domain("gamma.test", 1, OLD), rig.domain("delta.test", 1)
    omega = rig.domain("omega.test", 1)
    allow_splits(alpha)
    rig.federate()
    for domain, name in zip((alpha, beta, gamma, delta, omega), "ann bob gil dee oz".split()):
        domain.add(name)
    before, whole, after = (alpha.folder / name for name in "012")
    pad = alpha.create("ann", "pad", "bob@beta.test", "gil@gamma.test", "dee@delta.test")
    path = f"/conversations/{pad}"
    until("bob is invited", lambda: beta.texts("bob", pad) == ["first"])

    def paste() -> tuple[int, dict[str, int]]:
        return beta.ask("bob", "POST", f"{path}/messages", {"text": f"it is {SECRET}"}, "paste")

    pasted = paste()[1]
    beta.save("bob", "PATCH", f"{path}/messages/{pasted['message']}",
              {"version": pasted["version"], "text": "it is in the file"})
    file = beta.save("bob", "POST", f"{path}/files?name=keys.txt", SECRET.encode())
    beta.save("bob", "POST", f"{path}/messages", {"spans": [file["span"]]})
    wiped = alpha.post("ann", pad, "evidence")
    beta.save("bob", "DELETE", f"{path}/messages/{wiped['message']}?version={wiped['version']}")
    until("the old member has the file", lambda: gamma.api(
        "gil", "GET", f"{path}/files/{file['digest']}")[0] == 200)
    upgrade(alpha)
    split(alpha, 0)
    alpha.serving().cli("backup", before)
    for found in traces(alpha, before), on_disks(alpha), on_disks(gamma):
        if not {"BLOCK", "FILE_CHUNK"} <= kinds(found):
            return f"before the erasure, the tool finds only {found}"

    erasure = {"confirm": pad, "messages": [pasted["message"]]}
    refused = beta.ask("bob", "POST", f"{path}/erasure/messages", erasure)[1]
    if refused.get("error") != "outdated" or "gamma.test" not in refused["message"]:
        return f"beside an old member: {refused}"
    alpha.save("ann", "DELETE", f"{path}/participants/gil@gamma.test")
    delta.serving().cli("holds", "add", "--person", "dee")
    delta.stop()
    alpha.post("ann", pad, "while delta is away")
    if beta.ask("bob", "POST", f"{path}/erasure/messages", erasure)[1].get("erased") != 1:
        return "the author cannot erase"
    code, said = beta.serving().cli("erase-messages", "--person", "bob", check=False)
    if code != 1 or "1 erased, 1 to erase" not in said:
        return f"without confirmation: {said}"
    beta.serving().cli("erase-messages", "--person", "bob", "--yes")

    if not reach(alpha, alpha="pending", beta="erased", gamma="unsupported", delta="pending"):
        return f"while a member is away: {states(alpha)}"
    down = alpha.nodes[2]
    down.stop(signal.SIGKILL)
    split(alpha, 1)
    delta.start()
    if not reach(alpha, alpha="erasing", delta="kept") or within(
            10, lambda: states(alpha).get("alpha") == "erased"):
        return f"with a hold, and a node down: {states(alpha)}"
    down.start()
    until("it serves, and so scrubs", down.ready)
    down.stop(signal.SIGKILL)
    down.start()
    if not reach(alpha, alpha="erased"):
        return f"once the node is back: {states(alpha)}"
    if (again := paste())[0] != 201 or again[1]["version"] != pasted["version"]:
        return f"the repeated post gets {again}"
    alpha.serving().cli("backup", whole)
    alpha.serving().cli("backup", after, "--since", before)
    if found := on_disks(alpha) + on_disks(beta) + traces(alpha, whole, after):
        return f"they say that they have erased: {found}"
    played = str(alpha.ask("ann", "GET", f"{path}/changes?after=0"))
    if SECRET in played or "evidence" not in played or "*" * len(SECRET) not in played:
        return f"the playback has {played}"
    if SECRET not in str(delta.serving().admin("GET", f"/record?conversation={pad}")):
        return "the operator who holds it does not get it"
    if (got := delta.ask("dee", "GET", f"{path}/changes?after=0"))[0] != 403:
        return f"the user under a hold gets {got}"

    alpha.save("ann", "PUT", f"{path}/participants/oz@omega.test", {"role": "editor"})
    omega.post("oz", pad, "a newcomer")
    if not omega.ask("oz", "GET", path)[1]["copy"].get("hostsWordThrough"):
        return "the newcomer is not told what rests on the host's word"
    delta.serving().cli("holds", "release", "--person", "dee")
    if stopped := gamma.serving().status()["stopped"]:
        return f"the old member takes the blank history for another: {stopped}"
    upgrade(gamma)
    if not reach(alpha, gamma="erased", delta="erased", omega="erased"):
        return f"after the release and the upgrade: {states(alpha)}"
    if found := "".join(on_disks(domain) for domain in (gamma, delta, omega)):
        return f"the others say that they have erased: {found}"

    lines = [json.loads(line) for line in delta.nodes[0].log().splitlines()
             if line.startswith('{"audit"')]
    events = [line["audit"] for line in lines if pad in line.values() or "person" in line]
    if [event for event in dict.fromkeys(events) if event != "export"] != [
            "hold_placed", "erased", "hold_released", "dropped"]:
        return f"the audit log has {events}"

    restore(alpha, before, [LATTICE] * 3)
    move_old_data_away(alpha)
    beta.post("bob", pad, "after the restore")
    everyone = dict.fromkeys("alpha beta gamma delta omega".split(), "erased")
    if not reach(alpha, **everyone) or (found := on_disks(alpha)):
        return f"after the restore: {states(alpha)} {found}"
    for domain in alpha, beta, gamma, delta, omega:
        if "is intact" not in (said := verified(domain, pad)) or "Host's word" not in said:
            return f"{domain.name}'s export: {said}"
    texts = omega.read("oz", pad)
    expected = ["first", "while delta is away", "a newcomer", "after the restore"]
    return None if isinstance(texts, list) and [*filter(None, texts)] == expected else str(texts)


main(story)
