"""Someone who is added reads what was deleted before, where a domain runs or ran the last release.

Beta runs the last release, and shows its own people everything. It must still follow alpha's new
conversation, in which an owner has chosen, and alpha must hide the past of beta's new one. Once
beta is upgraded it hides alpha's from those who come then, and its own earlier one stays open. """

from rig import Domain, Rig, main, until
from upgrades import OLD, upgrade


def with_deleted_text(host: Domain, owner: str, name: str, *editors: str) -> str:
    conversation = host.create(owner, name, *editors)
    post = host.post(owner, conversation, "hunter2")
    host.save(owner, "DELETE", f"/conversations/{conversation}/messages/{post['message']}"
                               f"?version={post['version']}")
    return conversation


def sees_it(domain: Domain, user: str, conversation: str) -> bool:
    path = f"/conversations/{conversation}/changes"
    until(f"{user} is in {conversation}", lambda: domain.ask(user, "GET", path)[0] == 200)
    return "hunter2" in str([domain.ask(user, "GET", path + query) for query in ("", "?after=0")])


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1, OLD)
    rig.federate()
    for name in ("ann", "amy"):
        alpha.add(name)
    for name in ("bob", "ben", "bea"):
        beta.add(name)
    ours = with_deleted_text(alpha, "ann", "ours", "bob@beta.test")
    theirs = with_deleted_text(beta, "bob", "theirs")

    def add(host: Domain, owner: str, conversation: str, address: str) -> None:
        path = f"/conversations/{conversation}/participants/{address}"
        host.save(owner, "PUT", path, {"role": "editor"})

    add(alpha, "ann", ours, "ben@beta.test")
    add(beta, "bob", theirs, "amy@alpha.test")
    alpha.save("ann", "PATCH", f"/conversations/{ours}", {"shareHistory": False})
    beta.post("bob", ours, "still following")
    until("beta follows", lambda: "still following" in str(beta.texts("ben", ours)))
    got = {"ben, on the last release": sees_it(beta, "ben", ours),
           "amy, at an old host": sees_it(alpha, "amy", theirs)}
    beta.save("bob", "PUT", f"/conversations/{theirs}/participants/amy@alpha.test",
              {"role": "owner"})
    until("amy may choose", lambda: alpha.ask(
        "amy", "PATCH", f"/conversations/{theirs}", {"shareHistory": True})[0] == 200)
    got["amy, having shared it"] = sees_it(alpha, "amy", theirs)
    earlier = with_deleted_text(beta, "bob", "earlier")

    upgrade(beta)
    add(alpha, "ann", ours, "bea@beta.test")
    add(beta, "bob", earlier, "bea@beta.test")
    got["bea, after the upgrade"] = sees_it(beta, "bea", ours)
    got["bea, in an earlier conversation"] = sees_it(beta, "bea", earlier)
    beta.save("bob", "PATCH", f"/conversations/{earlier}", {"shareHistory": False})
    got["bea, once that is hidden"] = sees_it(beta, "bea", earlier)
    expected = [True, False, True, False, True, False]
    return None if list(got.values()) == expected else f"who sees the deleted text: {got}"


main(story)
