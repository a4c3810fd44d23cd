#!/usr/bin/env bash
# A tour of the HTTP API with curl and jq: opens an incident, works on it and exports it.
#
#   LATTICE_URL=http://127.0.0.1:8400 LATTICE_TOKEN=alice.secret examples/tour.sh bob@beta.test
set -euo pipefail

colleague=${1:?usage: tour.sh ADDRESS-TO-INVITE}
run=tour-$(date +%s)-$$

api() {
  local method=$1 path=$2
  shift 2
  curl --silent --show-error --fail-with-body --request "$method" \
    --oauth2-bearer "$LATTICE_TOKEN" "$LATTICE_URL/v1/$path" "$@"
}

# The key makes a write safe to repeat, so curl may retry it.
write() {
  local key=$1 method=$2 path=$3 body=$4
  api "$method" "$path" --retry 5 --header "Idempotency-Key: $run-$key" --json "$body"
}

# Create a conversation with a first message.
created=$(write create POST conversations '{"title": "Checkout is down", "text": "Status: investigating"}')
conversation=conversations/$(jq -r .conversation <<<"$created")
status=$(jq .message <<<"$created")

# Invite someone, from any domain. They can read the whole history.
write invite PUT "$conversation/participants/$colleague" '{"role": "editor"}' >/dev/null

# Reply with rich text. The second call is a repeat, and changes nothing.
reply='{"parent": '$status', "spans": [{"text": "Rolling back "}, {"text": "v2.4", "attributes": {"code": "1"}}]}'
write reply POST "$conversation/messages" "$reply" >/dev/null
write reply POST "$conversation/messages" "$reply" >/dev/null

# Edit by position in the text as it was at version 1, whatever has been typed since.
write resolve PATCH "$conversation/messages/$status" \
  '{"version": 1, "edits": [{"position": 8, "delete": 13, "insert": "resolved"}]}' >/dev/null

# Pin that message as the summary.
write pin PATCH "$conversation" '{"attributes": {"summary": "'"$status"'"}}' >/dev/null

echo "At version 1: $(api GET "$conversation?version=1" | jq -r '.messages[0].text')"
echo "Found: $(api GET 'conversations?q=rolling+back&limit=1' | jq -r '.conversations[0].title')"
echo "Versions: $(api GET "$conversation/changes" | jq -c '[.changes[].ops[0].type]')"

# The stream never ends by itself, so read it for two seconds.
echo "Event ids, resuming from 3:"
{ api GET "$conversation/events?after=3" --no-buffer --max-time 2 2>/dev/null || true; } | grep '^id:'

api GET "$conversation/export?format=markdown"
