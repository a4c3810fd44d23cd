"""After a restore, repeats of saved HTTP writes are denied, and stay so after a new invitation.

The bot's account is newer than the backup. It creates a conversation and posts in it, and the
restored host gets both back from a follower. The operator adds the account again, and the bot
repeats its writes: once at that time, and once when it has been invited again. The control leaves
out the first repeats.
"""

from access import back_up, give, restore
from rig import CONTROL, Rig, main, need, within


def story(rig: Rig) -> str | None:
    alpha, beta = rig.domain("alpha.test", 1), rig.domain("beta.test", 1)
    rig.federate()
    beta.add("bob")
    backup = back_up(alpha)
    alpha.add("bot")
    pad, people = "alpha.test/pad", [{"address": "bob@beta.test", "role": "owner"}]
    writes: dict[str, object] = {
        "/conversations": {"name": "pad", "text": "first", "participants": people},
        f"/conversations/{pad}/messages": {"text": "second"}}

    def write() -> list[int]:
        answers = [alpha.api("bot", "POST", path, body, f"key{number}")
                   for number, (path, body) in enumerate(writes.items())]
        print(answers)
        return [code for code, _ in answers]

    need(write() == [201, 201], "the writes were not saved")
    need(within(30, lambda: beta.texts("bob", pad) == ["first", "second"]), "the follower lags")
    restore(alpha, backup)
    beta.post("bob", pad, "third")
    alpha.add("bot")
    if not CONTROL:
        write()
    give(beta, "bob", pad, "bot@alpha.test", "owner")
    need(alpha.texts("bot", pad) == ["first", "second", "third"], "the history is not back")
    codes = write()
    return None if codes == [201, 201] else f"repeats of two saved writes got {codes}"


if __name__ == "__main__":
    main(story)
