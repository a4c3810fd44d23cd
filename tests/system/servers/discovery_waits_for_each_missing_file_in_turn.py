"""`lattice discover` must not wait in turn for each file that no domain has.

Bob, at a partner, types 150 digests that name no file. Looking for each takes the domains over half
a second. The archive must list them all as missing, in a third of what that comes to. The control
has two.
"""

import json
import time
import zipfile
from hashlib import sha256

from editors import Editor
from rig import CONTROL, Rig, main, need

COUNT = 2 if CONTROL else 150


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 3), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    pad = alpha.create("ann", "pad", "bob@beta.test")
    beta.post("bob", pad, "hello")
    editor = Editor(beta, "bob", pad)
    steps = [{"insert": {"text": "\ufffc", "attributes": [
        {"key": "file", "value": sha256(bytes([n])).hexdigest()}]}} for n in range(COUNT)]
    answer = editor.submit({"add_message": {"id": 7}}, {"edit": {"message": 7, "steps": steps}})
    need(answer == "saved", answer)

    for domain in alpha, beta:
        began, archive = time.monotonic(), rig.folder / f"{domain.name}.zip"
        domain.serving().cli("discover", archive, check=False)
        took = time.monotonic() - began
        print(f"{domain.name} took {took:.1f} s")
        missing = json.loads(zipfile.ZipFile(archive).read("index.json"))["missing"]
        if len(missing) != COUNT or took > 30:
            return f"{domain.name} listed {len(missing)} missing files in {took:.0f} s"
    return None


main(story)
