# A report's catch-up in brief: jq -rf benchmarks/backfill.jq report.json
# Times are in ms, as p50/p99. Each group's line ends with where its slowest 1% waited.
def tenths: . * 10 | round / 10;
def ms: if . == null then "-" else round end;
def times: "\(.p50_ms | ms)/\(.p99_ms | ms)";
def parts: [sort_by(-.ms)[:3][] | "\(.ms | ms) \(.kind)@\(.where | split(" on ")[0])"] | join(", ");

. as $run | .phases[] | select(.caught_up != null) | . as $phase | .seconds as $s |
"\(if $run.passed then "ok" else "FAILED \($run.problems | tostring | .[:150])" end) caught up \(.caught_up_s | ms) s, \(.relay_bytes / 1e6 | round) MB, \(.relay_frames) frames, \(.leader_changes) elections, open \(.open_current | times) lag \(.schedule_lag | times)",
(.groups[] | . as $group | "\(.typists)>\(.viewers) \(.delivered | times) "
  + ([$phase.time.groups[] | select(.samples == "delivered" and .typists == $group.typists and .viewers == $group.viewers) | .waits.slowest | parts] | join(""))),
"p99 by second: " + ([$run.timeline[] | select(.phase == $phase.name) | .delivered.p99_ms | ms] | .[:40] | join(" ")),
"cores " + ([.cpu_s_by_role | to_entries[] | "\(.key) \(.value / $s | tenths)"] | join(" ")),
(.processes[] | select(.node and .role == "leader") | "\(.name) \(.cpu_s / $s | tenths) cores, loop \(.node.loop_busy * 100 | round)%, pause \(.longest_pause_ms | ms)"
  + ([.node.stages | to_entries[] | select(.value.p99_ms > 20) | " \(.key | sub("wait_(in|to|for)_"; "")) \(.value | times)"] | join("")))
