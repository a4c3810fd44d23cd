"""The read by which the page follows an erasure of several messages gets 400.

After an erasure, the dialog asks how the domains stand, and gives the version that was confirmed,
as the OpenAPI description allows. The route does not know that parameter. The control gives none.
"""

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    pad = alpha.create("ann", "pad")
    path, author = f"/conversations/{pad}/erasure/messages", "ann@alpha.test"
    version = alpha.ask("ann", "GET", f"{path}?author={author}")[1]["asOf"]
    erased = alpha.ask("ann", "POST", path, {"confirm": pad, "author": author, "version": version})
    need(erased[0] == 200, f"the erasure: {erased}")
    query = f"author={author}" + ("" if CONTROL else f"&version={version}")
    code, body = alpha.ask("ann", "GET", f"{path}?{query}")
    return None if code == 200 and body["erased"] == 1 else f"the read gets {code} {body}"


main(story)
