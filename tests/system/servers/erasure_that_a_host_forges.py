"""A host rewrites what others wrote as it erases, and a member takes that or shows it as genuine.

The host runs a build whose blank history has exclamation marks for all text. Beta has the true
history, and is under a hold at first, so that the host need not wait for it. Omega comes later.

Tags: long """

import io
import zipfile

from erasing import SECRET, reach, states, verified
from forging import forger
from rig import Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1, forger(rig.folder / "forger"))
    beta, omega = rig.domain("beta.test", 1), rig.domain("omega.test", 1)
    rig.federate()
    for domain, name in (alpha, "ann"), (beta, "bob"), (omega, "oz"):
        domain.add(name)
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"
    secret = alpha.post("ann", pad, SECRET)["message"]
    beta.post("bob", pad, "I object")
    beta.serving().cli("holds", "add", "--conversation", pad)
    alpha.save("ann", "POST", f"{path}/erasure/messages", {"confirm": pad, "messages": [secret]})
    need(reach(alpha, alpha="erased", beta="kept"), f"the forger does not erase: {states(alpha)}")

    beta.serving().cli("holds", "release", "--conversation", pad)
    if not within(90, lambda: "signed another blank history" in str(beta.serving().status())):
        return f"the member's operator is not told: {beta.serving().status()}"
    if (scrub := beta.serving().cli("scrub", check=False))[0] != 3:
        return f"the member still has the text, and its scrub says {scrub}"
    record = beta.serving().admin("GET", f"/record?conversation={pad}")[1]
    if "I object" not in str(record) or SECRET not in str(record) or "hosts_word_through" in record:
        return f"the member now has {record}"
    if "is intact" not in (said := verified(beta, pad)) or "Host's word" in said:
        return f"the member's export: {said}"

    alpha.save("ann", "PUT", f"{path}/participants/oz@omega.test", {"role": "editor"})
    read = omega.save("oz", "GET", path)
    need("!!!!!!!!" in str(read), f"the newcomer gets no forgery: {read}")

    def export(form: str) -> bytes:
        return bytes(omega.save("oz", "GET", f"{path}/export?format={form}"))

    with zipfile.ZipFile(io.BytesIO(export("zip"))) as archive:
        zipped = b"".join(map(archive.read, archive.namelist()))
    shown = {
        "a read": "hostsWordThrough" in read["copy"],
        "the inbox": "hostsWordThrough" in str(omega.save("oz", "GET", "/conversations")),
        "the changes": "hostsWordThrough" in omega.save("oz", "GET", f"{path}/changes")["copy"],
        "markdown": b"Only its host vouches" in export("markdown"),
        "html": b"Only its host vouches" in export("html"),
        "zip": b"Only its host vouches" in zipped,
        "verify": "Host's word" in verified(omega, pad),
        "discovery": "hosts_word_through" in omega.serving().admin(
            "GET", f"/record?conversation={pad}")[1]}
    silent = [place for place, says in shown.items() if not says]
    return f"the forgery passes for genuine in {silent}" if silent else None


main(story)
