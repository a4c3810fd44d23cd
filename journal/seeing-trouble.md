# Letting an operator see trouble

## The problem

`lattice status` exited 0, and every documented alert stayed green, while saves took 14 s, while a restore
waited for a peer, and while an idle peer was down. The status knew about sockets and keys, and nothing about
what users felt. The relay had nothing to ask, so its certificate could end unannounced.

## One list

`Problems` makes one list, and the status, `lattice_problems` and the log all read it. A new kind of trouble is
one line there, and the old alert on `lattice_problems` covers it at once. A problem has a fixed subject and a
changing detail, so the log has one line when it starts and one when it ends.

## Measuring a save

| Option | Outcome |
|---|---|
| A histogram of finished saves | Silent exactly when saves never finish. |
| The outbox's size, as the guide advised | A host that takes 14 s at a steady rate has a steady outbox. Hosted edits have none. |
| A time on every pending delta | Exact, but memory and work for each keystroke, and a new stored field. |
| **Every 2 s, follow one pending delta of each outbox and each writer** | Nothing on a keystroke's path. Chosen. |

These were compared by reasoning. Following one delta understates a wait by up to 4 s and gives a sawtooth, so
the figure is the longest of the last 15 to 30 s. A wait of 9 s or more always crosses the line at 5 s. A stalled
loop sees no edits at all, so the lateness of its own timer counts as a wait too.

Deferrals do not count. One user can be deferred for ever by sending deltas out of order, and should not be able to
wake an operator. The cost: time that an edit spends in its client, after a deferral, is not seen. For the same
reason a domain that is blocked or not trusted is never a problem.

## The exit status

In a large federation some peer is always down. If that failed `status --wait`, no rolling restart would finish. So
`--wait` still asks only whether every node serves, and a plain `status` exits 3 for other problems.

## The relay

It uses the JDK's HTTP server on a port of its own: its shards' ports demand a client certificate, and the node's
server would bring the whole domain module. It is off unless `monitor` names an address, because several relay
processes may share a machine. The page names no domain, so it needs no secret.

## What was tried

`promtool test rules` plays a healthy and a troubled series through every rule. Prometheus 2.42 also scraped a real
domain and a relay with a three-day certificate, while the peer's three nodes were paused, later stopped, and one edit was held.
`LatticeSlowSaves` was pending 18 s after the pause and fired a minute later. `LatticePeerDown` and
`LatticeCertificateExpiring` fired too, and after a restore and a stop of the relay so did `LatticeRestoreWaiting` and
`LatticeDown`. The other five rules have fired only on made-up series.
