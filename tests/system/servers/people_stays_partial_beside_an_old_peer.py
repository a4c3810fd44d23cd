"""`GET /people` says `partial` for good beside a peer that never tells names.

Ann has three conversations, begun 4 s apart, each with someone of beta, which runs 0.3.0. A program
asks again while the answer is `partial`, as the manual says. It should come to an end.

--control: beta runs this release.
"""

from rig import CONTROL, LATTICE, Rig, main, release, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    beta = rig.domain("beta.test", 1, LATTICE if CONTROL else release("0.3.0"))
    rig.federate()
    alpha.add("ann")

    def is_final() -> bool:
        return not alpha.save("ann", "GET", "/people?q=u").get("partial")

    for n in range(3):
        beta.add(f"u{n}")
        beta.post(f"u{n}", alpha.create("ann", f"pad{n}", f"u{n}@beta.test"), "hello")
        within(3.5, lambda: is_final() and False, 0.3)
    return None if within(60, is_final, 0.3) else "every answer for 60 s was partial"


main(story)
