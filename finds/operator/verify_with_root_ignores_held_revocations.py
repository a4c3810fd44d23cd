"""`verify --keys DIR --root D=FILE` ignores the folder's revocation list for that root.

An auditor's folder holds a list from `trust import FILE --root ROOT`. The control puts the same
root into the folder with `trust add`, and gives the same command.
"""

from datetime import datetime, timedelta, timezone

from rig import CONTROL, Rig, lattice, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    auditor = rig.domain("auditor.test", 1)
    alpha.start()
    alpha.add("alice")
    export, root = rig.folder / "pad.lattice", alpha.keys / "root.pem"
    alpha.nodes[0].cli("export", alpha.create("alice", "pad"), export)
    alpha.stop()
    since = (datetime.now(timezone.utc) - timedelta(hours=2)).strftime("%Y-%m-%dT%H:%M:%SZ")
    alpha.tool("keys", "revoke", "--all-signing", "--since", since)
    print(auditor.tool("trust", "import", alpha.keys / "revoked.pem", "--root", root)[1])
    if CONTROL:
        auditor.trust(alpha)
    code, said = lattice("verify", export, "--keys", auditor.keys, "--root", f"alpha.test={root}",
                         check=False)
    print(said)
    return "history signed with a key that the folder revokes is intact" if code == 0 else None


if __name__ == "__main__":
    main(story)
