# Bugs

One page for each: how it showed, its cause, the fix, its tests and its cost. [open.md](../open.md) lists what is left, and [`lab/buglists`](../../lab/buglists/page.go) says how a page begins.

<!-- generated from journal/bugs by go generate -->

| | | |
|---|---|---|
| [B01](B01-acknowledged-block-lost.md) | A block that the sequencer's node had acknowledged was lost, and the chain halted for good | fixed |
| [B02](B02-sequencer-signs-rivals.md) | The sequencer signed rivals of its own blocks, final ones included | fixed |
| [B03](B03-retired-key.md) | After a key rotation, a block signed with the retired key stayed the head | fixed |
| [B04](B04-unwind-below-finality.md) | After a crash, `tessel db unwind` deleted final blocks | fixed |
| [B05](B05-deleted-log.md) | Blocks were reported as saved into a deleted log | fixed |
| [B06](B06-unsaved-head.md) | A stop or power cut left a head that was never saved | fixed |
| [B07](B07-unchecked-checkpoint.md) | A node was live on a chain without its configured checkpoint | fixed |
| [B08](B08-answers-from-the-past.md) | With `--allow-stale-start` a node answered from below its former head | fixed |
| [B09](B09-removed-checkpoint.md) | A removed checkpoint came back at the next start | fixed |
| [B10](B10-cut-in-recovery.md) | A power cut during a recovery that spills lowered `head` and `finalized` | fixed |
| [B11](B11-foreign-snapshot.md) | An unfinished snapshot of another chain had a valid final block judged invalid | fixed |
| [B12](B12-tools-empty-the-state.md) | `db stats` or a plain `db check` emptied a damaged state | fixed |
| [B13](B13-clients-and-tools.md) | Clients and tools accepted what they must not | fixed |
| [B14](B14-unsaved-halt.md) | A halt was reported before it was saved | fixed |
| [B15](B15-final-block-undone.md) | A subscriber to `changes` was sent `undo` for a block that it had been told was final | fixed |
| [B16](B16-withheld-header-hides-reorg.md) | One withheld header let a node answer through a deep reorg | fixed |
| [B17](B17-phantom-frame.md) | A stranger could have a node's honest peers dropped with 24 bytes | fixed |
| [B18](B18-descriptors.md) | Idle callers of two ports stopped the node with "too many open files" | fixed |
| [B19](B19-silent-callers.md) | A few silent callers locked everyone out of blocks and `changes` | fixed |
| [B20](B20-headers-in-memory.md) | Headers were loaded into memory without bound, again at every start | fixed |
| [B21](B21-large-values-in-snapshots.md) | A value of 64 KiB made a snapshot endless | fixed |
| [B22](B22-lost-cleaning.md) | Superseded stream attempts grew the disk without bound | fixed |
| [B23](B23-rolling-forward.md) | Rolling a snapshot forward freed no garbage, and a restart began it again | fixed |
| [B24](B24-undo-of-splits.md) | Any user of the chain could fill every node's disk with undo | fixed |
| [B25](B25-opening-within-the-budget.md) | Opening the state ignored `--memory` | fixed |
| [B26](B26-cleaning-in-a-cramped-window.md) | A spilled window that was planned to fit filled the disk at every start | fixed |
| [B27](B27-replayed-certificates.md) | Replayed certificates grew memory, writes and CPU without bound | fixed |
| [B28](B28-retired-key-floods.md) | A retired sequencer key could flood the whole network | fixed |
| [B29](B29-surrounded-publisher.md) | A publisher that Sybils surrounded never looked for the network | fixed |
| [B30](B30-livez-at-the-start.md) | `/livez` hung for the whole replay at a start | fixed |
| [B31](B31-page-rebuild.md) | One damaged page of the index stopped the head while the archive was scanned | fixed |
| [B32](B32-nested-brackets.md) | Nested brackets held megabytes of stack for each connection | fixed |
| [B33](B33-stateless-reset.md) | Repeating one overheard packet ended a QUIC connection | fixed |
| [B34](B34-slow-frames.md) | A compressed answer could cost 450 times a plain one | fixed |
| [B35](B35-huge-height.md) | One signed header with a huge height hung `db check` and `db unwind` | fixed |
| [B36](B36-smaller-stops.md) | Smaller stops and holes: SIGPIPE, the exit code after a scrub, pprof, the lock, a panic and the key's mode | fixed |
| [B36](B36-state-files.md) | A garbled spill stopped the node, and the tree's log wrapped at 52 bits | fixed |
| [B37](B37-herd.md) | An honest herd livelocked its server | fixed |
| [B38](B38-thin-uplinks.md) | With small blocks on thin uplinks, a network that had fallen behind stayed there | partly open |
| [B39](B39-sites.md) | Nodes that share one narrow link fell behind together, and stayed there | partly open |
| [B40](B40-runs-of-large-blocks.md) | After a run of large blocks, a thin network never reached the tip again | partly open |
| [B41](B41-no-udp.md) | A node without UDP on a thin uplink fell behind for good | partly open |
| [B42](B42-slow-refusals.md) | Ten peers that refused slowly froze a node beside twenty honest ones | fixed |
| [B43](B43-orphan-probes.md) | Replayed headers of a lost branch stopped the download | fixed |
| [B44](B44-besieged-friend.md) | Liars that churn the only honest peer's inbound slots shut a node out | fixed |
| [B45](B45-drained-friend.md) | Sybils drain the only honest peer's uplink | fixed |
| [B46](B46-false-mates.md) | False site mates kept a node from asking any honest peer | fixed |
| [B47](B47-late-chain.md) | Liars that played the chain late kept a node from its honest bootstrap | fixed |
| [B48](B48-dripper.md) | One dripper kept a node off the tip | fixed |
| [B49](B49-rationing.md) | Empty requests kept recent blocks from another peer, block after block | fixed |
| [B50](B50-lighter-tip.md) | After a heavier branch had lost, a node did not learn of its honest peer's lighter tip | fixed |
| [B51](B51-stuck-past-the-checkpoint.md) | A node with a checkpoint was stuck beside a peer from which an empty disk would sync | fixed |
| [B52](B52-long-slices.md) | From 12.1 million blocks, pruned nodes stopped offering their slices | fixed |
| [B53](B53-wrong-clocks.md) | A wrong clock cost a node its peers, and its effects lingered | fixed |
| [B54](B54-near-empty-blocks.md) | On near-empty blocks a node dropped its honest peer every few seconds | fixed |
| [B55](B55-wedged-links.md) | Links wedged | fixed |
| [B56](B56-stalled-finality.md) | After a long stall of finality, a missed reorg was never followed | fixed |
| [B57](B57-no-undo.md) | `changes` sent no `undo` in ordinary reorgs | fixed |
| [B58](B58-repairs-of-the-state.md) | Repairs of the state discarded what was sound | fixed |
| [B59](B59-repairs-of-blocks.md) | Repairs of the blocks discarded what was sound | fixed |
| [B60](B60-tail-not-synced.md) | A loss in the newest log after a power cut was not reported | fixed |
| [B61](B61-unsaved-chunks.md) | On a slow disk 6 s of chunks were unsaved | a limit |
| [B62](B62-refusal-on-headers-alone.md) | Headers alone kept a node refusing queries | fixed |
| [B63](B63-resuming-refused.md) | `changes` refused to resume where it should | fixed |
| [B64](B64-tools.md) | Two tools gave the wrong verdict, and a node skipped without asking | fixed |
| [B65](B65-autonat-ipv6.md) | AutoNAT never counted a dial-back over QUIC and IPv6 | fixed |
| [B66](B66-flaky-tests.md) | Three tests failed now and then | fixed |
| [B67](B67-holes-in-the-checkers.md) | Broken promises passed the project's own checkers | fixed |
| [B67](B67-state-memory-budget.md) | The state's seeded test allowed the memory budget once for each worker | fixed |
| [B68](B68-weakened-documents.md) | Documents were weakened after failing runs | fixed |
| [B100](B100-race-in-assembly.md) | A job that assembled a block read what the relay was writing | fixed |
| [B101](B101-retired-key-fools-clients.md) | A stolen key still proved any value to clients after it had been retired | fixed |
| [B102](B102-changed-rule.md) | A node took one embedder's rule for another | fixed |
| [B110](B110-head-stops-without-finality.md) | In a very long stall of finality the head stopped | fixed |
| [B111](B111-needless-skips.md) | A sound node gave up its state after 30 s without a block | fixed |
| [B112](B112-unlisted-gaps.md) | A state that had outlived its blocks hid what the store lacked | fixed |
| [B113](B113-livez-before-the-lock.md) | The ports stayed closed while the disk stood still at a start | fixed |
| [B114](B114-base-from-other-blocks.md) | The `blocks/` of a checkpointed directory moves the base of a state that was replayed | fixed |
| [B120](B120-idle-after-recovery.md) | What waits for the end of recovery began only at the next event | fixed |
| [B121](B121-lost-certificate.md) | A loss in the newest log took back finality, or a halt | fixed |
| [B140](B140-room-for-answers.md) | A crowd that takes its answers slowly keeps a server from its other peers | partly open |
| [B141](B141-asked-crowd.md) | A crowd of peers that were asked can have a slow inbound peer dropped | partly open |
| [B150](B150-long-yamux-frames.md) | A peer built on js-libp2p was dropped when it sent a large message over TCP | fixed |
| [B151](B151-stalled-log.md) | A node hung while nothing read its log | fixed |
| [B152](B152-unread-changes.md) | Subscribers that never read kept other callers from `getBlock` | fixed |
| [B160](B160-stolen-turns.md) | Liars could keep a turn for good, waste the honest peer's, or keep turns from beginning | fixed |
| [B161](B161-blocked-dials.md) | Dials to a bootstrap's id at dead addresses kept the node from dialling the real one | fixed |
| [B162](B162-seconds-late.md) | Liars could keep a node, or the whole network, up to 15 s behind for good | fixed |
| [B163](B163-wasted-answers.md) | Pauses for a slow disk threw away a third of a thin link | fixed |
| [B164](B164-slow-disk-thin-link.md) | A slow disk kept a node on a thin link from catching up in time | fixed |
| [B165](B165-stale-votes.md) | One liar that keeps connecting could hide a thin uplink long after it had stopped | fixed |
| [B166](B166-two-blocks-behind.md) | Liars that hold all of a node's slots can keep it two blocks behind for good | fixed |
| [B170](B170-leeches-on-thin-uplinks.md) | Liars that leech keep a whole thin network behind | partly open |
| [B175](B175-thin-askers.md) | Askers with thin downlinks made a wide server take its own uplink for thin | fixed |
| [B176](B176-fresh-names.md) | One network group could take all of a supplier's invitations | fixed |
| [B177](B177-lean-and-held.md) | Feeders could hold a lean node where none of its rules saw it | fixed |
| [B200](B200-thin-bootstraps.md) | When a whole network starts at once, thin bootstraps leave some nodes without a peer | partly open |
| [B210](B210-read-races-a-commit.md) | A peer's read that raced a commit had a sound disk reported as damaged | fixed |
| [B211](B211-saved-heights-fall.md) | `saved.diffs` or `saved.bodies` fell in a restart, on a chain without forks | fixed |
| [B220](B220-slice-in-a-test.md) | A test of resuming failed in one run of 256 | fixed |
| [B230](B230-backlog-on-a-thin-downlink.md) | A node on a thin downlink fetched a backlog of full blocks several times over | fixed |
| [B235](B235-headers-among-strangers.md) | Strangers that withheld headers passed them among themselves while an honest peer was idle | fixed |
| [B236](B236-foreseen-visits.md) | Liars could tell when a node would visit its bootstraps, and be on time only then | fixed |
| [B237](B237-restarted-publisher.md) | Among 90% Sybils, nodes slip from the tip after the publisher restarts | fixed |
| [B240](B240-drippers-on-a-thin-link.md) | Drippers can keep a thin node behind for two minutes after its start | partly open |
| [B245](B245-no-floor-after-a-snapshot.md) | A node that had just fetched its state kept no record of its head | fixed |
| [B246](B246-header-that-nobody-supplies.md) | A header that nobody supplies keeps a damaged node refusing | fixed |
| [B250](B250-keys-that-share-a-prefix.md) | A crowded server could not export two large values whose paths share 64 bits | fixed |
| [B251](B251-copies-of-an-answer.md) | A crowd can have a slow client of plain streams ended for the copies of its answer | fixed |
| [B255](B255-stale-checkpoint-over-its-spare.md) | A stale or foreign checkpoint was written over its sound spare | fixed |
| [B260](B260-certificate-amid-a-deep-reorg.md) | A certificate that came amid a reorg of the trunk could make a losing block final | fixed |
| [B261](B261-deep-reorg-on-a-damaged-trunk.md) | After a reorg of a damaged trunk the node answered far below its former head | fixed |
| [B262](B262-capped-archive.md) | Beside an archive with an upload limit, the next block did not come in time | fixed |
| [B265](B265-slow-tcp-peer.md) | A peer on a slow TCP link was dropped as silent in the middle of every large block | fixed |
| [B266](B266-relay-starves-history.md) | On a very slow downlink the relay's chunks keep a node from a large block for good | fixed |
| [B267](B267-panic-at-a-stop-amid-a-dial.md) | A node that was stopped amid a dial could panic | fixed |
| [B275](B275-left-out-of-the-queue.md) | Some nodes that needed a besieged listener never got their turn in its queue | fixed |
| [B276](B276-hostile-appointments.md) | Liars could make a node miss every appointment with its honest peer | fixed |
| [B277](B277-guests-past-max-peers.md) | Guests could take a node one peer past `--max-peers` | fixed |
| [B278](B278-uplink-kept-full.md) | Peers that kept an uplink full with headers kept all recent blocks from the others | fixed |
| [B279](B279-hole-in-a-status.md) | A node never asked its only honest peer for a block that it had once lacked | fixed |
| [B280](B280-closed-in-mid-undo.md) | Subscribers that read at once were closed in the middle of an undo | fixed |
| [B281](B281-excused-for-ever.md) | A slow disk excused a peer that withheld blocks for ever | fixed |
| [B285](B285-index-ahead-for-good.md) | A page of the index that was ahead of the log was a new loss at every start | fixed |
| [B286](B286-misdated-header-after-a-loss.md) | A misdated header that was ruled out kept a damaged node refusing | fixed |
| [B290](B290-feigned-shared-link.md) | Liars that feigned a shared link kept an honest node from answering | fixed |
| [B291](B291-feigned-queue.md) | Liars that feigned a queue could halt the sequencer's uplink | fixed |
| [B292](B292-false-leader-and-feigned-losses.md) | A false leader and feigned losses keep a lean node behind for minutes | fixed |
| [B295](B295-lean-after-an-outage.md) | One short outage took every node without UDP out of the relay | fixed |
| [B296](B296-seldom-on-time.md) | Feeders that were seldom on time kept a node without UDP out of the relay for good | fixed |
| [B297](B297-false-launch.md) | One subnet could make a node that had just started drop the peer that supplied it | fixed |
| [B300](B300-losing-block-inside-a-run.md) | A certificate below the tip of a rival that was being recovered could make a losing block final | fixed |
| [B301](B301-stuck-after-a-deep-reorg.md) | After a very long stall of finality a node could stay off the heaviest chain, or refuse for a head that was ruled out | fixed |
| [B302](B302-answers-taken-back-on-a-trunk.md) | In a very long stall of finality, a rebuild or a start could end below the former head | fixed |
| [B303](B303-start-amid-linking-a-trunk.md) | A start amid the linking of a trunk took a sound disk for one that had lost data, and saved blocks were asked for again | fixed |
| [B305](B305-base-below-the-checkpoint-after-a-salvage.md) | After a restart in a salvage, a peer could put the base below the checkpoint | fixed |
| [B306](B306-archive-moves-its-base.md) | A power cut in a salvage could move an archive's base, even to below its checkpoint | fixed |
| [B307](B307-salvage-past-a-new-rule.md) | A resumed salvage passed a block that a new rule could not judge | fixed |
| [B310](B310-appointments-with-a-stranger.md) | Liars can keep a node from its seat at a besieged honest peer that is no bootstrap | partly open |
| [B311](B311-reads-that-look-like-a-full-uplink.md) | Peers that kept old blocks being read kept recent ones from the others | fixed |
| [B315](B315-closed-for-a-call.md) | A subscriber that made a small call could be closed as stalled | fixed |
| [B320](B320-lost-block-passes-a-new-rule.md) | A block that was lost without a trace passed a new rule, under a base of block 0 | fixed |
| [B321](B321-snapshot-over-an-invalid-block.md) | A resumed snapshot passed over a final block that the node had marked invalid | fixed |
| [B322](B322-fetched-snapshot-under-a-raised-checkpoint.md) | A snapshot that lacked only blocks was fetched again if the checkpoint was raised | fixed |
| [B323](B323-kept-remains-fill-the-disk.md) | Chunks from peers could fill the disk beside a damaged state that was kept | fixed |
| [B325](B325-heavy-feigned-losses.md) | Heavy feigned losses and a false leader keep a lean node behind again and again | fixed |
| [B326](B326-uninvited-on-a-bad-path.md) | A feigned shared link keeps invitations from a peer on a bad path without a bound | fixed |
| [B330](B330-refuted-head-comes-back.md) | After a skip, a node could refuse for a former head that it had already refuted | fixed |
| [B331](B331-checkpoint-replaced-amid-a-reorg.md) | A checkpoint that is replaced amid a deep reorg can leave a sound disk looking as if it had lost data | fixed |
| [B335](B335-loss-mended-unnoted.md) | A start that could not note a loss mended it all the same, and the next forgot it | fixed |
| [B340](B340-invalid-block-beyond-a-gap.md) | A resumed snapshot passed an invalid final block that lay beyond a gap | fixed |
| [B341](B341-roll-forward-beside-kept-remains.md) | Rolling a repaired state forward could fill the disk beside the damaged one | fixed |
| [B345](B345-head-aged-by-the-hearing.md) | A damaged node never went live if its head aged while it heard its peers out | fixed |
| [B350](B350-halt-forgotten-beside-a-damaged-state.md) | A node with a damaged state that halted at an invalid final block went live beyond it after a restart | fixed |
| [B351](B351-late-block-during-the-hearing.md) | A late block undid the fresh head of a damaged node that was hearing its peers out | fixed |
| [B360](B360-tip-ruled-out-on-another-branch.md) | A tip that was ruled out took the floor of another branch with it | fixed |
| [B361](B361-final-ancestors-of-a-lost-tip.md) | A reorg that ruled out the tip left a damaged node without a floor | fixed |
| [B362](B362-retired-tip-left-no-floor.md) | A tip whose key was retired left a damaged node without a floor | fixed |
| [B363](B363-wait-that-came-back.md) | A kill just after coming back from a loss brought the wait back | fixed |
| [B364](B364-clock-that-was-ahead.md) | A clock that was once ahead keeps a damaged copy refusing | fixed |
| [B365](B365-new-rule-and-a-lost-header.md) | A new rule and a lost header left a damaged node without a floor | fixed |
| [B366](B366-log-cut-amid-a-commit.md) | A node stopped if its open log was cut short amid a commit | fixed |
| [B367](B367-state-on-a-branch-that-lost.md) | A state on a longer branch that had lost made a damaged node wait for a new block | fixed |
| [B370](B370-fresh-head-ruled-out.md) | A damaged node keeps refusing if finality rules out its fresh head while it hears its peers out | fixed |
| [B371](B371-damaged-state-below-finality.md) | A damaged state that finality has passed makes a node wait for a fresh block | fixed |
| [B372](B372-lost-blocks-one-at-a-time.md) | A repair of the state met a run of lost blocks one at a time | fixed |
| [B380](B380-upkeep-on-a-slow-downlink.md) | On a very slow downlink a node with many peers does not reach the tip | partly open |
| [B401](B401-halt-forgotten-at-a-restart.md) | A halted node was live again after a restart | fixed |
| [B402](B402-kills-after-a-reorg.md) | After a reorg, kills made a sound disk say that it had lost data | fixed |
| [B403](B403-chunks-ahead-of-the-disk.md) | A node with a checkpoint never got the state if its commits were slow | fixed |
| [B404](B404-false-alarms-after-a-kill.md) | A kill at the end of a skip, or in the first start, was reported as damage | fixed |
| [B405](B405-pruned-below-a-state-on-a-lost-branch.md) | A pruned node deleted blocks that its state on disk still needed | fixed |
| [B406](B406-reorg-during-recovery.md) | A reorg that arrived during recovery ended it below the former head | fixed |
| [B407](B407-kill-as-a-skip-begins.md) | A kill as a skip began took the head and finality back to 0 | fixed |
| [B410](B410-snapshot-past-an-invalid-header.md) | A snapshot could pass a final header that breaks a rule | fixed |
| [B411](B411-conflict-below-a-gap.md) | A certificate that contradicted the blocks below a gap was ignored | fixed |
| [B412](B412-invalid-block-in-a-gap.md) | A block that filled a gap was served though it broke a rule | fixed |
| [B421](B421-sequencer-on-a-pruned-node.md) | After one crash a sequencer could never be opened again on its pruned node | fixed |
| [B422](B422-follower-gives-up.md) | `client.Follower` gave up though a node retained the blocks | fixed |
| [B423](B423-rivals-of-a-standby.md) | After a reorg to a lighter final branch, a sequencer signed rivals of a standby's blocks | fixed |
| [B424](B424-follower-on-a-slow-link.md) | On a slow link `client.Follower` hung for ever at one large block | fixed |
| [B425](B425-text-keys-and-frozen-blocks.md) | `tessel get` proved another key's value, and the Ethereum example exited after a reorg | fixed |
| [B426](B426-empty-values-and-decimal-slots.md) | An empty value deleted its key, and the Ethereum gateway read the wrong slot | fixed |
| [B441](B441-unwind-forgets-finality.md) | `tessel db unwind` forgot certificates, and ended a halt | fixed |
| [B442](B442-export-forgot-a-loss.md) | `tessel db export` erased the record of a loss | fixed |
| [B443](B443-doctor-misses-what-a-start-finds.md) | `tessel doctor` missed damage that a start had found, and an invalid block after a restart | fixed |
| [B444](B444-last-height.md) | A checkpoint of height 2^64 - 1 ruined a sound directory | fixed |
| [B445](B445-unmarked-checkpoint.md) | `tessel db check` called a checkpoint damaged whose header was saved before it was given | fixed |
| [B446](B446-tip-above-a-retired-block.md) | After a rotation was put off, a sound node waited for a tip that it could never regain | fixed |
| [B447](B447-unwind-amid-a-snapshot.md) | After `tessel db unwind` amid a snapshot, every start panicked | fixed |
| [B448](B448-late-for-a-rotation.md) | A node that was late for a key rotation was banned by its honest peers | fixed |
| [B450](B450-unwind-after-a-loss.md) | After a loss, `tessel db unwind` went below finality | fixed |
| [B451](B451-older-export.md) | `tessel db import` refused an export of the former format | fixed |
| [B461](B461-ping-behind-an-answer.md) | A slow TCP peer was dropped as silent while it was taking an answer | fixed |
| [B462](B462-unreadable-tail-beside-no-blocks.md) | A node that had lost `blocks/` and had a damaged tail took itself for new, and answered at block 0 | fixed |
| [B471](B471-no-hard-links.md) | On a file system without hard links a skip stopped the node for good, and no state was salvaged | fixed |
| [B472](B472-applied-not-saved.md) | An archive replayed everything if a block that had lately become final was damaged too | fixed |
| [B483](B483-directory-renamed-back.md) | A damaged directory that was renamed back answered without hearing its peers | fixed |
| [B486](B486-restart-after-a-retired-tip.md) | A restart forgot that a retired key had taken a damaged node's tip | fixed |
| [B491](B491-unwind-left-no-floor.md) | After a loss, `tessel db unwind` let a node answer below finality | fixed |
| [B492](B492-halt-outlives-its-verdict.md) | A halt outlived the verdict that `db check --repair` had withdrawn | fixed |
| [B493](B493-rival-at-the-checkpoint.md) | `db check` called a sound disk damaged if it had a rival of the checkpoint's header | fixed |
| [B494](B494-doctor-missed-three-losses.md) | `tessel doctor` missed what the scrub had found, a lost `blocks.tail` and a lost `state/` | fixed |
| [B501](B501-halt-lost-with-the-blocks.md) | A halted node that lost `blocks/` went live on the rival of a final block | fixed |
| [B502](B502-header-in-a-gap.md) | A block in a gap was served though its header broke a rule | fixed |
| [B503](B503-invalid-payload-up-to-the-base.md) | A final block with an invalid payload, up to the base, did not halt the node | fixed |
| [B504](B504-invalid-tip-in-recovery.md) | A reorg ended recovery below the former head if the saved tip was invalid | fixed |
| [B505](B505-conflict-below-the-first-run.md) | Conflicting certificates below the first run were forgotten | fixed |
| [B511](B511-follower-and-a-dead-node.md) | With one of its nodes down, `client.Follower` could hang for ever after a reorg | fixed |
| [B512](B512-sequencer-on-a-rebuilt-node.md) | A sequencer could not be opened on a node that was rebuilt from a checkpoint | fixed |
| [B513](B513-node-hangs-up-on-a-slow-link.md) | A node hung up on a caller that needed over a minute for one message | fixed |
| [B514](B514-state-ahead-of-the-journal.md) | After `Finalize` of a height to come, a sequencer could not be opened again | fixed |
| [B521](B521-slow-tcp-cut-off.md) | Over TCP a slow peer was cut off in mid-answer, and never got a large block | fixed |
| [B532](B532-one-liar-shields-the-rest.md) | One liar could shield every other peer that failed | fixed |
| [B541](B541-unheard-journalled-block.md) | `Open` published a block whose `Seal` had failed, and did not tell the caller | fixed |
| [B542](B542-slow-subscribers-close-each-other.md) | Subscribers on slow links closed each other for ever at one large event | fixed |
| [B543](B543-long-list-on-a-slow-uplink.md) | After one refusal, a Follower on a slow uplink hung on its own long list of blocks | fixed |
| [B551](B551-repair-passes-a-rule.md) | After a kill, `db check --repair` had a node accept a block that breaks its rule | fixed |
| [B560](B560-repair-ends-a-true-halt.md) | A repair ends a true halt if the node then fetches its state beyond the invalid block | fixed |
| [B561](B561-long-list-that-fails-otherwise.md) | A Follower on a slow uplink still hangs on its long list, unless its own `Silence` ends the attempt | fixed |
| [B562](B562-subscribers-each-hold-half.md) | At a block of many small writes, subscribers each hold half of the memory that they need | fixed |
| [B571](B571-damage-found-before-the-start.md) | Damage that a repair or a live node had found was no loss to the next start | fixed |
| [B572](B572-unwind-removed-the-witness.md) | `tessel db unwind` removed the signs of a loss, and left no floor | fixed |
| [B573](B573-heavier-head-after-an-unwind.md) | After an unwind a sound node refused at a better head that was lower | fixed |
| [B574](B574-height-of-an-earlier-unwind.md) | The height of an earlier unwind passed for that of the latest | fixed |
| [B575](B575-state-below-a-tip-that-was-left.md) | A newer state below a tip that was left does not show that a directory is older | fixed |
| [B581](B581-lost-halt-ended-by-a-checkpoint.md) | A halt that had outlived `blocks/` ended with a second restart, an import or another checkpoint | fixed |
| [B582](B582-halt-pruned-with-its-gap.md) | A halt on an invalid block in a gap ended once that block was no longer kept | fixed |
| [B583](B583-header-at-the-edge-of-a-gap.md) | A block that added no weight was served if it was the base, or the lowest in a gap | fixed |
| [B590](B590-own-firewall-forbids-udp.md) | A node whose own firewall forbids outgoing UDP never dials over TCP | fixed |
| [B591](B591-silent-behind-a-lost-segment.md) | A slow TCP peer is dropped as silent while its data arrives behind a lost segment | fixed |
| [B600](B600-conflict-pruned-while-it-is-judged-again.md) | A halt on conflicting certificates ends if pruning drops the evidence while it is judged again | fixed |
| [B601](B601-header-whose-parent-is-damaged.md) | A block that adds no weight is served once its parent's header is damaged | fixed |
| [B602](B602-lowered-checkpoint-still-vouches.md) | A checkpoint that was lowered still vouches for an invalid block | fixed |
| [B603](B603-verdict-lost-with-the-blocks.md) | A verdict that a checkpoint has set aside is lost with `blocks/` | fixed |
| [B610](B610-failed-first-starts.md) | After starts that fail on a full disk, a new node takes its sound disk for damaged | fixed |
| [B621](B621-repair-takes-a-skip-for-a-loss.md) | `db check --repair` on a sound node that had skipped saved a loss | fixed |
| [B622](B622-gap-of-an-unfinished-skip.md) | The gap of a skip that was taken back passed for a loss | fixed |
| [B630](B630-event-memory-closes-the-spared.md) | Memory for an event's writes was taken from the subscribers that were being spared | fixed |
| [B640](B640-reply-that-can-never-fit.md) | With little memory a block of many small writes was never served, and asking for it closed slow subscribers | fixed |
| [B650](B650-flood-that-did-not-arrive.md) | The test of a flood of vandals failed now and then, as too little of the flood had been read | fixed |
| [B660](B660-gap-filled-without-the-rule.md) | Blocks that had filled a gap without the embedder's rule were never judged by it | fixed |
| [B661](B661-verdict-erased-by-another-rule.md) | A change of rule erased the verdict on a block that could not be judged again | fixed |
| [B662](B662-tool-applies-a-pardoned-block.md) | After a repair, `db export` applied a block that the embedder's rule had refused | fixed |
| [B670](B670-only-the-stamps-are-left.md) | A node that had lost all but its stamp files answered at block 0 | fixed |
| [B690](B690-checks-that-forbade-the-wait.md) | Two checks forbade the wait that a damaged node must make | fixed |
| [B691](B691-finality-between-two-reads.md) | A subscription to `changes` ended if finality passed its block between two reads | fixed |
| [B692](B692-new-mirror-and-its-first-node.md) | A new mirror exited if its first node was down | fixed |
| [B693](B693-second-client-in-a-long-stall.md) | The JavaScript client stopped following in a long stall of finality | fixed |
| [B694](B694-nudged-clock.md) | Small forward steps of the clock made a new block seem to be from before the start | fixed |
| [B701](B701-dead-branch-in-the-tree.md) | Beside a long dead branch, a node asked for headers for ever and dropped them | fixed |
| [B721](B721-first-peers-word.md) | A signer that was opened again on its journal took its node's first peer's word, and replaced a standby's blocks | fixed |
| [B722](B722-signing-on-an-isolated-node.md) | A running sequencer signed on an isolated node, and replaced a standby's blocks | fixed |
| [B723](B723-removed-blocks-beyond-a-bound.md) | Only the last 4,096 removed blocks were served by hash | fixed |
| [B724](B724-held-block-above-a-gap.md) | A final block that the node held above a gap was rejected when it was submitted again | fixed |
| [B741](B741-check-misses-whole-losses.md) | `db check` passed a directory without its state, or with a damaged tail | fixed |
| [B742](B742-restored-copy-after-a-rotation.md) | A sound backup said that it had lost data after a rotation was put off | fixed |
| [B743](B743-import-blames-its-file.md) | `db import` called a valid file invalid when the node was waiting for a state | fixed |
| [B744](B744-tools-delete-the-remains.md) | After a repair, an export or import deleted all that was left of a damaged state | fixed |
| [B745](B745-lost-blocks-and-a-tool.md) | With `blocks/` lost, an import deleted a sound state, and a wrong genesis spoilt the directory | fixed |
| [B746](B746-unopened-file-taken-for-a-loss.md) | A start that merely could not open a file saved a loss | fixed |
| [B760](B760-moves-fill-a-full-downlink.md) | Each change of parent brought copies of a backlog, which kept a full downlink full | fixed |
| [B761](B761-backlog-beside-the-stream.md) | A node was held in a relay that left no room for its backlog | fixed |
| [B762](B762-given-up-for-queueing.md) | The whole network gave up blocks that were only queued at the publisher | fixed |
| [B763](B763-probes-for-one-chunk.md) | When a segment was late for all, every neighbour answered a probe with the same chunk | fixed |
| [B764](B764-own-links-taken-for-a-site.md) | Neighbours that were late on their own downlinks took themselves for a site | fixed |
| [B765](B765-thin-neighbours-of-the-sequencer.md) | Neighbours of the sequencer on thin uplinks fill the link that they share with it, and never see that | partly open |
| [B766](B766-tiers-before-age.md) | On a full downlink a parent sent new chunks before the old ones that its child waited for | fixed |
| [B767](B767-answers-starved-by-chunks.md) | Beside chunks that filled a downlink, the block that held up the head came at 0.1 Mbit/s | fixed |
| [B768](B768-leaving-in-mid-run.md) | Nodes left the relay in the middle of a run of large blocks, and threw away seconds of chunks | fixed |
| [B769](B769-lean-for-one-old-block.md) | A node without UDP left a working relay for one slow block of its start, and stayed seconds behind | fixed |
| [B780](B780-lean-over-far-streams.md) | A node without UDP turned lean on a wide link, and then fell behind for good | fixed |
| [B781](B781-answers-behind-chunks.md) | On a heavy chain, the one block that a node without UDP lacked took half a minute | fixed |
| [B782](B782-squeezed-uplink.md) | A node falls behind while other traffic takes nearly all of a thin uplink | open |
| [B820](B820-long-way-back.md) | A start on a long branch that finality had ruled out took quadratic time | fixed |
| [B821](B821-skipped-is-not-damaged.md) | After a skip, `db check` called a sound disk damaged | fixed |
| [B822](B822-read-error-exit-code.md) | A read error in the state ended a tool or a start with 1, and not 74 | fixed |
| [B841](B841-hidden-base.md) | A hidden base took the head back to block 0, or left a ruled-out one showing | fixed |
| [B842](B842-base-not-offered.md) | A node did not offer its base's payload once its checkpoint vouched for it | fixed |
| [B843](B843-halt-lost-with-a-kept-certificate.md) | Damage to `blocks.certificates/` ended a halt, and `db check` did not see it | fixed |
| [B844](B844-answers-before-a-kept-certificate.md) | A node answered for a moment before it compared a kept certificate | fixed |
| [B845](B845-test-that-passed-by-waiting.md) | A snapshot's test no longer showed that the base may not move | fixed |
| [B846](B846-lower-verdict-lost.md) | A rule that passed the highest invalid block erased the verdicts below it | fixed |
| [B847](B847-halt-lost-with-its-runs.md) | A higher checkpoint ended a halt on conflicting certificates | fixed |
| [B848](B848-one-verdict-for-a-step.md) | Of two invalid blocks in one step of a repair, only the higher kept its verdict | fixed |
| [B849](B849-certificate-dropped-with-its-run.md) | A higher checkpoint dropped a certificate that had no header yet | fixed |
| [B851](B851-state-left-on-a-lost-branch.md) | After a reorg, a kill and one loss, a node with its proof refused on a stopped chain | fixed |
| [B852](B852-second-import-deletes-the-remains.md) | With `blocks/` lost, a second import still deleted what was left of a damaged state | fixed |
| [B853](B853-tools-and-a-missing-state.md) | A tool hid the loss of the state, and an import still blamed a valid file | fixed |
| [B854](B854-another-genesis-on-a-damaged-disk.md) | Another genesis still spoilt a damaged directory | fixed |
| [B855](B855-audit-timed-by-a-stepped-clock.md) | The audit timed a story's waits by a clock that can be stepped | fixed |
| [B856](B856-invalid-tip-took-the-floor.md) | An invalid block that was the tip for a moment took the former head's place | fixed |
| [B861](B861-not-the-first-node.md) | A node that had known others took itself for the first, and its signer replaced a standby's blocks | fixed |
| [B862](B862-majority-of-the-pins.md) | A signer that heard one of its two pins replaced a standby's blocks | fixed |
| [B863](B863-deleted-test.md) | A fix overwrote a file of tests, and so deleted a test of B08 | fixed |
| [B864](B864-faults-upon-a-waiting-sequencer.md) | The outside check's `sequencer-crash` mostly killed a sequencer that was waiting | fixed |
| [B865](B865-stranger-stops-a-lone-signer.md) | One stranger that joins a lone node and leaves stops its sequencer | fixed |
| [B866](B866-signing-beyond-a-cut.md) | A signer that is cut off can sign blocks of which a standby cannot know | fixed |
| [B867](B867-pong-overtakes-the-header.md) | A pong overtook a header, and a signer signed a rival of a block that all its pins held | fixed |
| [B868](B868-roll-calls-as-flooding.md) | Two neighbours that both called `tessel_freshStatus` dropped each other for flooding | fixed |
| [B869](B869-answer-held-up-by-a-cut.md) | A signer went by an answer that a cut had held up | fixed |
| [B870](B870-certificates-lost-between-checkpoints.md) | Conflicting certificates did not halt a node whose checkpoint changed between them | fixed |
| [B871](B871-mark-of-a-former-checkpoint.md) | The header of a former checkpoint was taken for final under its rival | fixed |
| [B875](B875-outage-ties-a-node-to-a-slow-peer.md) | After a short outage a node kept to one slow peer for minutes | fixed |
| [B876](B876-liar-prolongs-one-supplier.md) | One liar kept a node from a slow honest peer, by being its one supplier | fixed |
| [B880](B880-read-errors-that-pass.md) | Read errors that passed made a node forget sound blocks for good | fixed |
| [B881](B881-start-that-can-read-nothing.md) | A start that could read nothing took the directory for new, and lost it | fixed |
| [B882](B882-unreadable-logs-of-the-state.md) | A fetched state whose logs alone could not be read for a while needs a peer to come back | fixed |
| [B883](B883-certificate-behind-two-bad-sectors.md) | Two read errors that passed cost a confirmed certificate | fixed |
| [B890](B890-second-client-drops-an-honest-node.md) | The JavaScript client dropped a node that announced a header before it had the ancestors | fixed |
| [B891](B891-doctor-asks-another-node.md) | `tessel doctor` called a dead node healthy if another had its RPC port | fixed |
| [B892](B892-new-volume-for-the-state.md) | The loss of a state that had its own volume was not reported | fixed |
| [B893](B893-lost-block-that-counted-as-whole.md) | A block that was lost as the head froze the node when its branch won again | fixed |
| [B894](B894-small-call-beside-an-event.md) | A subscriber that kept up was cut off for making a small call on its WebSocket | fixed |
| [B895](B895-check-passes-a-damaged-snapshot.md) | `tessel db check` passed a damaged snapshot that was unfinished | fixed |
| [B896](B896-check-without-blocks.md) | With `blocks/` lost, `tessel db check` blamed `--datadir` | fixed |
| [B897](B897-export-after-a-skip.md) | `tessel db export` failed on a sound node that had skipped ahead | fixed |
| [B900](B900-pins-that-missed-a-rotation.md) | Pins that had missed a key rotation let two signers confirm rivals | fixed |
| [B901](B901-restart-beside-the-only-peer.md) | A restarted node could take half a minute to rejoin its only peer | fixed |
| [B902](B902-no-search-for-an-updated-peer.md) | A signer's node whose slots are full of peers that missed a rotation does not look for one that has it | fixed |
| [B903](B903-replacing-the-old-keys-last-block.md) | The old key cannot replace its last block while the pins lack the rotation | fixed |
| [B905](B905-saved-rivals-of-the-trunk.md) | In a very long stall of finality, a node forgot a heavier block that it had confirmed | fixed |
| [B906](B906-damaged-block-after-a-tool.md) | After `db export`, one damaged block kept an embedder's node from starting | fixed |
| [B907](B907-headers-in-a-small-budget.md) | Beside a very long dead branch, a node with a small `--memory` went over its bound | fixed |
| [B908](B908-late-block-after-a-loss.md) | A new block that comes late does not end the wait after a loss | fixed |
| [B920](B920-swarm-timed-a-rebuild.md) | The swarm wanted answers from a node that was building its state again | fixed |
| [B921](B921-second-refusal-after-a-rebuild.md) | A node that had rebuilt its state answered, and refused again for one commit | fixed |
| [B922](B922-first-life-without-a-commit.md) | A node whose first life saved nothing had no proof of its former head | fixed |
| [B923](B923-ruled-out-tip-as-a-bound.md) | A restart made a node forget that its former head was no better than a tip that was ruled out | fixed |
| [B924](B924-young-node-without-its-blocks.md) | A young node that lost all but its state took itself for a new one | fixed |
| [B930](B930-crowds-beyond-the-bound.md) | Peers and callers together took a node over its bound on memory | fixed |
| [B931](B931-headers-beside-a-crowd.md) | A full tree of headers does not fit beside a crowd of peers and callers | partly open |
| [B932](B932-proofs-on-many-cores.md) | On many cores, unread proofs took a node past its bound on memory | fixed |
| [B935](B935-blocks-above-a-hole.md) | In a very long stall of finality, blocks above a hole kept a node off a heavier branch that it had whole | fixed |
| [B940](B940-saved-head-dated-ahead.md) | A start takes its own saved head for a new block, if that is dated ahead | fixed |
| [B941](B941-skip-gives-up-the-slice.md) | A pruned node that skips ahead gives up its slice of history | fixed |
| [B942](B942-fragments-rest-the-only-peer.md) | Fragments that nobody can link delay what a node fetches from its only honest peer | fixed |
| [B945](B945-final-height-on-a-branch-that-lost.md) | A signer that has been overtaken, and is told the final height, cannot be opened again | fixed |
| [B946](B946-reorg-untold-after-a-skip.md) | After a skip, a `heads` subscriber is not told that its last blocks have gone | fixed |
| [B947](B947-confirmed-by-its-height.md) | In a very long stall of finality, a submitted block could be confirmed before it was saved, or refused though it was | fixed |
| [B948](B948-handed-over-by-a-failed-open.md) | A block that a failed `Open` had handed over was never passed to `Replayed` | fixed |
| [B949](B949-late-answer-for-a-finalized-height.md) | A query that waited for a finalized height was not woken by the certificate | fixed |
| [B950](B950-checkpoint-header-yet-to-come.md) | `tessel db check` calls a new node damaged while its checkpoint's header has yet to come | fixed |
| [B951](B951-import-on-a-node-that-is-behind.md) | `tessel db import` succeeds and fills no gap, if the node has a certificate above its head | fixed |
| [B952](B952-copy-after-a-mistyped-checkpoint.md) | After a halt on a mistyped checkpoint, a sound copy says that it has lost data | fixed |
| [B953](B953-reorg-untold-after-a-wrong-checkpoint.md) | After a skip from a head that was a wrong checkpoint, a `heads` subscriber is not told that its last blocks have gone | fixed |
| [B955](B955-damaged-tail-of-a-young-node.md) | A young node overlooks the loss of its log if `blocks.tail` is damaged too | fixed |
| [B956](B956-plain-check-of-a-young-node.md) | A plain `db check` overlooks the lost store of a young node | fixed |
| [B957](B957-damage-behind-a-lost-header.md) | On a pruned node, one repair leaves damage that lay behind a damaged header | fixed |
| [B960](B960-wrong-chain-served-after-a-skip.md) | After a skip, blocks that only a wrong checkpoint had made final were served by height | fixed |
| [B961](B961-certificate-after-a-replaced-checkpoint.md) | A certificate that comes after its checkpoint was replaced does not back the blocks | fixed |
| [B962](B962-unfinished-skip-without-a-state.md) | A node without its state keeps the wrong checkpoint of an unfinished skip, and later halts on it | fixed |
| [B963](B963-checkpoint-left-out-after-an-unfinished-skip.md) | A pruned node without its state keeps the checkpoint of an unfinished skip when the flag is left out | fixed |
| [B965](B965-a-compressor-for-each-core.md) | The sequencer kept a compressor for each core | fixed |
| [B966](B966-evicted-uploads.md) | Evicted uploads stayed in memory until their next turn | fixed |
| [B967](B967-small-containers.md) | The budgets did not fit in a small container | fixed |
| [B968](B968-new-checkpoint-dated-ahead.md) | A new checkpoint that is dated ahead passes for a new block | fixed |
| [B969](B969-ancestors-dated-ahead.md) | Ancestors of a saved block pass for new, if they are dated ahead | fixed |
| [B970](B970-slow-refusals-of-a-clump.md) | Peers that refuse slowly keep a node from a clump of blocks for over a minute | fixed |
| [B975](B975-pins-with-an-unknown-rotation.md) | Pins with a key rotation that the signer's node lacked let two signers confirm rivals | fixed |
| [B976](B976-uploads-outrun-a-starved-collector.md) | Uploads outrun the collector of a node with more threads than cores | fixed |
| [B977](B977-waiting-uploads-evict-each-other.md) | Honest uploads that wait for the collector evict each other | fixed |
| [B980](B980-unseen-block-dated-ahead.md) | An old block from a peer passes for new, however far ahead it is dated | fixed |
| [B981](B981-unlinked-header-and-skew.md) | An unlinked header and a small skew keep a restarted node syncing | fixed |
| [B982](B982-gap-after-a-clock-was-put-back.md) | A block in a gap passes for new, if the sequencer's clock was put back after it | fixed |
| [B985](B985-filter-too-large-to-send.md) | A `Follower` whose filter was too large to send tried again for ever | fixed |
| [B986](B986-checkpoint-at-a-certified-block.md) | A checkpoint at a block that was certified long before leaves the blocks below it unbacked | fixed |
| [B995](B995-epilogue-and-slow-disks.md) | The swarm failed a waiting node for a lag that it allows a live one | fixed |
| [B996](B996-roots-that-pass-nothing-on.md) | A thin publisher keeps roots that pass nothing on | fixed |
| [B997](B997-liars-within-a-site.md) | Liars within a site keep its honest nodes seconds behind | partly open |
| [B998](B998-feigned-crowding.md) | Liars that feign a queue slow the search for an honest peer | fixed |
| [B999](B999-feigned-choke.md) | A repeated chunk keeps nodes out of the relay for 16 minutes | fixed |
| [B1000](B1000-moves-shrink-the-quorum.md) | Moving members left one voter, which confirmed blocks alone | fixed |
| [B1001](B1001-old-machine-vouches-for-a-backup.md) | A moved member's old machine let another member vote on an old backup | fixed |
| [B1002](B1002-removed-member-vouches-for-a-backup.md) | A removed member on an empty disk let two others go on without the newest blocks | fixed |
| [B1003](B1003-release-publishes-a-rival.md) | After a release the group published a rival of a confirmed block, and stopped | fixed |
| [B1004](B1004-release-after-a-cut-transfer.md) | No release worked after a transfer of the journal was cut | fixed |
| [B1005](B1005-absent-member-refuses-the-new-one.md) | A member that was cut off during a replacement made no majority with the new one | fixed |
| [B1006](B1006-removed-member-is-sent-blocks.md) | A removed member was still sent each large block before it committed | fixed |
| [B1007](B1007-status-hides-a-hung-member.md) | The status called a group healthy while a member saved nothing | fixed |
| [B1008](B1008-slow-disk-elects-nobody.md) | With one slow disk, a group never elected another leader | fixed |
| [B1009](B1009-silent-name-server-stops-a-group.md) | With one of two name servers silent, no restarted member rejoined | fixed |
| [B1010](B1010-moved-members-never-meet.md) | After two members moved, no command got the group going | fixed |
| [B1011](B1011-release-refuses-empty-disks.md) | A release refused a majority on empty disks, which the runbook told the operator to use | fixed |
| [B1012](B1012-crash-in-init.md) | After a crash in `tessel group init`, no member took `init` | fixed |
| [B1013](B1013-majority-on-old-disks.md) | A group replaces confirmed blocks if a majority returns on old disks and no peer has them | a limit |
| [B1014](B1014-restart-while-one-is-gone.md) | A group of three stops until it is released if one member is gone and another restarts | a limit |
| [B1015](B1015-blocked-log-keeps-the-lead.md) | A leader whose log output hung kept the lead, and the chain stopped | fixed |
| [B1016](B1016-failed-handover-stops-the-leader.md) | With a long `Config.Timeout`, one failed handover stopped a sound leader | fixed |
| [B1040](B1040-engine-loses-provisional-blocks.md) | A group confirmed a block that its engine had executed on the wrong state | fixed |
| [B1041](B1041-failed-unwind-has-committed.md) | `Unwind` reported a failure after it had committed, or was undone in silence | fixed |
| [B1042](B1042-read-error-empties-a-signers-state.md) | Three seconds of read errors made a signer empty its state | fixed |
| [B1043](B1043-queued-put-is-lost.md) | A `dev_put` was lost at a stop, though it had named its block | fixed |
| [B1044](B1044-old-disks-sign-rivals.md) | A group whose majority returned on old disks signed rivals of confirmed blocks | a limit |
| [B1045](B1045-rotation-stops-a-group.md) | A key rotation stopped a group for good | fixed |
| [B1046](B1046-one-bad-signature.md) | One wrong signature from the key stopped a group, and no member could start again | fixed |
| [B1047](B1047-foreign-head-ruins-the-group.md) | One member with another chain's node ruined every member's journal | fixed |
| [B1048](B1048-signer-asks-for-every-height.md) | On a moved chain, a signer without a state asked for every height from 1 | fixed |
| [B1049](B1049-stream-and-propose-deadlock.md) | With `Stream` and `Propose`, a leader stopped for 3 s whenever two blocks committed together | fixed |
| [B1050](B1050-hung-segment-signature.md) | One hung call to a streaming leader's key stopped the chain | fixed |
| [B1051](B1051-lead-without-a-sequencer.md) | A member whose sequencer had not opened took the lead and kept it | fixed |
| [B1052](B1052-hung-program-keeps-the-lead.md) | A leader that hung in its own program kept the lead | fixed |
| [B1053](B1053-cut-off-leader-keeps-the-lead.md) | A leader kept the lead though its node had no peer | fixed |
| [B1054](B1054-no-proof-beyond-a-cut.md) | A node with no path to the leader's node never went live | fixed |
| [B1055](B1055-gap-at-a-signers-node.md) | A signer was stuck for good if the blocks that it lacked were a gap at its node | fixed |
| [B1056](B1056-pruning-outruns-a-signers-fetch.md) | A signer could not fetch its state while finality caught up | fixed |
| [B1057](B1057-engine-without-a-journal.md) | With an `Engine` and `NoJournal`, `Lead` failed within a few blocks | fixed |
| [B1058](B1058-example-exits-on-an-old-node.md) | The example sequencer exited at the first step of an upgrade | fixed |
| [B1059](B1059-signer-refuses-files-from-windows.md) | A signer refused a genesis that its node accepted, and a sound key | fixed |
| [B1060](B1060-rotation-leaves-one-builder.md) | A rotation by the runbook left one member that could build | fixed |
| [B1061](B1061-member-keeps-final-blocks.md) | A member whose node heard no peer kept every final block, and filled its disk | fixed |
| [B1062](B1062-hung-unwind-keeps-the-lead.md) | A leader whose state hung in `Unwind` kept the lead | fixed |
| [B1063](B1063-standby-names-old-finality.md) | A new node beside a cut-off standby went live with old finality | fixed |
| [B1064](B1064-member-lost-in-a-move.md) | A member of three that was lost in its move could be neither replaced nor removed | fixed |
| [B1065](B1065-release-waits-for-dead-pins.md) | After a release the chain stayed stopped, if the members' nodes pinned each other | fixed |
| [B1066](B1066-idle-leader-blames-its-node.md) | An idle leader's status said that its node had no peers, long after it had them | fixed |
| [B1067](B1067-release-waits-for-a-joining-member.md) | After a release every block waited for a member that was still catching up | fixed |
| [B1068](B1068-leader-misses-a-rotation.md) | A leader that had missed a rotation confirmed blocks that the group later gave up | fixed |
| [B1080](B1080-receipts-of-an-abandoned-branch.md) | After a crash of geth and a reorg, wallets got receipts of success for payments that were on no chain | fixed |
| [B1081](B1081-wallets-read-a-client-that-has-restarted.md) | Wallets were answered from far below finality after geth restarted, and were not refused while the node was syncing | fixed |
| [B1082](B1082-reorg-to-an-ancestor-is-ignored.md) | Wallets went on getting removed blocks after a reorg to a heavier block that carried an ancestor of geth's head | fixed |
| [B1083](B1083-awaited-transaction-called-untaken.md) | `eth_sendRawTransactionSync` said that nobody had taken a payment which was then made | fixed |
| [B1084](B1084-error-page-taken-for-a-verdict.md) | Behind a sequencer's proxy, an accepted transaction was reported as rejected, or was delivered twice | fixed |
| [B1085](B1085-balancer-delivers-twice.md) | The shipped balancer files delivered a transaction twice when a node died on it | fixed |
| [B1086](B1086-nginx-serves-a-syncing-nodes-blocks.md) | Behind the shipped nginx file, reads of blocks failed or went back to block 0 while a node was replaced | fixed |
| [B1087](B1087-reorg-loses-accepted-transactions.md) | A reorg, or a failover while geth was down, lost accepted transactions for good | fixed |
| [B1088](B1088-busy-sender-never-recovers.md) | After one handover a busy sender never caught up, and its pending nonce went wrong | fixed |
| [B1089](B1089-silent-name-server-stops-forwarding.md) | With one of two name servers silent, a node forwarded no transaction | fixed |
| [B1090](B1090-one-batch-takes-gigabytes.md) | One request of 13 KB made `tessel-engine` take over a gigabyte | fixed |
| [B1091](B1091-send-holds-up-its-websocket.md) | A transaction held up every later call on its WebSocket, and each one of a batch waited for a leader anew | fixed |
| [B1092](B1092-clean-stop-cuts-calls.md) | A clean stop closed calls in flight with no reply | fixed |
| [B1093](B1093-image-cannot-use-https.md) | In the shipped image, no https URL worked for `--forward` or `--snapshot` | fixed |
| [B1094](B1094-geth-loses-days-in-a-crash.md) | With the guide's command, one crash could leave geth behind the node's history, or unable to start | fixed |
| [B1095](B1095-geth-waits-for-a-snap-sync.md) | A geth that was killed before it had saved any state waited for a snap sync, until it was restarted cleanly | partly open |
| [B1096](B1096-deep-reorg-repeats-logs.md) | After a deep reorg, filters and subscriptions got the logs of the fork's block twice | fixed |
| [B1097](B1097-no-state-at-finalized.md) | With the guide's geth, wallets could read no state at `finalized` once that trailed by over 128 blocks | partly open |
| [B1098](B1098-reorg-revives-a-cancelled-payment.md) | After a reorg, `tessel-engine` sent a payment that its sender had cancelled | fixed |
| [B1099](B1099-pending-nonce-counts-a-dead-transaction.md) | The pending nonce counted a transaction that no pool would take | fixed |
| [B1100](B1100-mixed-batch-cannot-subscribe.md) | A batch with a pending nonce or a filter could not subscribe, and was slow | fixed |
| [B1101](B1101-repeats-taken-for-losses.md) | With a sequencer that accepts repeats, a wallet's whole backlog was sent again in every round | fixed |
| [B1102](B1102-one-failed-check-refuses-reads.md) | While the node was down, one read during a restart of geth had all later reads refused | fixed |
| [B1103](B1103-nginx-skips-the-live-node.md) | nginx said that no node answers, without having tried the live one | fixed |
| [B1104](B1104-rolling-restart-fails-transactions.md) | A clean rolling restart behind nginx gave `-32006` to transactions that no node had read | fixed |
| [B1105](B1105-reorg-of-an-old-transaction.md) | A transaction that a reorg removed over three hours after it was accepted was not sent again | fixed |
| [B1106](B1106-send-with-options-refused.md) | `eth_sendRawTransaction` with an object as its second parameter got `-32602` | fixed |
| [B1120](B1120-old-disk-approves-a-certificate.md) | A node on an old disk approved a certificate for a dead branch, and nodes halted for good | fixed |
| [B1121](B1121-missed-rotation-ignores-finality.md) | A node that had missed a key rotation answered from a branch that finality had ruled out | fixed |
| [B1122](B1122-retired-key-proves-freshness.md) | With a retired key, a thief can make a starting node go live on a forged chain | a limit |
| [B1123](B1123-rival-empties-a-sound-state.md) | After `blocks/` was restored, a rival branch made a node delete its state and go live below its former finality | fixed |
| [B1124](B1124-final-block-confirmed-unsaved.md) | Submitting the finalized block succeeded before its lost payload was saved again | fixed |
| [B1125](B1125-failed-commit-in-a-stop.md) | A write that failed while the node was stopping went unreported | fixed |
| [B1126](B1126-state-emptied-on-an-inference.md) | A node emptied its whole state on a guess | fixed |
| [B1127](B1127-pruned-node-replays-for-one-bucket.md) | A pruned node without a checkpoint replays the chain, if a value that it has lost is overwritten before its repair | a limit |
| [B1128](B1128-archive-forgets-its-blocks.md) | An archive that had begun from a fetched state stopped being one when it lost `blocks/` | fixed |
| [B1129](B1129-old-state-file-lowers-the-base.md) | An old `--snapshot` lowered the base, and the node claimed roots that it had never checked | fixed |
| [B1130](B1130-moved-chain-serves-block-0.md) | Nodes of a moved chain served an unsigned block 0 | fixed |
| [B1131](B1131-moved-chain-links-to-height-0.md) | On a moved chain, a lost `blocks/` and a right checkpoint halted a node for good, or cost its state | fixed |
| [B1132](B1132-old-state-file-stops-a-repair.md) | A `--snapshot` that was left in the settings kept a damaged node from starting | fixed |
| [B1133](B1133-archive-waits-beside-its-state-file.md) | A moved chain's only archive waited for peers beside the file that could repair it | fixed |
| [B1134](B1134-damaged-imported-block-stops-a-start.md) | After `db import`, one damaged final block kept an embedder's node from starting | fixed |
| [B1135](B1135-dropped-rule-blames-the-checkpoint.md) | After an embedder's rule was dropped, a node stalled in silence, or halted and blamed its checkpoint | fixed |
| [B1136](B1136-wrong-checkpoint-costs-the-directory.md) | A wrong `--checkpoint` can halt a node until its directory is emptied | a limit |
| [B1137](B1137-high-first-block-hangs.md) | A chain that had moved at a very great height hung every node | fixed |
| [B1138](B1138-rule-judges-the-first-block.md) | An embedder's rule was given a moved chain's unsigned first block | fixed |
| [B1139](B1139-node-publishes-what-its-rule-refuses.md) | `SubmitBlock` confirmed and published a block that the node's own rule refuses | fixed |
| [B1140](B1140-certifiable-ignores-previous.md) | `tessel_checkCertifiable` ignored `previous` for a block that was certified already | fixed |
| [B1141](B1141-moved-chain-forgets-its-checkpoint.md) | On a moved chain, a restart amid a snapshot forgot the checkpoint, and the node never answered | fixed |
| [B1142](B1142-useless-state-file-costs-the-state.md) | A `--snapshot` that could not be used made a node empty the chain's only state | fixed |
| [B1143](B1143-old-parts-strand-a-repair.md) | A short outage and one bad old block turned a small repair into the loss of the whole state | fixed |
| [B1144](B1144-archive-with-a-gap-cannot-repair.md) | A node that had lost an old block tried to repair its state from its own blocks | fixed |
| [B1145](B1145-repeated-import-fails.md) | Repeating a `db import` that had succeeded exited with 1 | fixed |
| [B1146](B1146-replay-below-the-base-is-not-resumed.md) | A state that was loaded from below the base was not resumed after a kill | fixed |
| [B1160](B1160-genesis-at-another-height.md) | `tessel genesis` took the state of one block for another's, so a relaunch dropped final writes | fixed |
| [B1161](B1161-tools-drop-state-history.md) | `db export` and `db import` destroyed a node's state history | fixed |
| [B1162](B1162-export-and-import-of-a-moved-chain.md) | A moved chain's archive could not be exported, and an import that restored nothing succeeded | fixed |
| [B1163](B1163-check-calls-a-lost-block-skipped.md) | `db check` said that nothing was damaged, though a block below the base was lost | fixed |
| [B1164](B1164-second-upgrade.md) | After going back to the old release, the next upgrade ignored its state, and the head fell | fixed |
| [B1165](B1165-salvage-reads-unwritten-pages.md) | One bad bit made a repair fail, and the whole state was thrown away | fixed |
| [B1166](B1166-lost-copy-of-stored-pages.md) | A lost copy of the state's pages was not written again, if the pages did not fit in memory | fixed |
| [B1167](B1167-proof-of-the-past-memory.md) | One proof at the finalized block took a node far past its memory bound | fixed |
| [B1168](B1168-other-errors-of-the-disk.md) | One bad sector in a large state stopped the node at every start | fixed |
| [B1169](B1169-reorg-fills-the-disk.md) | A reorg filled a disk that was large enough, at every start | fixed |
| [B1170](B1170-replay-ignores-free-disk.md) | A replay sized its download by memory alone, and filled the disk | fixed |
| [B1171](B1171-spill-of-tiny-writes.md) | Replaying blocks of tiny writes passed the memory bound | fixed |
| [B1172](B1172-refused-start-changes-the-directory.md) | A start that was refused left a directory that the old release called damaged | fixed |
| [B1173](B1173-download-called-cut-short.md) | `--snapshot URL` called a whole file cut short, if one answer ended early | fixed |
| [B1174](B1174-state-file-memory.md) | A bad state file, or a build on many cores, took more than `--memory` | fixed |
| [B1175](B1175-block-store-keeps-quiet.md) | The block store said nothing of a deleted head record, nor at its close of a failed write | fixed |
| [B1176](B1176-no-free-descriptor.md) | One second without a free descriptor stopped a node | fixed |
| [B1177](B1177-damage-that-costs-sound-state.md) | Some kinds of damage cost sound parts of the state | a limit |
| [B1200](B1200-judge-calls-lawful-runs-broken.md) | The outside check failed runs in which the node was right | fixed |
| [B1201](B1201-verifier-takes-any-age.md) | Verifiers took an old, unsigned or post-dated block as the latest | fixed |
| [B1202](B1202-server-writes-on-the-terminal.md) | A server could make `tessel get` show a forged value as proved | fixed |
| [B1203](B1203-one-reply-costs-a-gigabyte.md) | One reply cost a verifier nearly a gigabyte | fixed |
| [B1204](B1204-honest-nodes-called-liars.md) | Verifiers called honest nodes liars, or threw an error that is not documented | fixed |
| [B1205](B1205-numbers-misread.md) | `history = 100.000` was read as 100, and the node deleted its blocks | fixed |
| [B1206](B1206-refused-scan-fills-the-disk.md) | One refused `tessel_scanState` filled a syncing node's disk | fixed |
| [B1207](B1207-old-nodes-ban-the-publisher.md) | During an upgrade, old nodes banned the sequencer's node for an hour | fixed |
| [B1208](B1208-pin-gives-away-a-hidden-node.md) | A pin gave a hidden node's address to any stranger | fixed |
| [B1209](B1209-claims-never-renewed.md) | A node stayed behind for good, because what it believed of a peer was out of date | fixed |
| [B1210](B1210-reorg-during-certify.md) | A reorg during `Certify` stopped finality | fixed |
| [B1211](B1211-published-certificate-called-refused.md) | A node that stopped called a certificate refused, though it had published it | fixed |
| [B1212](B1212-tests-of-pruning-fail-by-chance.md) | Tests that wait for pruning failed in one run of 256 | fixed |
| [B1213](B1213-slow-catch-up-among-sybils.md) | Among Sybils, a catch-up over one long, narrow path now and then takes twice its time | fixed |
| [B1214](B1214-damaged-state-file-costs-the-state.md) | One bad bit in the `--snapshot` file cost a damaged node its only state | fixed |
| [B1215](B1215-small-archive-empties-its-state.md) | A small archive with no peer emptied its state without reading its blocks | fixed |
| [B1216](B1216-late-speed-up-leaves-a-nonce-gap.md) | After a speed-up that came too late, a deep reorg lost the payment and blocked its sender | fixed |
| [B1217](B1217-selftest-finds-no-place.md) | The judge's self-test failed if no follower happened to resume at the source | fixed |
| [B1218](B1218-devnet-test-asks-too-soon.md) | `TestADevnet` failed if a node applied a block before the sequencer's own node | fixed |
| [B1230](B1230-stop-hangs-on-a-read.md) | A node never exited if it was stopped while it checked a certificate | fixed |
| [B1231](B1231-scan-behind-a-balancer.md) | On a fast chain the mirror never finished its first scan behind a balancer | fixed |
| [B1232](B1232-finality-starves-a-query.md) | While finality moved quickly, proved reads of over 64 keys at `finalized` were refused | fixed |
| [B1233](B1233-refusal-when-finality-jumps.md) | A node with little memory briefly refused queries when finality moved far below its head | fixed |
| [B1234](B1234-slow-undo-loses-its-fork.md) | After a deep reorg, a subscriber that kept up lost its undos | fixed |
| [B1235](B1235-scan-that-cannot-be-followed.md) | A scan within `--state-history` did not resume `changes` | fixed |
| [B1236](B1236-starting-node-called-down.md) | `tessel status` and `tessel doctor` called a migrating node down | fixed |
| [B1237](B1237-snapshot-path-in-settings.md) | `snapshot` in a settings file was not relative to the file, and went unchecked | fixed |
| [B1238](B1238-colon-in-cgroup-path.md) | A container's memory limit was missed if its cgroup's path had a colon | fixed |
| [B1239](B1239-pong-behind-a-wait.md) | A WebSocket answered no ping while a call waited | fixed |
| [B1240](B1240-old-address-in-status.md) | The status offered the machine's old address after it had changed | fixed |
| [B1241](B1241-starting-node-and-balancer.md) | Two promises disagreed on how a starting node treats a balancer's call | fixed |
| [B1260](B1260-fold-drops-the-winner.md) | Beside a crowd of heavier tips that are withheld, a node forgot the branch that should win | fixed |
| [B1261](B1261-liar-at-the-same-address.md) | An honest peer is refused because a liar shares its IP address | partly open |
| [B1262](B1262-once-dialled-never-punches.md) | A node that was once dialled from outside never punched holes again | fixed |
| [B1263](B1263-one-proof-reads-the-state.md) | The cost of one proof at an early height grew with the whole state | fixed |
| [B1264](B1264-early-certificates-rest-a-peer.md) | Certificates for blocks that nobody has yet delay the blocks that an honest peer does have | fixed |
| [B1265](B1265-strangers-fill-a-members-port.md) | Silent connections to a member's port kept the other members from calling it | fixed |
| [B1266](B1266-credit-in-large-steps.md) | A slow TCP peer that gave credit in large steps was dropped | fixed |
| [B1267](B1267-crowd-at-the-only-peer.md) | A crowd that drains a node's only honest peer keeps the node from the tip | open |
| [B1268](B1268-every-path-thin.md) | A node whose every path is thin falls half a minute behind, though together they suffice | partly open |
| [B1269](B1269-slow-disk-never-begins-a-snapshot.md) | On a fast chain, a node with a very slow disk never began to fetch the state | fixed |
| [B1270](B1270-thin-publisher.md) | Behind a thin publisher, runs of large blocks leave some nodes over 6 s behind | open |
| [B1271](B1271-link-falls-to-the-least.md) | A node whose downlink falls to 1.6 times the chain's rate is now and then 7 s behind | open |
| [B1272](B1272-one-subnet-stalls-all-handshakes.md) | About 46,000 addresses can keep every new inbound peer out | partly open |
| [B1273](B1273-caller-amid-a-crowd-is-refused.md) | A caller that arrived amid a crowd which never reads was refused | fixed |
| [B1274](B1274-jitter-stops-a-catch-up.md) | Jitter can keep a node from catching up over a link that is wide enough | fixed |
| [B1320](B1320-padded-segment.md) | A segment that was not padded with zeros got an honest relay banned | fixed |
| [B1321](B1321-upload-limit-strands-a-node.md) | After a short stop, a node behind a peer with an upload limit fell ever further behind | fixed |
| [B1322](B1322-long-line.md) | A node over 32 hops from the signer never answered after a restart | fixed |
| [B1323](B1323-random-worlds.md) | In about one random network in five, some nodes are late or do not go live | open |
| [B1324](B1324-torn-block.md) | Most nodes were seconds late after the publisher died with a block half sent | fixed |
| [B1325](B1325-real-costs.md) | With a real node's costs, history delays new blocks, links are misjudged and a slow node is late | partly open |
| [B1340](B1340-rotation-taken-back-looks-like-damage.md) | Taking a rotation back, as the guide says, made every signer call its journal damaged | fixed |
| [B1341](B1341-replayed-datagrams.md) | Replayed datagrams forced a group's blocks onto TCP, and drew repairs | fixed |
| [B1342](B1342-starved-leaders-lose-their-lease.md) | On starved processors a group elected one leader after another, and confirmed next to nothing | partly open |
| [B1343](B1343-group-starts-otherwise-than-a-lone-signer.md) | A new group took the word of its node's first peer, which a lone signer does not | fixed |
| [B1344](B1344-lagging-leader-undoes-an-unwind.md) | A leader whose node was behind undid a committed `Unwind` | fixed |
| [B1345](B1345-undecided-block-is-never-replayed.md) | `Replayed` never heard of a block that committed after `Proposal.Wait` had given `ErrUndecided` | fixed |
| [B1346](B1346-finished-transfer-holds-the-journal.md) | A member that hung at the end of a transfer kept the leader from forgetting final blocks | fixed |
| [B1347](B1347-replacement-lost-before-the-removal.md) | Two sound members of three could not be released if the third's replacement was lost too | fixed |
| [B1350](B1350-unheard-members-count-as-agreeing.md) | After a cut, a leader that had missed a rotation confirmed blocks that the majority gave up | fixed |
| [B1351](B1351-files-that-differ-about-final-blocks.md) | One member's stale genesis file stopped the chain, though the blocks in question were final | fixed |
| [B1352](B1352-hung-node-fills-the-disk.md) | A member whose node hung forgot no block while finality was prompt, and filled its disk | fixed |
| [B1353](B1353-stale-member-fills-the-disk.md) | A member that had missed a rotation forgot no block, and would fill its disk | fixed |
| [B1354](B1354-repair-test-waits-for-a-probe.md) | Two tests of bursts failed now and then under the race detector | fixed |
| [B1380](B1380-snapshot-waits-for-a-pruned-block.md) | A new node idled for a minute beside a peer that had pruned its next block | fixed |
| [B1381](B1381-headers-grow-in-a-stall.md) | The headers in memory grew for as long as finality stalled | fixed |
| [B1382](B1382-repair-marks-a-loser-as-final.md) | A repair amid a deep reorg saved a losing block's header as final, and the node halted | fixed |
| [B1420](B1420-any-peer-cost-the-only-state.md) | Any peer, even one with no state, made a node empty the only state | fixed |
| [B1421](B1421-swapped-files-of-the-state.md) | Two files of the state that had each other's names counted as lost | fixed |
| [B1422](B1422-unknown-hash-reads-the-index.md) | On a very long chain, one call for an unknown hash read most of the index | fixed |
| [B1423](B1423-import-into-a-slice-misreported.md) | An import said that it had left out the blocks of the node's slice | fixed |
| [B1430](B1430-state-given-up-for-a-useless-download.md) | A node without a checkpoint gave up a whole state for a peer's, which it could not use | fixed |
| [B1431](B1431-head-block-not-read.md) | An archive emptied its state without having read its head block | fixed |
| [B1432](B1432-swapped-pages-cost-the-buckets.md) | A file of buckets that was swapped with another was deleted | fixed |
| [B1433](B1433-later-chunk-replaces-a-sound-value.md) | One bad bit cost a replay if a later block had overwritten a sound neighbour | fixed |
| [B1500](B1500-inherited-blocks.md) | Nodes are over 3 s late after a standby inherits a second's worth of full blocks | fixed |
| [B1501](B1501-thin-publisher-answers-nobody.md) | Behind a thin publisher of tiny blocks, no node of a new network went live | partly open |
| [B1502](B1502-refusal-at-a-clump.md) | A node refused queries for a moment in a clump of blocks | fixed |
| [B1540](B1540-verifier-takes-any-age-by-default.md) | By default, `client.Verifier` took a block of any age as the latest | fixed |
| [B1541](B1541-misspelt-variable.md) | A misspelt variable was only a warning, so `TESSEL_HISTROY=all` had an archive prune its blocks | fixed |
| [B1542](B1542-scan-ends-after-a-day.md) | A scan or a copy of the state ended after a day, though its caller went on | fixed |
| [B1543](B1543-cut-off-pair-approves.md) | A node that was cut off with a neighbour approved a certificate for a dead branch | fixed |
| [B1544](B1544-killed-export-leaves-a-cut-file.md) | A `db export` that was killed left a cut file under its final name | fixed |
| [B1545](B1545-pending-nonce-forgets-a-payment.md) | The pending nonce forgot an accepted payment, and the next one replaced it | fixed |
| [B1546](B1546-client-spoils-a-key-in-the-url.md) | The Go client spoiled a key in a URL's query | fixed |
| [B1547](B1547-follower-gives-up-on-a-cut-off-node.md) | A `Follower` gave up because the one node that answered was cut off on a losing branch | fixed |
| [B1548](B1548-salvage-fails-on-recent-history.md) | Damage to the history of the last few blocks stopped a running node | fixed |
| [B1549](B1549-halted-node-approves-rivals.md) | A halted node said that a block descends from its rival | fixed |
| [B1550](B1550-wrong-key-binds-the-watcher.md) | After one run with the wrong finality key, a watcher refused to work with the right one | fixed |
| [B1551](B1551-publisher-races-a-move.md) | After a majority's restart, a member could still publish a rival of a lost block | fixed |
| [B1570](B1570-upload-limit-caps-new-blocks.md) | `--upload-limit` held back new blocks that were fetched by hash | fixed |
| [B1571](B1571-one-error-for-a-batch-at-a-stop.md) | A batch that a stop cut short got one error, with a null id | fixed |
| [B1572](B1572-conflict-reaches-only-neighbours.md) | A conflict of certificates halted only the nodes next to it, and the rest went on answering | fixed |
| [B1573](B1573-old-previous-taken-on-trust.md) | `tessel_checkCertifiable` approved any `previous` that was older than the node's headers | fixed |
| [B1574](B1574-ban-for-a-later-version.md) | A node would ban an honest peer for a header of a later version | fixed |
| [B1575](B1575-few-addresses-take-every-socket.md) | Under a low limit on open files, a few addresses kept new TCP peers out | fixed |
| [B1576](B1576-geth-stuck-in-a-deep-reorg.md) | With `--gcmode archive` alone, geth got stuck in a deep reorg soon after a start | fixed |
| [B1577](B1577-crowd-takes-the-rate-of-transactions.md) | Over a thousand addresses left others no share of the rate for transactions | fixed |
| [B1578](B1578-old-lean-node-lags-among-upgraded-peers.md) | A node of `d759740e` on a thin link fell behind once its peers were upgraded | fixed |
| [B1580](B1580-queued-requests-fill-a-capped-loop.md) | Queued requests took a whole core of a node with `--upload-limit` | fixed |
| [B1581](B1581-cap-strands-a-returning-peer.md) | A peer of a node with `--upload-limit` fell behind for good after a restart of 5 s | fixed |
| [B1582](B1582-longer-later-version-is-banned.md) | A later version's certificate still got its sender banned if it was longer | fixed |
| [B1583](B1583-catching-up-node-keeps-a-conflict.md) | A node that met conflicting certificates while it caught up did not spread them | fixed |
| [B1600](B1600-refusal-reported-as-accepted.md) | A refused transaction was reported as accepted, if the error had no code | fixed |
| [B1601](B1601-haproxy-on-a-quiet-chain.md) | The HAProxy file passed no call on once the chain had been quiet | fixed |
| [B1602](B1602-stop-cuts-off-a-begun-batch.md) | A clean stop cut off a batch whose reply had begun | fixed |
| [B1610](B1610-closed-member-never-tells-of-a-block.md) | A member that was closed after an undecided block never told its caller that it had committed | fixed |
| [B1611](B1611-idle-leader-unwinds-below-finality.md) | A leader with nothing to build committed an `Unwind` below its node's finalized block | fixed |
| [B1612](B1612-standby-current-without-the-entry.md) | After a majority's restart, the one member that had kept running could vouch for a tip that the group had left | fixed |
| [B1613](B1613-release-replaces-confirmed-blocks.md) | After a release or a restore, a deposed leader's blocks replaced confirmed ones, or the chain stopped | fixed |
| [B1614](B1614-lone-signer-after-a-full-disk.md) | After its disk was full for a moment, a lone signer signed nothing, and was not told to open again | fixed |
| [B1620](B1620-empty-journals-ask-no-other-node.md) | A group on empty disks signed rivals of confirmed blocks that a standby's node had | fixed |
| [B1621](B1621-restore-loses-a-lighter-branch.md) | A restored group lost the confirmed blocks that followed an `Unwind` | fixed |
| [B1622](B1622-wait-for-a-witness-misjudged.md) | A restarted group took its own node for a witness, or waited for one without need | fixed |
| [B1623](B1623-race-detector-crashes.md) | The race detector itself crashed in a test of the sequencer | fixed |
| [B1640](B1640-outage-is-an-internal-error.md) | A call that met an outage of the disk got an internal error, with the paths of the node's files | fixed |
| [B1641](B1641-late-report-of-damage-stops-the-node.md) | A node stopped if a read for a peer reported damage after the state had been replaced | fixed |
| [B1642](B1642-reorg-to-a-fetched-state-lists-one-block.md) | A reorg to a fetched state listed only its last block, though the node's base had not moved | fixed |
| [B1650](B1650-long-reads-undid-each-other.md) | Proofs at different early heights undid each other's steps | fixed |
| [B1670](B1670-refusal-outlasts-a-slow-commit.md) | A refusal did not lapse while its blocks waited for a slow disk | fixed |
| [B1671](B1671-halted-node-halts-recovered-ones.md) | After two certificates for one height, one halted node halted every node that had been rebuilt | fixed |
| [B1672](B1672-state-history-not-saved.md) | `tessel db import` kept no state history if the node had saved no block with that setting | fixed |
| [B1673](B1673-lost-header-in-joined-pages.md) | In a very long stall of finality, one bad header made a node refuse queries long after its repair | fixed |
| [B1700](B1700-first-peer-passes-for-the-uplink.md) | A publisher took its first peer's downlink for its own uplink, and a new network stayed behind for 45 s | fixed |
| [B1701](B1701-history-yields-to-its-sender.md) | History sank to a few KB a second beside a queue at its sender | fixed |
| [B1710](B1710-slow-peers-keep-a-fast-one-unasked.md) | Two slow honest peers kept a fast one unasked for two minutes | fixed |
| [B1730](B1730-cost-of-whole-segments.md) | A flood of tiny whole segments took four times the work that the limit on messages assumes | fixed |
| [B1740](B1740-lies-to-a-publisher.md) | Liars could have a thin publisher drop an honest root, or clear their own record by reconnecting | fixed |
| [B1760](B1760-siege-passes-the-memory-bound.md) | Hostile peers and callers took a small node on full blocks past its memory bound | partly open |
| [B1761](B1761-reorg-taken-back-repeats-logs.md) | A reorg that was taken back while geth stalled gave wallets a block's logs twice | fixed |
| [B1762](B1762-crash-amid-a-reorg-strands-geth.md) | A kill of geth soon after a reorg left `tessel-engine` stuck for good | fixed |
| [B1763](B1763-final-block-goes-back.md) | After a kill of geth, wallets' `finalized` block went back | fixed |
| [B1764](B1764-geth-stops-before-the-node.md) | If geth stopped before the node, reads stayed refused though geth came back at the confirmed head | fixed |
| [B1765](B1765-subscribers-shut-out-plain-calls.md) | When subscribers filled `--rpc`, 3 to 13% of plain calls got 503 | fixed |
| [B1766](B1766-unanswered-choice-repeats-logs.md) | A stall of geth for over 30 s gave wallets a block's logs twice | fixed |
| [B1767](B1767-mirror-never-starts-on-a-thin-link.md) | A new mirror never started over a link of under about 1.7 Mbit/s | fixed |
| [B1768](B1768-moved-chain-has-no-final-block.md) | On a moved chain, wallets had no `finalized` block until the first certificate | fixed |
| [B1769](B1769-no-state-at-height-0.md) | A chain cannot begin with a state at height 0 | open |
| [B1770](B1770-deleted-draft-of-the-identity.md) | A node stopped at its start if the draft of its new identity was deleted | fixed |
| [B1780](B1780-restart-then-deep-reorg-loses-payments.md) | After a restart of `tessel-engine`, a reorg of over 64 blocks lost accepted payments | fixed |
| [B1781](B1781-stalled-geth-hangs-reads.md) | While geth stalled, reads and `/readyz` hung for 30 s and were not refused | fixed |
| [B1800](B1800-repeated-handshake-packets.md) | The test of a connection's cost failed when QUIC repeated its handshake | fixed |
| [B1801](B1801-tests-on-a-starved-machine.md) | Four tests depended on the machine's speed | fixed |
| [B1802](B1802-marked-subtest-hides-a-bound.md) | CI accepted any amount of memory in the smallest node's siege | fixed |
| [B1803](B1803-siege-refuses-the-scrape.md) | A test asked a besieged port for the node's memory | fixed |
| [B1820](B1820-paused-node-hears-its-backlog.md) | A signer's node that was paused and cut off approved a certificate for a dead branch | fixed |
| [B1821](B1821-hung-engine-fills-the-disk.md) | A member whose engine hung forgot no block, and filled its disk | fixed |
| [B1822](B1822-unwind-below-finality.md) | `Unwind` went below a block that the signer's node had finalized | fixed |
| [B1823](B1823-peers-recounted-inside-a-cut.md) | A signer's node that was cut off with one of six peers approved a certificate for a dead branch | fixed |
| [B1824](B1824-refused-connection-binds-the-watcher.md) | A certificate whose connection was refused bound the watcher | fixed |
| [B1825](B1825-new-leader-proves-old-finality.md) | A new leader whose node was cut off let a node go live with old finality | fixed |
| [B1826](B1826-mixed-group-at-a-rotation.md) | A half-upgraded group confirmed blocks of a key that only a minority listed | fixed |
| [B1827](B1827-final-branch-below-the-journal.md) | A group stopped for good when finality chose a branch from before its journal | fixed |
| [B1850](B1850-state-emptied-for-unread-blocks.md) | A state was emptied for a replay of blocks that were damaged or gone | fixed |
| [B1851](B1851-state-emptied-for-missing-headers.md) | A node without a checkpoint emptied its state because some headers were missing | fixed |
| [B1852](B1852-stranded-state-emptied.md) | A damaged state was emptied for want of blocks, where a sound one was kept | fixed |
| [B1853](B1853-offline-repair-gives-up-too-early.md) | `db check --repair` gave up sound parts that the node would have kept | fixed |
| [B1854](B1854-refusals-name-the-file.md) | A refusal for damage told any caller the file's path | fixed |
| [B1855](B1855-deleted-draft-leaves-key-readable.md) | If the draft of `node.key` was deleted, the key could be saved readable by everyone | fixed |
| [B1856](B1856-losing-branch-without-history.md) | A state that has lost its history can be emptied if its last blocks lose | fixed |
| [B1880](B1880-full-block-outlasts-its-chunks.md) | One full block behind a thin publisher held every node back for nearly a minute | partly open |
| [B1900](B1900-geth-revives-a-cancelled-payment.md) | After a deep reorg geth revived a cancelled payment, and `tessel-engine` sent it | fixed |
| [B1901](B1901-removed-backlog-starves-resends.md) | A backlog of removed transactions held up wallets' resends for 30 s | fixed |
| [B1902](B1902-finality-deletes-the-removed-branch.md) | geth deleted a removed branch before `tessel-engine` had read it | fixed |
| [B1903](B1903-crashed-geths-removed-blocks.md) | Removed blocks above the head of a crashed geth were not read | fixed |
| [B1904](B1904-websockets-hang-while-geth-does.md) | While geth hung, WebSockets hung too | fixed |
| [B1905](B1905-restart-just-after-a-deep-reorg.md) | A restart of `tessel-engine` just after a deep reorg forgot the removed payments | fixed |
| [B1920](B1920-huge-memory-budget.md) | A huge `--memory` crashed the node | fixed |
| [B1921](B1921-tools-misread-three-mistakes.md) | The tools did not explain three mistakes | fixed |
| [B1922](B1922-interrupt-does-not-stop-a-migration.md) | Ctrl-C did not stop the migration in `db check --repair` | fixed |
| [B1950](B1950-restore-waits-for-an-unwound-branch.md) | A released or restored group waited for a branch that it had unwound | fixed |
| [B1951](B1951-status-names-one-of-two-branches.md) | A restored group's status named only one of two lost branches | fixed |
| [B1952](B1952-mixed-nodes-wait-beside-sentries.md) | Amid an upgrade of its nodes, a restarted group stopped though it heard two sentries | fixed |
| [B1960](B1960-slow-engine-is-cut-for-ever.md) | A slow engine was cut short at every try, and the group had no standby | fixed |
| [B1961](B1961-restart-inside-a-cut.md) | A signer's node that restarted inside a cut approved a certificate for a dead branch | fixed |
| [B1962](B1962-published-certificate-is-destroyed.md) | A watcher destroyed a certificate that the network had | fixed |
| [B1963](B1963-sparse-blocks-cover-no-nonce.md) | With blocks over 9 s apart, a leader whose node lagged in finality covered no nonce | fixed |
| [B1970](B1970-cancelled-for-good.md) | A transaction stayed cancelled though a later branch had executed it | fixed |
| [B1971](B1971-queued-cancellation-skips-a-hung-client.md) | An accepted cancellation never reached a paused geth | fixed |
| [B1972](B1972-slow-refill.md) | After a deep reorg, payments took 12 s to return to geth's pool | fixed |
| [B1980](B1980-replaced-head-waits-for-finality.md) | A node without a checkpoint that loses its blocks and its state's history waits for finality, if a reorg has replaced its head | fixed |
| [B1981](B1981-older-state-waits-for-pruned-blocks.md) | A pruned node without a checkpoint that is given an older, damaged state waits for blocks that its peers may have pruned | a limit |
| [B2000](B2000-ports-picked-and-lost.md) | A port that was picked and let go was taken by another process | fixed |
| [B2001](B2001-strangers-test-on-a-starved-machine.md) | A test of a crowded port failed on a starved machine | fixed |
| [B2020](B2020-skip-ends-a-hold.md) | A node that skips ahead refuses the block that it was holding for a copy of its state | a limit |
| [B2021](B2021-wait-before-a-skip.md) | A node whose next block every peer had pruned waited for up to 64 minutes before it fetched a state | fixed |
| [B2040](B2040-scenarios-assume-a-directory.md) | Two scenarios of the outside check died if a node was slow to make its directory | fixed |
| [B2041](B2041-group-check-waits-for-the-wrong-block.md) | The outside check of a group could wait for the wrong block, or miss its own doctored record | fixed |
| [B2042](B2042-outside-check-races-with-itself.md) | A stall of one of its own threads made the outside check blame a sound node | fixed |
| [B2060](B2060-judge-forbids-a-lapse.md) | The storm's judge forbade a refusal to lapse on a partly held branch | fixed |
| [B2061](B2061-remembered-branch-outlasts-its-certificate.md) | A restored group went on waiting for a silent node's branch that no longer mattered | fixed |
| [B2062](B2062-test-of-turns-on-a-busy-machine.md) | A test of turns at memory failed for a turn at the processor | fixed |
| [B2080](B2080-doctored-lapse-still-refuses.md) | A doctored record of `lapsed.py` could be a lawful one | fixed |
| [B2081](B2081-judge-forbids-an-imported-base.md) | The storm's judge forbade base 0 on a disk that an import began | fixed |
| [B2082](B2082-judge-misses-a-short-refusal.md) | The storm's judge took two live statuses for a live node between them | fixed |
| [B2083](B2083-selftest-doctors-an-excused-place.md) | The judge's self-test could doctor an event that a rule rightly excuses | fixed |
| [B2084](B2084-judge-forbids-a-failing-disk-to-show.md) | The storm's judge blamed a node that saw its disk lose power | fixed |
| [B2100](B2100-engine-ahead-stops-a-restored-group.md) | A certificate for a lighter branch stopped a group whose engines had followed the heavier | partly open |
| [B2120](B2120-a-nonce-query-undoes-a-cancellation.md) | A query for a pending nonce between two quick reorgs had a cancelled payment made | fixed |
| [B2121](B2121-cancellation-between-two-rounds.md) | A cancellation whose block comes and goes between two rounds is missed | fixed |
| [B2122](B2122-overruled-version-is-not-barred.md) | A version of a payment that a later branch had overruled came back from geth's pool | fixed |
| [B2123](B2123-barred-version-is-counted.md) | A cancelled payment in geth's pool was counted, behind a cancellation that nobody accepted | fixed |
| [B2140](B2140-first-old-blocks-pass-for-new.md) | For 10 s, a signer's node that had restarted inside a cut still approved a dead branch | fixed |
| [B3000](B3000-engine-is-restored-with-a-rivals-state.md) | An engine was restored to one block with a rival's state | fixed |
| [B3020](B3020-put-waits-for-a-frozen-leader.md) | A devnet's put waited a minute for a leader that had frozen | fixed |
| [B3040](B3040-viem-takes-its-nonce-from-the-pool.md) | viem took its nonce from the follower's geth, past the proxy's count | fixed |
| [B3041](B3041-the-example-empties-its-pool.md) | The Ethereum example emptied its pool whenever its engine went back | fixed |
| [B3060](B3060-absent-flag-deletes-an-archive.md) | One start without `--history all` deleted an archive's blocks | fixed |
| [B3061](B3061-genesis-read-as-another-chain.md) | A hand-edited genesis file could start another chain | fixed |
| [B3062](B3062-resigned-final-header.md) | A final header that a stolen key signed again cost a node its directory | fixed |
| [B3063](B3063-unsaved-small-blocks.md) | With small blocks, a slow disk leaves more than one from each peer unsaved | fixed |
| [B3064](B3064-retention-after-losses.md) | A start without the settings could still delete more than before | fixed |
| [B3065](B3065-ended-hold-blames-finality.md) | A scan that a full disk had ended blamed finality | fixed |
| [B3080](B3080-hung-disk-lets-the-refusal-lapse.md) | With a hung disk a node turned ready again, and answered from 550 blocks back | fixed |
| [B3081](B3081-doctor-finds-nothing-on-an-unready-node.md) | `doctor` said that nothing was wrong with a node that was not ready | fixed |
| [B3082](B3082-hung-loop-stays-ready.md) | A node whose event loop hung went on saying that it was ready | fixed |
| [B3083](B3083-missed-rotation-reports-health.md) | A node that missed a rotation followed the old key's holder, and reported health | fixed |
| [B3084](B3084-wrong-clock-makes-a-fleet-stale.md) | One wrong clock at the signer made every node stale, and `doctor` blamed the wrong thing | fixed |
| [B3085](B3085-three-folded-branches-pass-their-bound.md) | Three branches of a folded chain pass the bound on headers in memory | fixed |
| [B3120](B3120-bad-sector-takes-a-node-off-the-tip.md) | One bad sector takes a running node off the tip | fixed |
| [B3160](B3160-follower-sleeps-through-the-end.md) | The storm blamed a node for a follower's own sleep | fixed |
| [B3200](B3200-only-witness-stops.md) | A restored group forgot a confirmed block when the only node that had it stopped | fixed |
| [B3201](B3201-overrule-ends-the-doubt.md) | One `overrule` ended every check of a restored group | fixed |
| [B3202](B3202-second-overrule-lowers-the-weight.md) | A second `overrule` undid the first | fixed |
| [B3203](B3203-lost-file-of-decisions.md) | A signer that had lost one file could unwind a settled block | fixed |
| [B3220](B3220-void-copy-stops-a-group.md) | A group that had carried on from a re-signed header never signed again | fixed |
| [B3221](B3221-mistaken-keys-go-unnamed.md) | `doctor` did not name a genesis file with a rotation that the chain never made | fixed |
| [B3222](B3222-blocks-relayed-to-muted-peers.md) | A node relayed every block to the peers that it had muted | fixed |
| [B3223](B3223-stranger-raises-old-genesis.md) | One caller could make `old-genesis` a problem | fixed |
| [B3224](B3224-stopped-chain-asks-for-proofs.md) | When the chain stopped, every node asked for a proof of freshness | fixed |
| [B3225](B3225-signer-clock-blamed-without-a-state.md) | A node that was replacing its state blamed the signer's clock | fixed |
| [B3240](B3240-lost-key-holds-up-all-queries.md) | Callers of one lost key held up the queries for all others | fixed |
| [B3241](B3241-scans-keep-a-replaced-state.md) | Scans kept a replaced state on disk for ever, or were ended by its swap | fixed |
| [B3242](B3242-replay-refuses-below-the-kept-height.md) | A replay refused queries until the chain was as high as the state that it replaced | fixed |
| [B3243](B3243-failed-replay-deletes-an-unread-state.md) | A replay that failed took the place of a state whose read errors might pass | fixed |
| [B3244](B3244-replacement-outgrows-its-room.md) | A node stopped, where it should have waited, if a new state outgrew the room that it had found | fixed |
| [B3245](B3245-cut-copy-of-the-manifest.md) | A cut into the last copy of the manifest in the pages is not reported | open |
| [B3280](B3280-payments-behind-removed-ones-are-dropped.md) | After a reorg a busy sender's new payments got hashes, and were dropped | fixed |
| [B3281](B3281-a-saved-pool-beats-a-later-cancellation.md) | A payment that an unwind had saved from the pool beat its later cancellation | fixed |
| [B3282](B3282-going-back-drops-waiting-transactions.md) | Accepted transactions that waited in the pool were lost when the engine went back | fixed |
| [B3283](B3283-a-timeout-drops-a-removed-transaction.md) | A client that timed out had a removed transaction dropped | fixed |
| [B3284](B3284-refused-unwinds-reorder-blocks.md) | After unwinds that were refused, a later reorg dropped removed transactions | fixed |
| [B3300](B3300-engine-without-block-zero.md) | An engine that gave the zero `Ref` for block 0 never built | fixed |
| [B3301](B3301-certify-loses-its-cause.md) | `Certify` no longer told a program that its key was wrong | fixed |
| [B3302](B3302-advice-that-halts-every-node.md) | A watcher's error advised a step that would halt every node | fixed |
| [B3350](B3350-two-overruled-headers-stop-a-group.md) | A restored group named two headers in turn, however often they were overruled | fixed |
| [B3351](B3351-refused-unwinds-in-pieces.md) | Refused unwinds that shared no block still had removed transactions dropped | fixed |
| [B3400](B3400-swapped-with-garbage.md) | A file that was swapped with garbage of its length was deleted | fixed |
| [B3420](B3420-growth-into-the-margin.md) | The default budget grew into a small container's margin | fixed |
| [B3500](B3500-overruled-disowned-block-ends-the-doubt.md) | Giving up a disowned block ended a restored group's checks | fixed |
| [B3501](B3501-only-copy-is-lost.md) | A restored group stopped for good once the only node with its last blocks was lost | fixed |
| [B3520](B3520-excused-peer-rested-for-a-minute.md) | A peer whose bad signature was excused was not asked for a minute | fixed |
| [B3521](B3521-lost-state-reported-after-a-record.md) | A sound state was reported as missing after a rules record | fixed |
| [B3522](B3522-cached-void-signature.md) | The RPC could serve a void signature from its cache | fixed |
| [B3523](B3523-new-keys-halt-forgotten.md) | A halt under a new finality key was forgotten when the blocks were lost | fixed |
| [B3524](B3524-saved-heights-fell-after-a-record.md) | The saved heights fell for an instant after a rules record | fixed |
| [B3560](B3560-useless-parts-put-off-the-salvage.md) | Useless parts kept a damaged node from its salvage, and from the tip | fixed |
| [B3600](B3600-a-rules-record-forgot-the-forks.md) | A rules record made a node forget what its subscribers had yet to undo | fixed |
| [B3601](B3601-undos-that-did-not-keep-their-fork.md) | A subscriber could lose its fork while it was reading undos | fixed |
| [B3602](B3602-a-follower-gave-up-on-a-balancer.md) | A follower gave up on a balancer after a few unlucky picks | fixed |
| [B3603](B3603-cold-queries-took-the-disk-from-blocks.md) | One address's cold queries took the disk from blocks and from other callers | fixed |
| [B3604](B3604-narrow-undos-became-quadratic-after-a-repair.md) | After a repair of the state, a narrow filter's undos read the whole branch each | fixed |
| [B3620](B3620-skip-on-the-peers-word.md) | A node skipped after 10 s, and left roots unchecked, if all its peers claimed to have pruned its next block | fixed |
| [B3621](B3621-archive-from-a-slow-state-file.md) | An archive that loaded its state file from a URL or a pipe could begin at the tip, and lack the blocks before it | fixed |
| [B3622](B3622-skip-for-a-slower-state.md) | A node gave up a large backlog that was coming fast, for a state that hardly came at all | fixed |
| [B3623](B3623-extra-blocks-deleted-in-vain.md) | Thirty seconds without a block deleted all extra blocks, though that made no room for a skip | fixed |
| [B3624](B3624-missed-blocks-take-the-room.md) | The blocks that raced a download could take its room, so that neither could be finished | fixed |
| [B3625](B3625-slow-index-holds-the-start.md) | A `--snapshot` server that was slow with the file's index held up the start | fixed |
| [B3640](B3640-memory-never-given-back.md) | A node kept its memory when its budget fell, and was killed | fixed |
| [B3641](B3641-advice-under-gomemlimit.md) | A node that `GOMEMLIMIT` kept short asked for a larger machine | fixed |
| [B3660](B3660-outnumbered-record-kept-the-better-out.md) | An outnumbered rules record could keep every later one out | fixed |
| [B3661](B3661-wrong-certificate-outlived-in-a-peers-claim.md) | A node that had left a wrong certificate could withhold all later ones | fixed |
| [B3662](B3662-retired-certificate-beside-the-new-record.md) | A node showed a retired certificate beside the new record | fixed |
| [B3663](B3663-unsigned-copy-called-signed.md) | `tessel rules show` called an unsigned copy of a record signed | fixed |
| [B3664](B3664-second-client-followed-revoked-keys.md) | The JavaScript peer went on believing revoked keys | fixed |
| [B3680](B3680-busy-shard-lengthens-the-page-log.md) | Busy keys in one shard made the page log longer than its bound | fixed |
| [B3681](B3681-small-deltas-pile-up.md) | On a quiet chain small deltas piled up, and opening read each | fixed |
| [B3682](B3682-bad-sector-read-at-every-level.md) | A long read of pages that met a bad sector was tried again at every level | fixed |
| [B3700](B3700-former-leader-never-resigns.md) | A former leader's node stayed the publisher, and sent 16 blocks again at its next election | fixed |
| [B3701](B3701-upgrade-order-strands-old-nodes.md) | Upgrading a group first, as the docs said, put nodes of 28fb20fa seconds behind | fixed |
| [B3702](B3702-header-out-of-turn-loses-segments.md) | One header out of turn made a leader submit all later blocks twice | fixed |
| [B3703](B3703-uncoded-block-has-no-salt.md) | A child's segments could confirm a guess at an uncoded block that never commits | fixed |
| [B3704](B3704-restarted-successor-sends-all-again.md) | A successor that had just restarted sent again every recent block that it had fetched | fixed |
| [B3720](B3720-record-voids-its-own-certificate.md) | A forced record could void the block that its own certificate made final | fixed |
| [B3721](B3721-record-voids-a-certified-block.md) | A forced record could void a final block, if the leader's node was behind | fixed |
| [B3722](B3722-late-record-voids-confirmed-blocks.md) | A late record could void confirmed blocks without force | fixed |
| [B3723](B3723-choice-of-leader-is-lost.md) | An operator's choice of a leader was lost with the member that had handed over | fixed |
| [B3724](B3724-lead-goes-to-unfit-near-members.md) | The lead went too often to a member that only seemed to be the best | fixed |
| [B3725](B3725-released-group-waits-for-a-format.md) | A group that was released on empty disks signed nothing, if its chain had a rules record | fixed |
| [B3726](B3726-release-misses-a-member.md) | A release could report success without having reached a majority | fixed |
| [B3740](B3740-blocks-waited-for-paced-checkpoints.md) | On a slow disk, blocks waited for checkpoints that had given way to them | fixed |
| [B3741](B3741-sweep-lost-with-invalid-blocks.md) | The sweep's work was lost with every streamed block that had a wrong root | fixed |
| [B3760](B3760-region-taken-for-a-site.md) | A region that once saw a queue stalled when the sequencer moved | fixed |
| [B3770](B3770-whole-tree-saved-after-a-fall.md) | Each fall of the budget made the next checkpoint write the whole tree | fixed |
| [B3771](B3771-download-dropped-for-a-late-block.md) | A new node without room for two states drops its download if a block is 30 s late | fixed |
| [B3790](B3790-retired-certificate-halts-without-the-record.md) | A retired key's certificate could halt a node that had lost its rules record | fixed |
| [B3810](B3810-starved-sweep.md) | A node that was short of CPU let its sweep fall behind, and then waited for it | fixed |
| [B3850](B3850-slow-head-holds-the-start.md) | A `--snapshot` server that dripped the file's first bytes held up the start without end | fixed |
| [B3851](B3851-skip-resumes-a-passed-download.md) | A skip could resume a download that the state had already passed | fixed |
| [B3852](B3852-saved-headers-fall-for-an-instant.md) | The status showed no saved header for an instant, as recovery took up a download | fixed |
| [B3870](B3870-commits-queued-at-a-busy-leader.md) | A leader whose uplink and processors were both busy took 800 ms for each commit, and kept the lead | fixed |
| [B3871](B3871-stuck-leader-never-stopped.md) | A member whose handover was stuck did not stop if it lost the lead, and could be elected again | fixed |
| [B3872](B3872-fsyncs-in-a-row.md) | On a loaded disk a group stood still for over 3 s, since a commit waited for up to nine fsyncs in a row | fixed |
| [B3910](B3910-pool-unsaved-after-refused-unwind.md) | A signer could lose waiting transactions when finality removed blocks that a refused unwind had saved | fixed |
| [B3911](B3911-geths-restarted-in-turn.md) | Restarting every signer's geth in turn lost the transactions that waited | fixed |
| [B3912](B3912-overtaken-by-over-64.md) | Transactions that overtook an earlier one of their sender got hashes, and all but 64 were dropped | fixed |
| [B3930](B3930-reorg-below-a-synced-state.md) | A geth that has synced from its peers cannot follow a reorg below the state that it fetched | open |
| [B3950](B3950-refused-packet-ends-a-connection.md) | One packet that the machine refuses ends a QUIC connection | fixed |
| [B3951](B3951-datagrams-from-the-wrong-address.md) | Datagrams leave from another address than was dialled | fixed |
| [B3952](B3952-policed-udp.md) | A node whose UDP is policed falls behind for good, though TCP is free | fixed |
| [B3970](B3970-torn-block-behind-its-child.md) | A half-sent streamed block was not sent again if a part of its child had come | fixed |
| [B3971](B3971-streamed-block-waits-for-two-leaders.md) | A streamed block can wait over 2.5 s when two leaders are lost | open |
| [B3990](B3990-repair-waits-without-advice.md) | A repair that waited for pruned blocks did not name the checkpoint that would end the wait | fixed |
| [B3991](B3991-early-download-saved-by-count.md) | A power cut could lose all of a download that had begun during the wait for a block | fixed |
| [B4010](B4010-signers-built-on-a-thiefs-block.md) | Running signers built on a thief's block, which the watcher would then have certified | fixed |
| [B4011](B4011-revocation-waited-for-a-settle.md) | The runbook for a stolen key waited for a command that could never succeed | fixed |
| [B4012](B4012-failover-waited-for-a-rotation.md) | A failover just after a rules record stopped the chain for over 2 s | fixed |
| [B4030](B4030-pause-blamed-on-the-sequencer.md) | A node that was paused blames the sequencer or its link | fixed |
| [B4031](B4031-outage-blamed-on-the-disk.md) | After an outage of the network, `doctor` blames the disk | fixed |
| [B4032](B4032-upload-limit-starves-in-silence.md) | An upload limit starves the nodes that depend on it, and `doctor` finds nothing | fixed |
| [B4033](B4033-only-peer-declines-pulls.md) | After a move between transports, a node with one peer gets blocks 4 to 5 s late | fixed |
| [B4034](B4034-crawl-ignores-a-bad-bootstrap.md) | `tessel crawl` ignores a bootstrap without an id | fixed |
| [B4035](B4035-trial-spent-on-the-release.md) | A trial of TCP is spent on peers that cannot move | fixed |
| [B4036](B4036-newcomers-starve-behind-a-cap.md) | Newcomers behind one capped supplier hardly advanced | fixed |
| [B4050](B4050-blocks-and-the-sweep-took-turns.md) | On withheld cores, blocks and the sweep took turns | fixed |
| [B4070](B4070-a-site-fetches-every-block-many-times.md) | A site that started into large blocks fetched each many times over, and never went live | fixed |
| [B4071](B4071-too-few-streams-for-a-heavy-chain.md) | A node without UDP had too few paths for a heavy chain, and looked for no more | fixed |
| [B4072](B4072-small-blocks-had-no-spare.md) | Each lost packet of a small block held up all the nodes below it | fixed |
| [B4073](B4073-one-high-estimate-kept-a-thin-node-in-the-relay.md) | One estimate that was too high kept a thin node in the relay for a minute | fixed |
| [B4074](B4074-a-thin-link-wins-a-trial-of-tcp.md) | A thin link that had been idle passes for one that polices UDP | open |
| [B4090](B4090-restart-ignores-the-state-file.md) | A stranded download was never begun again while `--snapshot` was given | fixed |
| [B4091](B4091-early-download-without-rest.md) | Peers that sent each block at the last moment had a node fetch states without rest | fixed |
| [B4092](B4092-restart-idles-and-fetches-again.md) | A node that was restarted amid a skip idled for 30 s, and fetched saved parts again | fixed |
| [B4110](B4110-snap-sync-of-a-short-chain.md) | `--client-sync` on a chain of 64 blocks or fewer left geth stuck | fixed |
| [B4111](B4111-a-leaders-source-that-stops.md) | A group with `--from` signed nothing while its leader's source had stopped following | fixed |
| [B4112](B4112-a-trailing-watcher-stops.md) | `finalize --trail` stopped for good because its client had yet to see a reorg | fixed |
| [B4113](B4113-the-inbox-takes-a-signers-memory.md) | Unfinished requests to a signer's inbox took 2 MB of its memory each | fixed |
| [B4114](B4114-the-guide-starts-nodes-with-no-address.md) | The guide to an Ethereum chain started three nodes with no bootstrap address | fixed |
| [B4140](B4140-save-blames-the-directory.md) | A save after an early kill blamed the directory | fixed |
| [B4141](B4141-heap-stays-swollen-after-a-reorg.md) | The state's heap stayed over its share long after a deep reorg | fixed |
| [B4160](B4160-silence-taken-for-a-restart.md) | After a cut of a few seconds, running signers carried on from a thief's blocks | fixed |
| [B4161](B4161-lone-signer-reopened-onto-a-thief.md) | A lone `tessel-signer` carried on from a thief's blocks by itself, and its watcher made them final | fixed |
| [B4162](B4162-revocation-needed-a-program.md) | The runbook for a stolen key could not be followed with the shipped programs | fixed |
| [B4163](B4163-killed-check-left-a-disk-frozen.md) | A check that was killed could leave its disk frozen for good | fixed |
| [B4180](B4180-pipe-called-damaged.md) | A node that began a download again from a pipe stopped, and called the file damaged | fixed |
| [B4200](B4200-restart-beside-a-thief.md) | Signers that restarted beside a thief settled the thief's blocks in place of their own | fixed |
| [B4201](B4201-thiefs-child-of-a-moved-tip.md) | A running group settled a thief's blocks that had come just after a move | fixed |
| [B4220](B4220-signers-state-had-fixed-memory.md) | A signer's state had 192 MiB of memory on any machine | fixed |
| [B4240](B4240-certificate-never-comes-from-a-crowded-peer.md) | A new node beside a crowded peer waited minutes for the certificate that its proof named | fixed |
| [B4241](B4241-new-peers-take-all-polls.md) | Peers that kept dialling anew took all of a node's polls | fixed |
| [B4242](B4242-a-new-row-broke-the-second-client.md) | Two new rows in the specification failed the second client's test | fixed |
| [B4280](B4280-runs-outlast-thin-uplinks.md) | Where all uplinks are thin, each run of large blocks leaves the whole network behind | open |
| [B4281](B4281-site-of-ten-falls-behind.md) | Ten nodes that share room for five copies of large blocks fall minutes behind | open |
| [B4320](B4320-kill-during-an-early-download.md) | A kill during an early download cost a node its head | fixed |
| [B4340](B4340-tests-need-a-shell-and-git.md) | `go test ./...` failed on a machine that has only Go | fixed |
| [B4380](B4380-probes-waited-for-the-list-of-headers.md) | On links shaped from outside, the lab counted its own polling as a node's lag | fixed |
| [B4381](B4381-test-stopped-geth-amid-a-fork-choice.md) | A test stopped geth amid a fork choice, and then expected reads | fixed |
| [B4400](B4400-thief-revived-unwound-blocks.md) | A thief brought back blocks that an Unwind had left, and restarted signers settled them | fixed |
| [B4401](B4401-revocation-needed-a-hidden-hash.md) | A revocation needed a hash that no command gave | fixed |
| [B4440](B4440-devnets-of-one-millisecond.md) | Tests that started two devnets in one millisecond failed | fixed |
| [B4441](B4441-revocation-without-a-certificate.md) | A revocation without a certificate keeps the branch that the thief chose | fixed |
| [B5000](B5000-signers-left-their-blocks.md) | Signers left their confirmed blocks for another signer's branch, or built on it | fixed |
| [B5001](B5001-restart-took-back-an-unwind.md) | A lone signer's restart took back an `Unwind` that had succeeded | fixed |
| [B5002](B5002-lone-signer-took-no-command.md) | A lone signer took no command when it most needed one, or exited at a proxy's 503 | fixed |
| [B5003](B5003-watcher-with-a-wrong-key.md) | A watcher with the wrong key settled blocks that it could not certify | fixed |
| [B5004](B5004-lost-block-could-not-be-overruled.md) | A block that the signers had carried on from, and every node had lost, could not be overruled | fixed |
| [B5005](B5005-overrule-on-one-nodes-word.md) | `overrule` gave up valid blocks on the word of one node, and was advised for the group's own block | fixed |
| [B5006](B5006-watcher-with-an-old-dir.md) | A watcher with an old `Dir` stopped at a node that had begun from a later checkpoint | fixed |
| [B5007](B5007-records-certificate-was-ignored.md) | Signers stayed stopped after a revocation whose certificate was of the unchanged finality key | fixed |
| [B5008](B5008-no-journal-settled-anything.md) | A signer with `NoJournal` settled whatever blocks its node had at its start | fixed |
| [B5009](B5009-new-signer-asked-for-a-retired-key.md) | A new signer asked for a retired key, and printed keys as raw bytes | fixed |
| [B5010](B5010-new-rules-keys-failed-the-status.md) | A group's status failed as soon as one member had the file with new rules keys | fixed |
| [B5100](B5100-a-block-waited-for-the-pools.md) | One odd transaction, or a large pool, stopped the chain at a change of leader | fixed |
| [B5101](B5101-copies-were-counted-that-nobody-held.md) | Transactions with hashes were lost, since members that lacked them were counted | fixed |
| [B5102](B5102-dropped-transactions-came-back.md) | Dropped payments were made later, and removed ones were forgotten unoffered | fixed |
| [B5103](B5103-work-after-an-unwind-began-again.md) | After an unwind the chain stalled for a minute, or for good | fixed |
| [B5104](B5104-cheap-transactions-shut-out-those-that-pay.md) | Cheap or large transactions shut out those that paid, and geth's settings decided which got a block | fixed |
| [B5105](B5105-a-slow-subscriber-held-up-geth.md) | One slow subscriber kept geth behind, and a refused poll emptied a filter | fixed |
| [B5106](B5106-getlogs-left-out-a-block.md) | `eth_getLogs` now and then left out a final block's logs | fixed |
| [B5107](B5107-ready-while-reads-failed.md) | Programs said that they were ready while a client that they needed was wrong or down | fixed |
| [B5108](B5108-a-clean-stop-cut-waiting-calls.md) | A clean stop of `tessel-engine` cut the calls that awaited receipts | fixed |
| [B5109](B5109-slow-callers-held-the-inbox.md) | Sixteen slow callers held up all large transactions, and an inbox took any number of connections | fixed |
| [B5110](B5110-errors-and-bodies-were-misread.md) | A rate limit made signers unwind too far, and the watcher passed bodies that geth refuses | fixed |
| [B5111](B5111-a-power-cut-mixed-two-branches-in-geth.md) | A power cut soon after an unwind broke every geth | fixed |
| [B5112](B5112-geth-offers-what-was-given-up.md) | Without `--txpool.nolocals`, geth brought back a waiting transaction that the signers had given up | fixed |
| [B5200](B5200-overloaded-publisher-delivers-nothing.md) | A publisher that was too thin for its chunks delivered no block at all | fixed |
| [B5201](B5201-upkeep-fills-a-very-thin-publisher.md) | Upkeep fills the uplink of a very thin publisher of many blocks | open |
| [B5202](B5202-slow-return-after-an-overload.md) | Nodes are slow to return to the tip after their publisher was overloaded | open |
| [B5203](B5203-brief-congestion-costs-ten-minutes.md) | Six seconds of congestion at a site left the nodes that it supplies behind for ten minutes | fixed |
| [B5204](B5204-peers-take-the-uplink-from-new-blocks.md) | Plain clients and provoked replies took the uplink from new blocks | fixed |
| [B5205](B5205-quiet-subscriber-passes-the-memory-bound.md) | A subscriber that does not read took a node past its memory bound | partly open |
| [B5206](B5206-small-answers-keep-the-window-shut.md) | The fetcher did not count an answer that came whole, so small blocks kept its window shut | fixed |
| [B5207](B5207-policed-udp-at-the-publisher.md) | If UDP from the sequencer's node was policed, nobody tried TCP, and every node stopped | partly open |
| [B5208](B5208-congested-region-stops-the-publishers-neighbours.md) | A congested far region held up the nodes beside the sequencer | fixed |
| [B5209](B5209-thin-uplinks-hold-back-an-overloaded-network.md) | During an overload, peers with thin uplinks held back the whole network | fixed |
| [B5210](B5210-only-peer-is-the-publisher.md) | A node whose only peer was the publisher kept falling behind | fixed |
| [B5300](B5300-a-running-node-followed-a-retired-key.md) | A running node that had `finalHeight` still followed the retired key | fixed |
| [B5301](B5301-answers-from-a-revoked-key.md) | After a revocation a node still gave the thief's values and headers | fixed |
| [B5302](B5302-an-older-file-undid-a-revocation.md) | An older genesis file undid a revocation, once the rules keys had been replaced | fixed |
| [B5303](B5303-a-record-amid-a-skip-dropped-the-head.md) | A record amid a skip took the head, the finalized block and the base back to 0 | fixed |
| [B5304](B5304-a-record-stopped-a-piped-snapshot.md) | A rules record stopped an archive that loaded its state from a pipe | fixed |
| [B5305](B5305-one-mistaken-record-stopped-every-node.md) | One mistaken record, without force, halted or silenced every node | fixed |
| [B5306](B5306-keys-of-small-order.md) | Anybody could sign for a key of small order, such as 32 zeros | fixed |
| [B5307](B5307-a-new-finality-key-threw-away-a-download.md) | A routine change of the finality key threw away a saved download and headers | fixed |
| [B5308](B5308-exports-of-a-former-finality-key.md) | A change of the finality key made every earlier export unusable | fixed |
| [B5309](B5309-rules-url-outside-allow-net.md) | `--rules URL` connected outside `--allow-net` | fixed |
| [B5310](B5310-old-genesis-after-a-planned-rotation.md) | After a planned rotation, nodes with the right file reported `old-genesis` | fixed |
| [B5311](B5311-a-damaged-state-awaited-a-void-head.md) | A state without its undo history waited for a void head to become final | fixed |
| [B5312](B5312-liars-that-name-a-record.md) | A peer that names a rules record and never sends it is never muted | open |
| [B5313](B5313-time-asleep-did-not-count.md) | A machine that had been suspended answered as fresh after it woke | fixed |
| [B5314](B5314-max-final-age-began-anew.md) | Under a clock that was behind, each restart began `maxFinalAge` anew | fixed |
| [B5315](B5315-block-zero-as-latest.md) | A node that had lost its final header gave block 0 as `latest` and `finalized` | fixed |
| [B5316](B5316-a-late-block-passed-for-new.md) | With the signer's clock ahead of a node's, a block that came late passed for new | fixed |
| [B5317](B5317-a-wrong-date-made-finality-old.md) | One clock that is a day wrong makes nodes stale by `maxFinalAge` | open |
| [B5400](B5400-ceiling-below-the-head.md) | A restart took back the head after a certificate had overtaken a reorg | fixed |
| [B5401](B5401-start-waits-for-a-quiet-moment.md) | A start never ended while certificates came as fast as commits | fixed |
| [B5402](B5402-log-that-is-put-back.md) | A log of blocks that was put back was deleted, or never read | fixed |
| [B5403](B5403-reset-passes-a-running-node.md) | `db reset` deleted the state of a running node whose `LOCK` was gone | fixed |
| [B5404](B5404-new-state-deletes-other-files.md) | A new state deleted an operator's files in `state/` | fixed |
| [B5405](B5405-import-turns-state-history-on.md) | An import turned `--state-history` on for good | fixed |
| [B5406](B5406-config-ignores-rules.md) | `tessel config` did not read `--rules` | fixed |
| [B5407](B5407-damaged-rules-copy-unreported.md) | A damaged copy of the rules record went unreported | fixed |
| [B5408](B5408-full-volume-cannot-be-pruned.md) | A node that had filled its volume could not prune its way out | fixed |
| [B5409](B5409-patch-amid-a-reorg-passes-the-bound.md) | A patch amid a reorg took a node past its memory bound | fixed |
| [B5410](B5410-reorgs-pile-up-in-the-feed.md) | Deep reorgs piled up in the feed, with no subscriber | fixed |
| [B5411](B5411-pruning-amid-a-salvage.md) | Pruning amid a salvage deleted blocks that a restart needs | fixed |
| [B5412](B5412-memory-is-given-back-late.md) | A node gives memory back late when its default budget falls | partly open |
| [B5413](B5413-import-ignores-memory.md) | `tessel db import` ignored `--memory` and a container's limit | fixed |
| [B5414](B5414-export-below-a-skip.md) | An export left out the blocks below a skip, and did not say so | fixed |
| [B5416](B5416-extra-blocks-keep-a-download-waiting.md) | Extra blocks do not give way to a download that has run out of room | open |
| [B5417](B5417-sample-repeats-saved-parts.md) | After a restart amid a skip, a sample asked for saved parts again | fixed |
| [B5418](B5418-garbled-sectors-spoil-both-records.md) | One power cut can spoil both copies of the head record | open |
| [B5419](B5419-pruned-log-is-deleted-again.md) | A pruned log that is put back is deleted again | partly open |
| [B5420](B5420-replayed-log-is-not-read-again.md) | A sound copy of the newest log was ignored if the start after a kill met a bad sector in it | fixed |
| [B5421](B5421-restarts-eat-the-reserve.md) | Restarts on a full volume used up the reserve for pruning | fixed |
| [B5500](B5500-leader-without-progress.md) | A leader that could not commit kept the lead | fixed |
| [B5501](B5501-member-behind.md) | A member that was behind never caught up, and filled its own disk or the leader's | fixed |
| [B5502](B5502-old-decisions.md) | A backup that was copied over one member let an Unwind pass the settled block | fixed |
| [B5503](B5503-lost-journal-file.md) | One lost file of one member's journal stopped finality, and was blamed on a thief | fixed |
| [B5504](B5504-failing-leaders-look-healthy.md) | A group whose leaders kept failing looked healthy, and a member with a hung key was offered the lead again | fixed |
| [B5505](B5505-record-revives-a-key.md) | A true rules record made the verifiers believe a key that their genesis file had retired | fixed |
| [B5506](B5506-forwarding-under-faults.md) | A node forwarded to a hung or replaced signer for good, and misreported two outcomes | fixed |
| [B5507](B5507-calls-misled-at-a-nodes-start-and-stop.md) | A stopping node called a public block rejected, and a starting one raised no alert | fixed |
| [B5508](B5508-scans-and-followers-give-up.md) | A scan and a `Follower` gave up too soon, and a scan's page too late | fixed |
| [B5509](B5509-haproxy-fails-large-calls.md) | Behind the shipped HAProxy file, a call of over 128 KiB failed whenever a node restarted | fixed |
| [B5510](B5510-stop-cuts-large-replies.md) | A restart cuts a large reply to a slow client | open |
| [B5511](B5511-pause-amid-an-undo.md) | A refusal of 15 s amid an undo ends the subscription | open |
| [B5512](B5512-greedy-address-starves-a-subscriber.md) | One address that reads old blocks keeps another's subscriber behind | open |
| [B5513](B5513-follower-goes-back-to-a-stale-node.md) | A `Follower` left the true chain for a stale node's dead branch | fixed |
| [B5514](B5514-retired-key-looks-like-a-lie.md) | After a rotation, the verifiers call honest nodes liars | open |
| [B5515](B5515-costly-calls-collapse.md) | Under a crowd of costly calls, a node answers next to none | open |
| [B5516](B5516-signer-checks-for-no-room.md) | A signer checks for no room before it replaces its state | open |
| [B5600](B5600-a-thin-link-passed-for-withholding.md) | On a thin link a node answered from a branch that the chain had left, though no peer withheld | partly open |
| [B5601](B5601-a-stepped-clock-left-the-tip-stale.md) | After its clock was set forward, a node took its tip for stale for 16 times the step | fixed |
| [B5602](B5602-a-slow-disk-makes-a-refusal-endless.md) | On a very slow disk, one withheld chain keeps a node refusing without end | open |
| [B5603](B5603-a-cold-node-falls-behind-the-peak.md) | A cold node that loses half of its CPU falls ever further behind the peak | fixed |
| [B5604](B5604-a-reorg-is-slow-where-cpu-is-short.md) | Where CPU is short, the brief's failures take many times their limits | open |
| [B5605](B5605-a-mild-udp-policer-is-never-left.md) | A UDP policer a little above the chain's rate is never left | open |
| [B5606](B5606-one-honest-peer-stays-seconds-behind.md) | Among Sybils, a node that has caught up from one honest peer can stay seconds behind | open |
| [B5607](B5607-a-thin-newcomer-drops-chunks-of-state.md) | A new node with a checkpoint, on a thin link, throws away whole chunks of state | open |
| [B5608](B5608-junk-prolongs-a-refusal.md) | A peer that sends junk for a withheld chain prolongs a refusal | partly open |
| [B5760](B5760-an-old-mark-outranked-its-pardon.md) | A block that a repair had pardoned was invalid again once its page of the index was rebuilt | fixed |
| [B5761](B5761-an-old-deletion-undid-a-later-save.md) | Headers were lost after `tessel db unwind`, pruning and a kill | fixed |
| [B5800](B5800-a-starved-node-took-blocks-twice.md) | A node that was short of CPU took each late block twice | fixed |
| [B5830](B5830-a-site-fetches-what-it-nearly-has.md) | A crowded site fetched whole blocks of which it lacked a few chunks, and so kept its link overflowing | fixed |
| [B5831](B5831-large-blocks-hide-a-shared-link.md) | In runs of large blocks a site did not see its link, though that lost two thirds of all packets | fixed |
| [B5832](B5832-a-lost-first-copy-stops-every-node.md) | In an overload, a first copy that was lost or crawled stopped every node for up to 15 s | fixed |
| [B5860](B5860-a-proof-excused-old-finality.md) | A proof, or an ancestor's date, kept a node fresh past `maxFinalAge` | fixed |
| [B5861](B5861-a-stuck-source-took-blocks-back.md) | A member whose source was stuck on an old, longer branch unwound the group's blocks | fixed |
| [B5862](B5862-a-funded-sender-was-rejected.md) | A wallet that had the receipt of its funding was rejected for lack of funds | fixed |
| [B5863](B5863-a-drop-made-twice.md) | A drop that two leaders made in turn ended a transaction that had been accepted in between | fixed |
| [B5864](B5864-two-replies-passed-for-verdicts.md) | A timeout passed for a rejection, and `false` for an acceptance | fixed |
| [B5865](B5865-a-forced-record-lost-transactions.md) | A forced record lost the transactions of blocks that no signer's geth had just then | fixed |
| [B5890](B5890-judge-awaited-an-event-after-an-unwind.md) | A judge waited for an event that was not due, after `db unwind` | fixed |
| [B5891](B5891-races-rewrote-the-sweeps-pages.md) | A starved node raced the pages that its sweep had left out, and wrote them several times | fixed |
| [B5892](B5892-slow-member-caught-up-too-soon.md) | A test's slow member could catch up before the status was due to name it | fixed |
| [B5893](B5893-judge-held-a-later-sighting-against-a-status.md) | A storm's judge held a later sighting against an earlier status | fixed |

<!-- end of generated text -->
