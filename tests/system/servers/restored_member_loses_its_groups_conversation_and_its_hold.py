"""After a restore, a hold misses a partner's conversation where its person wrote in a group.

After beta's backup, its operator lets alpha add the group, and Sam, who is under a hold, writes as
its member. Beta is restored with its old data. The operator publishes the group again, as the guide
says. The host then erases the conversation. The control names the inviters before the backup."""

import time

from access import back_up, give, restore
from erasing import SECRET, states
from rig import CONTROL, Rig, main, need, until, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    beta.add("sam")
    node = beta.nodes[0]
    node.cli("holds", "add", "--person", "sam")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "hello")
    publish = "groups", "publish", "_all", "--inviters", "alpha.test,beta.test"
    backup = back_up(beta)
    node.cli(*publish)
    if CONTROL:
        backup = back_up(beta, "later")
    give(alpha, "ann", pad, "_all@beta.test", "editor")
    beta.post("sam", pad, SECRET)

    restore(beta, backup)
    until("the history is back", lambda: SECRET in str(beta.texts("bob", pad)))
    node.cli(*publish)
    time.sleep(10)
    reads = beta.read("sam", pad)
    found = node.cli("discover", rig.folder / "sam.zip", "--person", "sam", check=False)
    alpha.save("ann", "POST", f"/conversations/{pad}/erasure", {"confirm": pad})
    need(within(60, lambda: states(alpha, "/erasures").get("beta") != "pending"), "beta is silent")
    code, record = node.admin("GET", f"/record?conversation={pad}")
    if SECRET in str(record):
        return None
    return (f"beta is {states(alpha, '/erasures')['beta']}, and its record gets {code}. Before, "
            f"Sam read {reads}, and discovery said {found}")


main(story)
