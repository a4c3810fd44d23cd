"""Ann removes Bob, another owner, just as he asks to erase their conversation. Either the erasure
comes first and her removal fails, or the removal does and he is refused. But her removal is saved,
and the conversation is erased by him after it, for good. In the control he asks once the removal
is saved.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import rig


def story(r: rig.Rig) -> str | None:
    alpha = r.domain("alpha.test", 3)
    r.federate()
    rig.each(alpha.add, ["ann", "bob"])
    node = alpha.leader()
    with ThreadPoolExecutor(1) as beside:
        for tries in range(1, 201):
            conversation = alpha.create("ann", f"deal{tries}")
            path = f"/conversations/{conversation}"
            seat = f"{path}/participants/bob@alpha.test"
            alpha.save("ann", "PUT", seat, {"role": "owner"})
            removal = beside.submit(alpha.ask, "ann", "DELETE", seat, None, "key", node)
            removal.result() if rig.CONTROL else time.sleep(random.uniform(0, 0.006))
            alpha.ask("bob", "POST", f"{path}/erasure", {"confirm": conversation}, node=node)
            code, removed = removal.result()
            if code == 200 and (now := alpha.save("ann", "GET", f"{path}/erasure"))["erased"]:
                return (f"in try {tries}, Bob's removal was saved at version {removed['version']}, "
                        f"and the conversation was then erased by {now['by']}")
    return None


rig.main(story)
