"""After an override, a node that ran on through it answers the repeat of a saved write with 404.

Bob's departure is held when one node is paused. It is then saved, Ann adds him again, and his post
gets 201. The other nodes are lost and emptied, the paused one goes on, and the operator overrides.
With the host away, Bob repeats the post.

--control: the paused node is restarted instead.
"""

import shutil
import signal
import time

import links
from rig import CONTROL, Node, Rig, main, need, until


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 3)
    rig.federate()
    alpha.add("ann")
    beta.add("bob")
    emptied, behind, lost = beta.nodes
    beta.lead_by(emptied, lost)
    path = "/conversations/" + alpha.create("ann", "plan", "bob@beta.test")
    bob = path + "/participants/bob@beta.test"
    beta.save("bob", "GET", path, node=behind)
    time.sleep(3)
    links.cut(rig, alpha)
    need(beta.ask("bob", "DELETE", bob + "?wait=0", None, "leave")[0] == 202, "it is not held")
    need(beta.ask("bob", "GET", path, node=behind)[0] == 404, "the node lacks the departure")
    behind.send(signal.SIGSTOP)
    time.sleep(10)
    links.mend(rig, alpha)
    until("he has left", lambda: beta.api("bob", "DELETE", bob, None, "leave", lost)[0] == 200)
    alpha.save("ann", "PUT", bob, {"role": "editor"})
    beta.save("bob", "GET", path, node=lost)

    def post(node: Node) -> tuple[int, object]:
        return beta.api("bob", "POST", path + "/messages", {"text": "hello"}, "k", node)

    until("the post is saved", lambda: post(lost)[0] == 201)
    links.cut(rig, alpha)
    lost.stop(signal.SIGKILL)
    emptied.stop(signal.SIGKILL)
    shutil.rmtree(emptied.data)
    emptied.start()
    behind.send(signal.SIGCONT)
    if CONTROL:
        behind.stop()
        behind.start()
    until("both run", lambda: emptied.status() and behind.status())
    time.sleep(5)
    behind.cli("proceed-without", 2, "--yes")
    until("the two serve", lambda: emptied.ready() and behind.ready())
    answers = [post(behind) for _ in range(3)]
    print(answers)
    links.mend(rig, alpha)
    beta.save("bob", "GET", path, node=behind)
    later = post(behind)[0]
    wrong = [code for code, _ in answers if 400 <= code < 500]
    return f"a post that got 201 gets {wrong}, and later {later}" if wrong else None


main(story)
