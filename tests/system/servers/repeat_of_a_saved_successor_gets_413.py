"""Ann continues a conversation whose text names a file that her server does not have yet, and gets
201. The bytes then come, and are more than is left of her quota. Her repeat under the same key gets
413 `over_quota`, which means that nothing changed, though the successor is saved and whole.

--control never has the bytes come.
"""

import hashlib
import os

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    a = rig.domain("a.test", 1)
    config = a.nodes[0].config
    config.write_text(config.read_text() + "[files]\naccount_mib = 3\n")
    rig.federate()
    a.add("ann")
    a.add("cat")
    path = "/conversations/" + a.create("ann", "outage", "cat@a.test")
    a.save("ann", "POST", path + "/files?name=own", os.urandom(2 << 20))
    data = os.urandom(2 << 20)
    item = {"file": hashlib.sha256(data).hexdigest(), "file-name": "late"}
    a.save("cat", "POST", path + "/messages", {"spans": [{"text": "\ufffc", "attributes": item}]})
    first = a.ask("ann", "POST", path + "/successor", key="go-on")
    need(first[0] == 201, f"the first try got {first}")
    if not CONTROL:
        a.save("cat", "POST", path + "/files?name=late", data)
    again = a.ask("ann", "POST", path + "/successor", key="go-on")
    return None if again == first else f"the repeat of a saved successor got {again}"


main(story)
