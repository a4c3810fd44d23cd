"""The name under which an erased message had a file stays on the disks, and is still served.

Ann attaches a file under a name that gives a secret away, attaches it again under a harmless name,
and erases the first message. The bytes rightly stay. In the control the second file is another."""

import http.client

from erasing import SECRET, all_say_erased, erase, on_disks
from rig import CONTROL, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    path = f"/conversations/{pad}"

    def attach(name: str, content: bytes) -> tuple[int, str]:
        file = alpha.save("ann", "POST", f"{path}/files?name={name}", content)
        posted = alpha.save("ann", "POST", f"{path}/messages", {"spans": [file["span"]]})
        address = f"{path}/files/{file['digest']}"
        until("bob has it", lambda: beta.api("bob", "GET", address)[0] == 200)
        return posted["message"], file["digest"]

    wrong, _ = attach(f"password-{SECRET}.zip", b"an encrypted archive")
    _, digest = attach("archive.zip", b"another" if CONTROL else b"an encrypted archive")
    need(erase(alpha, "ann", pad, wrong)[0] == 200, "the erasure was refused")
    need(all_say_erased(alpha, beta), "the erasure does not end")

    wrongs = []
    for domain, user in (alpha, "ann"), (beta, "bob"):
        link = http.client.HTTPConnection("127.0.0.1", domain.serving().port, timeout=30)
        link.request("GET", f"/v1{path}/files/{digest}",
                     headers={"Authorization": "Bearer " + domain.tokens[user]})
        answer = link.getresponse()
        need(answer.status == 200, f"the file that stays gets {answer.status}")
        if SECRET in (name := answer.getheader("Content-Disposition", "")):
            wrongs.append(f"{user} downloads it as {name}")
        if found := on_disks(domain, restart=False):
            wrongs.append(f"{domain.name} says erased, and has {found}")
    return "\n".join(wrongs) or None


main(story)
