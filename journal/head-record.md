# The head record, and going live on a proof

**The problem.** A starting node must not answer from below a head at which it has answered before. Release `d759740e` inferred that head from whatever was left on disk,
vouched for it with two files' change times, and told new blocks by their dates. Each failure added a rule: six bits of doubt, ten reasons to wait, two notes of damage, and 16 s of listening to peers.
Seven bugs were still open. Two gave wrong answers ([B08](bugs/B08-answers-from-the-past.md), [B980](bugs/B980-unseen-block-dated-ahead.md)), and five refused without need
([B246](bugs/B246-header-that-nobody-supplies.md), [B364](bugs/B364-clock-that-was-ahead.md), [B908](bugs/B908-late-block-after-a-loss.md), [B952](bugs/B952-copy-after-a-mistyped-checkpoint.md), [B981](bugs/B981-unlinked-header-and-skew.md)).
No rule could be complete, because a node that went further and one that did not can be left with the same bytes and shown the same blocks.

**The decision.** A start ends on a [proof](../docs/protocol/freshness.md): a signed header covers a nonce of this run, the head equals or beats it, and the finality that it names is applied.
The disk is no longer asked whether it is current. It only keeps a [record](../docs/storage.md#the-head-record), for what a proof cannot give: a certificate or a halt that the signer has not heard of, and a bound for `--allow-stale-start`.

## When the record is saved

| Option | Fsyncs that the head waits for | |
|---|---|---|
| The release: log, tail, stamp | 3, beside the root check | It named only the best saved block. If that was invalid, the head was unknown |
| After the root check | 1 beside it, and 2 after it | Exact. Not built: it adds two fsyncs to every block's lag, and holds up the next commit |
| Two copies that take turns | 2, beside it | Not built: the loss of one copy and the log would take a block back |
| **Both copies in the block's own commit, naming the last head and the pending block** | 3, beside it, and [later 1](#one-fsyncs-wait) | Chosen. The head moves only to a block that the record covers, which at the tip it already does |

`BenchmarkCommitOfABlock` commits one tiny block on ext4. Five alternating runs of 2,000 commits, on a virtual machine that was badly overloaded:
the release took 5.6, 5.7, 3.7, 3.8 and 3.6 ms, and the record 6.8, 4.4, 3.9, 3.9 and 4.0 ms. The medians differ by 0.25 ms, which is well within the spread.

The price of a pending block is small. If it is invalid, the power is cut before its verdict, and the log is lost as well, a stale start waits for a block that nobody has. A proof or `tessel db unwind` ends that.

## One fsync's wait

The log and the two copies were synced in a row, so on a disk whose fsync takes 5 ms a block waited 15. The order served two ends. No copy was overwritten before the other was durable, and the record never said more than the log.

| Option | Waits | |
|---|---|---|
| The log, and then both copies at once | 2 | Kept for every commit that no head waits for |
| The log alone, and the copies just after the answer | 1 | Not built. A power cut and the loss of `blocks/` would take an answer back |
| The record when the header is first seen | 1 | Not built. It has the chosen way's doubt for a whole download, and costs two more fsyncs |
| **All three at once** | 1 | Chosen |

The argument has four steps.

1. **Either copy is enough at any moment.** Each has two slots, and the one with the last durable record is never written. A slot that is torn has sectors of two sequence numbers, and is passed over. A sector that fails its checksum discredits the whole copy, as it may have been the newer slot's.
2. **The record never says less than was answered.** The commit returns only once all three are durable, as before.
3. **It may say more, but only what is true by itself.** Only the mark and the certificate may change in such a commit (`mayOverlap`). Both are signed. A halt, a verdict or a setting rests on the log, so its commit takes two waits.
   The certificate that was replaced may not have been compared yet, so a start that finds the record ahead lists it as overtaken.
4. **A power cut is not taken for damage.** The record has the end of the last commit, which must be there, and the end of its own, which may not. When the commit has returned, the same record goes into the other slots, with no fsync. Two slots with one number thus prove that the log was durable.

**What it costs.** One state of the disk now has two histories: a power cut during the commit, or one just after it followed by the loss of exactly that commit. No protocol of one round can tell them apart. The node acts for the worse of the two, and says so in a warning.

- The mark binds. So with `--allow-stale-start`, on a chain that has stopped, a node waits for a block that it never answered at. Any peer that has it ends that, as does the signer's next start, a proof or `tessel db unwind`.
- Such a loss is not counted as damage. After a kill it is, and so it is once the system has written the slots back, or the next commit has begun.

`overlap_test.go` cuts the power before each write and fsync of a commit. It keeps none, all or half of what each file had unsynced, in every combination, and then also takes away a copy and `blocks/`.

## Details that mattered

- **Any one proof suffices.** Since the head need only equal or beat the header, a lighter proof with no later finality replaces a heavier one. So a run of invalid blocks cannot push a good proof out.
- **A proved header that finality rules out proves nothing about a lighter head.** The node asks again.
- **A held-back proof makes a node live, but stale.** So does time without a block, counted from when the head's header was first seen. That time is not saved, so after a restart a saved block counts from the start.
- **A proof overrides the recorded head,** which may have been ruled out while its headers were lost. It does not if finality is known to allow that head. Only a faulty signer's proof is lower then.
- **Each sector has its own checksum and the sequence number.** With one checksum, a power cut would have passed for damage.

## The two cases that have no other fix

| Case | What the node does | The test that requires it |
|---|---|---|
| An older directory is put back, sound or damaged, and started with `--allow-stale-start` | It answers from its old head up, but only as stale | `TestAnOlderDirectoryThatIsPutBackAndStartedStaleAnswersOnlyAsStale` |
| Both copies of the record are lost, and the chain is stopped | It waits for its operator, even if its blocks are whole | `TestANodeWithNoRecordWaitsForItsOperatorWhileTheChainIsStopped` |

The first also covers both copies put back beside older or lost blocks. The release refused there, by its stamps or by the state's height, and that same guess made sound copies refuse (B952).
Without the flag none of these disks answers before a proof.

## Wrong guesses

- The first record kept the height that had been finalized, which lags the certificate by a commit. A proof on a lighter branch then overrode a head that finality allowed. It now keeps the height that the commit makes final.
- Its checksum first covered the chain's identity, as the tail's had. A wrong `--genesis` then took the record for damage and replaced it. It now names its chain.
- The stages' tests had turned their clock back at each start, so that saved blocks passed for new ones. With a real signer's rule, one showed that damage found by a query waited for the next block to be repaired.
