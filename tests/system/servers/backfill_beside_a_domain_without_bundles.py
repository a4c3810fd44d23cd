"""Domains catch up with each other after an outage, whichever of them runs 0.5.0.

Each of three domains hosts conversations for all, and posts while they are parted. Only the two of
this release may use bundles. Every copy must end alike, and 0.5.0 must verify one that
came in a bundle.

Tags: quick
"""

import re

import links
from rig import Domain, Rig, call, each, lattice, main, need, release, within

OLD = release("0.5.0")
PADS, POSTS = 8, 3


def bundled(domain: Domain) -> float:
    node = domain.nodes[0]
    metrics = call(node.port, "GET", "/metrics", node.secret)[1].decode()
    found = re.search(r"^lattice_bundled_entries_sent_total (\S+)", metrics, re.MULTILINE)
    return float(found[1]) if found else 0


def is_caught_up(domain: Domain) -> bool:
    peers = domain.nodes[0].status().get("peers", [])
    return len(peers) == 2 and all(peer["settled"] and peer["reachable"] for peer in peers)


def store_and_restart(rig: Rig, domain: Domain) -> None:
    """Bundles hold only what is stored, which a backup sees to. A restart ends the connections."""
    domain.nodes[0].cli("backup", rig.folder / f"{domain.name}.backup")
    domain.stop()
    domain.start()


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    domains = alpha, beta, rig.domain("old.test", 1, OLD)
    rig.federate()
    each(lambda domain: domain.add("ann"), domains)
    pads = [(host, host.create("ann", f"pad{n}",
                               *(f"ann@{one.name}" for one in domains if one is not host)))
            for host in domains for n in range(PADS)]
    need(within(60, lambda: all(map(is_caught_up, domains))), "they do not settle")

    for domain in domains:
        links.cut(rig, domain)
    texts = [f"post {n} 会议" for n in range(POSTS)]
    for host, pad in pads:
        for text in texts:
            host.post("ann", pad, text)
    each(lambda domain: store_and_restart(rig, domain), domains)
    for domain in domains:
        links.mend(rig, domain)

    if not within(90, lambda: all(map(is_caught_up, domains))):
        return "they do not catch up"
    for host in alpha, beta:
        if not 0 < (sent := bundled(host)) <= PADS * POSTS:
            return f"{host.name} bundled {sent} entries, and only one peer should have asked"
    for domain in domains:
        for _, pad in pads:
            if (read := domain.read("ann", pad)) != ["first", *texts]:
                return f"{domain.name} reads {read} in {pad}"
    beta.nodes[0].cli("export", pads[0][1], rig.folder / "export")
    lattice("verify", rig.folder / "export", "--keys", beta.keys, launcher=OLD)
    return None


main(story)
