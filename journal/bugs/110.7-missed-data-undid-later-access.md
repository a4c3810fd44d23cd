# 110.7: Old data that an earlier restore had missed undid later access

**Found by** the tester of blocks, a model.

**How it showed.** After a restore without old data, Cat was removed again and later invited, and Dan was disabled again and later enabled. The next restore read a disk from before the first, removed her, and locked him.

**Cause.** Data that the backup does not cover could only take access away, even if the backup's epoch descends from it.

**Fix.** The store's lineage orders the two epochs. A role is left alone if the later history took as much away, and then gave more by a change that the old one does not have. An account is left alone if the operator enabled it in a later epoch, which its row records from format 5. In both the clocks must not say otherwise, since an operator can go back to old disks.
Any later promotion or password would not do: whoever made it may not have known that the person was out.

**Test.** `RestoredAccessTest.dataThatAnEarlierRestoreMissedEndsOnlyWhatHasNotBegunAgain` and `left_behind_data_undoes_a_later_invitation.py`, which failed before. `WithdrawalSearchTest.onlyAnEnablingThatIsSurelyLaterSparesAnAccount` has the cases that must still lock.

**Cost.** None. Data of an epoch that nothing orders, a link that ended, and the directory's deactivations still end access, and are listed as doubts.

## A `left-behind` folder within a `set-aside-` one was not read

The same tester found that by reading. An added node's folder is copied in whole, so the removals that only its `left-behind` showed were undone. It is now read. The first test's second case failed before.
