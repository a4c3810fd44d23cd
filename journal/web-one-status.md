# One status, and controls that claim nothing

## The problem

The status described one conversation in one tab, and each control trusted its own request. So a second
tab said "Saved" over unsent text, signing out dropped text that storage had refused, and a sign-out
that never arrived was reported as done.

## The status

Each tab broadcasts where its worst edit is, and shows the worst of all. Counting IndexedDB's rows would
have needed no messages, but they cannot tell held from unsent, and miss exactly the text that could not
be stored.

A state used to be shown once it had lasted 900 ms. Each keystroke reset that, so steady typing showed
"Saving…" through a whole outage. Now each edit is judged by its own age. The newest keystroke may then
not have reached the place named, so the label ends in "…" until it has: a person who closes the lid on
"On this device" must be right to. Going back to "Saving…" for those milliseconds would flicker.

A failed write used to be dropped, which left a gap before the writer's later deltas. Now the store keeps
a set of what is unwritten, tries it each second, and outlives its session until that is empty.

Another account's waiting typing is announced, not sent. A background connection for each account would
deliver it sooner, but would hold deltas that a tab of that account needs in order to show them in place.

## Refused text

The server kept each delta's inserted letters, so deleted ones came back and messages ran together. It
now keeps the delta and reads it as the browser does. The two copies are matched by writer: matching by
text had listed both whenever they differed. Across base versions a deleted letter can still come back.
Mapping those positions needs the history between the bases, and a writer's base seldom moves while its
deltas are stuck.

## Repeats

| Call | Rejected | Chosen |
|---|---|---|
| Make a token | Deriving it from the caller's token and a key: a sign-in that leaks later would give it away. Replacing the first token on a retry: a late first request would end the one shown. | The client draws the secret, so a repeat writes the same row. |
| Change the password | Remembering requests: more replicated state. | The call passes if the replacement is the password already. A signed-in guesser gets two guesses for each attempt counted. |
| Sign out | Staying signed in until the server answers: the person walks away from an open inbox. | The browser stops using the token, says that it is still valid, and keeps it only to ask again. |

## Reconnecting

Firefox delays a WebSocket to an address that has failed, by up to a minute. Once every node has failed,
the client asks with a plain request and dials only a node that answers. The first round still dials at
once, so moving from one dead node costs no extra round trip.

Measured in Firefox 140 with the whole federation stopped and restarted, from "Ready" until the page was
connected. With `network.websocket.delay-failed-reconnects` set on, outages of 100 and 115 s cost 2.0 and
14.5 s before, and 0.07 s twice after. Two earlier outages under the automation's own preferences showed
little difference: 0.02 and 2.1 s before, 0.7 and 0.02 s after. The full minute was not seen.

## What it costs

With all of this, typing in hot.json's shared message took 34 and 41 ms at p99 in the first and second
minute, on 32 shared cores at a load average of 33. That is one run.
