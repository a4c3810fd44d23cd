"""A restore undoes a disabling that 0.2.0 made after the domain had gone back to it.

The domain is upgraded, dan gets a new
password, and it goes back by restoring the backup. There dan is disabled. The domain is upgraded
again, and restored over intact old data. In the control dan gets no new password.
"""

from access import back_up, restore, set_password, signs_in
from rig import CONTROL, LATTICE, Domain, Rig, main, need, release

PASSWORD = "set after the first upgrade"


def install(domain: Domain, launcher: str) -> None:
    domain.stop()
    for node in domain.nodes:
        node.launcher = launcher


def story(rig: Rig) -> str | None:
    old = release("0.2.0")
    alpha = rig.domain("alpha.test", 3, old)
    rig.federate()
    alpha.add("dan")
    backup = back_up(alpha)
    install(alpha, LATTICE)
    alpha.start()
    if not CONTROL:
        set_password(alpha, "dan", PASSWORD)

    def disabled() -> bool:
        return bool(alpha.serving().admin("GET", "/accounts/dan")[1]["disabled"])

    install(alpha, old)
    restore(alpha, backup)
    alpha.serving().cli("accounts", "disable", "dan")
    install(alpha, LATTICE)
    alpha.start()
    need(disabled(), "dan is not disabled before the restore")
    restore(alpha, backup)
    return None if disabled() else f"dan is enabled; signs in: {signs_in(alpha, 'dan', PASSWORD)}"


if __name__ == "__main__":
    main(story)
