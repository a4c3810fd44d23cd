"""`keys acknowledge` reports success for edits that an earlier root's key signed, to no effect.

Only the root that issued a key can own to what it signed. So in the new root's folder the command
must fail, or else the export must verify. In the control it runs in the old root's folder.
"""

from rig import CONTROL, Rig, lattice, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("alice")
    export, new = rig.folder / "export", rig.folder / "new-keys"
    alpha.nodes[0].cli("export", alpha.create("alice", "pad"), export)
    alpha.tool("keys", "revoke", "--all-signing", "--since", "2020-01-01T00:00:00Z")
    lattice("keys", "init", alpha.name, "--keys", new)
    lattice("trust", "add", alpha.name, alpha.keys / "root.pem", "--keys", new)
    lattice("trust", "import", alpha.keys / "revoked.pem", "--keys", new)

    keys = alpha.keys if CONTROL else new
    code, said = lattice("keys", "acknowledge", export, "--from", 1, "--through", 1,
                         "--keys", keys, check=CONTROL)
    failed, why = lattice("verify", export, "--keys", keys, check=False)
    return f"it said {said!r}, and then: {why}" if code == 0 and failed else None


if __name__ == "__main__":
    main(story)
