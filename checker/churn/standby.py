"""A second socket, which a client keeps at a sibling of its node."""

from random import Random

from checker.churn.editor import Account
from checker.churn.websocket import WebSocket
from checker.wire import encode


async def stand_by(account: Account, node_url: str, random: Random) -> tuple[str, WebSocket]:
    """Returns the sibling's URL and the socket. Nodes invite none in so small a crowd."""
    url = random.choice([each for each in account.node_urls if each != node_url])
    socket = await WebSocket.connect(url)
    standby = {"token": account.token, "node": account.node_urls.index(node_url)}
    socket.send(encode("ClientFrame", {"messages": [{"standby": standby}]}))
    return url, socket
