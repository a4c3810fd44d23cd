#!/usr/bin/env python3
"""`newGuest` marks a conversation that its guest has not read, and has at most left (H19).

Bob and Cat each leave, and are invited again. Bob had posted, so he is no new guest. Cat had only
dismissed it, twice, which is not writing. With --control Ann removes them instead.
"""

import rig

ANN, BOB, CAT = "ann@alpha.test", "bob@beta.test", "cat@beta.test"


def scenario(fed: rig.Federation, control: bool) -> str | None:
    path = rig.C + fed.create(ANN, "c", BOB)
    fed.must(ANN, "PUT", f"{path}/participants/{CAT}", {"role": "editor"})
    fed.must(BOB, "POST", path + "/messages", {"text": "one"})
    for guest in (BOB, CAT, CAT):
        place = f"{path}/participants/{guest}"
        fed.must(ANN if control else guest, "DELETE", place + "?wait=30")
        version = fed.must(ANN, "PUT", place, {"role": "editor"})["version"]
        fed.must(guest, "GET", f"{path}?version={version}")

    for guest, new, unread in ((BOB, False, 1), (CAT, True, 2)):
        entry = fed.must(guest, "GET", "/v1/conversations")["conversations"][0]
        seen = entry["newGuest"], entry["invited"], entry["unread"]
        if seen != (new, new and control, unread):
            return f"{guest} has newGuest, invited and unread {seen}"
    return None


rig.run(scenario, domains=2)
