# B08. With `--allow-stale-start` a node answered from below its former head

**Fixed.** A start now ends on a proof of freshness, and the head is recorded in two copies. An older directory that is put back and started with `--allow-stale-start` answers only as stale. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

A node that has lost data, and also the record of its former head, waits until a block that was signed since its start is final. If it hears no honest peer, and its clock is behind in a way that no file shows, it can be given an old one.
[The last section](#waiting-for-finality) has the latest fix, which closed the case of a lighter branch, and an attempt at this one that was undone. The sections before it are in the order in which they were written.
A damaged older directory that is renamed back can also answer too low, if no honest peer supplies the later blocks.
An older copy of `blocks.tail` no longer does it: [the stamps](#the-stamps) replaced most of the waits that the earlier sections describe.

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

A node that had answered at block 100 lost the end of its newest log, said so, and answered at 71 with `stale: false`.
Also, a head that a certificate had ruled out came back after a power cut.

## Cause

Nothing recorded how far the node had come, outside the log that was lost. And the node unwound for a certificate, and answered on the other branch, before that certificate was saved.

## Fix

Every commit records the *tip*: the best block whose whole chain is then saved, which no head can have beaten. It is in the progress, the manifest and `blocks.tail`, which lies beside `blocks/`.
A starting node goes live only when its head is as good as that tip, or the tip is invalid, excluded, passed by finality or signed with a retired key (`liveness/floor.go`).
The first fix kept the tip inside `blocks/`, and a reviewer broke it by losing that whole directory. Certificates had no floor at all, which is [B121](B121-lost-certificate.md).

The applier leaves a ruled-out branch only once the finality that rules it out is saved. Until then the node is `unwinding`.

### An older tail

The tip is itself on disk, and can be put back from an older copy. So after *any* loss that it has found, in the blocks, the tail or the state, a node asks every other witness.
That it has found one is saved until it next answers. A head signed since its start ends the first two of these waits, if it is as good as every header that is older or was shown during the third. `tessel db unwind` ends all three.

- **The disk.** The former head is unknown, and only a new block will do, if the tail is missing, or is older than the log by more than the one commit that a crash explains, and something else is damaged too.
  So it is if the index lists a later commit, or if either checkpoint of the state, sound or not, is even one block beyond the tip, on whatever branch. A state at a lower block whose header is lost may be on a heavier branch, so the node waits for that header.
- **Signed data.** The head must be as good as every header that the node knows of and that is not ruled out, and as high as every certificate.
- **Peers.** A node that has any address to dial waits until a peer has spoken, and for 16 s more, or until it has heard every node that it knows of.

A liar who comes first and serves just up to the old tip gains nothing, unless no honest peer is heard for those 16 s. One who shows a header and withholds the block needs a header that the sequencer
signed and no honest peer can supply or rule out. It then keeps a damaged node refusing until the chain outweighs that header or finality rules it out, and never gets a wrong answer.

One node stops at block 8 and loses its newest log. Another goes on to 10, loses that log, and is given its tail from block 8. If no peer mentions block 9, the two have the same bytes on disk and get the same messages.
The first answers at 8, so the second does. `TestANodeAnswersBelowItsFormerHeadOnlyWhereAnOldDiskMustAnswer` shows that, and that one header more tells them apart.

Two things were not kept. Writing the tip in one more file only makes one more file to put back. Wanting a new block after every loss holds both nodes back, but on a stopped chain no node would then come back
by regaining its former head, which the outside check's `stale-start` asks for.

### A node that does not know its former head

Two storms of the outside check met one that refused on a stopped chain, although its head was right. There is no safe way out for the node itself: a liar can serve all but the last block, and neither a certificate nor any
number of peers shows that there was no later one (`TestALossThatAlsoTakesTheRecordOfTheFormerHeadEndsTheStaleStart`). An operator can know, and says so with `tessel db unwind`.
The node now gives that advice. It used to advise `--allow-stale-start`, even if that was set.

### Sound disks

A state that is found far up a branch which is gone looks like a loss. After a power cut that happened on sound disks, when a certificate, a new rule or a retired key had just dropped a long branch.
A state on a block that is known to be ruled out is now no evidence, and the state leaves a retired key's blocks, on disk, before they are deleted.

## Tests

The `TestBug…` tests of B08, `TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead`, `TestTheHeadLeavesARuledOutBranchOnlyOnceTheCertificateIsSaved`, and those in `floor_test.go`, `older_tail_test.go` and `witness_test.go`, with `TestAStaleStartThatHasLostAFileWaitsForAPeerOnlyIfItKnowsOfOne` on real nodes.
Each step was seen to fail a test when it was taken out, but for two that others back up: the height of a certificate, and damage that only the state's reads find. `TestAFormerHeadThatIsRuledOutHoldsNoStartBack` and `TestNoPowerCutHasASoundDiskWaitForItsPeers` guard against refusing too much.
The audit now holds a node to its former head in every life from a report of damage until it has been live again.
Five audits with `--damage` passed, seeds 21001 to 21005, the last with `--power-cuts`. So did the outside check's `stale-start`, which showed the bug, `deleted-log`, `conflict`, `lost-blocks` and `restore`,
and the storm of seed 7006, though a seed does not fix a storm's timing. `offline` failed once, as `saved.headers` fell by one; by its log those were imported headers of a branch that had lost.

Two tests were changed, and the review below has checked that:

- `TestBugAnOlderTailThatNothingContradictsGivesTooLowAFloor` wanted a refusal for ever from a node that has the disk and the messages of an old disk at the tip.
  `TestAfterALossAHeaderThatAPeerHasShownRaisesTheFloor` and `TestAfterALossALiarWhoComesFirstDoesNotDecideTheFloor` replace it, on the same disk.
- `TestEverythingCommittedSurvivesAPowerCutAndALostIndex` now expects the progress to record the loss of the manifest.

## Cost

The format of `blocks/` is 5. Every commit that completes a block carries the progress, which is about 1.5 KB, and reads `blocks.tail` back; that was not measured. An unwind for finality waits for one commit.

A node that has lost blocks refuses until it has them again, which for one that was catching up means all that it had downloaded without a gap.
After any loss a node refuses for 4 to 16 s more, also on a running chain. On a stopped one it refuses for as long as it reaches none of the peers that it knows. A crash that leaves the state ahead of the blocks,
together with any damage, now makes it wait for a new block.

## Review

Someone who did not write the fix tested the claim that what is left cannot be told from an old disk. It was not true. They started 4,500 directories in the stages' harness, each mixed file by file
from two moments of one node's life, with some files deleted, and listed the files that were newer than the block at which the node then answered. They also read the rule. In each of these cases
a node answered below its former head although something showed the way. All are fixed, and their tests, in `overlooked_witness_test.go`, failed before:

- **A fetched state** had no floor at all until the next block. That needed only one fault, and is [B245](B245-no-floor-after-a-snapshot.md).
- **A clock that is behind**, as after a power cut, made every old block seem to be signed since the start, which ended all the waits, with the flag or without. The start is now also dated by the headers (`liveness/clock.go`).
- **A damaged state** was emptied, or its checkpoint written over a newer spare, with no look at the block that it named. And once it was mended, by a tool or a start that was cut short, nobody knew of the damage (`storage/finding.go`).
- **A page of the index** listed commits that the log and the tail both lacked (`compareIndex`).
- **A state at block 8 or below**, with no store beside it, passed for a crash.
- **A new head** ended the wait even if it was lighter than a known header from before the start.
- **A rival of a chain that had left memory** did not count as a known header.

A node also waited needlessly for the header of its state's block, when that was the tip itself. And the fix had broken `audit --bad-signer --damage`, which gives a node on a stopped chain 20 s to be live again (seed 24502).
The hearing now lasts 16 s, which the tests follow, and ends sooner once every node whose address is known has shown its best chain, and after no less than 4 s. An honest node that is not known, and would have dialled in later, is then not heard.
That audit then showed a node refusing for good, as it waited for a heavier branch that nobody supplies. That is [B246](B246-header-that-nobody-supplies.md), which is partly open.
Damage that only a replay finds now has a test. The height of a certificate still has none.

In the same 4,500 directories, the only newer files beside a loss that are now passed over are the state's `.tree` and `.undo` files, beyond its checkpoint. Those records name no block, and any crash leaves such,
also for blocks that were never saved. So they give no floor.

**The replaced tests.** The old test of the older tail was wrong: it wanted a refusal from a node with the bytes and messages of an old disk that has regained its head, and the contract has that one answer.
Its replacements use the same disk, and fail on any answer below the tip once a header or an honest peer can tell the two apart. The new expectation of `Doubt` is right, as the manifest was lost, and the comparison is still exact.
Both changes to the audit only narrow an excuse.

One test was changed in turn. In `TestAfterALossAHeaderThatLeadsNowhereHoldsANodeBackOnlyUntilItIsSettled` any new block used to settle a heavier header from before the start.
That header may have been the former head, so the block must now outweigh it.

**Cost.** The 10 s limit on a withheld chain is for promise 3's own refusal, and does not hold for a node that has lost data. A signed header from before its start whose block nobody supplies keeps it refusing
until that is outweighed or ruled out, or every known node has disowned it. If it has lost the record of its head as well, it refuses for as long as its clock is behind by more than `--max-head-age`, and says so. Each start reads one page of the index more.

## Second review

Someone who wrote neither the fix nor the first review's repairs read those, and aimed tests at them in the stages' harness. Each of these let a node answer below its former head, with the tail lost or older. All are fixed.

- **A clock that is a little behind** passed a lost block off as new, which ended every wait, with the flag or without. No clock is now trusted that far: the node hears its peers out after every loss,
  and must match whatever they have shown by then (`slow_clock_test.go`).
- **A start that was cut short** forgot the loss, or how far the state had come, if it had just mended `blocks/FORMAT`, renamed a log, rewritten a page of the index, or made the two checkpoints alike.
  Each is now noted first (`blockstore/finding.go`). `high_water_test.go` cuts the power, and kills the node, at every fsync of eight such starts. Six of them failed before.
- **A loss that only the replay found** came too late for the state to be asked how far it had come.
- **The higher of the two checkpoints** hid the lower, which may be on the heavier branch. Both now count.
- **A peer with a better chain** could pass for having none, and **an honest bootstrap** was only visited, and so not heard, once a liar had come first. Both are in [B246](B246-header-that-nobody-supplies.md).

Two needless refusals came from the first review's repairs, and are fixed: [B285](B285-index-ahead-for-good.md) and [B286](B286-misdated-header-after-a-loss.md).
No way was found to have a sound disk, or a whole older copy, taken for a damaged one. That was by reading, and by the tests that cut the power on sound disks.

Afterwards two audits with `--damage` passed, seeds 28502 and 28503. So did the outside check's `stale-start`, `deleted-log`, `lost-blocks` and `restore`, just before the change to the bootstraps.

**What is left.** With the tail lost or older, a node still answers too low in two cases. In each, another node that has regained its former head, and answers, has the same bytes on disk and gets the same messages.

- No honest peer is heard for 16 s, and either nothing shows a later block, or the clock is behind and a liar replays lost blocks as their times come. The other node simply stopped earlier, and has a right clock.
- It knows of the later header, but has heard every node that it knows of, and none stands by that. The other node never got the block (B246).

**The changed tests.** The new block must rightly outweigh the bait: the node cannot tell the bait from its former head until it has the block, and the old case had it answer below. The test is as strict for safety, and
`TestAfterALossANewHeadNeedNotBeatNewerHeaders` holds the other side. The hearing went from 20 s to 16 s so that a node is live within the audit's 20 s. That changed the node, and the audit's limit stayed.
The test's constant only follows it. It does give an honest peer 4 s less, but the node now dials its bootstraps twice or more in that time.

## Third review

Someone who wrote none of this read the second review's repairs. A start that could not write its note of a loss mended the files all the same, which is [B335](B335-loss-mended-unnoted.md), and is fixed.
`LostStates` is a list wherever it is read or written.

They also judged the two cases that are left. The two nodes of each cannot be told apart. But both have found a loss, and promise 2 says that such a node may refuse, and never that it must answer.
Only a whole older copy, in which nothing is found, is an old disk. So the wrong answers are a choice, and the bug is open again. Three tests in `unwitnessed_loss_bug_test.go` show them, and are expected to fail.

| The node answers too low when | What is left to try | What that costs |
|---|---|---|
| No peer stands by a later header that it knows of | Drop `nobodyIsAhead`. In a trial that made the test pass | All of B246 is back, for which `audit --bad-signer --damage` failed |
| No peer that it hears shows a later block | Want a new block after every loss. In a trial, with the change above, that made the test pass | On a stopped chain every loss needs `tessel db unwind`. `TestAStaleStartRefusesAfterALossUntilItIsBackAtItsFormerHead` fails, and the outside check's `stale-start` would |
| Its clock is behind, and only a liar is heard, who replays the lost blocks | Wait for a pin or a bootstrap, or for the operator's word. Not tried | The first only narrows the case. With the second no damaged node comes back by itself |

Neither trial was kept, as each fails tests that hold a damaged node to come back, and those must first be replaced.

## The stamps

The first two of those cases, and [B246](B246-header-that-nobody-supplies.md), had one cause: the node could not tell its own latest record from an older copy, so it weighed witnesses, and erred both ways.
The bytes of the two disks are the same, but the change times of their files are not, and no copy can keep those.

**The proof.** Every record of the tip names the contents and change time of one of two small files (`blockstore/stamps.go`). A commit that changes the tip, the doubt or a certificate names the other file,
and then writes and syncs the first before it returns. So a record holds exactly if no later one has counted, and it may be found in the log, the manifest or the tail.

**The rule.** After a loss, a record that holds is the floor, and no header or peer matters. If none holds, or something on disk has gone further, the former head is unknown, and only a new block or `tessel db unwind` will do.
That a start found no proof is saved until the node is about to answer, so a second start does not launder a copy. [storage.md](../../docs/storage.md#the-head-record) has the whole rule.

| Doubt | Answer |
|---|---|
| Why not the tail's own change time? | A write moves the time before the data is durable, so a power cut would look like a copy. The file that a record names is never being written |
| A wrong clock, or a slow write | Times are only compared for equality |
| Two writes in one tick | The file is written until its time has moved, and is not in whole hundredths of a second. If that takes over 50 ms, the file system proves nothing |
| Lazy timestamps, and `fdatasync` | The stamp file gets a full `fsync` |
| A disk that loses the last write of the tail | The older record's stamp has been retired |
| `cp -p`, `mv` of a file, a hard link, `chown` | Each moves the change time. That is no damage, and costs only the proof, until the node has answered |
| Another node's files, written in the same tick | The stamp files have random contents |
| A snapshot of the whole file system | It keeps the times, and is an old disk |

**A clock that has gone back.** A start compares the change times of the tail, the stamps, the newest log, the manifest and their directories with that of a file which it has just written.
If one is later, it saves that time, and no earlier block counts as new. So a clock that a power cut has reset is now seen, also when the liar shows no block before its time.

Taking the witnesses away showed that they had been hiding [B360](B360-tip-ruled-out-on-another-branch.md).

**Tests.** The first two tests in `unwitnessed_loss_bug_test.go` pass, and now put back the stamp files too. `blockstore/stamps_test.go` puts files back in three ways on the real file system, cuts the power at every write, and dates files by poor clocks.
`proven_floor_test.go` has copies and the clock. A file system in memory has no change time, but nothing except a write can set its time of modification, which stands in. The code for macOS was only compiled.

**On real processes.** The outside check's `stale-start`, `deleted-log`, `older-tail`, `older-tail-alone`, `unsupplied-header`, `lost-blocks`, `restore`, `damage`, `conflict` and `wrong-clock` passed, and so did `state-files` and `stale-tail` as changed below.
So did `audit --bad-signer --damage --nodes 3` on seeds 36001 to 36003 and 24504, `audit --damage --power-cuts` on 36011 to 36013, and the storm of seed 36002. Most of these ran before the last two small fixes of the stamps.
Audits 36012 and 36013 first failed as their own disks stayed shut down after a remount, while another check ran beside them. They were run again in a mount namespace of their own.
The storm of seed 36001, with power cuts, met what is left of B246. One of its nodes also stopped with an error, when its open log was cut short under it.

**Changed tests.** Tests of the hearing lost one file and took the rest to be possibly older. Such a node now has its proof, so they first move it to a copy, and give it a new block before they want it live.
They are those in `hearing_age_test.go`, one in `slow_clock_test.go`, three in `overlooked_witness_test.go` and five in `witness_test.go`. None allows an answer that it forbade on the same disk, but for the original directory
in `TestEveryKindOfLoss…`, which must now be live at its former head at once. `TestANodeAnswersBelowItsFormerHeadOnlyWhereAnOldDiskMustAnswer` wanted the wrong answer, and is now `TestTwoDisksWithTheSameBytesAreToldApart`.
`TestTheBaseIsNeverThatOfAnotherDirectorysBlocks` puts the blocks into the state's own directory, and not both into a third. In the block store, one test leaves the stamp out of its comparison,
and the count of fsyncs is taken on a second commit. The tests of `Status.stalled` went with it. `TestAStaleStartThatHasLostAFileWaitsForAPeerOnlyIfItKnowsOfOne` takes the proof from its real nodes, and gives each a new block.
The outside check's `state-files` damaged a fresh copy, and wanted answers with no new block. That is the disk of the wrong answer, so the copy now answers once before it is damaged. `stale-tail` runs its last node on the original files for the same reason.

**Cost.** `blocks/` has format 6. A commit that moves the tip is three fsyncs, not two, and waits for the next tick of the clock if the last but one was in the same. The simulator still charges two.
On a stopped chain, a node that has found a loss and has no proof needs `tessel db unwind`, where it used to come back, rightly or not. One whose files were dated by a clock that was far ahead needs it on a running chain too.
In return a damaged node with its proof no longer listened for 4 to 16 s, until [B483](B483-directory-renamed-back.md) brought that back.

## What is left

A node whose former head is unknown takes a new head for proof that it has made up for the loss. That is wrong in two cases, if no honest peer is heard for 16 s.

- Its clock is behind by more than the time that it was down, and no file shows that: the clock was already behind when it last answered, or every file written since is gone. A liar replays the lost blocks as their times come.
  `TestBugAClockThatIsBehindTakesAnswersBackIfOnlyALiarIsHeard` is expected to fail.
- The sequencer has signed, since the start, a branch that is lighter than the former head, and a liar shows only that. `TestBugALighterBranchThatIsNew…` is expected to fail.

In each, another node has the same files, with the same times, and gets the same messages: one that stopped earlier, has a right clock, and has honest peers. Nothing that is signed names anything of the node's choosing,
so no message can prove that it is recent, or that nothing better exists. The two must act alike. If both refuse, then no node that has lost its record ever answers again without its operator, even on a running chain with honest peers.
The outside check and the audit count that as a broken promise (P26, P39 and P41), and it would meet every damaged copy, where the wrong answer needs four faults at once. So both answer.
Waiting for a bootstrap as well would only narrow the case, and would have one honest peer no longer be enough.

An older directory that is renamed back has its proof, as nothing in it can show that its node has since run elsewhere. If it is damaged, the node hears its peers out, and answers too low if no honest one has supplied the later blocks by then.
`TestBugADamagedDirectoryThatIsRenamedBack…` is expected to fail. To refuse there, every damaged node would need a new block, and would be held by any header that nobody supplies.

## Why no fix is possible

A node acts on its files, their times, its clock and its messages. For each case that is left there is a *twin*, for which all of those are the same, and which must answer.
The contract has a node refuse after a loss "until it has regained its former head or a better one", and repair the damage. P26 allows no refusal beyond that, and by P18 a lost `FORMAT` or `blocks/` "costs only time".
Each twin has a right clock and honest peers, and has regained its former head. So it must answer some day, and the other node then does.

| Case | The node that answers too low | Its twin |
|---|---|---|
| A clock that is behind | It goes from block 3 to 23, and loses all that it wrote meanwhile. A liar sends it 4 to 22, each as its clock reaches the time in the header | It stops at 3, and loses the same files. Honest peers send it 4 to 22 as they are signed |
| A lighter branch | It goes from 3 to 8, and loses the same. A liar shows it only a new child of 3 | It stops at 3, and loses the same files. That child is the whole chain's tip |
| A directory that is renamed back | It stops at 2, runs on a copy to 8, and returns to the original, which has lost `FORMAT`. A liar serves it up to 4 | It stops at 2, and loses `FORMAT`. The chain has stopped at 4, and it has `--allow-stale-start` |

No longer wait helps. The liar can do whatever the twin's honest peers do, so it need only hold enough blocks, or have the sequencer sign them, to outlast the wait. `twin_disks_test.go` holds the three twins to answer, and compares the first two disks byte for byte.

Nor does another format or protocol help:

- **One more record of the head**, such as in the stamp files, would pass the first two marked tests, which leave those files alone. But the node and its twin can lose that record too, as they do in `twin_disks_test.go`. It would add one file to the faults that the case needs, and a damaged copy would wait for one more block that nobody may supply.
- **The directory's own change time** moves in a rename, but also when a file in it is lost. And the original need not be renamed: another `--datadir`, or another machine, leaves no trace in it.
- **A challenge to the peers** is answered as well by a liar. Only the sequencer's or the finality key could vouch for the time, and a node must come back with one honest peer, which holds neither. Neither could show that no better branch was ever signed.

What would close the first two cases is to have every node whose former head is unknown wait for its operator, and the third, every node that has lost anything. That breaks the promises above for each such loss, with no liar or wrong clock.
In the third case the node also does what the contract asks of an old disk, which without the loss would have answered at 2 at once.

## Review of the stamps

A tester who did not write them ran real processes, at `64c38bcc` and `c2f50619`. These cases broke a promise there. The first four held with the code from before the stamps.

- **Finality rules out the proven tip**, by a reorg of one block, while an earlier block is damaged. A node that had answered at 60, with 58 final, answered at 56. See [B360](B360-tip-ruled-out-on-another-branch.md#review).
- **The proven tip's key is retired**, and the newest log is lost. A node that had answered at 60, with 50 final, answered at 30.
- **An older directory is renamed back**, and has lost a file. That moves no change time inside it, so its stamps hold, and the node answered at 30 after 60 without hearing its peer.
  So a stamp proves a record to be the latest in its directory, and not the latest of the node.
- **A damaged copy has a file that is dated a day ahead.** The node refused on a running chain, and blamed its clock, which was right. The date was injected with `strace`.
- **A kill within 750 ms of the first answer** after a loss brought the whole wait back, as the end of the doubt had not been saved.

No answer was too low in 437 random losses amid a running chain, mostly with reorgs, in which files were deleted, cut short, spoilt or put back from older copies.
Nor was one in 170 losses on a stopped chain, after kills of which 60 came at a write of the stamps or the tail. Eleven of those losses ended in a refusal, in one run that kept meeting the last case above.
382 starts of a sound disk, amid kills and reorgs, reported no loss. Power cuts and other file systems were not tried.

**The changed tests** were read. None allows an answer that it forbade. Those that now give a new block, or have a copy answer first, no longer ask a damaged copy to come back on a stopped chain, which is the cost that is stated above.

**Since that review.** The first, second and last cases are fixed: [B361](B361-final-ancestors-of-a-lost-tip.md), [B362](B362-retired-tip-left-no-floor.md) and [B363](B363-wait-that-came-back.md). The fourth is [B364](B364-clock-that-was-ahead.md), which is open.
For the third, [B483](B483-directory-renamed-back.md), a node again listens to its peers after every loss, which narrows it as told under [what is left](#what-is-left).

## Review of the argument

A tester who did not write [Why no fix is possible](#why-no-fix-is-possible) read it against the contract, and ran nothing for it. The twins are sound: with today's messages no node can tell them apart. **The conclusion follows only for the third case.**

- **The contract does not make the first two twins answer.** "Refuses until it has regained its former head" says when a node must refuse. Promise 2 says that a node with a lost file "may refuse", as the [third review](#third-review) found, and a refusal that prevents a wrong answer is not "without need".
  P18 lists single losses, which leave the proof, and these twins have also lost `blocks.tail` and the stamps. Against that stands only P26, and the contract prevails over it. Waiting for the operator when the former head is unknown would close both cases.
  It would cost every damaged copy a `tessel db unwind`, which may well be too much. But that is a choice, and [B364](B364-clock-that-was-ahead.md) and [B246](B246-header-that-nobody-supplies.md) make the opposite one between such twins.
- **A challenge need not be answered by the peer.** The first twin gets new blocks, so a sequencer is running. An honest peer could pass a random number on to it, to be signed with its best block, which no liar can replay. Protocols may change, and this closes the first case without the operator.
  It needs a way back to the sequencer, and limits on its use. It does not close the second case, where the sequencer itself signs the lighter branch.
- **The third case holds.** Its twin has lost only `FORMAT`, so P18 binds it, and the contract calls a restored directory an old disk.

## Waiting for finality

That review was right about the second case, which is now fixed. **A node whose former head is unknown waits until a block that was signed since its start is final** (`finalIsNew` in `liveness/floor.go`).
The former head was signed earlier, so it is then an ancestor of the head, or is ruled out. The twin still comes back by itself, only later. The same holds for a node that lacks the header of its state's block.

**Tests.** `TestBugALighterBranchThatIsNewTakesAnswersBackIfOnlyALiarIsHeard` was expected to fail, and passes unchanged. `TestALighterBranchThatIsNewDoesNotSettleAStateOnAnUnknownBranch` is its sibling.

**Changed tests.** About 35 tests of the stages, one of `node`, the audit, and the outside check's `stale-tail`, `state-files`, `older-tail` and storm wanted such a node to answer as soon as it had a new block.
That is the disk and the message of the wrong answer, so they were wrong. Each now certifies that block too, and where a test holds a node to refuse for another reason, the certificate comes first, so that the new wait does not hide the old.
The marked test of the clock now has the liar replay certificates as well. P80 in [the list of promises](../../lab/outside/PROMISES.md) said that the next block ends the wait, which contradicts P72 in this case, and has a note that says so.

**Cost.** Such a node, as every damaged copy is, refuses for as long again as finality lags. While finality is stalled it refuses until its operator runs `tessel db unwind`. It follows the chain and serves its peers meanwhile.
A node that has lost any one file of its own directory has its proof, and does not wait.

**An attempt at the first case, undone.** By a clock that is behind, old certificates seem new too. So a build was tried in which a node whose former head is unknown never answers until its operator has run `tessel db unwind`.
The marked test passed with it. But no damaged copy then recovers by itself, even on a healthy chain with honest peers, against promises 2 and 5, and 29 tests of that recovery failed.
That takes one ordinary fault, where the wrong answer takes a loss, the loss of the record, a wrong clock and no honest peer together. So the new bug was the worse.

**Not tried:** the challenge that the review describes. It would need a new message from every node to the sequencer, and a signature from it for each.

## Review of the wait for finality

A tester who did not write it ran real processes, at `23b14ca0`. No answer was too low.

- **The lighter branch.** A node answers at block 100, and loses its last 40 blocks and every record of them. Its only peer has a new branch of two blocks from 60. Before the fix it answered at 62.
  Now it refuses, also after a certificate for 60, and answers once 61 is final. One run each; this is the outside check's `lighter-branch`.
- **The sequencer's own node** was given a damaged copy, and twice lost `blocks/`, the tail and the stamps, once under a running sequencer. The example sequencer signed on each time, and the node was live after six blocks.
  A devnet carried on as well, both with its sequencer's node on a damaged copy and with all the others.
- `older-tail`, `stale-tail`, `state-files` and `lost-blocks` passed, and so did `audit --bad-signer --damage --nodes 3` on seeds 71501 to 71507, with 80 s of faults each. So did three storms with finality stalled (seeds 71511 to 71513), the last of which met the new wait.

**It costs more than was said.** A restart begins the wait again: a block from after the first start, but before the second, was made final, and the node went on refusing. So a node that restarts more often than finality lags never answers.
With the devnet's defaults that lag is 30 minutes. The wait of [B360](B360-tip-ruled-out-on-another-branch.md) has grown by as much. `tessel db unwind` ended the wait.

**The changed tests.** The old ones were wrong where they wanted an answer at a head that was only new. But the new wait hid some older rules. Each of 42 conditions in `floor.go` and `clock.go` was taken out in turn, before and after the fix, under about 90 tests of the floor.

| Taken out | Tests that failed before | After |
|---|---|---|
| The best header, if it is not in the tree, must not be older and better | 1 | 0 |
| A new head must not predate the start by the headers or the files | 2 | 0 |
| The head must be as good as every older header | 5 | 3 |
| The head must be new | 32 | 1 |

`TestAHeadThatAgedWhileADamagedNodeHeardItsPeersDoesNotOutweighWhatTheyShowed` had no certificate, and so passed whatever was taken out. It has one now, and `new_final_test.go` holds those rules with a new block already final.
Each was seen to fail without its rule. The second is held only by the reason that the node gives, as a final block that is new implies a head that is. Eleven conditions failed none of these tests, before or after, nor those of `liveness` and eight more files; the rest were not run without them.

The marked test of [B246](B246-header-that-nobody-supplies.md) certifies nothing, so it now fails for this wait, even with the rule about older headers taken out. By reading, so does the outside check's `unsupplied-copy`.
The changes to the audit and the outside check were read, and allow no answer that they forbade. P80 is weaker, as its note says, and the case above shows that it could not be kept together with P72.

**The swarm had to change too.** Seven of its 300 seeds in CI failed with this fix: a node had lost its record, finality lagged by 900 blocks, and the run ended first. So it also wanted the answer that may be wrong.
Its workload, times and seeds are the same. If a node with a harmed disk ends at the tip in this wait, and nothing that was signed since its start is final, the simulator now certifies the tip after the end.
The node passes only if it is then live within 5 s, and no other node gains by that time (`lab/sim/epilogue.go`).

## Review of the change to the swarm

A tester who did not write it read it, and ran the swarm on builds with faults. All of this is simulated. **The old demand was wrong, but the replacement was not as strict, and has been tightened.**

The seeds are 25, 48, 94, 107, 143, 227 and 296, with eight nodes. Each had found damage and had no proof of its former head. In four a stamp had been hit. The other four had yet to answer on their disks: three on a copy, and one on a new disk, killed 21 ms after its start.
By promise 2 such a node "may refuse", and it cannot tell its new head from a lighter branch. So it is no node "that could be live at the end".

| Build | Seeds that failed, of the 27 with harm and no finality | Now |
|---|---|---|
| It never ends the wait | 7 | 7 |
| It waits although it has its proof | **0** | 13 |

- The simulator took the node's word for the lost record, after any harm at any time. Now it excuses no node that has answered on its disk, unless the tail or a stamp was hit since, and none that has answered since its start.
- Other nodes could gain, by reading: who is stuck, and which blocks are ruled out, were judged after the extra certificate and its 5 s. Now that is judged first. Statuses and answers in those 5 s are still checked.

`lab/sim/epilogue_test.go` fails without either change, and if a node that goes on waiting is excused. The swarm's 300 seeds pass, and so do its 60 that stream.
A node that has its proof can also be right to wait, if its tip is ruled out ([B360](B360-tip-ruled-out-on-another-branch.md)). None of those seeds ends so. One that does will fail, as it would have before the epilogue.
