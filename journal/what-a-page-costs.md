# What a page costs

## The problem

The first `giant-federation.json --like-browsers` (7afadb8b, 150,000 clients on twelve nodes) never finished connecting. With about half of them in, the root's three nodes fell silent for 5 s and more at a time,
and nothing connected for two minutes.

**The first guess was wrong.** Each page has a second connection for its calls, which would make 25,000 on a node with 19,000 places. But idle ones already give way (`Places.offer`), and no worker had logged a refused connection.

A small copy showed the cause: `giant.json --focus 0 --nodes 0=6 --shards 0=9 --homes 0=6 --node-cores 2 --readers 3 --like-browsers`, with 25,000 pages on 14 cores.
Connecting took 80 s. Lists of conversations were answered after 31 s on average, nearly half of their tries got 503, and that went on into the measured phase, where `saved` had a p50 of 3 s. The load tool was short of cores too.

| Cause | Evidence |
|---|---|
| A page with two conversations caused about 150 questions between shards | Counted, for 15 shards: 30 each for the list, held text, refused text and private replies, 12 for participants, and three each time that it asked for names. |
| The root's loops asked 120 of them | The root's loop took 72% of a core, and no other more than 12%. |
| Calls that waited for memory were all tried again in one task, and each try looked at every account that held some | `CallQueue.advance` was 36% of that loop's samples. It grows with the waiting calls, which failed after 10 s and came again. |
| Sign-ins and opens stood in one queue with the calls' steps | Read in the code. |

## What changed

| Change | Questions of a page's load, for 15 shards |
|---|---|
| Held and refused text: the first question says "none", after a barrier, and only homes are asked for held text | 60 become 21 |
| A first page asks for summaries only where there are places | 30 become 17, for an account with two conversations |
| A shard with no row of the account, or no reply to that parent, answers without its index or another thread | |
| Participants: only the homes of domains that have not written are asked | 12 become 0 to 12 |
| Names: the root is not asked if all are local. An answer says when it is `complete`, and the page then waits ten minutes | 24 in the first minute become 0 or 6 |
| A copy says that it is at work only after 100 ms | Each question has two messages, not three |
| A node without the root gathers lists at one of its own shards | The root's loops gather a quarter, not all |
| Reads wait for a turn before they begin (`ReadTurns`), in order and without polling | |

**Why turns, and not a rank in the agenda.** A read's first step is a twentieth of its work. The rest comes back as barriers and answers, which are input, here and on other nodes. Only a bound on reads under way limits that.
A turn is an account's, so a flood takes one. It ends after 250 ms, or reads that wait for a host would stop all others.

**A gathered answer's last check of the token** is now at the shard that gathered it. A revocation returns only when every shard has it, so that is as strict as for a call about one conversation.

## News that goes on at another node

A page that reconnected loaded four lists, over a new TLS connection. When one of the giant's nodes fails, that is 12,500 handshakes and 60,000 calls on top of the sockets, and as many again when the clients move back.

| Option | Outcome |
|---|---|
| The client says how long ago it last heard, and the new gateway looks back so far | Not built. Nobody knows how late the old gateway's news was, so some could be missed. |
| A mark in every frame | Not built. It has about 20 bytes for each shard. |
| **The gateway's places in the shards' logs, every 5 s, in a write that goes anyway** | Chosen (`Bookmark`). Shards could already carry on from such a place, so nothing changes between gateway and shard. |

- Clients of one gateway and second have the same bookmark, and are one question to each shard.
- Their questions are kept apart from the others'. Otherwise one old or forged bookmark would have every watcher of the gateway told of everything when a copy fails.
- A bookmark of over 40 s, or of another era, is declined. A shard that has forgotten the place names every conversation of the account, which costs more than the lists. So shards remember 45 s, up to 65,536 changes.
- What a gateway kept back for `hear_again` is lost with it. The page takes each conversation that it was pacing as changed.
