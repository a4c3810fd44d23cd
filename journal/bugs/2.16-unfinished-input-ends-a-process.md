# Bug 2.16: strangers' unfinished input ended the relay or a node

Found by the libraries tester. Thousands of one-byte connections ended the relay or a node, and so did forty requests whose bodies came a byte at a time.

**Cause.** Netty keeps the whole buffer that a leftover byte was read into. The meter counted bytes, and none under 4 KiB. Nothing limited connections that had not authenticated.

**Fix.** On the relay's and the siblings' ports, `Porch` bounds such connections' number, bytes, buffers and time on the loop. On the clients' port, the decoders copy pieces to the heap and
report the capacity that they keep, and `TlsMeter` counts unfinished records and handshakes. A request has at most 128 headers. When a port is full, `Strangers` closes the oldest
unknown connection of the network with most. Refusing the newcomer would have let strangers shut everyone out. The relay's monitor has limits of its own.

**Tests.** `ConnectionTest.onlySoManyMayStayWithoutAHelloAndAPeerStillGetsIn`, `StrangersTest` in `network`, `UnfinishedInputTest`, and `HttpServerTest.refusesThousandsOfTinyHeaders`.

**A wrong guess.** Netty's WebSocket handshake takes out the request decoder itself. Taking it out again threw, and left each socket deaf.

**Cost.** Each read of a client asks its decoder what it holds, and with TLS the records' headers are followed. A message that arrives whole takes no lock. Bodies are copied more often.
A flood from a peer's own address, or from more networks than a port has places, can still displace that peer's handshake, which is then tried again.

## Honest peers displaced each other

When more returned at once than a shard had places, each closed another's handshake. The tester of this fix had 600 TLS peers dial a fresh shard with 312 places, on an overloaded machine.
They took 10 to 20 s and 4,400 tries to get in, where 0.2.0 took under 5 s and one try each.

**Fix.** A full port now stops accepting (`Gate`), so newcomers wait in the kernel's backlog. Strangers could shut everyone out that way, so the gate has 5 s to spend. It earns 50 ms with each peer that gets in,
and all of it again after a minute in which the port was never full. Handshakes that have begun take turns with new ones, and work for a peer that got in does not count against the strangers' half of the thread.
The places, and what each may hold, are as before.

| `tests/system/servers/returning_nodes_displace_each_other.py`: 1,000 nodes, 312 places, four shared cores | Tries | Seconds |
|---|---|---|
| 0.2.0, three runs | 1,000 | 3.6-4.0 |
| Before, two | 2,754-3,179 | 8.1-11.2 |
| With 3 s to spend, four | 1,000-1,688 | 4.8-8.0 |
| With 5 s, three | 1,000 | 3.8-4.9 |

**Test.** `PorchTest`.

**Cost.** Strangers who fill a port can keep newcomers waiting for 5 s, at most once in 65 s, and for 50 ms after each peer that gets in. A crowd that returns during such a flood is displaced as before.
