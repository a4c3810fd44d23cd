"""`verify` keeps only the last `--root` of a domain, and calls an honest history faulty.

A domain sets itself up again under a new root, as docs/trust.md says, and its user writes in a
partner's conversation before and after. An auditor passes both roots with `--root`.
The control passes the same roots in a keys folder.
"""

from rig import CONTROL, Rig, lattice, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("alice")
    beta.add("bob")
    pad = beta.create("bob", "pad", "alice@alpha.test")
    alpha.post("alice", pad, "under the old root")
    alpha.stop()
    old = alpha.keys.rename(alpha.folder / "old-keys")
    alpha.tool("keys", "init", alpha.name)
    alpha.tool("trust", "add", alpha.name, old / "root.pem")
    alpha.trust(beta)
    beta.trust(alpha)
    alpha.start()
    alpha.post("alice", pad, "under the new root")
    file = rig.folder / "export"
    beta.serving().cli("export", pad, file)
    need(lattice("verify", file, "--keys", beta.keys)[0] == 0, "the history is not intact")

    roots = [f"--root={name}={keys}/root.pem" for name, keys in
             [(alpha.name, old), (alpha.name, alpha.keys), (beta.name, beta.keys)]]
    options = [f"--keys={beta.keys}"] if CONTROL else roots
    code, said = lattice("verify", file, *options, check=False)
    return f"verify exits {code}: {said}" if code else None


if __name__ == "__main__":
    main(story)
