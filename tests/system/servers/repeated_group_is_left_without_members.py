"""A group that is made while a shard is down stays empty, and its repeat gets 409.

docs/people.md says to repeat a change to a group that ends in 503. A domain has six nodes and three
shards. Two nodes of a shard other than the root pause while the directory makes a group.

--control: no node pauses.
"""

import itertools
import signal
import time

import shards
from rig import CONTROL, Rig, call, main, need, steadily, within


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    first = alpha.nodes[0]
    user = steadily(lambda: call(first.port, "POST", "/scim/v2/Users", first.secret,
                                 {"userName": "ann@alpha.test"}))[1]["id"]
    first.cli("split", "--hosted", 2, "--yes")
    shards.grow(rig, alpha, 6)
    need(within(180, lambda: alpha.serves() and first.admin("GET", "/nodes")[1]["settled"]),
         "the copies do not spread")
    seats = [set(shard["nodes"]) for shard in first.admin("GET", "/nodes")[1]["shards"]]
    choices = [(two, asked) for two in itertools.combinations(range(6), 2) for asked in seats[0]
               if len(down := [one for one in seats if one.issuperset(two)]) == 1
               and asked not in down[0]]
    need(choices, f"no shard can be stopped alone: {seats}")
    paused = [] if CONTROL else [alpha.nodes[number] for number in choices[0][0]]
    node = alpha.nodes[choices[0][1]]
    group = {"displayName": "Staff", "members": [{"value": user}]}

    def make() -> tuple[int, object]:
        return call(node.port, "POST", "/scim/v2/Groups", node.secret, group)

    for one in paused:
        one.send(signal.SIGSTOP)
    time.sleep(5)
    print("first try:", answer := make())
    for one in paused:
        one.send(signal.SIGCONT)
    need(within(60, alpha.serves), "the nodes do not return")
    if answer[0] != 201:
        answer = steadily(make)
    found = steadily(lambda: call(node.port, "GET", "/scim/v2/Groups", node.secret))[1]
    return None if user in str(found) else f"the repeat gets {answer}, and the groups are {found}"


main(story)
