#!/usr/bin/env python3
"""Opens a conversation for an alert, and waits until someone acknowledges it.

    LATTICE_URL=http://127.0.0.1:8400 LATTICE_TOKEN=bot.secret \\
        examples/alert-bot.py disk-db1-0412 "Disk is 97% full on db1" bob@beta.test

Anyone in the conversation acknowledges with a message whose first word is "ack". The bot keeps no
state: run it again with the same arguments, after a crash say, and it carries on where it was.
"""

import argparse
import http.client
import itertools
import json
import os
import re
import sys
import time
import urllib.error
import urllib.request

FAILURES = (OSError, http.client.HTTPException)
OPEN = "Open: "
SETTLED_MS = 10_000


class Lattice:
    """Calls one domain, and moves to its next node when one fails."""

    def __init__(self, url, token):
        self.token = token
        self.nodes = [url]
        self.nodes = self.call("GET", "server")["nodes"]

    def call(self, method, path, body=None, key=None):
        headers = {"Idempotency-Key": key} if key else {}
        for attempt in itertools.count():
            try:
                with self._open(method, path, headers, body) as response:
                    return json.load(response)
            except FAILURES as failure:
                self._recover(failure, attempt)

    def changes(self, conversation, after):
        """Yields each version after the given one, once, for as long as the caller asks.

        Between them it yields None every few seconds, if the server has all that the host has.
        """
        attempt = 0
        resume = {}
        while True:
            try:
                path = f"conversations/{conversation}/events?after={after}"
                with self._open("GET", path, resume) as stream:
                    live = True
                    for event, event_id, data in events(stream):
                        attempt = 0
                        if event == "status":
                            live = data["state"] == "live"
                        elif event == "heartbeat" and live:
                            yield None
                        elif event == "change":
                            yield data
                            resume = {"Last-Event-ID": event_id}
                        elif event == "end" and data["cause"] == "diverged":
                            raise SystemExit("The server was restored from a backup. Start again.")
                raise ConnectionError("the stream ended")
            except FAILURES as failure:
                self._recover(failure, attempt)
                attempt += 1

    def _open(self, method, path, headers, body=None):
        request = urllib.request.Request(
            f"{self.nodes[0].rstrip('/')}/v1/{path}",
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self.token}", **headers},
            method=method,
        )
        return urllib.request.urlopen(request, timeout=15)

    def _recover(self, failure, attempt):
        if isinstance(failure, urllib.error.HTTPError) and failure.code < 500:
            sys.exit(f"{failure.code}: {json.load(failure)['message']}")
        print(f"{self.nodes[0]}: {failure}; trying again", file=sys.stderr)
        self.nodes.append(self.nodes.pop(0))
        time.sleep(min(0.1 * 2 ** min(attempt, 7), 10))


def events(stream):
    event = event_id = None
    for line in stream:
        field, _, value = line.decode().partition(": ")
        if line.startswith(b":"):
            yield "heartbeat", None, None
        elif field == "event":
            event = value.strip()
        elif field == "id":
            event_id = value.strip()
        elif field == "data" and value.endswith("\n"):  # A broken connection can cut a line.
            yield event, event_id, json.loads(value)


def await_acknowledgement(lattice, conversation, after):
    """Returns the first message whose first word someone makes "ack", and who did.

    Every keystroke is a version, and "ack" may be on its way to "acking". So the word must be
    followed by something, such as a space, or else be left alone for a while.
    """
    unsettled = {}  # For each message that says only "ack": who made it so, and when.
    host_ms, heard = 0, time.monotonic()
    for change in lattice.changes(conversation, after):
        if change:
            host_ms, heard = change["timeMs"], time.monotonic()
        now_ms = host_ms + 1000 * (time.monotonic() - heard)
        for message, (author, typed_ms) in unsettled.items():
            if now_ms - typed_ms >= SETTLED_MS:
                return message, author
        for op in change["ops"] if change else []:
            unsettled.pop(op.get("message"), None)
            if op["type"] == "edit":
                path = f"conversations/{conversation}/messages/{op['message']}"
                text = lattice.call("GET", f"{path}?version={change['version']}")["message"]["text"]
                if re.match(r"\s*ack\W", text, re.IGNORECASE):
                    return op["message"], change["author"]
                if text.lstrip().lower() == "ack":
                    unsettled[op["message"]] = change["author"], host_ms


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("alert", help="an id, different for each firing")
    parser.add_argument("summary")
    parser.add_argument("people", nargs="+", metavar="address")
    args = parser.parse_args()
    lattice = Lattice(os.environ["LATTICE_URL"], os.environ["LATTICE_TOKEN"])

    body = {
        "title": args.summary,
        "text": OPEN + args.summary,
        "participants": [{"address": address, "role": "editor"} for address in args.people],
    }
    created = lattice.call("POST", "conversations", body, key=args.alert)
    conversation = created["conversation"]
    print(conversation, flush=True)

    message, person = await_acknowledgement(lattice, conversation, created["version"])
    path = f"conversations/{conversation}/messages"
    edit = {"position": 0, "delete": len(OPEN), "insert": f"Taken by {person}: "}
    body = {"version": created["version"], "edits": [edit]}
    lattice.call("PATCH", f"{path}/{created['message']}", body, key="taken")
    lattice.call("POST", path, {"parent": message, "text": "Thanks. Paging stopped."}, key="thanks")
    print(f"acknowledged by {person}")


if __name__ == "__main__":
    main()
