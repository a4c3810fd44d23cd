# Sealing frames between domains

## The problem

The relay may read, drop, repeat, reorder and forge. A busy node seals and opens about 20,000 frames
a second, many of them sent twice, and its leader can change at any moment.

## Options

- **TLS or Noise through the relay** gives forward secrecy. But each new leader would need a round
  trip with each of 200 peers before its first frame, over a link that loses packets. Not built.
- **A signature on each frame** costs 13 µs to make and 49 µs to check: more than a core at this
  rate, and it hides nothing.
- **Static X25519 keys, and a salt for each leadership.** A new leader that has a peer's signer info
  in its store sends at once. Chosen. The price is no forward secrecy, and replay windows that end
  with the leadership; deltas must already be safe to repeat.

The header is bound through the key's derivation and the nonce, so there is no associated data. The
salt includes the start second, in case a restored machine repeats its random numbers.

## Whose AES-GCM

We began with the JDK's, expecting the processor's AES instructions to make the choice moot. They
do, but only once the optimising compiler has reached that code. Time to seal and open 20,000
frames of 500 bytes on one core of a busy AMD EPYC, three runs (`TrustBenchmark start`):

| | JDK | Corretto |
|---|---|---|
| First round in a new JVM | 1,150-1,330 ms | 400-540 ms |
| Fifth round, with the quick compiler alone | 990-1,250 ms | 90-130 ms |
| Warm, for each frame | 2.2-2.8 µs | 1.7-1.8 µs |

A node that has just become leader is in exactly that cold state, so frames use Corretto.

## Which key to seal to

Following the key of the peer's latest frame would suit a peer whose nodes hold different files, but
it lets the relay replay old traffic and push us back to an old key. We always seal to the newest
valid key. In return, a rotated key waits an hour before it takes over, so that it can reach all
three nodes.

With static keys, whoever steals ours can forge any peer's frames to us. So frames addressed to a
revoked or expired key of our own are not opened either.
