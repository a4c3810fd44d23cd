"""A call that a proxy has held back undoes a later change.

The operator's `enable` gets no answer, so he hangs up and repeats it directly. Later he disables
the account. The proxy then delivers the first call, and does not pass on that its client has gone.

Right: Ann stays disabled. Wrong: she is enabled.

--control: the proxy drops the call.

Tags: known issue
"""

import http.client
import socket

from rig import CONTROL, Rig, main, need, steadily


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    node = alpha.nodes[0]
    with socket.create_server(("127.0.0.1", rig.base + 50)) as proxy:
        client = http.client.HTTPConnection("127.0.0.1", rig.base + 50)
        client.request("POST", "/admin/accounts/ann/enable",
                       headers={"Authorization": "Bearer " + node.secret})
        client.close()
        held = proxy.accept()[0].makefile("rb").read()
    for verb in "enable", "disable":
        need(steadily(lambda: node.admin("POST", "/accounts/ann/" + verb))[0] == 204, verb)
    if not CONTROL:
        with socket.create_connection(("127.0.0.1", node.port)) as late:
            late.sendall(held)
            print(late.recv(100))
    account = steadily(lambda: node.admin("GET", "/accounts/ann"))[1]
    return None if account["disabled"] else "Ann is enabled again"


main(story)
