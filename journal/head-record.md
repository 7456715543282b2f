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
| **Both copies in the block's own commit, naming the last head and the pending block** | 3, beside it, and [later 2](#fewer-waits) | Chosen. The head moves only to a block that the record covers, which at the tip it already does |

`BenchmarkCommitOfABlock` commits one tiny block on ext4. Five alternating runs of 2,000 commits, on a virtual machine that was badly overloaded:
the release took 5.6, 5.7, 3.7, 3.8 and 3.6 ms, and the record 6.8, 4.4, 3.9, 3.9 and 4.0 ms. The medians differ by 0.25 ms, which is well within the spread.

The price of a pending block is small. If it is invalid, the power is cut before its verdict, and the log is lost as well, a stale start waits for a block that nobody has. A proof or `tessel db unwind` ends that.

## Fewer waits

The log and the two copies were synced in a row, so on a disk whose fsync takes 5 ms a block waited for 15. The aim was one wait, and 8 ms from the last byte to answerable. **That is missed:** a block waits for two.

The order served two ends. No copy was overwritten before the other was durable, and the record never said more than the log. The first can be had another way, and the second cannot.

| Option | Waits | Last byte to answerable, median ms | |
|---|---|---|---|
| All in a row | 3 | 18.6, 19.4, 18.6 | The release |
| **The log, and then both copies at once** | 2 | 12.6, 15.8, 14.7 | Chosen |
| All three at once | 1 | 9.5, 9.5, 10.5 | Built as "Sync the log and both copies of the head record at once", and taken back by the next commit |
| The log alone, and the copies just after the answer | 1 | | Not built. A power cut and the loss of `blocks/` would take an answer back |
| The whole block in each copy too | 1 | | Not built. It keeps every promise, but writes 2 MB more a block, which takes 3 ms at 700 MB a second |

Those are three alternating runs of 20 full blocks, on a real node with a warm state, with its files in memory and 5 ms added to each fsync (`onenode scaled --state-gb 0 --fsync 5ms`). It had two cores of a busy machine, and the worst blocks took 20 to 30 ms with any option.

**Why the copies can be synced at once.** Each has two slots, and the one with the last durable record is never written. A torn slot has sectors of two sequence numbers, and is passed over.
A sector that fails its checksum discredits the whole copy, as it may have been the newer slot's. The format's number is in each slot, so a copy that is cut in half does not pass for the release's.
A clean stop leaves the release's format, since a node that went back to it reported both copies as damaged. After a kill it still does, and writes them again.
`slots_test.go` cuts the power before each write and fsync of a commit. It keeps none, all or half of what each file had unsynced, in every combination, and then also takes away a copy and `blocks/`.

**Why the log cannot join them.** With one round, these two histories leave the same bytes:

1. The power fails during the commit. The small copies have reached the disk, and the log has not. Nobody was answered at the block.
2. The commit ends, the node answers at the block, and the power fails. The end of the log is then lost, or an older copy of it comes back.

A start with `--allow-stale-start` must answer after the first, since the disk is sound, and must refuse after the second until it has the block again. So something must be written after the log is durable and before the answer.

The version that was built refused in both cases. It let only the mark and the certificate run ahead of the log, and afterwards wrote a note that the commit had ended, with no fsync. It never gave a wrong answer, and passed 13 jobs of the outside check.
But `TestNoPowerCutHasASoundDiskTakenForADamagedOne` failed, as it should: after a plain power cut, a node on a stopped chain waited for a block that perhaps nobody had. My wrong guess was that this was too rare to matter.
But the log takes longest to sync, so nearly every cut during a commit would leave that state.

A second look found no way round. A power cut can keep any subset of the writes of one round, so each of them must be harmless alone, and enough with any other lost:

| Idea | Why not |
|---|---|
| The record inside the block's own write | Losing that one file then loses both |
| The copies early, on the header | That is the first history, for 200 ms of each block |
| The whole block in one copy | The other copy's mark binds, which is the first history, or it does not, and there is one copy |
| One round unless the node runs with `--allow-stale-start` | The next start chooses that, and not this one |

The whole block in both copies remains the only sound way. It would add a fifth to what a node writes, to save one fsync in a lag of 100 to 300 ms.

On a cold state at the peak the root check takes 40 ms, and hides any of these.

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
