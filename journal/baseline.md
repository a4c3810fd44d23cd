# The baseline

Commit `0e5168dfdb8b8acbff753aa8e5661180b67e7de2`, "Baseline: type on one server, see it saved and shown on
another". It was marked once smoke.json passed and two browsers could edit together, before any speed work.
It is not a naive design: rounds, the write-back store, redundancy and cursors were in it from the start.

| Scenario | Figures | Conditions |
|---|---|---|
| everyday | p99 446, 134 and 135 ms; 185-208 actions per CPU-second | Three runs on an idle machine |
| stale | Caught up in 4.45 s; live and bystander p99 1.0-1.6 s meanwhile | One run on a busy machine |
| backfill-small | Not caught up after 120 s, with 68,842 copies behind; `live` p99 256 ms, and 5.7 s in the outage | One run on a busy machine |
| | Caught up in 90-104 s; `live` p99 100-112 ms, and 4.4-4.6 s in the outage | Three runs on an idle machine |
| hot | No figure. Nodes stopped answering in the second minute, and the run was stopped before its report, with under 8 of 128 GiB of memory left. | One run on an idle machine |

The first run of everyday.json, on a commit ten minutes older and a machine at load 80, had a p99 of 113 s.
[pacing.md](pacing.md) and [collector-and-compiler.md](collector-and-compiler.md) say why.
