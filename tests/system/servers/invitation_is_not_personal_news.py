"""The news of an invitation is only `changed`, which a client may put off as long as it likes.

Bob's client watches its inbox with `inbox_news`, and Ann invites him. client-protocol.md says that
the news is then `personal`. The control mentions him too.

Tags: known issue
"""

import rig
from watcher import Watcher


def story(r: rig.Rig) -> str | None:
    alpha, beta = r.domain("alpha.test", 1), r.domain("beta.test", 1)
    r.federate()
    alpha.add("ann")
    wrong = []
    for domain in alpha, beta:
        domain.add("bob")
        watcher, bob = Watcher(domain.nodes[0], domain.tokens["bob"]), f"bob@{domain.name}"
        conversation = alpha.create("ann", "for-" + domain.name)
        path = f"/conversations/{conversation}"
        alpha.save("ann", "PUT", f"{path}/participants/{bob}", {"role": "editor"})
        if rig.CONTROL:
            alpha.save("ann", "POST", f"{path}/messages",
                       {"spans": [{"text": "@bob", "attributes": {"mention": bob}}]})
        rig.need(domain.read("bob", conversation) != 404, "the invitation did not come")
        told = watcher.news(6).get(conversation)
        if "personal" not in (told or ()):
            wrong.append(f"{bob} was invited, and told only {told}")
    return "; ".join(wrong) or None


rig.main(story)
