"""A zip export hands a disabled account text that was written after its disabling had returned.

The link to the host stalls for about two seconds. Meanwhile Eve asks for a zip, the operator
disables her, and only then Ann writes. Right: 401, as every other read gets. Wrong: 200 with it.

--control: she asks for HTML.
"""

import io
import signal
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, main, need


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    alpha.add("ann")
    wrong = []
    for name in "eve", "fay":  # Fay names the version to come.
        beta.add(name)
        pad = alpha.create("ann", name, f"{name}@beta.test")
        version = beta.save(name, "GET", f"/conversations/{pad}")["version"]
        time.sleep(0 if name == "fay" else 40)  # Nobody watches it any more.
        path = f"/conversations/{pad}/export?format={'html' if CONTROL else 'zip'}"
        path += f"&version={version + 1}" if name == "fay" else ""
        rig.relay.send(signal.SIGSTOP)
        with ThreadPoolExecutor() as pool:
            export = pool.submit(beta.api, name, "GET", path)
            time.sleep(0.3)
            need(beta.nodes[0].admin("POST", f"/accounts/{name}/disable")[0] == 204, "no disabling")
            need(beta.texts(name, pad) == 401, "her token still works")
            time.sleep(1.5)
            alpha.post("ann", pad, "written after she was disabled")
            rig.relay.send(signal.SIGCONT)
            code, body = export.result()
        if code == 200 and not CONTROL:
            body = zipfile.ZipFile(io.BytesIO(body)).read("conversation.html")
        print(name, code, str(body)[-160:])
        if "written after" in str(body):
            wrong.append(name)
    return f"these read what was written after they were disabled: {wrong}" if wrong else None


main(story)
