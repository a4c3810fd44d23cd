"""A restore brings back a replaced password if 0.2.0 replaced it with `--keep-tokens`.

On 0.2.0, after the nightly backup, erin gets a new password with `--keep-tokens`, and
dave's account is enabled. The domain is upgraded, and later restored over intact
data. Both accounts must be as they last were. In the control, the changes follow the upgrade.
"""

from access import back_up, restore, set_password, signs_in
from rig import CONTROL, LATTICE, Domain, Rig, main, release


def upgrade(domain: Domain) -> None:
    domain.stop()
    for node in domain.nodes:
        node.launcher = LATTICE
    domain.start()


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3, release("0.2.0"))
    rig.federate()
    alpha.add("erin")
    alpha.add("dave")
    set_password(alpha, "erin", "the password from before")
    alpha.serving().cli("accounts", "disable", "dave")
    file = back_up(alpha)
    if CONTROL:
        upgrade(alpha)
    set_password(alpha, "erin", "the password from after", "--keep-tokens")
    alpha.serving().cli("accounts", "enable", "dave")
    if not CONTROL:
        upgrade(alpha)
    restore(alpha, file)

    wrong = []
    if signs_in(alpha, "erin", "the password from before"):
        wrong.append("the replaced password signs in")
    if not signs_in(alpha, "erin", "the password from after"):
        wrong.append("the new password does not")
    if alpha.serving().admin("GET", "/accounts/dave")[1]["disabled"]:
        wrong.append("an enabled account is disabled")
    return "; ".join(wrong) or None


if __name__ == "__main__":
    main(story)
