"""When several people look for someone at once, `GET /people` misses names and is not `partial`.

Fifteen accounts each have 25 conversations, each with one person of beta. Each asks for "kim",
which all 25 are called, and asks again while the answer is `partial`.

Right: an answer that is not `partial` has all 25.

--control: they ask one after another.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, each, main


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    askers, people = [f"a{n}" for n in range(15)], [f"u{n}" for n in range(25)]
    each(alpha.add, askers)
    for user in people:
        beta.add(user)
        beta.save(user, "PUT", "/profile", {"name": f"Kim {user}"})
        each(lambda asker: alpha.create(asker, f"{asker}-{user}", f"{user}@beta.test"), askers)
    time.sleep(10)

    def found(asker: str) -> int:
        while (page := alpha.save(asker, "GET", "/people?q=kim&limit=25"))["partial"]:
            time.sleep(0.1)
        return len(page["people"])

    with ThreadPoolExecutor(1 if CONTROL else len(askers)) as pool:
        print(counts := list(pool.map(found, askers)))
    return f"complete answers had {counts} of 25" if min(counts) < 25 else None


main(story)
