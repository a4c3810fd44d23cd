"""The guide's nginx block writes a hook's secret address to the log whenever the node is down.

The changelog says that this block "logs no hooks". An alert is posted while the node restarts.

--control: the node stays up.
"""

import re
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, Rig, call, main, need, until


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node, port, folder = alpha.nodes[0], rig.base + 50, rig.folder
    wanted = {"label": "alerts", "access": "hook", "conversation": alpha.create("ann", "pad")}
    hook = alpha.save("ann", "POST", "/tokens", wanted)["hook"]
    block = Path("docs/configuration.md").read_text().split("```nginx")[1].split("```")[0]
    need("https://127.0.0.1:8443" in block, "the guide's block has changed")
    block = block.replace("https://127.0.0.1:8443", f"http://127.0.0.1:{node.port}")
    temps = "".join(f"{kind}_temp_path {folder}/{kind};"
                    for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; events {{}} http {{ {temps}"
        f"access_log {folder}/access.log; server {{ listen 127.0.0.1:{port}; {block} }} }}")
    nginx = subprocess.Popen([shutil.which("nginx") or "/usr/sbin/nginx",
                              "-e", folder / "error.log", "-c", folder / "nginx.conf"])
    rig.also_stop.callback(nginx.kill)
    until("nginx serves", lambda: call(port, "GET", "/ready")[0] == 200)
    if not CONTROL:
        node.stop()
    print("The alert gets", call(port, "POST", hook, body={"text": "alert"})[0])
    if not CONTROL:
        alpha.start()
    for log in "access.log", "error.log":
        if found := re.search(r"/v1/\S+/hooks/\S+", (folder / log).read_text()):
            code, _ = call(port, "POST", found[0], body={"text": "from the log"})
            return f"nginx's {log} has the hook's address, and a post to it gets {code}"
    return None


main(story)
