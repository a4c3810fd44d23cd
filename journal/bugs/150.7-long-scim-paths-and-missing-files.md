# Calls that took long, or all memory

**Found by** testers, which are models, on 0.6.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A SCIM path with 20,000 `or` got no answer in 12 s. | The library parses about 400 KB a second, and a path had no limit. | `PatchBudget` bounds each path, and a call's paths together, before they are parsed. | `ScimTest` |
| A `PATCH` of 3 MB ended the node, and each repeat the next. | One operation gave its value to 700 phone numbers. The size was checked after the result was written out. | Before each operation, its value is counted once for each part that it may reach. | `ScimTest` |
| One user with an attribute 498 levels deep made `GET /Users` answer 500. | A listing adds two levels, and JSON is written to 500. | A resource may nest 100 deep. One that is stored already must be deleted or replaced. | `ScimTest` |
| `lattice discover` took 70 s for 150 digests that name no file. | A follower asks the host for each, which takes half a second, and the command waited in turn. | It fetches 16 at once: 9 s. | `discovery_waits_for_each_missing_file_in_turn.py` |

Checking the size after each operation lost, since one operation is enough.

**Cost.** A directory that names over about 1,000 members in one path gets 400, and must send several operations. Discovery can have 16 files on its disk at once, besides the archive. Its time still grows with the number of missing files.
