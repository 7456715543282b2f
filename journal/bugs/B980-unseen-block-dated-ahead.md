# B980. An old block from a peer passes for new, however far ahead it is dated

**Fixed.** A block is new only if it covers a nonce of this run, and ages from when it was first seen. [The head record](../head-record.md) has the design and its tests. The rest of this page is from before that.

It takes a wrong clock, the node's or the sequencer's.

## How it showed

Found by a tester who reviewed [B940](B940-saved-head-dated-ahead.md), on real processes, in 2 runs of 2. Two blocks were dated two hours ahead. A node saved the first, and was stopped. The chain went on by 100 blocks, which became final.
The node was started with one peer, which was cut off at the second. It went live there, passed `/readyz`, and answered with the old value and `stale: false` under `maxAgeMs: 1000`. With right dates it stayed `syncing`.
A node also went live on such blocks when it fetched them again after `tessel db unwind` (one run).
And a copy that had lost its blocks went live at the first new head, though its final block was such an old one (one run). That is the case of [B08](B08-answers-from-the-past.md), with the wrong clock on the sequencer.

Promise 3 wants a head that was signed after the start. It lets a wrong clock keep a node `syncing`, but not make it answer. B940's page names this limit.

## Cause

A block that the node has never heard of is judged by its date alone, and no date is too far ahead. `liveness.clockIsBehind` sees the difference, but counts only after a loss.

## Fix

One was tried, and left out. It took no head for fresh that was dated more than `--max-head-age` ahead of the clock, and gave a reason that named both clocks.
On real processes, once each, the node of the case above then refused, and `wrong-clock`, `signer-clock` and `.ci/clocks` passed.

- **It only puts the wrong answer off.** Nothing may linger once the clock agrees with the date. In a test of the stages, the node that was cut off at a block dated two hours ahead went live at that block after 119 minutes, with `stale: false`.
- **Fault tests would have had to want less.** `TestAClockThatIsBehindMakesNoOldBlockANewOne` wants a sound node live whose clock is an hour behind. The outside check's `dated-ahead` wants one live at a new block that is dated 120 s ahead. Both failed.
  So did at least five more tests of the stages; the three that were read let their chains run ahead of their clocks.
- While a sequencer's clock was more than a minute ahead, no node that started could answer.

**What no rule can close.** Take two nodes that start at the same time on like disks, and get the same block from their only peer, at the time that the block bears.

- The first has a block that has just been signed, and all clocks are right. It should answer.
- The second has one that was signed before the start by a clock that was ahead, and the chain has gone on. It must refuse.

They have the same files, clock and messages, so they act alike. Its peer can hold such a block back until its date, however far ahead that is. Only a signature over something that the node chose after its start could tell the two apart, and the protocol has none.

What could be closed, at the costs above, is the time before the date, less `--max-head-age`. Blocks that the node knew of are closed: [B940](B940-saved-head-dated-ahead.md), [B968](B968-new-checkpoint-dated-ahead.md) and [B969](B969-ancestors-dated-ahead.md).

## Tests

`TestBugAnOldBlockThatIsDatedHoursAheadPassesForNew` is expected to fail. `TestRightlyDatedBlocksFromBeforeAStartAreNotNew` is its control.

## Cost

None.

## Review

Of the record of the attempt, by a tester who did not make it. It is true as far as it was checked.

- With the attempt applied again, the node of the case above refused on real processes, and without it answered (one run each). In a test of the stages it went live after 119 minutes.
- `TestAClockThatIsBehindMakesNoOldBlockANewOne` and five more tests of the stages failed, in a run that was cut short after 490 tests. `dated-ahead` does want a node live at a block that is dated 120 s ahead (read). The other scenarios were not run again.
- "No node that started could answer" does not hold for one with `--allow-stale-start` (read).
- The argument that no rule can close all of it is sound. But that the answer is only put off is true of this attempt, and not of every rule: one could remember that a block came early, as B969 does. A peer would then have to hold the block back until its date.
