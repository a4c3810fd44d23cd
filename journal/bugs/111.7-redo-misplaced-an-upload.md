# 111.7: redo of a cancelled upload put the file in the wrong place

**Found by** the tester of the editor's fixes: attach a and b, undo twice and redo twice while b uploads, and b came before a.

**Cause.** The upload's place named deleted items, not the copies that redo had made of them.

**Fix.** `leftIn` asks the undo history what stands for them now.

**Test.** clients/redo_of_a_cancelled_upload_misplaces_the_file.mjs. **Cost.** None.
