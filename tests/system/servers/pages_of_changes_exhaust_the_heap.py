"""Four accounts read a history of finely formatted text, sixteen pages each at once.

A page of 4 MiB of entries takes many times that once it is decoded.
With --control each page has one version.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, each, main

LETTERS = 20_000
READERS = ["ann", "bob", "cat", "dan"]


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    each(alpha.add, READERS)
    pad = alpha.create("ann", "formats", *(f"{name}@alpha.test" for name in READERS[1:]))
    posted = alpha.post("ann", pad, "x" * LETTERS)
    for turn in range(50):
        edits = [{"position": at, "format": 1, "attributes": {"b": str(turn % 2)}}
                 for at in range(0, LETTERS, 2)]
        alpha.save("ann", "PATCH", f"/conversations/{pad}/messages/{posted['message']}",
                   {"version": posted["version"] + turn, "edits": edits})

    def read(reader: str) -> int:
        path = f"/conversations/{pad}/changes?limit={1 if CONTROL else 1000}"
        return alpha.api(reader, "GET", path, node=alpha.nodes[0])[0]

    with ThreadPoolExecutor(64) as pool:
        statuses = list(pool.map(read, READERS * 16))
    print({status: statuses.count(status) for status in set(statuses)})
    return "the node stopped answering" if 0 in statuses else None


main(story)
