# Ending a stolen node's access

## The problem

We copied a node's folder and followed the guide. The copied admin secret still downloaded a backup: the guide never
mentioned it, and a node read it only as it started. Replacing the file made `status` call healthy nodes down.

## The secret

| Option | Outcome |
|---|---|
| Reload it with the keys, every 5 s | The command line has the new one first, and is refused meanwhile. A damaged file keeps the leaked secret alive. |
| Derive it from the signing key | One thing fewer to replace, but every program that holds the secret breaks at each rotation. |
| **Read the file at each call, off the loop** | No state, no delay, and a deleted file opens nothing. Chosen. |

A backup checks again at each write, or a thief could start one and read it slowly.

## The order of the steps

The old advice revoked first and then copied the new keys. Whatever the nodes signed in between was signed with a revoked
key, and the victim's node was cut off. Now the new keys go first, and `keys revoke --unused` follows. It needs no serial
number, and also takes a key that was waiting its turn in the leaked file.

## Relatives that we found

- The `lattice` command trusted any certificate under the domain's root. A thief who could divert its connection would have
  been handed the new secret. It now reads `revoked.pem`.
- An open connection's certificate was checked every 30 s. It is now every 5 s.
- Tokens that the thief made outlive the secret. Only a log can tell them from the operator's, so each admin call has a line,
  written before the call acts.

## Guessing passwords behind a proxy

Only `X-Forwarded-For` is read, from its end. Reading `Forwarded` as well would let a client choose its address, through a proxy
that sets only the other header. Five addresses could still use up an account's shared limit, so an address from which the account has
signed in is exempt from that one.
