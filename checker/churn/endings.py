"""Ends tokens in every documented way, while they are in use on every node."""

import asyncio
import secrets
from contextlib import suppress
from functools import partial
from random import Random
from typing import TextIO
from urllib.error import HTTPError

from checker.churn.domain import Domain
from checker.churn.holder import Holder
from checker.churn.timeline import Timeline

WAYS = ("new_password", "two_changes", "own_password", "disable", "revoke", "sign_out")
WITH_ONE_PASSWORD = ("one_password_twice", "repeat")
ENDING_ALL = ("new_password", "two_changes", "disable", *WITH_ONE_PASSWORD)


async def end_tokens(
    domain: Domain, ways: tuple[str, ...], random: Random, log: TextIO, timeline: Timeline
) -> list[str]:
    """Returns the conversations in which the tokens' holders wrote."""
    holders: list[Holder] = []
    while timeline.goes_on():
        ending = _Ending(domain, random.choice(ways), random, log)
        with suppress(OSError):  # The node that was asked is out: the token may or may not last.
            await ending.play()
        for holder in ending.holders:
            holder.end()
        holders += ending.holders
        await asyncio.sleep(0.2)
    return [holder.conversation for holder in holders]


class _Ending:
    """A new account has a token that ends, and a sign-in that ends only with some of the ways."""

    def __init__(self, domain: Domain, way: str, random: Random, log: TextIO) -> None:
        self.holders: list[Holder] = []
        self._domain = domain
        self._way = way
        self._random = random
        self._log = log
        self._name = f"churn-{secrets.token_hex(4)}"
        self._password, self._replacement = secrets.token_hex(8), secrets.token_hex(8)

    async def play(self) -> None:
        domain, name, call = self._domain, self._name, asyncio.to_thread
        await call(domain.admin, "accounts", [{"name": name, "password": self._password}])
        issued = await call(domain.admin, f"accounts/{name}/tokens?label=churn")
        sign_in = await call(domain.sign_in, name, self._password)
        ending = [self._hold(issued["token"], url) for url in domain.urls]
        signed_in = self._hold(sign_in, self._random.choice(domain.urls))
        if self._way in ENDING_ALL:
            ending.append(signed_in)
        await asyncio.gather(*(holder.begin() for holder in self.holders))
        await asyncio.sleep(self._random.random())  # Time for a node to fall behind.
        for holder in ending:
            holder.note("token_ending", {"way": self._way})
        await self._end(issued["id"], issued["token"], sign_in)
        for holder in ending:
            holder.note("token_ended", {})
            holder.write()
        await asyncio.gather(*(holder.outstay() for holder in ending))
        signed_in.leave()
        await asyncio.gather(*(holder.connect() for holder in self.holders))
        if self._way in ("new_password", "own_password"):
            await self._try_password(signed_in, self._password, current=False)
            await self._try_password(signed_in, self._replacement, current=True)

    def _hold(self, token: str, node_url: str) -> Holder:
        account = self._domain.account(self._name, token)
        self.holders.append(Holder(account, node_url, self._random, self._log))
        return self.holders[-1]

    async def _end(self, token_id: str, token: str, sign_in: str) -> None:
        domain, name = self._domain, self._name
        account = [{"name": name, "password": self._replacement}]
        # If both changes gave one password, the later would change nothing, and end no token.
        other = [{"name": name, "password": secrets.token_hex(8)}]
        change = {"current": self._password, "replacement": self._replacement}
        new_password = partial(domain.admin, "accounts", account)
        calls = {
            "new_password": [new_password],
            "two_changes": [new_password, partial(domain.admin, "accounts?keep_tokens=1", other)],
            "one_password_twice": [
                partial(domain.admin, f"accounts?keep_tokens={keep}", account) for keep in (0, 1)
            ],
            "repeat": [new_password, new_password],
            "own_password": [partial(domain.call, "v1/password", change, sign_in)],
            "disable": [partial(domain.admin, f"accounts/{name}/disable")],
            "revoke": [partial(domain.admin, f"accounts/{name}/tokens/{token_id}", None, "DELETE")],
            "sign_out": [partial(domain.call, "v1/sign-out", None, token)],
        }
        await asyncio.gather(*map(asyncio.to_thread, calls[self._way]))

    async def _try_password(self, holder: Holder, password: str, current: bool) -> None:
        accepted = True
        try:
            await asyncio.to_thread(self._domain.sign_in, self._name, password)
        except HTTPError as error:
            if error.code != 401:
                raise
            accepted = False
        holder.note("sign_in", {"current": current, "accepted": accepted})
