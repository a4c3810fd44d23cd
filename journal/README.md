# Journal

One entry for each design decision: the problem, the options with their figures, and the wrong guesses. An entry
describes its own day, and is never brought up to date. The right column says what later work overturned; the rest of
the entry stands. [docs/](../docs/architecture.md) describes the present, and
[packages-one-way](packages-one-way.md#names) has today's names for the classes that older entries mention.

## State, the log and the store

| Entry | Overturned |
|---|---|
| [Answers come from committed state, and only the leader federates](answers-from-committed-state.md) | Between domains, packets are now acknowledged: [one-way-to-send-history](one-way-to-send-history.md). Answers still come only from the log. |
| [The store lags the log, conversation by conversation](write-back-store.md) | |
| [Packed history](packed-history.md) | Its pace: [indexing-that-gives-way](indexing-that-gives-way.md). |
| [Reading ahead of the loop](reading-ahead.md) | |
| [What MicroRaft does for the log, and what it does not](log-on-microraft.md) | A follower now commits by itself: [a-followers-own-commit](a-followers-own-commit.md). The failover timings: [a-new-leaders-first-second](a-new-leaders-first-second.md). |
| [One Raft group or several](raft-groups.md) | |
| [Unproven nodes, eras, and how the log is tested](unproven-nodes.md) | A process that restarts can stay proven: [vouchers](vouchers.md). |
| [The machine's memory vouches for its disk](vouchers.md) | |
| [Log files, and copying a store](log-files-and-rebuilds.md) | When the next file is filled: [stalls-in-step](stalls-in-step.md). Rebuilds: [copying-files](copying-files.md). |
| [Copying a store as files](copying-files.md) | |
| [How much log to keep](how-much-log.md) | |
| [Guests, and handing over the leadership](guests.md) | |
| [A read that fails](unreadable-sectors.md) | |
| [How long a round is](round-length.md) | The gap, and two rounds under way: [slow-commits](slow-commits.md). The leader's announcement of each commit: [a-followers-own-commit](a-followers-own-commit.md). |
| [Rounds on slow disks, and between distant nodes](slow-commits.md) | |
| [A follower commits by itself, and what a round costs](a-followers-own-commit.md) | The third disk now waits: [the-third-disk](the-third-disk.md). |
| [The third disk, and what fewer rounds would save](the-third-disk.md) | |
| [Early packets wait, and why 0.4.0 made more rounds](early-packets-wait.md) | |
| [What can keep a leader from its heartbeats](heartbeats-and-crowds.md) | |
| [Unlike releases in one domain](unlike-releases-in-one-domain.md) | Upgrades now roll: [active-format](active-format.md). |
| [The active format, and upgrades that roll](active-format.md) | |
| [Rule levels](rule-levels.md) | A delta can now imply the wish: [keeping-order](keeping-order.md). |
| [Contributors, locks and restrictions](keeping-order.md) | |
| [Continuing a crowd](crowds-carry-on.md) | |
| [Groups as participants](groups.md) | |
| [Shards: keys, parts and splits](shards-and-splits.md) | |
| [More than three nodes: the map, moves and placing](moving-seats.md) | |
| [Slow nodes](slow-nodes.md) | Time that the host takes now counts under any load: [a-node-at-half-speed](a-node-at-half-speed.md). |
| [A node at half speed](a-node-at-half-speed.md) | Its clients now leave gently, and any robbed node may hand over: [handing-over-warm](handing-over-warm.md). Who leaves, and when: [several-robbed-nodes](several-robbed-nodes.md). |
| [Several robbed nodes at once](several-robbed-nodes.md) | |
| [Four loads at their limits](loads-at-their-limits.md) | |
| [A hosted shard's new leader carries on](hosted-failover.md) | |
| [One link for each peer, and several hosted shards behind it](inner-link.md) | The window and the pulls: [shards-past-their-capacity](shards-past-their-capacity.md). |
| [Several homes: dividing the peers among shards](several-homes.md) | |
| [A thousand peers](a-thousand-peers.md) | |
| [The largest domain, on separate machines](the-largest-domain-on-separate-machines.md) | |
| [The baseline of 0.6.0 at full size](full-size-baseline.md) | |
| [The giant after the redesigns](full-size-after-redesigns.md) | |
| [Both targets and the backfill, after the first fixes](full-size-third-series.md) | |
| [The last full-size runs of 0.6.0](full-size-last-runs.md) | |
| [Power cuts under a split domain](power-cuts-under-a-split-domain.md) | |
| [The same accounts in every shard](account-feed.md) | |
| [Backups, restores and recovery of several shards](backups-of-several-shards.md) | |
| [A shard that goes back](a-shard-that-goes-back.md) | |
| [Nodes that outlive a restore](nodes-that-outlive-a-restore.md) | |
| [The traps of shards, and what catches each](traps-of-shards.md) | |
| [Many new seeds with everything drawn](many-new-seeds.md) | |
| [HTTP calls in a domain of several shards](calls-across-shards.md) | |

## Documents

| Entry | Overturned |
|---|---|
| [Rebasing with a stamped index](stamped-index.md) | |
| [Rebasing, and deltas in flight](rebasing-and-in-flight.md) | |
| [Bringing a long-absent client to the head](leaps.md) | |
| [Opening a long conversation after a restart](cold-opens.md) | The first two results, by its own later sections. When documents are stored: [stalls-in-step](stalls-in-step.md). |
| [One frozen form, and four tidyings not made](one-frozen-form.md) | |
| [Millions of writers](millions-of-writers.md) | |
| [Who changed a message](who-changed-a-message.md) | |
| [Two creations of one name](two-creations-of-one-name.md) | |
| [Three times for an entry](three-times-for-an-entry.md) | |
| [Cursors are mapped where they are shown](cursors-mapped-where-shown.md) | |
| [Cursors in frames that go anyway](cursors-in-frames-that-go-anyway.md) | Only clients of 0.5.0 still get repeats: [presence-as-lists](presence-as-lists.md). |
| [Presence as lists](presence-as-lists.md) | |
| [A crowd opens without its list](a-crowd-opens-without-its-list.md) | |
| [Waits and retries that did not suit real networks](bugs/141-waits-retries-and-clocks.md) | |
| [News that the page paces](news-that-the-page-paces.md) | |
| [What a page costs](what-a-page-costs.md) | |
| [A page's hidden cost](a-pages-hidden-cost.md) | |
| [Calls in waves, and a crowd of pages](calls-in-waves.md) | |

## Links and catching up

| Entry | Overturned |
|---|---|
| [One way to send history](one-way-to-send-history.md) | |
| [Sending by interest](sending-by-interest.md) | |
| [Credit, and gathering under pressure](credit-and-pressure.md) | Its last guess: [the-first-seconds-of-a-surge](the-first-seconds-of-a-surge.md). When to gather: [gathering-in-proportion](gathering-in-proportion.md). |
| [Gathering in proportion to the queue](gathering-in-proportion.md) | |
| [Pacing, by the frames that time the queue](pacing-by-timed-frames.md) | What counts as a queue, and pacing a crowd: [what-passes-for-a-queue](what-passes-for-a-queue.md). |
| [What passes for a queue](what-passes-for-a-queue.md) | When a crowd leaves the pace, and what counts as typing: [a-crowd-on-cold-nodes](a-crowd-on-cold-nodes.md). |
| [A crowd on cold nodes](a-crowd-on-cold-nodes.md) | |
| [The first seconds of a surge](the-first-seconds-of-a-surge.md) | |
| [What a surge finds cold](what-a-surge-finds-cold.md) | |
| [Which copies are behind](which-copies-are-behind.md) | |
| [Redundancy against retries](redundancy.md) | The timing and number of copies: [links-unlike-the-usual-one](links-unlike-the-usual-one.md). Unwatched history goes once: [one-way-to-send-history](one-way-to-send-history.md). |
| [Bulk traffic paces itself by delay](pacing.md) | Pulls, and pushing into an outage: [one-way-to-send-history](one-way-to-send-history.md). The pace was not what stalled a failover: [failover-storm](failover-storm.md). What counts as a queue: [pacing-by-timed-frames](pacing-by-timed-frames.md). |
| [Links unlike the usual one](links-unlike-the-usual-one.md) | Filling holes from kept pushes: [one-way-to-send-history](one-way-to-send-history.md). |
| [A link's first stalls](a-links-first-stalls.md) | |
| [A link that keystrokes alone fill](a-full-link.md) | |
| [Catching up: a request for each conversation, or bulk pulls](catch-up.md) | Pulls and their timeouts: [one-way-to-send-history](one-way-to-send-history.md). |
| [Backfill in bundles of packs](bundles.md) | |
| [History that stays behind](history-that-stays-behind.md) | |
| [What bounds a backfill](what-bounds-a-backfill.md) | |
| [A leader with 199 peers](many-peers.md) | Repeating the last push: [one-way-to-send-history](one-way-to-send-history.md). The leader as the limit: [largest-domain](largest-domain.md). |
| [150 domains return at once](many-return-at-once.md) | Repeated pulls and listings: [one-way-to-send-history](one-way-to-send-history.md). |
| [When a host has lost history](lost-history.md) | |
| [Keeping the relay's own delay near a millisecond](relay-timing.md) | |
| [Several relays, and a restart of the only one](several-relays.md) | |

## Trust and access

| Entry | Overturned |
|---|---|
| [Roots, keys and their files](keys-and-roots.md) | |
| [A signed directory](a-signed-directory.md) | |
| [Sealing frames between domains](sealed-frames.md) | |
| [One signature a round](one-signature-a-round.md) | Waiting for the round: [signing-at-once](signing-at-once.md). |
| [Signing at once](signing-at-once.md) | In a crowd: the next entry. |
| [A crowd's signatures](a-crowds-signatures.md) | |
| [Checking less: once for a domain, or tags for authors](authors-tags.md) | Both were then built: the next two entries. |
| [What following costs, and checking once](checking-once.md) | |
| [Tags for authors, and tables for each key](tags-and-tables.md) | |
| [An average domain again](an-average-domain-again.md) | |
| [When to check followed history](checking-followed-history.md) | |
| [Dishonest peers](dishonest-peers.md) | |
| [A host's word for a root](a-hosts-word-for-a-root.md) | |
| [Ending an account's tokens](ending-tokens.md) | |
| [Sign-on through a provider](sign-on.md) | |
| [Provisioning by SCIM](provisioning.md) | |
| [Names, and finding people](names-and-finding-people.md) | |
| [Blocking invitations](blocking-invitations.md) | |
| [A limit on inviting strangers](inviting-strangers.md) | |
| [Tokens, hooks and Markdown for programs](tokens-for-programs.md) | |
| [Addresses with nobody behind them](addresses-with-nobody-behind-them.md) | |
| [Ending a stolen node's access](a-stolen-node.md) | |
| [Access after a restore: one rule that fails closed](access-after-a-restore.md) | Old data is no longer read for single kinds of row, and its history is no longer dropped: [taking-old-data-whole](taking-old-data-whole.md). |
| [A restore takes old data whole](taking-old-data-whole.md) | |
| [New conversations during a recovery](work-during-a-recovery.md) | |
| [Backups of what has changed](backups-of-changes.md) | |
| [Hiding the past from those who are added](newcomers.md) | |
| [Erasing whole conversations](erasure.md) | |
| [Erasing messages](erasing-messages.md) | |
| [Erasing from 50,000 conversations](many-erasures.md) | |

## Failover

| Entry | Overturned |
|---|---|
| [A failover is cheap; its clients are not](failover-storm.md) | Clients now move, [leader-without-clients](leader-without-clients.md), and silence is noticed sooner, [a-new-leaders-first-second](a-new-leaders-first-second.md). |
| [A leader without clients](leader-without-clients.md) | When clients move: [clients-that-stay](clients-that-stay.md). |
| [Clients that stay, and three other storms](clients-that-stay.md) | |
| [A new leader's first second](a-new-leaders-first-second.md) | Sending kept pushes again: [one-way-to-send-history](one-way-to-send-history.md). |
| [Crowds, restarts and headroom on one core](crowds-restarts-and-headroom.md) | A second socket was built after all: [standby-sockets](standby-sockets.md). |
| [Standby sockets, and resuming the idle last](standby-sockets.md) | |
| [Losing a node at full size](losing-a-node-at-full-size.md) | Cold code, and the wait for hosted shards: [handing-over-warm](handing-over-warm.md). |
| [Handing over warm](handing-over-warm.md) | When gateways turn to a new copy, and why three nodes took 6 to 8 s: the next entry. |
| [The seconds after a loss](the-seconds-after-a-loss.md) | |
| [Why others wait when readers arrive](arrivals-on-one-machine.md) | |

## A node's time and memory

| Entry | Overturned |
|---|---|
| [What one turn of the loop does](loop-turns.md) | The 1 ms for tasks: [shards-past-their-capacity](shards-past-their-capacity.md). |
| [Writing to clients' sockets](client-sockets.md) | The limit on unfinished input: [one-budget-of-bytes](one-budget-of-bytes.md). Sockets left the loop: [sockets-on-other-threads](sockets-on-other-threads.md). |
| [Where delay should gather](where-delay-should-gather.md) | 48 writes a turn: [limits-for-each-turn](limits-for-each-turn.md). |
| [Limits for each turn starve a full loop](limits-for-each-turn.md) | |
| [Clients' sockets on other threads](sockets-on-other-threads.md) | Those threads now hold the whole connection: [the-gateway](the-gateway.md). |
| [The gateway](the-gateway.md) | Watchers and tokens have changed: [remote-passages](remote-passages.md). |
| [Sockets that use other nodes' copies](remote-passages.md) | |
| [A keystroke's hops inside a large domain](a-keystrokes-hops.md) | |
| [One trunk for each pair of nodes](one-trunk-for-each-pair.md) | |
| [HTTP calls at a node that lacks their shard](calls-at-any-node.md) | |
| [What still differed for users of a grown domain](users-of-a-grown-domain.md) | |
| [Splitting by itself, for load and for size](splitting-by-itself.md) | |
| [Twelve one-core nodes](twelve-small-nodes.md) | |
| [What a keystroke waits for at 58,000 a second](waiting-for-a-core.md) | |
| [The load tool's clients beside their nodes](clients-beside-nodes.md) | |
| [One domain on several relay shards](a-domain-on-several-shards.md) | |
| [The large domain's CPU](the-large-domains-cpu.md) | |
| [One scheduler for each loop](one-scheduler.md) | |
| [Calls that hold the loop](calls-that-hold-the-loop.md) | |
| [Stalls that come in step](stalls-in-step.md) | |
| [One fair queue](one-fair-queue.md) | |
| [One budget of bytes](one-budget-of-bytes.md) | |
| [A concurrent collector, and a smaller compiler](collector-and-compiler.md) | The compiler's priority: [crowds-restarts-and-headroom](crowds-restarts-and-headroom.md). Fixed cores and heap: [what-a-node-finds](what-a-node-finds.md). |
| [One budget for a node, however many shards it has](one-budget-for-a-node.md) | |
| [The cores and memory that a node finds](what-a-node-finds.md) | The heap's growth: [heaps-that-grow](heaps-that-grow.md). Compiling sooner: [one-core-tail](one-core-tail.md). Small pages: [the-large-domains-cpu](the-large-domains-cpu.md). |
| [Heaps that grow under load](heaps-that-grow.md) | |
| [What sets the p99 on one-core machines](one-core-tail.md) | |
| [Two copies of zstd](two-copies-of-zstd.md) | |
| [What an edit costs every node](cost-of-an-edit.md) | |
| [The largest domain's ordering thread](the-ordering-thread.md) | |

## Large and overloaded federations

| Entry | Overturned |
|---|---|
| [The baseline](baseline.md) | |
| [Release 0.1.0 on one machine](first-release-on-one-machine.md) | |
| [Timed by turns with the last release](by-turns-with-5a9cb20.md) | |
| [The first runs of protocol 2](first-runs-of-protocol-2.md) | Most figures: [the-second-full-runs](the-second-full-runs.md), and the later sections of [by-turns-with-5a9cb20](by-turns-with-5a9cb20.md). |
| [Release 0.1.0 on separate machines](first-release-on-separate-machines.md) | |
| [Release 0.1.0: every call, and the browser's frames](first-release-calls-and-frames.md) | |
| [The figures of earlier releases](figures-of-earlier-releases.md) | |
| [Timed by turns with 0.3.0](by-turns-with-7bc1dc8d.md) | |
| [Timed by turns with 0.5.0](by-turns-with-eeb3a819.md) | |
| [Timed by turns with 0.6.0](by-turns-with-e860a8f1.md) | |
| [The goals of 0.6.0](goals-of-0.6.0.md) | |
| [The latency goals of 0.4.0: floors, attempts and misses](the-latency-goals.md) | |
| [Each part, timed alone](parts-timed-alone.md) | |
| [One conversation on thirty domains](hot-conversation.md) | Stores were not the main cause of the spikes: [stalls-in-step](stalls-in-step.md). The browser now gathers too: [web-typing-after-held-text](web-typing-after-held-text.md). |
| [What real one-core machines changed](one-core-machines.md) | The guess about a killed leader: [failover-storm](failover-storm.md). |
| [The largest domain's leader was not the limit](largest-domain.md) | With 199 peers the leader is the limit: [spare-cores](spare-cores.md). |
| [Spare cores for the largest domain](spare-cores.md) | Dropped pushes: [one-way-to-send-history](one-way-to-send-history.md). Helper threads now run by default: [what-a-node-finds](what-a-node-finds.md). |
| [Spending one run](one-run-at-full-load.md) | |
| [The full typing on 696 cores](full-typing-on-the-fleet.md) | Run again: [the second full runs](the-second-full-runs.md). |
| [Rehearsing the second full runs](rehearsing-the-fleet.md) | |
| [The second full runs](the-second-full-runs.md) | The warm-up: [a-crowd-on-cold-nodes](a-crowd-on-cold-nodes.md). |
| [Shards past their capacity](shards-past-their-capacity.md) | |
| [Keystrokes while nodes and peers come and go](while-nodes-come-and-go.md) | |
| [Pauses while a domain changes](pauses-while-a-domain-changes.md) | |
| [A leader past its capacity](a-leader-past-its-capacity.md) | Left open here, and taken up in [one-way-to-send-history](one-way-to-send-history.md). |

## APIs and client libraries

| Entry | Overturned |
|---|---|
| [The Java client](java-client.md) | |
| [The clients as packages, and a tested upgrade](clients-as-packages.md) | |
| [A program's write names itself](writes-that-name-themselves.md) | The limit of a million writers: [millions-of-writers](millions-of-writers.md). Checkpoints: [calls-that-hold-the-loop](calls-that-hold-the-loop.md). |
| [Typing pays nothing for the inbox](inbox-without-indexes.md) | Sorting in memory, and the filters: the next entry. |
| [One index for the inbox and for search](one-index-for-inbox-and-search.md) | |
| [A search's floor](a-searchs-floor.md) | |
| [Indexing that gives way](indexing-that-gives-way.md) | The pace of packing: [by-turns-with-7bc1dc8d](by-turns-with-7bc1dc8d.md). |
| [Finding mentions without reading what is typed](mentions.md) | |
| [Files as rows of their conversation](files.md) | |
| [Carrying on without the host](successors.md) | |
| [Notifications](notifications.md) | |
| [One answer to "is this copy current?"](one-answer-to-is-it-current.md) | |
| [Event ids after a restore](event-ids-after-a-restore.md) | |
| [Exports that read back](exports-that-read-back.md) | |

## The web app

| Entry | Overturned |
|---|---|
| [The browser's edits name items, not positions](web-items-by-identity.md) | |
| [Keeping the page quick in a hot conversation](web-large-messages.md) | A line without spaces is split too: [using-the-app-hard](using-the-app-hard.md). |
| [Where the browser's frames went](web-frames.md) | |
| [Unsent typing in the browser](web-unsent-typing.md) | A reloaded page does carry on as the old writer: [web-typing-after-held-text](web-typing-after-held-text.md). |
| [Typing after text that is still held](web-typing-after-held-text.md) | |
| [One status, and controls that claim nothing](web-one-status.md) | |
| [The first line's marker](web-first-line.md) | |
| [A page never moves words](web-no-moves.md) | |
| [Reading pasted HTML](web-pasting.md) | |
| [Using the app and the APIs with awkward input](using-the-app-hard.md) | Two creations of a name no longer merge: [two-creations-of-one-name](two-creations-of-one-name.md). |

## Operating

| Entry | Overturned |
|---|---|
| [Building and launching](launching.md) | |
| [Letting an operator see trouble](seeing-trouble.md) | |
| [Named operators, an audit log, and readable exports](audit-and-discovery.md) | |

## Testing, measuring and the code

| Entry | Overturned |
|---|---|
| [What the simulation's checker listens to](simulation-checker.md) | |
| [Conversations that nobody touches again](quiet-conversations-in-the-simulation.md) | |
| [What the simulation catches](planted-bugs.md) | |
| [The independent checker](independent-checker.md) | |
| [System tests, and the upgrade test](system-tests.md) | |
| [The promises of 0.6.0, and what shows them](promises-of-0.6.0.md) | |
| [Tests that give the same answer every time](tests-that-repeat.md) | |
| [Suites side by side](suites-side-by-side.md) | |
| [Tests that were changed after they failed](tests-that-were-changed.md) | |
| [The code, read against what it relies on](reading-the-libraries.md) | RocksDB does stop the loop: [heartbeats-and-crowds](heartbeats-and-crowds.md). |
| [One script for every machine](one-script-for-every-machine.md) | |
| [Taking delivery samples after the run](samples-after-the-run.md) | |
| [Following keystrokes through every process](following-keystrokes.md) | |
| [Seeing the largest domain's load on one machine](focused-runs.md) | |
| [A cheaper rig](a-cheap-rig.md) | |
| [Measuring shards, slow disks and distant nodes](measuring-shards.md) | Shards now come in any number. |
| [A keystroke's budget, and the first timing of shards](a-keystrokes-budget.md) | |
| [Spending a local keystroke's slack](spending-a-local-keystrokes-slack.md) | The wait: [one-scheduler](one-scheduler.md). Clients that wait for each answer: [by-turns-with-7bc1dc8d](by-turns-with-7bc1dc8d.md). |
| [What else a keystroke could save](what-else-a-keystroke-could-save.md) | |
| [First runs with moves and the index](first-runs-with-moves-and-the-index.md) | |
| [Runs on one-core and four-core machines](runs-on-small-machines.md) | Why the p99 is high: [one-core-tail](one-core-tail.md). |
| [Putting Lattice beside its peers](peer-comparison.md) | A stale return no longer sends every change: [leaps](leaps.md). |
| [Packages that depend one way, and plain names](packages-one-way.md) | |

## Bugs

[bugs/](bugs/README.md) has one entry for each bug that a tester found.
