"""Four accounts read a history of finely formatted text, sixteen pages each at once.

A page of 4 MiB of entries takes many times that once it is decoded.
With --control each page has one version.
"""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Account, Federation, run

LETTERS = 20_000


def check(federation: Federation) -> str | None:
    readers = [federation.account("reader", "alpha.test") for _ in range(4)]
    ann = readers[0]
    made = ann.must("POST", "conversations", {"title": "formats", "participants": [
        {"address": reader.address, "role": "editor"} for reader in readers[1:]]})
    path = f"conversations/{made['conversation']}"
    posted = ann.must("POST", f"{path}/messages", {"text": "x" * LETTERS})
    for turn in range(50):
        edits = [{"position": at, "format": 1, "attributes": {"b": str(turn % 2)}}
                 for at in range(0, LETTERS, 2)]
        ann.must("PATCH", f"{path}/messages/{posted['message']}",
                 {"version": posted["version"] + turn, "edits": edits})

    def read(reader: Account) -> int:
        try:
            return reader.call("GET", f"{path}/changes?limit={1 if CONTROL else 1000}")[0]
        except OSError:
            return 0

    with ThreadPoolExecutor(64) as pool:
        statuses = list(pool.map(read, readers * 16))
    print({status: statuses.count(status) for status in set(statuses)})
    return "the node stopped answering" if 0 in statuses else None


run(check, domains=1)
