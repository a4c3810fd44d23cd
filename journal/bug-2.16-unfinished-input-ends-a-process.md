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

Honest peers also displace each other when more return at once than a shard has places. The tester of this fix had 600 TLS peers dial a fresh shard with 312 places, on an overloaded machine.
They took 10 to 20 s and 4,400 tries to get in, where 0.2.0 took under 5 s and one try each. A limit of 65,536 open files gives the most places, 1,024.
