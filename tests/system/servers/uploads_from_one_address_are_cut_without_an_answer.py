"""People behind one address lose their uploads with no answer, under every documented limit.

Three nodes have the documented smallest memory. A hundred accounts each upload one file of 2 MiB
at the same time, from one address, as in an office. A node takes 128 uploads, and 8 of one account.

An upload's buffered bytes are charged to its address instead of its account. When that "share" is
passed, the connection is closed without the promised 503. In the control each person has an
address of their own, and every upload gets 201.
"""

import os
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rig as harness
from rig import CONTROL, Rig, main

PEOPLE = 100
harness.OPTIONS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:MaxRAM=1280m"


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 3)
    rig.federate()
    harness.each(alpha.add, [f"u{i}" for i in range(PEOPLE)])
    harness.each(lambda i: alpha.create(f"u{i}", f"c{i}"), range(PEOPLE))
    data = os.urandom(2 << 20)

    def upload(i: int) -> str:
        source = f"127.0.0.{2 + i if CONTROL else 1}"
        with socket.create_connection(("127.0.0.1", alpha.nodes[0].port), 120, (source, 0)) as link:
            try:
                link.sendall(f"POST /v1/conversations/alpha.test/c{i}/files?name=a.png HTTP/1.1\r\n"
                             f"Host: x\r\nAuthorization: Bearer {alpha.tokens[f'u{i}']}\r\n"
                             f"Content-Length: {len(data)}\r\n\r\n".encode() + data)
            except OSError:
                pass  # An answer may still be there to read.
            try:
                return link.recv(100)[9:12].decode() or "no answer"
            except OSError:
                return "no answer"

    with ThreadPoolExecutor(PEOPLE) as pool:
        ends = Counter(pool.map(upload, range(PEOPLE)))
    print(dict(ends), flush=True)
    return None if ends["201"] == PEOPLE else f"the uploads ended so: {dict(ends)}"


if __name__ == "__main__":
    main(story)
