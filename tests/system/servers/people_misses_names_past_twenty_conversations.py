"""Ann has 25 conversations, each with one person of another domain. `GET /people` should look among
her 100 latest. But it finds by name only the people of the latest 20, and says `"partial": false`.
`GET C/names` gives all 25 names.

--control has 15 conversations.

Tags: known issue
"""

import time

from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    a, b = rig.domain("a.test", 1), rig.domain("b.test", 1)
    rig.federate()
    a.add("ann")
    people = {f"u{100 + n}": f"{chr(65 + n)}ansen" for n in range(15 if CONTROL else 25)}
    for user, surname in people.items():
        b.add(user)
        b.save(user, "PUT", "/profile", {"name": f"Kim {surname}"})
        path = f"/conversations/{a.create('ann', user, f'{user}@b.test')}/names"
        need(within(20, lambda: a.save("ann", "GET", path)["names"]), "a name did not come")

    def missed() -> list[str]:
        pages = {name: a.save("ann", "GET", f"/people?q={name}") for name in people.values()}
        return [name for name, page in pages.items() if not page["people"] and not page["partial"]]

    for _ in range(10):
        missed()
        time.sleep(2)
    lacking = max(missed(), missed(), key=len)
    return f"{len(lacking)} of {len(people)} are not found by name: {lacking}" if lacking else None


main(story)
