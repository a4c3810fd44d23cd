# 104.4: `restore` on new machines did not name the added nodes that had the old data

**Found by** the tester of the operator's tools, a model. Nodes 0 to 2 had been drained. After a restore by the manual, a removed member and a disabled account read new text.

**Cause.** `restore` named other nodes only from its own node's map, and only for a shard with no copy on nodes 0 to 2. That map may be missing or old, and the one such copy may be lost. The manual left the step to that message.

**Fix.** Whenever the domain may have grown, `restore` asks for the added nodes' folders, and names those that its own map or the backup's lists. The manual has it as a step of every restore.

**Test.** `restore_on_new_machines_is_silent_about_old_data_on_added_nodes.py` failed before.

**Cost.** The operator copies more folders than may be needed. It is still the operator who copies: those nodes are off, and one node's `restore` cannot know what the other two have read, so it cannot refuse.
