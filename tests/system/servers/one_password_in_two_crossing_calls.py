"""Two calls that cross give an account one new password, and only one of them keeps its tokens.

The other changes nothing if it comes second, which the stored hash cannot show afterwards. So the
race is played twice. Where both are sent at once, each reads the old password before the other has
hashed the new one, and the token must end at every node. Where the keeping call has returned first,
it must stay at every node.

--control: the keeping call is left out of the first race.
"""

from functools import partial

from rig import CONTROL, Domain, Node, Rig, call, each, main, need, steadily

ROUNDS = 30


def post(name: str, at: tuple[Node, str]) -> None:
    account = [{"name": name, "password": "the new password"}]
    need(at[0].admin("POST", "/accounts" + at[1], account)[0] == 204, "a change failed")


def answers(domain: Domain, name: str) -> set[int]:
    return {steadily(partial(call, node.port, "GET", "/v1/tokens", domain.tokens[name]))[0]
            for node in domain.nodes}


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    for number in range(ROUNDS):
        name = f"user{number}"
        alpha.add(name)
        calls = [(alpha.nodes[number // 3 % 3], "?keep_tokens=1"), (alpha.nodes[number % 3], "")]
        each(partial(post, name), calls[CONTROL:])
        if (got := answers(alpha, name)) != {401}:
            return f"after round {number} the token gets {got}"
    alpha.add("ann")
    for query in "?keep_tokens=1", "":
        post("ann", (alpha.nodes[0], query))
    return None if answers(alpha, "ann") == {200} else "an unchanged password ended a token"


main(story)
