# 123.6: A node whose disk had failed refused every file as over its quota

**Found by** the core tester, a model. It is the rest of [113.1](113.1-failed-disk-taken-for-full.md).

**How it showed.** In a quiet domain, each upload at that node got a final 413. The refusal came before any write, so the node never noticed its disk, and stayed ready. Its `/metrics` got 500.

**Cause.** The store measured its own room with `File.getUsableSpace`, which gives 0 for any error. The metrics used a call that throws.

**Fix.** All three places ask `Folders.freeBytes`, which may have no answer. An upload then goes by the last real figure, and its write shows the fault: it gets 503, and the node drops out. The metrics leave that one figure out.

**Test.** `dead_disk_refuses_files_at_its_own_node.py`, seen to fail. It costs nothing.
