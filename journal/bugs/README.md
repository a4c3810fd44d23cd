# Bugs

One entry for each bug that a tester found: who found it, how it showed, its cause, its fix and its test. The testers are models that did not write the code.
Groups 1 to 6 go by kind, worst first. Each later group is one tester's, and [tests/system](../../tests/system/README.md) has the scripts that other tests do not replace. [The known issues](../../docs/known-issues.md) are those that are open.

| Bug | Entry |
|---|---|
| 1.1 | [Past 2^20 writers, edits landed in the wrong place](1.1-a-million-writers.md) |
| 1.2 | [Passing read errors on two nodes lost saved edits](1.2-passing-read-errors.md) |
| 1.3 | [One large conversation broke every restore and rebuild](1.3-large-rows.md) |
| 1.4 | [A node took a write that 0.1.0 had refused](1.4-refused-under-the-first-release.md) |
| 1.5 | [An override let one restored node erase its sibling](1.5-override-of-a-lone-restore.md) |
| 1.6 | [Stored history kept a signature by an ended key](1.6-heads-under-ended-keys.md) |
| 1.7 | [A slow clock chose a revoked key](1.7-slow-clock-revoked-key.md) |
| 1.8 | [A second restore was undone by a node that was left out](1.8-second-restore-undone.md) |
| 1.9 | [A write that was answered 404 was applied later](1.9-denied-write-applied-later.md) |
| 1.10 | [A backup under load was not one moment](1.10-backup-moment.md) |
| 1.11 | [Reusing a refused key overwrote its kept text](1.11-refused-key-reused.md) |
| 1.12 | [Streams skipped versions after a restore or an override](1.12-streams-skip-renumbered-versions.md) |
| 1.13 | [A follower's export failed once the key that vouched was revoked](1.13-vouchings-under-a-revoked-key.md) |
| 1.14 | [A restore stalled on history by a domain that the host no longer trusts](1.14-recovery-after-trust-remove.md) |
| 1.15 | [A second restore took an abandoned branch](1.15-abandoned-branch.md) |
| 1.16 | [Clocks that were ahead left history that never verified](1.16-key-times-ahead.md) |
| 2.1 | [One sign-in request ended or froze a node](2.1-sign-in-stops-a-node.md) |
| 2.2 | [Attributes took ten times their weight](2.2-attributes-in-memory.md) |
| 2.3 | [A queued call outlived its token](2.3-queued-call-outlives-its-token.md) |
| 2.4 | [Chinese text ended a node](2.4-weights-by-script.md) |
| 2.5 | [Formats of a long message froze every node](2.5-long-formats.md) |
| 2.6 | [One export, or a read of one message, ended a node](2.6-one-rendering-ends-a-node.md) |
| 2.7 | [Listing refused text ended a node, or froze it](2.7-listing-refused-text.md) |
| 2.8 | [Invitations to many domains ended nodes](2.8-many-member-domains.md) |
| 2.9 | [A search over a run of combining marks froze a node](2.9-search-of-marks.md) |
| 2.10 | [Strangers learnt that a conversation exists, and its version](2.10-strangers-measure-a-conversation.md) |
| 2.11 | [One account's reads of old versions got others refused](2.11-old-versions-not-shared.md) |
| 2.12 | [The largest conversations could not be opened on a node in use](2.12-largest-conversation-cannot-be-opened.md) |
| 2.13 | [A blocked domain was still sent hellos](2.13-hellos-to-a-blocked-domain.md) |
| 2.13 | [`lattice up` undid `trust remove`](2.13-up-undoes-trust-remove.md) |
| 2.14 | [A domain that started empty let an editor depose its owners](2.14-empty-start-deposes-owner.md) |
| 2.15 | [An old list revived tokens that 0.1.0 revoked](2.15-tokens-revoked-by-0.1.0.md) |
| 2.16 | [Strangers' unfinished input ended the relay or a node](2.16-unfinished-input-ends-a-process.md) |
| 2.17 | [A stranger's certificate, Protobuf or JSON froze a process](2.17-costly-parsing-for-strangers.md) |
| 2.18 | [Links with one hash code froze the nodes](2.18-colliding-attributes.md) |
| 2.18 | [Opens that carried unknown fields ended a node](2.18-opens-keep-unknown-fields.md) |
| 3.1 | [A slow relay delivered nothing, and a paste blocked a thin link](3.1-slow-and-thin-links.md) |
| 3.2 | [A leader without the relay cut its domain off](3.2-leader-without-the-relay.md) |
| 3.3 | [A follower whose disk hung stayed ready](3.3-stuck-follower.md) |
| 3.4 | [After 4,096 stopped conversations no more history came](3.4-wants-that-were-given-up.md) |
| 3.5 | [A rebuild never ended on a slow link](3.5-rebuild-on-a-slow-link.md) |
| 3.6 | [An override that never took effect stopped three intact nodes](3.6-unused-override.md) |
| 3.7 | [An excused node never served again](3.7-excused-node-not-rebuilt.md) |
| 3.8 | [A domain that was set up again after a rotation never federated](3.8-set-up-again-after-a-rotation.md) |
| 3.9 | [A flipped bit in the manifest left a node opening for ever](3.9-manifest-hangs-opening.md) |
| 3.10 | [A failed read kept an account's share for good](3.10-failed-read-leaks-a-share.md) |
| 3.11 | [A damaged `owner` file kept a node down](3.11-damaged-owner-file.md) |
| 3.12 | [An earlier release started on upgraded data](3.12-old-release-on-new-data.md) |
| 4.1 | [An edit in a TypeScript listener was saved in the wrong place](4.1-edits-in-listeners.md) |
| 4.2 | [After a quick return, a stale document passed for live](4.2-answers-to-earlier-opens.md) |
| 4.3 | [A refused edit read as saved, and one bad edit refused good ones](4.3-refused-read-as-saved.md) |
| 4.4 | [An item named twice, or a message from before a reload, misplaced later text](4.4-repeated-and-stale-items.md) |
| 4.5 | [The TypeScript client ignored a second deferral](4.5-second-deferral.md) |
| 4.6 | [On a slow link a client never caught up, and a paste locked it out](4.6-slow-links.md) |
| 4.7 | [Past capacity, typing after a quick reopening was refused](4.7-gathering-and-takeover.md) |
| 4.8 | [The next key wiped the title](4.8-title-wiped.md) |
| 4.9 | [Ctrl+Z in another field emptied a message](4.9-undo-in-another-field.md) |
| 4.10 | [150 typed over 100 became 50](4.10-typing-over-a-selection.md) |
| 4.11 | [A tick or heading on the first line moved, or was lost](4.11-first-line-markers.md) |
| 4.12 | [A closed tab's typing was hidden, garbled, doubled or not taken](4.12-takeovers-between-tabs.md) |
| 4.13 | [Markdown rules ate typed code](4.13-markdown-ate-code.md) |
| 4.14 | [A selection or a drag deleted another's typing](4.14-selection-and-drag.md) |
| 4.15 | [Converting Japanese moved it into another's word](4.15-composition-jumped.md) |
| 4.16 | [Pasted tables and Word lists changed their meaning](4.16-paste-changed-meaning.md) |
| 4.17 | [Stale far lines, and a caret that blocked keys](4.17-typing-landed-elsewhere.md) |
| 4.18 | [A stale quote, a false "Edited by", and a misleading link](4.18-quote-edited-link.md) |
| 4.19 | [A conversation that was created offline was not found after a restart](4.19-created-offline.md) |
| 4.20 | [Inviting again ignored the chosen role](4.20-inviting-again.md) |
| 4.20 | [A mistyped invitation undid a later removal, under "Saved"](4.20-mistyped-invitation.md) |
| 4.21 | [Leaving from another tab overtook held text](4.21-leaving-overtook-held-text.md) |
| 4.22 | [Refused text on the device lost its addresses, strikes and list marks](4.22-refused-text-on-the-device.md) |
| 4.22 | [Refused text on the server lost its addresses, strikes and list marks](4.22-refused-text-on-the-server.md) |
| 4.23 | [`resend` after reconnecting doubled text, and a failed write stopped a writer](4.23-resend-and-failed-writes.md) |
| 5.1 | [A follower denied a version that its host had saved](5.1-saved-version-denied.md) |
| 5.2 | [After an outage the inbox went back by thousands of versions](5.2-inbox-goes-back.md) |
| 5.3 | [The inbox left out conversations that changed while it was listed](5.3-inbox-omits-what-changes.md) |
| 5.4 | [A copy said `live` on no evidence](5.4-live-without-the-hosts-word.md) |
| 5.5 | [A recovering domain gave final errors](5.5-final-errors-in-recovery.md) |
| 5.6 | [A confirmed read mark went back](5.6-read-mark-goes-back.md) |
| 5.7 | [Posting the same list of accounts ended their tokens](5.7-same-list-ends-tokens.md) |
| 5.8 | [A removed reader got none of the changes up to the removal](5.8-removed-reader-misses-changes.md) |
| 5.9 | [Search named the wrong message, and missed a word of the first line](5.9-search-names-wrong-message.md) |
| 5.10 | [A revoked key hid that the real one expires](5.10-revoked-key-hides-expiry.md) |
| 5.11 | [After a change of leader, an older change went to the top of the inbox](5.11-older-change-on-top.md) |
| 5.12 | [`resume` refused a fork while 100 others were stopped](5.12-resume-past-the-hundredth.md) |
| 5.13 | [A refused departure stayed off the list, and a second invitation had no badge](5.13-departures-and-invitations.md) |
| 5.13 | [A refused departure stayed off the list](5.13-refused-departure.md) |
| 6.1 | [A bad entry made a follower drop versions that it had shown](6.1-shown-versions-dropped.md) |
| 6.2 | [A restore gave access back](6.2-restore-gives-access-back.md) |
| 6.3 | [A copy that nobody watches was called `live` while it was behind](6.3-unwatched-copies.md) |
| 6.4 | [The pace took stalls, and one peer's queue, for a queue on its own link](6.4-the-pace-amid-stalls.md) |
| 6.5 | [No keys after a refusal, a letter that came back, and typing after a crash](6.5-after-a-refusal.md) |
| 6.6 | [A host can call a silent owner's domain undelivered](6.6-undelivered-owner.md) |
| 6.7 | [Cursors over an ended token, double guesses, and lockouts](6.7-cursors-guesses-and-lockouts.md) |
| 6.8 | [A change of language made a node refuse its own folder](6.8-owner-in-arabic-digits.md) |
| 6.9 | [The documents disagreed in 15 places](6.9-documents-disagree.md) |
| 6.10 | [A store that was behind stopped the loop](6.10-store-stops-the-loop.md) |
| 7.1 | [A replaced machine came back, and both counted as one node](7.1-two-machines-as-one-node.md) |
| 7.2 | [An interrupted restore erased two intact nodes](7.2-interrupted-restore.md) |
| 7.3 | [A node ran alone on a three-node domain's data](7.3-one-node-file.md) |
| 7.4 | [A garbled trusted.pem or revoked.pem was taken as empty](7.4-garbled-trust-files.md) |
| 7.5 | [A folder from an earlier setup replaced the domain's data](7.5-folder-of-an-earlier-setup.md) |
| 7.6 | [Verify ignored the folder's revocations for a root given with --root](7.6-verify-ignores-revocations.md) |
| 7.7 | [`--password-stdin` set another password than the file's](7.7-password-from-a-file.md) |
| 8.1 | [One `leave` was applied twice](8.1-leaving-twice.md) |
| 8.2 | [A late copy of a password change ended newer tokens](8.2-late-password-change.md) |
| 8.3 | [The Java client said SAVED for a conversation with unsaved edits](8.3-java-said-saved.md) |
| 8.4 | [A client said "held" of an edit that its restored server had deferred](8.4-held-after-a-deferral.md) |
| 8.5 | [The inbox froze when a node was lost in the middle of an answer](8.5-stalled-body.md) |
| 8.6 | [After a restore, a client carried on as a writer of the lost history](8.6-takeover-of-a-lost-history.md) |
| 8.7 | [A client with many conversations never connected again](8.7-hello-held-back.md) |
| 8.8 | [The app hid that its conversation was closed](8.8-closed-unsaid.md) |
| 8.9 | [Releasing an old `Conversation` again deafened the reopened one](8.9-second-release.md) |
| 8.10 | [After a restore, the open conversation stayed unread](8.10-unread-after-restore.md) |
| 8.11 | [A read mark for a saved version was refused](8.11-read-mark-denied.md) |
| 8.12 | [A request that was still arriving was closed as idle](8.12-upload-cut-as-idle.md) |
| 8.13 | [Changing a role brought back someone who was removed](8.13-role-change-undid-removal.md) |
| 9.1 | [Refused text was lost with the leader](9.1-refused-text-lost-with-leader.md) |
| 9.3 | [A returning node said `live` while the host was unreachable](9.3-returning-node-says-live.md) |
| 9.4 | [A resumed copy said `live` though its host had lost its versions](9.4-resumed-copy-says-live.md) |
| 9.5 | [A private reply called a new participant an outsider](9.5-private-reply-outsider.md) |
| 9.6 | [An open of a forked conversation got no answer](9.6-open-of-a-fork.md) |
| 10.1 | [Replacing nodes never ended a split](10.1-replaced-nodes-copied-each-other.md) |
| 10.2 | [The upgrade changed edits that 0.2.0 had just misplaced](10.2-upgrade-redecides-misplaced-edits.md) |
| 11.1 | [A name of sigmas froze a node](11.1-sign-in-of-sigmas.md) |
| 11.2 | [Issuing tokens held off a change of password](11.2-tokens-held-off-a-password-change.md) |
| 11.3 | [Refused opens froze a node](11.3-nameless-opens.md) |
| 12.1 | [A creation under a denied write's key answered 404](12.1-creation-under-a-denied-key.md) |
| 12.2 | [A stopped copy answered 404 to someone invited since](12.2-stopped-copy-denies-a-newcomer.md) |
| 13.1 | [A role change was lost by leaving or reloading](13.1-role-change-lost.md) |
| 13.2 | [Undo in an inline reply lost its first words](13.2-undo-in-an-inline-reply.md) |
| 13.3 | [Enter splits a word that someone is typing in the line above](13.3-enter-splits-the-line-above.md) |
| 13.4 | [Undoing Enter moved the caret to the line above](13.4-caret-after-undoing-enter.md) |
| 13.5 | [A correction lands after words that someone added meanwhile](13.5-correction-after-added-words.md) |
| 14.1 | [A backdated revocation misses edits whose key time lagged](14.1-revocation-misses-lagging-key-times.md) |
| 15.1 | [After a repeated outage, copies said `live` while they lacked all that it had held up](15.1-live-after-a-repeated-outage.md) |
| 15.2 | [A departure never left a forked copy](15.2-departure-from-a-fork.md) |
| 15.3 | [A recovery made nodes with one history call themselves split](15.3-head-read-before-a-cut.md) |
| 16.1 | [Firefox lost keys typed where someone else's caret rested](16.1-firefox-typed-into-a-caret.md) |
| 16.2 | [A refusal took the focus, and the rest of a search was saved in a message](16.2-refusal-took-the-focus.md) |
| 16.3 | [A waiting role change overrode a later removal and invitation](16.3-late-role-change.md) |
| 16.4 | [Over a round trip above 4 s, the web app never connected](16.4-long-round-trip.md) |
| 16.5 | [An empty conversation that opened late took the focus from the search box](16.5-late-opening-took-the-focus.md) |
| 16.6 | [One account took every connection](16.6-one-account-takes-every-connection.md) |
| 16.7 | [Nobody could be added to a private reply offline](16.7-private-reply-offline.md) |
| 17.1 | [A token that was ended after a restore came back](17.1-token-ended-after-a-restore.md) |
| 17.2 | [Release 0.2.0 restored a backup that it could not serve](17.2-old-release-restores-a-newer-backup.md) |
| 17.3 | [`restore` crashed beside a node of 0.2.0](17.3-restore-beside-an-old-node.md) |
| 17.4 | [A restored follower got nothing from other followers](17.4-restored-follower-and-a-gone-host.md) |
| 17.5 | [A restored domain deposed an owner who had begun as an editor](17.5-owner-who-began-as-editor.md) |
| 17.6 | [A clock that was ahead made a restore take an abandoned branch](17.6-fast-clock-picks-a-branch.md) |
| 17.7 | [An upgrade ended streams in a domain that had once been restored](17.7-upgrade-ends-streams.md) |
| 18.1 | ["Not all saved" hid where later typing was](18.1-refused-text-hid-the-status.md) |
| 18.2 | [Undo doubled a word, or passed over one](18.2-undo-beside-others.md) |
| 18.3 | [An outsider could be added to a private reply that had just begun](18.3-outsider-in-a-new-private-reply.md) |
| 19.1 | [A copy that had just caught up said `catching_up`, and one that was catching up said `host_unreachable`](19.1-caught-up-copy-not-live.md) |
| 20.1 | [An exception in a later step ended the node](20.1-a-later-step-ended-the-node.md) |
| 20.2 | [One account's tiny messages delayed everyone on its node](20.2-tiny-messages.md) |
| 20.3 | [Pages of changes outgrew their cost](20.3-pages-of-changes.md) |
| 20.4 | [A saved document repeated an address for each writer](20.4-an-address-for-each-writer.md) |
| 20.5 | [The first start on a full disk exited](20.5-first-start-on-a-full-disk.md) |
| 20.6 | [`lattice export` hid the state of the copy](20.6-export-hid-the-state.md) |
| 20.7 | [An exception in a packet's later step ended the node](20.7-later-step-of-a-packet.md) |
| 21.1 | [A restore repeated changes from before its backup](21.1-restore-repeats-an-abandoned-history.md) |
| 21.2 | [A restore undid a removal whose author had gained the right since the backup](21.2-restore-undoes-a-newcomers-removal.md) |
| 21.3 | [A restore undid a demotion](21.3-restore-undoes-a-demotion.md) |
| 21.4 | [A lagging node's old data brought back a password](21.4-lagging-node-restores-a-password.md) |
| 21.5 | [A store that was older than the backup passed for a later change](21.5-stale-store-undoes-a-backed-up-password.md) |
| 21.6 | [A node without old data served before its siblings had logged their finds](21.6-emptied-node-serves-too-soon.md) |
| 22.1 | [A page's move of added words undoes a deletion that crosses it](22.1-a-move-undoes-a-deletion.md) |
| 23.1 | [One unreadable log and a power cut stop a domain](23.1-unreadable-log-and-a-power-cut.md) |
| 24.1 | [A revocation missed edits when no peer's clock agreed](24.1-revocation-misses-when-no-clock-agrees.md) |
| 25.1 | [A key in another tab moves the caret to before one's unsaved typing](25.1-another-tabs-key-moves-the-caret.md) |
| 25.2 | [A tab adopted typing that another had taken, and overwrote that tab's keys](25.2-tab-adopts-typing-that-another-has-taken.md) |
| 26.1 | [A read just after a socket's resume is stale, but says `live`](26.1-read-after-a-resume.md) |
| 27.1 | [Messages after a paste were not marked as new](27.1-new-messages-unmarked.md) |
| 28.1 | [28.2, 28.3: As a link healed, stale answers said `live`](28.1-live-as-a-link-heals.md) |
| 29.1 | [A write that was answered 404 `no_message` was applied by its repeat](29.1-no-message-applied-later.md) |
| 29.3 | [32.3: An invitation was dropped under "Saved"](29.3-invitation-dropped-under-saved.md) |
| 29.4 | [One refused deletion or removal read as "Saved"](29.4-lone-refusal-read-as-saved.md) |
| 29.5 | [29.6: A key before a link, or an accent within it, removed the link](29.5-links-read-back-as-text.md) |
| 29.7 | [A cancelled composition deleted the inline reply's mark before it](29.7-cancelled-composition-took-an-anchor.md) |
| 29.8 | [A replacement over HTTP landed left of what someone had typed before the replaced words](29.8-http-replacement-jumps-left.md) |
| 30.3 | [A token that was newer than the backup outlasted a disabling](30.3-token-newer-than-the-backup.md) |
| 30.4 | [A restore brought back a password that 0.2.0 had replaced](30.4-undated-account-changes.md) |
| 30.6 | [A restore of an older backup repeated an abandoned invitation](30.6-abandoned-invitation.md) |
| 30.7 | [The nodes' advice to empty two of them lost a saved edit](30.7-advice-to-empty-two-nodes.md) |
| 30.8 | [A node that was left out of a restore erased the only old data](30.8-node-left-out-is-erased.md) |
| 30.9 | [A restore revived a token that 0.1.0 had revoked](30.9-token-that-the-first-release-revoked.md) |
| 30.10 | [`verify` kept only the last `--root` of a domain](30.10-verify-keeps-one-root.md) |
| 31.1 | [A second restore undid a removal](31.1-second-restore-undoes-a-removal.md) |
| 31.2 | [A killed restore left a node that served with the old access](31.2-killed-restore.md) |
| 31.3 | [A restore applied changes that had been refused](31.3-restore-applies-refused-changes.md) |
| 31.4 | [A restore repeated an invitation, but not its removal by a partner](31.4-partners-removal.md) |
| 31.5 | [A restored node that started late undid a newer removal](31.5-late-node-undoes-a-removal.md) |
| 31.6 | [A second restore repeated a lost conversation's invitations in its namesake](31.6-namesake.md) |
| 31.7 | [After a restore, a held invitation undid the removal that had followed it](31.7-held-invitation-undoes-its-removal.md) |
| 31.9 | [A restore that was killed between two renames, and repeated, found nothing](31.9-split-old-data.md) |
| 32.1 | [29.2, 29.10: Changes of participants took effect out of order, or never](32.1-changes-of-participants-out-of-order.md) |
| 32.4 | [32.4, 32.7: A refusal dropped keys, a reply's place, a confirmed dialog, and undo](32.4-what-a-refusal-interrupted.md) |
| 32.5 | [32.10: A private reply took an outsider, or nobody](32.5-private-reply-with-a-newcomer.md) |
| 32.6 | [29.9: A conversation that was opened by its link marked nothing as new](32.6-link-marks-nothing-as-new.md) |
| 32.8 | [A new tab said "Saved" beside a stopped one](32.8-saved-beside-a-stopped-tab.md) |
| 32.9 | [The left arrow to a message's start was undone just after a refusal](32.9-arrow-undone-after-a-focus.md) |
| 33.1 | [Followers did not notice a host whose disks were rolled back](33.1-rolled-back-host-goes-unnoticed.md) |
| 33.2 | [A recovery that lacked an author's earlier root named the wrong cause](33.2-recovery-lacks-an-earlier-root.md) |
| 34.1 | [An entry of 0.2.0 can bear the mark of a believed time by chance](34.1-a-mark-by-chance.md) |
| 35.1 | [An emoji over parts of two list items deleted the first item's other words](35.1-emoji-over-two-list-items.md) |
| 36.1 | [A restore kept a removed owner whose heir was disabled in the backup](36.1-heir-was-disabled.md) |
| 36.2 | [A second restore named an owner of a history that had been given up](36.2-abandoned-owner.md) |
| 36.3 | [After a second restore, a repeated promotion undid a removal](36.3-repeat-after-two-restores.md) |
| 36.4 | [One node's lost store made a restore end valid tokens](36.4-lost-store-ends-tokens.md) |
| 36.5 | [A restore repeated a removal that was older than its backup](36.5-removal-older-than-the-backup.md) |
| 36.6 | [A restore took changes as made that had been refused for an unknown account](36.6-refused-for-an-unknown-account.md) |
| 36.8 | [The advice to empty one restored node lost an edit when two had been restored](36.8-advice-while-a-node-is-down.md) |
| 36.9 | [A mark that could not be written kept a node out](36.9-unwritable-mark.md) |
| 37.1 | [A blocked domain borrowed what the host wrote after the block](37.1-blocked-domain-borrows.md) |
| 37.3 | [After a disowned loan, new posts never counted as unread](37.3-read-marks-after-a-cut.md) |
| 37.4 | [After a disowned loan, a conversation was missing from the inbox](37.4-inbox-after-a-cut.md) |
| 37.5 | [A loan stopped at what the host signed with a key that has ended](37.5-loans-under-ended-keys.md) |
| 37.7 | [After a disowned loan, the repeat of a held edit answered `key_reused`](37.7-repeat-after-a-disowned-loan.md) |
| 37.8 | [A backdated revocation also backdated an earlier one](37.8-later-revocation-widens-an-earlier-one.md) |
| 38.1 | [38.2: A change of participants waited for ever for another tab](38.1-turn-never-ended.md) |
| 38.3 | [An idle stopped tab stranded the typing of a closed tab](38.3-stopped-tab-kept-a-lock.md) |
| 38.4 | [A conversation that was opened during an outage marked nothing as new](38.4-stale-entry-marked-nothing-new.md) |
| 38.5 | [Leaving the page during "Adding…" dropped the invitation](38.5-leaving-dropped-an-invitation.md) |
| 38.6 | [The notice said that the server held typing which the page kept back](38.6-notice-said-held.md) |
| 38.7 | [A private reply whose parent the sidebar lacked took an outsider](38.7-unlisted-parent.md) |
| 39.1 | [A restore over 0.1.0's log took saved invitations as refused](39.1-first-releases-log.md) |
| 39.2 | [A restore ended a token that had outlasted two changes of password](39.2-token-of-two-passwords.md) |
| 39.3 | [A node that started late left a removed owner in place](39.3-late-node-and-the-only-owner.md) |
| 39.4 | [A clock that was ahead at the backup hid a removal from a second restore](39.4-fast-clock-hides-a-removal.md) |
| 40.1 | [40.2, 40.7: Text typed over a selection went astray in Chromium](40.1-typing-over-a-selection.md) |
| 40.3 | [40.4, 40.6: After a refusal the caret was misplaced or gone, and undo took someone else's tick](40.3-more-that-a-refusal-interrupted.md) |
| 40.5 | [40.8: A page that closed left a surplus copy of words](40.5-copies-of-a-closed-page.md) |
| 41.1 | [A replacement that 0.2.0 saved is listed as refused after a restore (open)](41.1-saved-replacement-listed-as-refused.md) |
| 41.2 | [41.3: A copy said `live` as soon as its stop ended](41.2-live-as-a-stop-ends.md) |
| 41.4 | [An answer that the relay held through an outage made a copy `live`](41.4-held-answer-made-a-copy-live.md) |
| 42.1 | [Small formats in a long message held up keystrokes for half a minute](42.1-small-formats-paced-as-long-work.md) |
| 43.1 | [After an outage, copies said `live` before the host had listed what they missed](43.1-live-before-the-listing.md) |
| 43.2, 54.1 | [An account that was newer than its invitation got no answer to a delta](43.2-delta-of-a-later-account.md) |
| 43.3 | [After `does_not_fit` or `exists`, the key took another request](43.3-key-of-a-misfit-edit.md) |
| 43.4 | [After a domain's pause, a socket was `live` on the host's word from before it](43.4-grace-after-a-pause.md) |
| 44.1, 46.1 | [Lines that came without a key deleted the rest of a list item](44.1-lines-without-a-key.md) |
| 44.2, 46.2 | [A link did not follow its address at the end, or in a composition](44.2-links-behind-their-addresses.md) |
| 44.3 | [In a title with a line break, every redraw moved the caret](44.3-line-break-in-a-title.md) |
| 44.4 | [A paste from a flex or grid layout joined figures and commands](44.4-pasted-grids.md) |
| 44.5 | [Dragging words to the search box deleted them from the message](44.5-dragged-words.md) |
| 44.6 | [Line rules fired again in a line that had a style](44.6-line-rules-again.md) |
| 44.7 | [Ctrl+End stopped short in a long paragraph](44.7-end-of-a-long-paragraph.md) |
| 44.9 | [Deleting the old summary unpinned someone's new one](44.9-deleting-an-old-summary.md) |
| 44.10 | [Styling a line selected with Shift+Down changed the next one too](44.10-a-line-only-touched.md) |
| 45.1 | [A recovery stopped at the first head of a revoked key](45.1-recovery-stops-at-a-revoked-key.md) |
| 45.2, 52.1, 52.2 | [After a restore, an account read what had listed its address before it existed](45.2-restore-admits-a-later-account.md) |
| 45.3 | [A restore forgot a disabling if the account was newer than the backup](45.3-restore-forgets-a-newer-disabled-account.md) |
| 45.4 | [Nodes whose keys folders differed raised no alert](45.4-unlike-keys-raise-no-alert.md) |
| 45.5 | [`keys acknowledge` needed a root for every author](45.5-acknowledge-needs-every-root.md) |
| 45.6 | [A restore replaced the branch that the operator had chosen](45.6-restore-undoes-the-choice-of-a-branch.md) |
| 45.7 | [A restore undid a disabling that 0.2.0 made after the domain had gone back to it](45.7-disabling-after-going-back.md) |
| 46.3 | [After a refusal, a correction made with Backspace went on inside the old word](46.3-caret-inside-a-backspaced-word.md) |
| 47.1, 44.8 | [Deleted words came back across two moves, and undo doubled words](47.1-deletion-across-two-moves.md) |
| 48.1 | [A forged removal took a conversation out of the inbox for good](48.1-cut-removal-empties-the-inbox.md) |
| 48.2 | [A loan stopped at an edit that the host's clock had dated ahead](48.2-loans-without-corrections.md) |
| 50.1 | [One slow answer ended `lattice up`](50.1-one-slow-answer-ended-up.md) |
| 50.2 | [Words typed after a replacement landed inside what its undo brought back](50.2-words-inside-an-undone-replacement.md) |
| 51.1 | [A deletion during a search hid a match](51.1-deletion-during-a-search.md) |
| 51.2 | [`keys acknowledge` under a new root reported success and did nothing](51.2-acknowledging-under-a-new-root.md) |
| 51.3 | [Reads that waited for a silent host held up local ones](51.3-reads-of-a-silent-host.md) |
| 52.3 | [A lagging node's old data disabled an owner who was newer than the backup](52.3-lagging-node-disables-a-newer-owner.md) |
| 53.1-53.6 | [Five fixes of the editor reached too far](53.1-fixes-that-reached-too-far.md) |
| 54.2 | [A restore repeated a removal that had been denied](54.2-restore-repeats-a-denied-removal.md) |
| 54.3 | [Repeats of a lost account's saved writes were denied for good](54.3-repeat-of-a-lost-account.md) |
| 55.1 | [After a departure was held, an open got a snapshot while the copy caught up](55.1-snapshot-after-a-held-departure.md) |
| 56.1, 56.2 | [Two fixes of the editor had been narrowed too far](56.1-fixes-that-were-too-narrow.md) |
| 57.1 | [On a thin link, a follower stopped a conversation for a key that it had hardly asked for](57.1-patience-for-a-signer.md) |
| 58.1 | [A cut took the signatures of what it kept](58.1-cut-takes-signatures.md) |
| 58.2 | [A held edit was saved under a revoked key](58.2-repeat-under-a-replaced-key.md) |
| 58 | [A stopped copy denied an account that had been invited again](58-stopped-copy-denies-a-renewed-invitation.md) |
| 58.3 | [After a restore, the repeat of a saved write got 404 for good](58.3-restored-departure-denies-a-saved-write.md) |
| 58.4 | [After leaving was held, calls were let in while the copy caught up](58.4-let-in-after-a-held-departure.md) |
| 58.5 | [A full node was called down](58.5-full-node-called-down.md) |
| 58.6 | [Calls that waited or walked kept their memory](58.6-calls-that-wait-or-walk.md) |
| 58.7 | [The repeat of a write that 0.2.0 refused got 404](58.7-refusal-of-an-unknown-request.md) |
| 59.1 | [Behind nginx, a download that was cut short was called saved](59.1-downloads-cut-short.md) |
| 59.2, 59.3 | [Proxies misjudged nodes, and the commands misjudged proxies](59.2-proxies.md) |
| 59.4 | [A changed file with the same date was not read again](59.4-files-with-the-same-date.md) |
| 59.5 | [The C locale garbled arguments and file names](59.5-the-c-locale.md) |
| 59.6 | [Held text could not be seen from another device](59.6-held-text-unseen.md) |
| 59.7, 59.8 | [A phrase found nothing, and a partial search seemed complete](59.7-phrases-and-partial-searches.md) |
| 59.9 | [The alert bot took a half-typed word for an acknowledgement](59.9-half-typed-acknowledgement.md) |
| 59.10 | [A disabled editor had no status, even on her own domain](59.10-disabled-editor-has-no-status.md) |
| 59.11 | [A guest who was left as the only owner could not dismiss the invitation](59.11-invited-owner-cannot-dismiss.md) |
| 59.12 | [A change of password succeeded with a wrong current one](59.12-wrong-current-password-is-accepted.md) |
| 60.1 | [A bare name invited a namesake](60.1-bare-name.md) |
| 60.2 | [One misspelt invitation got everything after it refused](60.2-misspelt-invitation.md) |
| 60.3 | [Two people typing in the title garbled it](60.3-two-in-the-title.md) |
| 60.4 | [Undo after ticking another's box erased one's own typing](60.4-undo-after-a-tick.md) |
| 60.5 | [Leaving an emptied new message deleted it](60.5-emptied-message.md) |
| 60.6 | [Messages that were never shown were marked as read](60.6-unseen-marked-read.md) |
| 60.7 | [An HTML export scrambled right-to-left sentences](60.7-direction-in-exports.md) |
| 60.8 | [Playback called the undoer the writer](60.8-writer-of-restored-words.md) |
| 60.9 | [Pasting turned "5 µg" into "5 mg", and letters into numbers](60.9-symbol-font-and-list-types.md) |
| 60.10 | [An export showed a deleted message as empty and edited](60.10-markers-in-a-deleted-message.md) |
| 61 | [Smaller faults in serving](61-serving.md) |
| 61 | [Smaller faults in the inbox and the editor](61-people-and-editing.md) |
| 62.1 | [62.2, 62.3: Read marks that stuck, and old messages called new](62.1-read-marks-that-stuck.md) |
| 62.4 | [A key replaced another's title, and nobody was told](62.4-title-replaced-unseen.md) |
| 62.5 | [An offline page deleted a message that someone had taken up](62.5-offline-page-deleted-a-message.md) |
| 62.6 | [Inviting hundreds was slow](62.6-inviting-hundreds.md) |
| 63.1 | [After one restore of an idle domain, the next locked an account for nothing](63.1-idle-restore-locks-later.md) |
| 63.2 | [curl called a cut download whole, when nginx spoke HTTP/1.0 over TLS](63.2-curl-behind-nginx-over-tls.md) |
| 64.1 | [On a very thin link, a copy calls its host unreachable while history arrives](64.1-unreachable-while-history-arrives.md) |
| 64.2 | [After a restore, a node was ready before it let clients in](64.2-ready-before-clients-are-let-in.md) |
| 65.1 | [Two stale vouchers lost a saved edit](65.1-stale-vouchers-after-going-back.md) |
| 65.2 | [A restart during a split, beside a dead node, stops the new shard](65.2-restart-during-a-split.md) |
| 65.3 | [A split domain never called a participant unreachable](65.3-unreachable-in-a-split-domain.md) |
| 65.4 | [A repeated change of password did not wait for the shards](65.4-repeated-password-change.md) |
| 65.5 | [`may-stop` said yes beside siblings that could not reach each other](65.5-may-stop-beside-siblings-apart.md) |
| 66.1-66.3 | [Disks from before an upgrade, an override or a restore](66-very-old-disks.md) |
| 68.2 | [Two test federations shared ports](68.2-shared-ports.md) |
| 66.4, 66.5 | [Old maps in a domain that has grown](66.4-old-maps.md) (one case of each is open) |
| 67.1 | [SCIM refused two forms that Entra ID documents](67.1-scim-forms.md) |
| 67.2 | [A blocked inviter got in through an invitation from before the account](67.2-invited-before-the-account.md) |
| 67.3 | [A node with long stalls was never called slow](67.3-long-stalls.md) |
| 67.4 | [An address that the provider called unverified could name an account](67.4-unverified-address.md) |
|  | [The notice of a removal disappeared, and a read mark was not sent again](removal-notice-and-read-mark.md) |
|  | [`restore` and `replace-node` emptied another node's folder](restore-ignored-the-owner.md) |
|  | [A revoked token could be handed out again](token-revoked-unseen.md) |
| 68.1 | [The first split failed the call that asked for it](68.1-split-failed-its-own-call.md) |
|  | [Thin links and second relays failed on other seeds](pace-and-relays-on-other-seeds.md) |
|  | [The root's seating passed another change of the map](seating-without-its-check.md) |
|  | [Tests that passed by the luck of their seed](lucky-seeds.md) |
|  | [A notification vanished while the page listed them](vanishing-notifications.md) |
|  | [Two rebuilds waited for each other](two-rebuilds-waited-for-each-other.md) |
|  | [Three nodes waited for each other after one lost its term](silent-donor.md) |
| 71.1 | [A successor over a quota answered 201, and its files 413](71.1-successor-over-a-quota.md) |
| 71.3 | [More nodes, or a restart, raised the limit on invitations](71.3-invitations-counted-at-each-node.md) |
|  | [What changes while the disk is read](what-changes-during-a-read.md) |
| 69.1 | [A backup that met a split could not be restored](69.1-backup-beside-a-split.md) |
| 71.2 | [The app could not continue a conversation during a recovery](71.2-successor-during-a-recovery.md) |
| 71.4 | [The page could connect to any HTTPS address](71.4-page-could-connect-anywhere.md) |
| 69.2 | [A home took a batch that was meant for it before its split](69.2-batch-for-an-earlier-home.md) |
| 69.3 | [A fast clock let the map of a forgotten override win](69.3-fast-clock-of-a-forgotten-override.md) |
| 69.4 | [An open stalled the backfill behind it](69.4-open-stalls-a-cold-backfill.md) |
| 69.5 | [A search for a file went by stale answers](69.5-stale-word-on-a-file.md) |
| 71.5 | [Files past the 512th stood still](71.5-many-files-stood-still.md) |
| 71.6 | [Odd Markdown held up everyone's reads](71.6-odd-markdown-held-up-reads.md) |
| 69.6 | [A node returned just before an override that began its era again](69.6-return-just-before-an-override.md) |
| 75.1 | [A home never forgot a submission](75.1-submissions-never-forgotten.md) |
| 75.2 | [Slow leaders and a drain handed a shard back and forth](75.2-slow-leaders-beside-a-drain.md) |
| 75.3 | [A stopping node counted as serving](75.3-stopping-node-counted-as-serving.md) |
| 75.4 | [The root's split could stay pending](75.4-roots-split-stayed-pending.md) |
| 75.5 | [# A shard of crowded conversations never split](75.5-crowded-shard-never-split.md) |
| 69.7 | [A lent key was held against the host](69.7-lent-key-blamed-on-the-host.md) |
| U3 | [a forgotten history that had no name for the new era won](U3-forgotten-history-without-a-name.md) |
| U10 | [Links went back with an overridden root](U10-links-go-back-with-the-root.md) |
| U11 | [An expired token's sockets went on, and a wrong date ended tokens for good](U11-expiry-without-the-root.md) |
| U12 | [A restore without old data gives ended access back](U12-restore-without-old-data.md) |
| U37 | [An owner who was invited during an empty start was called unknown](U37-owner-invited-during-an-empty-start.md) |
| 40.6, again | [Keys went nowhere after any dialog but the link's](40.6-keys-after-any-dialog.md) |
| 80.1, 80.13 and 82.15 | [What a restore left behind was taken for the domain's](80.1-left-behind-folders.md) |
| 80.2 | [Empty replacements founded a second domain](80.2-founding-on-command.md) |
| 80.3 | [A log entry that was applied again found later rows](80.3-replay-reads-the-future.md) |
| 80.4 and 80.5 | [Files were given up for good](80.4-files-given-up.md) |
| 80.6 | [A restored follower did not borrow a retired host's history](80.6-loan-of-a-retired-host.md) |
| 80.7 | [`backup --verify` passed a chain that `restore` refused](80.7-verified-chain-that-restore-refuses.md) |
| 80.8 | [`replace-node` and `may-stop` believed an emptied node](80.8-emptied-nodes-map.md) |
| 80.9 | [During a split, a zip left out files that the server had](80.9-zip-without-its-files.md) |
| 80.10 | [Behind nginx, a cut zip passed for whole](80.10-cut-zip.md) |
| 80.11 | [A restore brought back a lifted block, which made a reader leave](80.11-restored-block-makes-a-reader-leave.md) |
| 80.12 | [A restore that was given up or repeated ended hooks](80.12-abandoned-or-repeated-restore.md) |
| 80.14 | [A recovery ended before the directory was read](80.14-recovery-before-the-directory.md) |
| 80.15, 82.14 and 81.16 | [Maps of other origins](80.15-maps-of-other-origins.md) |
| 81.1 | [An address that the user info calls unverified got an account](81.1-unverified-address.md) |
| 81.2 | [Entra ID's query for a manager failed](81.2-managers-query.md) |
| 81.3 | [A linked person could not sign in without the user info](81.3-user-info-that-fails.md) |
| 81.4 | [Dismissing an invitation made a removed person the only owner](81.4-dismissal-makes-a-removed-person-owner.md) |
| 81.5 | [A node that woke applied calls that had been given up](81.5-calls-that-were-given-up.md) |
| 81.6 and U9 | [Calls that end access returned before every shard had them](81.6-answers-before-every-shard.md) |
| 81.7 | [A deactivation missed the account to which a link had moved](81.7-deactivation-after-a-moved-link.md) |
| 81.8 | [After a refused creation, the Java client invited to the old conversation](81.8-invitation-after-a-refused-creation.md) |
| 81.9 | [A push was delivered after access had ended](81.9-push-after-access-ended.md) |
| 81.10 | [Over a socket, a token for one conversation created and set `parent`](81.10-scoped-token-over-a-socket.md) |
| 81.11 | [A private reply took in someone from outside its parent, over HTTP](81.11-private-reply-takes-an-outsider.md) |
| 81.12 | [A block did nothing, undid a friend's invitation, or named what it hid](81.12-blocks-miss-overreach-and-leak.md) |
| 81.13 | [An overlapping repeat of a change of password got 409](81.13-overlapping-password-changes.md) |
| 81.14 | [Accepting a new root revived the retired one](81.14-retired-root-revived.md) |
| 81.15 | [SCIM gave a guest a member's account](81.15-guest-gets-a-members-account.md) |
| 81.16 | [A restore let a disabled person sign on again](81.16-disabled-person-signs-on-after-a-restore.md) |
| 81.17 | [SCIM forgot a deactivation, and erased a name](81.17-what-scim-forgot.md) |
| 81.18 | [A takeover was refused although the only owner showed as disabled](81.18-takeover-refused-beside-a-disabled-owner.md) |
| 82.1 | [One cut link between two leaders stopped federation](82.1-parted-leaders-stopped-federation.md) |
| 82.2 | [A node without the relay was given the lead again and again](82.2-a-node-without-the-relay-kept-leading.md) |
| 82.3 | [A large conversation never opened at a node without its shard](82.3-a-large-document-never-crossed.md) |
| 82.4 | [Uploads filled a sibling's disk](82.4-uploads-fill-a-siblings-disk.md) |
| 82.5 | [A watcher was kept at a node that could not reach a shard](82.5-a-watcher-missed-a-shard.md) |
| 82.6 | [One failed sync in a split ended the process](82.6-failed-sync-in-a-split.md) |
| 82.7 | [Files never crossed a slow link, and a silent host held up all others](82.7-files-and-slow-peers.md) |
| 82.8 | [A split during a backup kept its space](82.8-split-beside-a-backup.md) |
| 82.9 | [`status --wait` called renamed nodes down](82.9-renamed-nodes.md) |
| 82.10 | [One legal conversation ended nodes with little memory](82.10-a-legal-conversation-ended-small-nodes.md) |
| 82.11 | [Each shard kept its last large document](82.11-each-shard-kept-a-large-document.md) |
| 82.12 | [One account's resumes ended a node](82.12-resumes-ended-a-node.md) |
| 82.13 | [A node that died during a move of its shard was never replaced](82.13-a-stuck-move-blocked-a-repair.md) |
| 82.16 | [On unequal nodes, a shard changed its leader for ever](82.16-leaders-never-came-to-rest.md) |
| 82.17 | [In a split domain, one account could shut others out](82.17-shares-were-counted-for-each-shard.md) |
| 82.18 | [Downloads and uploads were cut below every limit](82.18-transfers-that-were-cut.md) |
| 82.19 | [Four faults raised no alert](82.19-faults-without-an-alert.md) |
| 82.20 | [`directory join` ignored the trust store that it asked for](82.20-directory-trust-store.md) |
| 83.1 | [A hook answered `ok`, and dropped rich text's emoji, people and dates](83.1-hook-drops-rich-text.md) |
| 83.2 | [A hook's styles took characters out of links and code](83.2-hook-cuts-links-and-code.md) |
| 83.3 | [A Markdown link around a picture lost its address](83.3-link-around-a-picture.md) |
| 83.4 | [A quoted numbered list merged with the next](83.4-quoted-list-merges.md) |
| 83.5 | [The limit on invitations broke programs](83.5-invitation-limit-breaks-programs.md) |
| 83.7 | [The @ menu offered nobody after a vowel sign or an apostrophe](83.7-menu-of-mentions.md) |
| 83.8 | [A hook refused real line breaks, and multipart forms](83.8-hook-refuses-scripts-bodies.md) |
| 83.9 | [A retyped mention read "@carol" and called Bob](83.9-mention-called-someone-else.md) |
| 83.10 | [Files that were cut and pasted, or added offline, were dropped under "Saved"](83.10-cut-files-did-not-come-back.md) |
| 83.11 | [A late upload revived a deleted message, stood in the wrong order, or garbled a composition](83.11-late-uploads.md) |
| 83.12 | [An unread mention vanished from the inbox, and a deleted one came back](83.12-mentions-vanish-and-come-back.md) |
| 83.13 | [The repeat of a saved successor got 404](83.13-successors-repeat-is-not-found.md) |
| 83.14 | [The Continue dialog misstated what is copied, and hid that a successor exists](83.14-continue-dialog.md) |
| 83.15 | [Muting archived a conversation again](83.15-muting-archives-again.md) |
| 83.16 | [Smaller faults of the screens](83.16-small-faults-of-the-screens.md) |
| 83.17 | [A code fence, a correction or an undo deleted a saved file](83.17-typing-deleted-a-file.md) |
| 83.18 | [The page said "Saved" after a file was refused, or vanished with the sign-in](83.18-saved-without-its-file.md) |
| 83.19 | [The next key replaced someone's saved addition to the title](83.19-next-key-replaced-a-title.md) |
| 84 | [The test of a killed restore raced with its end](84-killed-restore.md) |
| 84 | [A domain that was listed again got no loan](84-loan-after-a-return-to-the-directory.md) |
| 84 | [The case of a stopped tab could not open its second tab](84-stopped-tab-case.md) |
| 85.1, 85.2, 85.4, 85.5, 86.1, 87.7 | [A successor took the wrong people, and its keys and repeats went wrong](85.1-successors-people-keys-and-repeats.md) |
| 85.3, 85.6 and 87.3 | [Three ways in which a push was dropped](85.3-pushes-that-were-dropped.md) |
| 86.2 | [Files from before an upgrade were not found after it](86.2-files-from-before-an-upgrade.md) |
| 86.3 | [A restored host paid for its own files from a peer's quota](86.3-own-files-from-a-peers-quota.md) |
| 86.4 | [`restore` ran out of memory on the files in an old log](86.4-restore-and-old-uploads.md) |
| 86.5 | [An operator's export was called live without asking the host](86.5-export-called-live.md) |
| 87.1, 87.2 | [A host's fast clock misled a restored domain about invitations](87.1-hosts-fast-clock-misleads-a-restored-domain.md) |
| 87.4 | [A delta after a lost one was deferred for as long as its connection lasted](87.4-a-delta-after-a-lost-one-was-deferred-for-ever.md) |
| 87.8 | [A restore that lost nothing shuffled the host's inboxes](87.8-restore-shuffles-inboxes.md) |
| 88.1 | [Two titles typed key by key were mixed](88.1-titles-typed-in-turn-were-mixed.md) |
| 88.2 | [A conversion in the title was saved with the wrong end](88.2-conversion-in-the-title.md) |
| 88.3 | [Deleting a message cancelled an upload in another conversation](88.3-deletion-cancelled-another-upload.md) |
| 88.4 | [Enter after a quoted name mentioned it](88.4-enter-after-a-quoted-name.md) |
| 89.1 | [Two wrong folders made the right node set its shard aside](89.1-the-right-node-set-its-shard-aside.md) |
| 90.1 to 90.5 | [What the fixes of access left or caused](90-after-the-fixes-of-access.md) |
| 66.5 and 91.1 | [One old disk waited for the operator, or was erased](66.5-one-old-disk-waited-for-the-operator.md) |
| The rest of 80.14 | [A new node lacked revocations while the directory was down](80.14-old-export-and-no-directory.md) |
| 83.6 | [Searches missed parts of names, people, and files' names](83.6-searches-missed-names.md) |
| 87.9 | [A slow clock at a shard's leader sorted its news too low](87.9-a-shards-clock-misplaced-its-news.md) |
| 90.1 | [A dismissal behind a held removal made the removed person owner](90.1-dismissal-behind-a-held-removal.md) |
| 90.2 | [A restore showed conversations that a block had hidden](90.2-restore-shows-what-a-block-hid.md) |
| 90.3 | [A long list of passwords, or a large group, got 503 on every try](90.3-long-lists-got-503.md) |
| 90.4 | [An account that was disabled and then deleted could never be enabled](90.4-deleted-account-could-not-be-enabled.md) |
| 90.5 | [A link could leave the directory's reach](90.5-a-leavers-link.md) |
| 91.2 and 91.3 | [A split and a forwarded call were refused over a passing change](91.2-passing-changes.md) |
| 91.4 | [After the browser closed its database, typing was never stored again](91.4-a-write-that-never-ended.md) |
| 91.5 and 91.6 | [Maps that came too early](91.5-an-early-node-was-never-added.md) |
| 92.1 | [A post to a successor chose its id from an empty copy](92.1-a-post-chose-its-id-from-an-empty-copy.md) |
| 92.2 | [A saved hook's repeat got `key_reused` across the upgrade](92.2-repeats-across-the-upgrade.md) |
| 92.3 | [More words and addresses that hooks and Markdown dropped](92.3-more-that-markup-dropped.md) |
| 92.4, 92.6 | [A file that became a message of its own was posted after Cancel, or never](92.4-late-files-that-become-messages.md) |
| 92.5 | [Moving a line by cut and paste ended its unread mention](92.5-cut-and-paste-ended-a-mention.md) |
| 93.3 | [A private reply took back someone who was out of it and its parent](93.3-private-reply-took-someone-back.md) |
| 93.4, 93.6, 93.8 | [Dismissals went by an old copy](93.4-dismissals-went-by-an-old-copy.md) |
| 93.7 | [A blocked inviter kept someone listed as the only owner](93.7-blocked-inviter-kept-the-last-owner.md) |
| 93.9 | [Borrowed history shuffled a restored domain's inboxes](93.9-borrowed-history-shuffled-inboxes.md) |
| 94.1 and 94.2 | [A few large conversations ended a small node](94.1-large-documents-at-once.md) |
| Beside 94.3 | [A follower that its leader did not hear went on serving](94.3-follower-whom-its-leader-does-not-hear.md) |
| 94.3 | [A leader that the relay did not hear kept the lead](94.3-leader-whom-the-relay-does-not-hear.md) |
| 94.4 | [A conversation within a small host's limit froze](94.4-a-full-conversation-froze.md) |
| 94.5 | [One account's waiting calls shut out its address](94.5-waiting-calls-by-address.md) |
| 94.6 | [Each home had the whole node's credit and buffers](94.6-buffers-for-each-shard.md) |
| 95.1 | [Blocking a host that was gone stopped its loans](95.1-blocking-a-gone-host-stopped-its-loans.md) |
| 95.2 | [A successor that a restore brought back lacked its origin's files](95.2-restored-successor-lacked-its-origins-files.md) |
| 95.3 | [After a restart, a silent host's files held up every other peer's](95.3-silent-hosts-files-after-a-restart.md) |
| 96.1 | [A leap came long after `Resumed`](96.1-a-leap-came-late.md) |
| 96.2 | [`lattice up` took over a minute to stop](96.2-up-was-slow-to-stop.md) |
| 97.1 | [While one shard was down, no command worked](97.1-commands-refused-while-a-shard-is-down.md) |
| 97.3 | [A restore that was tried with two backups, and given up, ended hooks](97.3-abandoned-restore-of-two-backups.md) |
| 97.4 | [A successor's repeat got 503 while the origin's host was away](97.4-successors-repeat-waits-for-the-host.md) |
| 97.5 | [During the upgrade, one keys folder was said to differ from itself](97.5-same-keys-differ-between-releases.md) |
| 97.6 | [An address was called undelivered before the directory had been read](97.6-undelivered-before-the-directory.md) |
| 98.1 to 98.4 | [What the fix of 66.5 left or caused](98-after-the-fix-of-66.5.md) |
| 99.1 to 99.6 | [What the fixes of the API left or caused](99-after-the-fixes-of-the-api.md) |
| 100.1 and 100.2 | [What the fixes of memory caused](100-after-the-fixes-of-memory.md) |
| 101.1 to 101.7 and 101.9 | [Blocks, heirs and disabled editors](101.1-blocks-and-heirs.md) |
| 101.10 | [A restored follower called a saved write held](101.10-saved-write-was-called-held.md) |
| 101.12 | [A dismissal that crossed a demotion was forbidden](101.12-dismissal-crossed-a-demotion.md) |
| 101.8, 101.11 | [A mention was lost in a backlog, and a deleted one stayed](101.8-mentions-lost-and-kept.md) |
| 102.1 to 102.7 | [Calls that waited, and smaller faults of access](102.1-calls-that-waited.md) |
| 102.8 | [An open stream showed a blocked person's invitation](102.8-stream-went-past-a-removal.md) |
| 103.1 to 103.5 | [One hung or failed disk held up the domain](103.1-one-hung-or-failed-disk.md) |
| 103.7 | [A node that died in a split kept `shards/N.unfinished`](103.7-unfinished-fork-kept-its-space.md) |
| 104.1 | [A restore never ended while its leader got the directory only from a sibling](104.1-restore-waited-for-its-own-fetch.md) |
| 104.2 | [A split domain's quota left out what 0.4.0 had stored in other shards](104.2-quota-forgot-earlier-files.md) |
| 104.3 | [`status` missed a backdating or an acknowledgement that a node lacked](104.3-status-missed-a-backdating.md) |
| 104.4 | [`restore` on new machines did not name the added nodes that had the old data](104.4-old-data-on-added-nodes.md) |
| 104.5 | [A key that replaced one in early use cut the domain off](104.5-key-after-a-late-renewal.md) |
| 104.6 | [`backup --since` failed with over about 200 shards](104.6-changes-of-many-shards.md) |
| 105 | [the web tester's leads in the editor](105-leads-in-the-editor.md) |
| 105.1 | [in Firefox, End after a picture dropped all further typing](105.1-firefox-end-after-a-picture.md) |
| 105.10 | [in Firefox, a composition broke after Ctrl+A, and jumped past a file](105.10-firefox-compositions.md) |
| - | [Continuing in the app undid a held demotion](105.11-successor-undid-a-held-demotion.md) |
| - | [A hook dropped a table's empty cells, and a checklist's ticks](105.12-hook-dropped-cells-and-ticks.md) |
| - | [A hook ate operators and wildcards, and its links took in what followed them](105.2-hook-ate-operators.md) |
| 105.3 | [commands copied in Firefox were pasted as one line](105.3-firefox-paste-joined-lines.md) |
| 105.4 | [a moved address lost its line's end, its space and its tick](105.4-moved-address.md) |
| 105.5 | [the italic rule ate wildcards and pointers](105.5-italic-rule-ate-wildcards.md) |
| 105.6 | [undo during an upload deleted the words before it, and the file was published](105.6-undo-during-an-upload.md) |
| - | [Text that was refused from another device read as "Saved"](105.7-another-devices-refusal-read-as-saved.md) |
| - | [A first visit with a stale list cleared a mention that was never on the screen](105.8-first-visit-cleared-a-mention.md) |
| - | [A mention far up a long message was marked read unseen](105.9-mention-in-a-long-message.md) |
| 106.1 | [A restore did not read the data in `left-behind`](106.1-restore-skipped-left-behind-data.md) |
| 106.2 | [With all old data lost, a blocked person's invitation from the outage is shown](106.2-blocked-invitation-without-old-data.md) |
| 106.3 | [A departure that 0.4.0 saw refused was not tried again](106.3-departures-that-0.4.0-gave-up.md) |
| 106.4 | [A restore of older backups that was given up ended hooks](106.4-abandoned-restore-of-older-backups.md) |
| 107.1 | [A member got 404 while a restored block was being judged](107.1-denied-while-a-block-was-judged.md) |
| 108.1 to 108.7 | [What the fixes of disks and memory left or caused](108-after-the-fixes-of-disks-and-memory.md) |
| 109.1 to 109.8 | [What the fixes of searches, names and order left or caused](109-after-the-fixes-of-answers.md) |
| 110.1 to 110.8 | [What the fixes of access left or caused](110-after-the-fixes-of-access.md) |
| 111.1, 111.2 and 111.6 | [a paste in Firefox broke lines in the wrong places](111.1-firefox-paste-split-lines.md) |
| 111.10 | [deleting a word took the anchor of its inline reply](111.10-word-deletion-took-an-anchor.md) |
| 111.3 | [a hook cut addresses short](111.3-hook-cut-addresses-short.md) |
| 111.4 | [a successor had someone who was removed in another tab](111.4-successor-missed-another-tabs-removal.md) |
| 111.7 | [redo of a cancelled upload put the file in the wrong place](111.7-redo-misplaced-an-upload.md) |
| 109.7 | [Steady posts to another domain fell ever further behind](109.7-held-writes-fell-behind.md) |
| 110.5 | [A lagging node's old data made a lifted block remove a reader](110.5-lagging-data-vouched-for-a-block.md) |
| 110.6 | [Someone who left before sign-on was set up could sign on](110.6-leaver-from-before-sign-on.md) |
| 110.7 | [Old data that an earlier restore had missed undid later access](110.7-missed-data-undid-later-access.md) |
| 111.5 | [Chromium glued the lines of a grid of code](111.5-grid-of-code-was-glued.md) |
| 111.8 | [globs with an ending, and casts, lost their asterisks](111.8-globs-and-casts-lost-their-asterisks.md) |
| 111.9 | ["Not all saved" stayed after the text was discarded elsewhere](111.9-discarded-text-stayed-unsaved.md) |
| 112.3, 112.5, 112.8 | [A change of role was judged without the author's held writes](112.3-held-changes-of-role.md) |
| 112.1, 112.6, 112.7, 114.6 | [Wrong answers beside held or slow writes](112.6-final-answers-that-were-wrong.md) |
| 113.1 | [One failed disk made a split domain refuse every file](113.1-failed-disk-taken-for-full.md) |
| 114.1 | [After a restore under a fast clock, a standing block stopped nothing](114.1-fast-clock-voided-a-standing-block.md) |
| 114.2 | [A newer host refused a blocker's departure, and none followed](114.2-newer-host-refused-a-departure.md) |
| 114.5 | [The app cannot continue a conversation at a node of 0.4.0 while an edit is held (open)](114.5-continuing-at-an-old-node.md) |
| 114.7, 114.3 | [A node trusted a sibling of 0.4.0 to do what only 0.5.0 does](114.7-mixed-releases.md) |
| 112.2, 112.4, 115.1 to 115.3, 116.1 | [An edit overtook its author's removal or invitation](115.1-edits-overtook-changes-of-people.md) |
| 115.4 | [The Java client's invitation outlived a refused creation](115.4-invitation-outlived-a-refused-creation.md) |
| 116.2, 116.3, 115.5 | [Held writes froze a domain, swapped, or were refused](116.2-lines-in-a-stopped-copy.md) |
| 113.2 | [A leader with one hung read kept the lead](113.2-one-hung-read.md) |
| 113.3 | [A node that booted on a full disk never kept a voucher](113.3-no-voucher-after-a-full-disk.md) |
| 114.4 | [The upgrade locked a conversation that 0.4.0 served on a small node](114.4-long-links-on-a-small-node.md) |
| 115.6 | [after a split, an idle page lacked a new conversation or a private reply](115.6-page-never-repeats-a-failed-load.md) |
| 115.7 | [Firefox glued commands that a class such as `block` puts on lines](115.7-firefox-glues-lines-of-a-block-class.md) |
| 116.4 | [A copy that could not be written was retried in silence](116.4-a-copy-that-cannot-be-written.md) |
| 117.1 to 117.6 | [What the fixes of order left or caused](117-after-the-fixes-of-order.md) |
| 118.1 | [Chromium's paste doubled each `<br>` of text that keeps its spaces](118.1-chromium-paste-doubled-breaks.md) |
| 118.2 to 118.5 | [What the fixes of answers beside held writes had missed](118.2-relatives-of-wrong-answers.md) |
| 118.6 | [globs whose ending is no letter lost their asterisks](118.6-more-globs-lost-their-asterisks.md) |
| 118.7 | [A successor is made though a try with its key got 404 (open)](118.7-successor-after-a-final-404.md) |
| 118.8 | [a paste put blanks into Japanese text, and before a power](118.8-paste-put-blanks-into-a-row.md) |
| 119.1, 119.2, 119.4 and 119.6 | [The wrong copies of old data vouched for a block](119.1-which-copies-vouch-for-a-block.md) |
| 119.3 | [After a restore under a fast clock, a change of role got past a block](119.3-change-of-role-after-a-fast-clock.md) |
| 119.5 | [After a change of issuer, an active user could not be linked again](119.5-former-account-barred-a-link.md) |
| 119.7 | [Three kinds of user who were deactivated before sign-on was set up can sign on](119.7-some-leavers-still-sign-on.md) |
| 119.8 | [After a restore under a fast clock, a delayed invitation gets past a block](119.8-late-invitation-after-a-fast-clock.md) |
| 120, 121, 123 | [Held writes lost their order after a new leader, and in stopped copies](120-the-order-of-held-writes.md) |
| 120.5 | [One's own new mention brings back another's deleted one (open)](120.5-a-deleted-mention-returns.md) |
| 125.1 | [An emptied message stayed if its page closed during a write to the disk](125.1-an-empty-message-outlives-its-page.md) |
| 129.1 | [After archiving, the focus went to the inbox's tab instead of the next row](129.1-focus-after-an-archived-row.md) |
| 120.3 | [A step down to reader overtook its author's offline typing](120.3-step-down-overtook-offline-typing.md) |
| 122.1 | [After a change of issuer, a deactivation missed a moved link's account](122.1-deactivation-misses-a-link-at-an-earlier-issuer.md) |
| 122.2 | [A successor that its host had no room for was half made](122.2-a-half-made-successor.md) |
| 122.3 | [An earlier restore's folder made a lifted block remove a reader](122.3-outlived-data-vouched-for-a-block.md) |
| 122.4 | [Saved deletions lock a conversation with long links (open)](122.4-deletions-lock-a-conversation.md) |
| 122.5 | [A user whom 0.4.0 had deactivated signed on after a change of issuer](122.5-leaver-of-the-last-release-at-a-new-issuer.md) |
| 123.2 | [One hung read of a stored file stopped all of a shard's files](123.2-one-hung-read-stopped-all-files.md) |
| 123.5 | [A copy whose loop hung was reported as serving and leading for good](123.5-a-hung-shard-was-reported-as-leading.md) |
| 123.6 | [A node whose disk had failed refused every file as over its quota](123.6-dead-disk-refused-files-at-its-own-node.md) |
| 123.7 and 123.8 | [One hung read stops a node's searches, or its inboxes (open)](123.7-hung-reads-stop-searches-and-inboxes.md) |
| 124.1 | [A second tab's typing overtakes a removal that waits on the device](124.1-second-tab-overtakes-a-waiting-removal.md) |
| 124.3 | [An invitation that was repeated from `refused` let its guest into the old conversation](124.3-repeated-invitation-outlived-a-refused-creation.md) |
| 124.4 | [Chromium's paste glued cells, paths and amounts (fixed in part)](124.4-chromium-paste-glued-cells-and-paths.md) |
| 124.6 | [Firefox's paste broke a line at a class that did not apply](124.6-firefox-paste-took-any-prefix-for-a-block.md) |
| 124.2, 120.4 | [A mention overtakes the invitation that waits in its client](124.2-mention-overtook-its-invitation.md) |
| 124.5 | [Chromium's paste gained line breaks (fixed in part)](124.5-chromium-paste-gained-breaks.md) |
| 124.7 | [Chromium's paste left out shown words (fixed in part)](124.7-chromium-paste-dropped-shown-words.md) |
| 128 | [What the fixes of leavers and blocks missed (open)](128-what-the-fixes-of-leavers-missed.md) |
| 130.1 | [Chromium's paste cut a field's figure and moved its rest](130.1-chromium-paste-cut-a-fields-figure.md) |
| 130.2 | [Chromium's paste glued inline divs that stood apart](130.2-chromium-paste-glued-inline-divs.md) |
| 130.3 | [Chromium's paste brought in unseen words of drawings and hints](130.3-chromium-paste-brought-in-unseen-words.md) |
| 130.4, 130.5 | [A mention kept all later typing on the device while the host was away](130.4-mention-kept-typing-on-the-device.md) |
| 140.1 | [A late node did not pass on that someone was disabled (open, not reproduced)](140.1-late-node-did-not-pass-on.md) |
| 140.2 | [A file that was attached offline was lost with its tab](140.2-files-lost-with-their-tab.md) |
| 140.3 | [Giving more lines a box cleared everyone's ticks](140.3-checklist-cleared-ticks.md) |
| 140.4 | [A mention that was moved called nobody](140.4-moved-mention-called-nobody.md) |
| 140.5 | [A cut file vanished in a paste as plain text](140.5-plain-paste-dropped-a-file.md) |
| 140.6 | [What was held for a gone host could not be taken along or put away](140.6-held-text-of-a-gone-host.md) |
| 140.7 | [A mistyped address in the Continue dialog left "Not all saved" everywhere](140.7-refused-successor-was-kept-as-text.md) |
| 140.8 | [In a crowd, writers had no names and silent readers had](140.8-writers-without-names.md) |
| 140.9 | [Pasting 3,000 addresses gave 1,000 notices and a wrong count](140.9-a-thousand-refusals.md) |
| 150.1 | [A ban of a long address ended its host for good](150.1-a-long-ban-ends-the-host.md) |
| 150.2 to 150.4 | [Too large for an entry or a frame](150.2-too-large-for-an-entry-or-a-frame.md) |
| 150.4 | [An editor could make messages unerasable, by very many removals](150.4-plan-with-a-leaf-for-each-removal.md) |
| 150.5 | [One delta's work held up other conversations](150.5-150.6-the-work-of-one-delta.md) |
| 150.7 | [Calls that took long, or all memory](150.7-long-scim-paths-and-missing-files.md) |
| 150.7, in the page | [One message hung Chromium](150.7-text-that-hung-the-browser.md) |
| 151.1 | [A hold forgot the groups of a deleted user](151.1-a-hold-forgot-a-deleted-user.md) |
| 151.2 to 151.4 | [An erasure was judged at one moment, and done at another](151.2-erasure-judged-on-another-state.md) |
| 151.5 | [Whose message is it?](151.5-whose-message-is-it.md) |
| 151.6, 152.5, 152.12 | [An erasure took files that it should have left, and left some that it should have taken](151.6-erasure-took-or-left-the-wrong-files.md) |
| 151.6, in the page | [A file that was cut from an erased message was saved without its bytes](151.6-pasted-file-of-an-erased-message.md) |
| 151.7, 152.8 | [A hold missed a file on its way, or waited for one that could not come](151.7-hold-missed-a-file-on-its-way.md) |
| 151.8 | [A restore dropped what a hold had kept, and shortened a hold](151.8-a-restore-dropped-what-a-hold-kept.md) |
| 151.9 | [After a scrub, two members had different documents](151.9-the-salts-key.md) |
| 151.10 | [A restored host built on a former member's blank history](151.10-a-former-members-blank-history.md) |
| 151.11 | [A hash no longer names a version](151.11-a-hash-no-longer-names-a-version.md) |
| 151.12 | [A waiting file was sent from its original](151.12-waiting-file-was-sent-from-its-original.md) |
| 151.13 | [A hidden tab acted on the text that it had when it dozed off](151.13-hidden-tab-acted-on-old-text.md) |
| 151.14 | [After a reload, a file that its message already had was dropped](151.14-second-copy-of-a-file-was-dropped.md) |
| 151.15 | [A token that may not erase could set a retention of one day](151.15-retention-by-a-limited-token.md) |
| 151.4 and 151.15, in the page | [It erased more than was confirmed](151.15-page-erased-more-than-was-confirmed.md) |
| 151.4 | [An erasure's key was dropped by release 0.6.0, and its answer got lost](151.4-a-key-that-the-last-release-drops.md) |
| 151.4, at a host on 0.6.0 | [The dialog still erased more than it had counted](151.4-dialog-at-an-older-host.md) |
| 151.6, further | [An erasure destroyed the files of a successor that was saved](151.6-erasure-took-a-successors-files.md) |
| 151.6, further | [The sweep after the upgrade destroyed an upload that waited for its message](151.6-sweep-took-a-waiting-upload.md) |
| 152.1 | [Ctrl+Z saved an erased password again](152.1-undo-after-an-erasure.md) |
| 152.2 | [A playback and the inbox went on showing erased text](152.2-screens-that-kept-erased-text.md) |
| 152.3 | [A server gave out text that it knew to be erased](152.3-erased-text-was-still-served.md) |
| 152.4, 152.6 | ["Scrubbed" and `erased` were said with the text on disk](152.4-scrubbed-was-said-too-early.md) |
| 152.5, further | [A hold on something else left erased files behind](152.5-a-new-hold-skipped-a-step-of-files.md) |
| 152.7 | [A restore brought back erased text that old data showed](152.7-a-restore-brought-erased-text-back.md) |
| 152.9 and 155.13 | [Commands that erased nothing, or some, and did not say so](152.9-erasing-that-says-nothing-is-left.md) |
| 152.10 | ["There is nothing to erase", while playback had the password](152.10-nothing-to-erase.md) |
| 152.11 | [A repeated push had words that were erased](152.11-repeated-push-had-erased-words.md) |
| 152.13 | [`find-text` said "It is not there" of texts that were](152.13-find-text-said-not-there.md) |
| 152.14 | [A person's refused text and unattached uploads outlived the erasure of all their messages](152.14-a-persons-refused-text-stayed.md) |
| 153.1 | [An invitation overtook the deletion before it](153.1-invitation-overtook-a-deletion.md) |
| 153.2 | [What was written after a removal or a ban reached that person](153.2-text-after-a-removal-reached-that-person.md) |
| 153.3, 153.4, 155.9 | [A restore undid what an owner or the operator had narrowed](153.3-a-restore-undid-what-was-narrowed.md) |
| 153.5 | [A successor that was refused for a group was made all the same](153.5-successor-refused-for-a-group.md) |
| 153.6 | [Five more answers to who takes part](153.6-who-takes-part.md) |
| 153.9 | [Someone under a hold could find that out](153.9-a-holds-subject-was-told.md) |
| 154.1 | [A node showed the busy conversation up to 54 s late](154.1-a-busy-conversation-stays-behind.md) |
| 154.2 | [Clients were moved to a node that could not load their documents](154.2-clients-moved-to-a-cold-node.md) |
| 154.3 | [A restore never ended beside an honest member](154.3-a-restore-that-never-ended.md) |
| 155.2 | [Someone who took part was told that they were removed](155.2-told-removed-while-taking-part.md) |
| 155.10 | [One letter with 64 attributes blocked every successor](155.10-many-attributes-blocked-a-successor.md) |
| 156.1 | [After an erasure, opening a conversation marked unseen messages as read](156.1-erasure-marked-messages-as-read.md) |
| 156.2 | [After Set aside, new held typing read as "Saved"](156.2-set-aside-hid-later-typing.md) |
| 156.4 | [Keys after a lock were dropped, or acted as shortcuts](156.4-keys-after-a-lock.md) |
| Seed 55001292 | [An added node with a disk from before a restore stays out (open)](seed-55001292-an-old-disk-beside-emptied-nodes.md) |
| Seed 52000948 | [An emptied node took the map of an old disk (open)](seed-52000948-emptied-node-takes-an-old-map.md) |
| - | [Held writes waited in a circle behind a departure](change-behind-a-departure.md) |
| 94 | [Calls that needed a document for no good reason](94-calls-without-the-document.md) |
| 99.3 | [After a second restore, a block let in invitations from the outage](99.3-second-restore-let-invitations-in.md) |
| 99.4, 99.5 | [A search for people missed names without saying so](99.4-searches-missed-late-names.md) |
| 99.6 | [Uploads at the same moment passed a split domain's quota](99.6-uploads-at-once-passed-a-quota.md) |
| - | [The logs of many shards ended a small node](logs-of-many-shards.md) |
| - | [A second reading of the tests that 0.5.0 changed](second-reading-of-changed-tests.md) |
| R7 | [A crowd's searches starved](R7-a-crowds-searches-starved.md) |
| U1 | [Added nodes went on as a second domain after a restore](U1-added-nodes-outlive-a-restore.md) |
| U15 | [A split multiplied the quotas for files](U15-counts-at-each-shard.md) |
| U17 | [What a recovery cannot tell from the truth](U17-forgeries-in-a-recovery.md) |
| U19 | [Ten smaller holes](U19-smaller-holes.md) |
| U2 | [A process without the machine's memory left a stale voucher](U2-stale-vouchers-without-memory.md) |
| U28 | [A new domain that began with two releases lost its old node](U28-a-new-domain-of-two-releases.md) |
| U29 | [A backup broke off when a copy that it read was moved or restarted](U29-a-backup-breaks-off.md) |
| U33 | [Tokens that should have ended were welcomed](U33-one-password-in-two-calls.md) |
| U34 | [Three answers that are briefly wrong](U34-briefly-wrong-answers.md) |
| U36 | [An operator's call that meets an election](U36-calls-that-meet-an-election.md) |
| U38 | [Nine small faults that had been accepted](U38-small-faults.md) |
| U4, U5, U20, U22, U25 and U26 | [Rows of the log and the map that stay](U4-rows-of-the-log-that-stay.md) |
| U41 | [Answers to opens waited behind backlogs](U41-opens-behind-a-backlog.md) |
| U7 | [A follower that was away did not notice a rolled-back host](U7-follower-that-was-away-missed-a-rollback.md) |
| - | [What the testers of a rollout and of access saw once](rollout-seen-once.md) |
| - | [Browser tests that depended on the machine's speed](browser-tests-on-a-busy-machine.md) |
| - | [A change of accounts that met a new leader got 503](account-change-lost-at-a-handover.md) |
| - | [The test of a closed conversation crossed news of it](closing-crossed-inbox-news.md) |
| - | [A follower stopped a conversation for a key that it was not asking for](a-late-segment-counted-against-its-key.md) |
| - | [What erasing and quicker repeats broke](what-erasing-and-quick-repeats-broke.md) |
| - | [A domain's state of an erasure was wrong](states-of-an-erasure.md) |
| - | [Any exception in applying the log ended the domain](a-fault-in-the-log-ended-the-domain.md) |
| - | [An erased span joined two histories](a-span-joined-two-histories.md) |
| - | [A conversation's lists of editors had no bound](editors-of-many-messages.md) |
| - | [The owner of an expired conversation was told that there is no such thing](expired-conversation-had-no-owners.md) |
| - | [An outbox within its limits ended its domain](held-deltas-of-small-operations.md) |
| - | [A hook's nested options ended the node, and asking for names jammed a link](hook-with-nested-options.md) |
| - | [Holds and retention ran from the wrong moment](periods-under-wrong-clocks.md) |
| Seed 10004702 | [no leader after an override whose only store was damaged](seed-10004702-override-on-a-damaged-store.md) |
| Seed 10014583 | [the checker heard of a version after a client](seed-10014583-the-checker-heard-last.md) |
| Seed 10111854 | [a removed node was the third vote for two old roots](seed-10111854-a-removed-node-votes.md) |
| Seed 31004013 | [a root from before the split served beside its own shards](seed-31004013-old-roots-without-an-override.md) |
| Seed 31004302 | [after an override, accounts lost all their conversations](seed-31004302-accounts-created-twice.md) |
| Seed 47005673 | [A split between two overrides left the root waiting](seed-47005673-a-split-between-two-overrides.md) |
| Seeds 47014489 and 47016754 | [A map from the restore before kept the founders from their root](seed-47014489-a-map-of-the-restore-before.md) |
