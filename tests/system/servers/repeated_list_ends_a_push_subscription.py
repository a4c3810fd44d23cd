"""Posting the same list of accounts again silently ends its tokens' push subscriptions.

docs/admin-api.md: "a list can be posted again safely". Cat repeats `POST /v1/tokens` instead.

--control: nothing is repeated.
"""

from pushes import PushService
from rig import CONTROL, Rig, main, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    service = PushService(rig, alpha)
    rig.federate()
    for name in "ann", "bob", "cat":
        alpha.add(name)
    wanted = {"label": "pager", "secret": "s" * 32}
    alpha.tokens["cat"] = alpha.save("cat", "POST", "/tokens", wanted)["token"]
    service.subscribe("bob")
    service.subscribe("cat")
    if not CONTROL:
        alpha.add("bob")
        alpha.save("cat", "POST", "/tokens", wanted)
    pad = alpha.create("ann", "pad", "bob@alpha.test", "cat@alpha.test")
    alpha.save("ann", "POST", f"/conversations/{pad}/messages",
               {"spans": [{"text": "@all", "attributes": {"mention": "everyone"}}]})
    within(10, lambda: len(service.pushed) == 2)
    missed = [name for name in ("bob", "cat")
              if name not in service.pushed and isinstance(alpha.read(name, pad), list)]
    return f"their tokens work, but they get no push: {missed}" if missed else None


main(story)
