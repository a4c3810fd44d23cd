# 62.4: A key replaced another's title, and nobody was told

**How it showed.** Bob typed " db" in the title. A program put "[SEV1] " in front, and a second later Bob typed "1". The title was "Outage db1", and no screen had shown the other one. Release 0.3.0 kept both.

**Cause.** Since [60.3](60.3-two-in-the-title.md) a field that is being typed in takes in nothing, and only the page whose title lost says so. A program has no page, and a person may have left.

**Fix.** The page knows which title its field goes on from. If a key replaces another one, it shows both, with the choice.

**Rejected.** Taking the other title in sooner. That narrows the gap without closing it, and brings back the mixtures of 60.3.

**Test.** "someone whose key replaces a title" in `beside-others.test.ts`.

**Cost.** Two who type at once are now both asked. A title that is saved while one's own is on its way is never in the page, so only its own writer's page tells of it.
