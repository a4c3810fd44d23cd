# A report in a line for each phase. Times are in ms: p50/p99, and for `delivered` also p99.9.
def tenths: if . == null then "-" else . * 10 | round / 10 end;
def whole: if . == null then "-" else round end;
def times($name): if .samples > 0 then " \($name) \(.p50_ms | tenths)/\(.p99_ms | tenths)" else "" end;
def among($group):
  .groups[] | select(.typists == $group and .viewers == $group) | .delivered | times($group);

"\($scenario) \(if .passed then "ok" else "FAILED: \(.problems | tostring | .[:120])" end)",
(.phases[] | select(.name != "outage" and .name != "ramp") |
  " \(.name)" +
  if .name | startswith("open") then .open | times("open")
  else
    (.delivered | if .samples > 0 then "\(times("dlv"))/\(.p999_ms | whole)" else "" end) +
    (.saved | times("saved")) + ([among("ordinary", "fast", "bystanders")] | join("")) +
    " cpu \(.server_cpu_s * 100 | round / 100) relay \(.cpu_s_by_role.relay | tenths)" +
    " kB \(.relay_bytes / 1000 | round) deltas \(.deltas)/\(.actions)" +
    " lag \(.schedule_lag.p99_ms | tenths)" +
    if .caught_up_s then " caught \(.caught_up_s * 100 | round / 100)" else "" end
  end)
