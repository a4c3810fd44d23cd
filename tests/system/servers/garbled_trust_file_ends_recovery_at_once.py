"""A restored host whose trusted.pem holds only zeros asks nobody, and gives saved versions away.

ENCODING=utf-16 saves the file as PowerShell's `>` does instead. The control empties the file: the
node then refuses to start, and recovers everything once the file is right.
"""

import os

from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    node = alpha.nodes[0]
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = alpha.create("alice", "pad", "bob@beta.test")
    node.cli("backup", rig.folder / "backup")
    beta.post("bob", pad, "saved")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "saved"]), "beta lacks the post")
    alpha.stop()
    node.cli("restore", rig.folder / "backup", "--keep-tokens")

    file = alpha.keys / "trusted.pem"
    text = file.read_text()
    encoding = os.environ.get("ENCODING")
    file.write_bytes(b"" if CONTROL else text.encode(encoding) if encoding else bytes(len(text)))
    node.start()
    if within(40, lambda: node.ready() or not node.running()) and node.running():
        path = f"/conversations/{pad}/messages"
        within(8, lambda: alpha.api("alice", "POST", path, {"text": "new"}, "key")[0] == 201)
        print("with the garbled file, lattice status exits", node.cli("status", check=False)[0])
    alpha.stop()
    file.write_text(text)
    alpha.start()

    def recovered() -> bool:
        texts = alpha.texts("alice", pad)
        return isinstance(texts, list) and "saved" in texts

    right = within(15, recovered)
    print("alpha:", alpha.texts("alice", pad), "beta:", beta.texts("bob", pad))
    return None if right else "the host never got back a saved version that its follower holds"


if __name__ == "__main__":
    main(story)
