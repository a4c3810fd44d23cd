"""When more nodes return at once than a relay shard has places for handshakes, they take long.

Each newcomer closes the oldest handshake, whose node then dials again and closes another. The
shard may open 20,000 files, which gives it 312 places. This script plays the nodes: it dials,
greets and waits between tries as they do. With --control no more come than there are places.
"""

import asyncio
import contextlib
import random
import resource
import socket
import ssl
import struct
import time

import rig

FILES = 20_000
NODES = 300 if rig.CONTROL else 1000
HELLO = b"lattice-relay/1 node alpha.test"


async def get_in(port: int, tls: ssl.SSLContext, links: list[asyncio.StreamWriter]) -> int:
    """Returns how many tries it took."""
    tries, wait = 0, 0.01
    while True:
        tries += 1
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(10):
                reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=tls)
                links.append(writer)
                writer.write(struct.pack(">I", len(HELLO)) + HELLO)
                await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
                return tries
        await asyncio.sleep(random.uniform(wait / 2, wait))
        wait = min(2 * wait, 0.25)


async def crowd(port: int, tls: ssl.SSLContext) -> tuple[int, float]:
    links: list[asyncio.StreamWriter] = []
    began = time.monotonic()
    tries = await asyncio.gather(*(get_in(port, tls, links) for _ in range(NODES)))
    return sum(tries), time.monotonic() - began


def listens(port: int) -> bool:
    with socket.socket() as link:
        return link.connect_ex(("127.0.0.1", port)) == 0


def story(r: rig.Rig) -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILES, FILES))
    alpha, keys = r.domain("alpha.test", 1), r.folder / "relay"
    alpha.tool("keys", "issue", "node0")
    rig.lattice("keys", "init", "relay.test", "--relay", "--keys", keys)
    rig.lattice("keys", "issue", "relay", "--relay", "--keys", keys)
    rig.lattice("trust", "add", "alpha.test", alpha.keys / "root.pem", "--keys", keys)
    r.relay.config.write_text(r.relay.config.read_text() + 'keys = "relay"\n')
    r.relay.start()
    rig.need(rig.within(60, lambda: listens(r.base)), "the relay does not listen")

    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(alpha.keys / "tls" / "node0.pem")
    tries, seconds = asyncio.run(asyncio.wait_for(crowd(r.base, tls), 300))
    said = f"{NODES} nodes took {tries} tries and {seconds:.1f} s to get in"
    print(said)
    return said if tries > 1.5 * NODES else None


rig.main(story)
