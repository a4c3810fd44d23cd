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

## What it came to

The small copy again, on five nodes so that the load tool had four cores: no call got 503, and the first calls of all 25,000 pages were answered in 99 s, after about a second each.
A page's load still costs the nodes about 25 ms. The profile is flat. Most of it is the fixed cost of some hundred barriers and questions, each of which wakes a loop.

Once they are in, on a quiet 32-core machine, one run of each: `giant.json --focus 0 --nodes 0=6 --shards 0=9 --homes 0=6 --node-cores 3 --typists 3 --readers 4`, with a warm-up of 50 s. It has 14,200 keystrokes a second.

| | Plain | Like browsers |
|---|---|---|
| The nodes' cores | 9.58 | 10.25 |
| Stand-ins'; the workers' | 2.30; 3.40 | 2.42; 3.52 |
| Frames through the relay in 20 s | 300,738 | 307,752 |
| p99 of `saved`; of `delivered` | 113; 109 ms | 114; 110 ms |
| p99.9 of `saved` | 121 ms | 165 ms |
| Connecting | 7 s | 77 s |

So pages cost 7% more. Of the 1,060 more samples in Java, presence had about 300, and inbox news 260 with its way to the gateways. Neither was changed.
Presence could be renewed once for each node, in place of once for each conversation. A shard could skip the news that a gateway would keep back.

## At full size

The giant like browsers then ran to its end, on 15d573e7, with 28.5 cores against 25.0 for plain clients. Its p99s were set by stolen CPU, and were 651 ms for `saved` against 299.
Connecting took 268 s. For the last two minutes only one of the root's nodes had pages left, and took 55 a second. It still gathered lists on the root's loop, where a busy thread allows eight accounts at once.
We had the root's nodes gather at another of their shards too, and took that back: a split changed which one, and a walk's later pages then repeated entries. On a node without the root a split can probably do the same. The walk should stay with its shard. Other domains' names still all pass the root's leader, and are the next thing to move, to the homes.
[Both have since been done](a-pages-hidden-cost.md), and that entry corrects our guess about the split.

## A crowd

`limits/crowd-15000.json --focus 0 --like-browsers`, one run of each. The first was on a busy machine and the others on a quiet one, so the gain is not the changes' alone. Bystanders' p99, in ms:

| | As the crowd comes | Once it is in | As a node is killed |
|---|---|---|---|
| With the changes above, two cores a node | 242 | 84 | 278 |
| And those below | 111 | 62 | 243 |
| The same, four cores | 104 | 65 | 210 |

- **My own mistake:** `complete` walked all participants for each call, which was a quarter of the nodes' samples. It now counts.
- A list of presence names the first 32 of a crowd, and they leave first when clients are moved. A third of the workers' samples went on such lists. A change among those who are in no message now waits like a change of the count.
- A node summed its 7,500 viewers ten times a second while they came. It now waits 0.1 ms for each.

Two goals are missed. All are in after 6.9 s, not 5, and their calls are answered after 18 to 24 s. In the kill, the slowest bystanders are those who reconnect among the crowd.

## Hidden tabs

After 30 s a hidden tab says that it is `dozing`, and gets a heartbeat every 25 s in place of every 2.4 to 10. The gateway cannot tell by itself: a visible page with no conversation open
must still notice a failure soon, and would read the long promise as a crowd and wait its turn.

## Writes to clients: little to win

In the full-size profiles, a socket thread's Java time is cache misses. Each frame touches some twenty objects of a connection that was last used a fifth of a second ago. `WebSocketConnection.flush`, with TLS's Java part, has a sixth of it.
Outside Java, the system call has 842 samples and `SSL_write` 253. A crowd's frames were encoded once already.

| Option | Outcome |
|---|---|
| No lock on the pool of memory for a write that leaves nothing waiting | Kept. It was not timed. |
| Idle heartbeats every 10 s, in place of 6 | Not built. It would save about 6% of the giant's writes, but clients take the promise as the size of their crowd, and would wait longer to reconnect. |
| Far timers in buckets, outside Netty's heap | Not built. The heap has 2-3% of a node's samples, and 3-9% of a worker's. |
| Longer turns in the load tool | Not built. The wait would count against the servers. |

## Not done

- Calls on the socket, or HTTP/2, would spare a page's load its second TLS handshake. Many browser tests make calls fail by intercepting them, and would need another way.
- The rig still takes 48 cores at full size. The check now begins with the busiest conversations, which was not timed.
