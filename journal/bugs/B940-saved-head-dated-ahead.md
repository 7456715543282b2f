# B940. A start takes its own saved head for a new block, if that is dated ahead

## How it showed

Found by a tester, on real processes, in 2 runs of 2 (the outside check's `dated-ahead`). One block was dated 120 s ahead, and a node was killed at it. The chain went on by 100 blocks, which became final.
The node was started again where it could reach no peer. It was live at once, passed `/readyz`, and answered with the old value and `stale: false`, even under `maxAgeMs: 1000`. With a rightly dated block it stayed `syncing`.

Promise 3 wants a head that was signed after the start. A node whose own clock is behind should do the same, but that was not run.

## Cause

`liveness.headIsSinceStart` only compares the head's date with the clock. A block that was on disk at the start is old whatever its date, but the node uses that only after a loss (`liveness/clock.go`).

## Fix

**No block that a node knew of when it started is new, whatever time it bears** (`blocksBefore` in `liveness/clock.go`). Those are the headers that the start reads from its disk, its saved tip, and every block up to its highest certificate or its checkpoint.
The same holds for the waits after a loss. A new rival of such a block does end the wait, however low it is, and a saved header that nobody supplies holds nothing back.

A node has only its clock by which to judge a block that it had never heard of. So if that clock is behind, or the sequencer's was ahead, an old block from a peer still passes for new.
So does one whose header a start leaves unread, in a very long stall of finality, if it is beyond the saved tip.

## Tests

`TestBugAStartTakesASavedHeadThatIsDatedAheadForANewBlock`, `TestNoBlockThatANodeKnewOfAtItsStartEndsItsWait` and `TestAnAncestorOfASavedHeadThatIsRuledOutIsNoNewBlock` fail without the fix. Two more hold it not to refuse too much. `dated-ahead` passes on real processes (one run).

The stages' test node sets its clock back at each start, so that the blocks of a story stand for new ones. Over a hundred tests rest on that. With the fix seven of them failed, and the others would have been refused for this reason and no longer for the one that they test.
So that node sets `SavedBlocksMayBeNew`, which leaves all of them exactly as they were. The tests above turn it off, and nothing else sets it: the simulator and every test of a real node run with the rule.

## Cost

A start keeps about 16 bytes for each header above finality until it is live. That was not measured.

## Review

By a tester who did not write the fix. It mends the case that showed, and no needless refusal was found. **Three ways round it showed on real processes**, none of them caused by it:
a checkpoint that is new to a directory with a state, though the Fix above names checkpoints ([B968](B968-new-checkpoint-dated-ahead.md)); the missing ancestors of a saved header ([B969](B969-ancestors-dated-ahead.md)); and the limit that is admitted above ([B980](B980-unseen-block-dated-ahead.md)).

**Run on real processes**, once each:

- `dated-ahead`, `signer-clock`, `stale-start`, `checkpoints` and `sequencer-crash` passed. In the last, with right clocks, the sequencer hands over its journal after 19 restarts of its node.
- On a stopped chain that was dated 30 s ahead, these refused, and went live within 5 s once it ran again: a plain restart, a copy, copies with no state, no blocks or flipped bits, and an empty directory with a checkpoint at the tip.
- One block was enough for a node to go live if it was a new chain's first, a rival of the saved head, or the first after a mistyped checkpoint at height 100,000 was withdrawn. `--allow-stale-start` still answered at once.
- Five nodes were built with an offset in `time.Now`: 20 s or 2 hours behind, or stepped by 2 hours in either direction after the start. Each refused at its saved head, and went live at the next block.

A stall of finality that leaves headers unread was not run.

**The switch** cannot reach a real node (read). Its package is internal, `node/policies.go` fills the configuration field by field, and no flag or file names it.

**The existing tests** are as strict as before: with the switch on, each condition is the old one (read). But those of the stages all run without the new rule, which every node has. With it off, the same seven fail, and every other test of the package passes.

- **Six want an answer that promise 3 forbids**, at a block that the node knew of before its last start: `TestAPowerCutAtAnyDurableWriteLosesNothingSaved` (66 of 561 cuts), `TestAPowerCutAtAnyDurableWriteAmidSpilledWindowsLosesNothingSaved` (298 cuts),
  `TestAReturningNodeSkipsToItsCheckpointAndFillsTheGapWhenItCan`, `TestAWrongCheckpointHaltsAndCanBeCorrected`, `TestASnapshotThatIsFoundDamagedAtAStartKeepsItsSoundParts` and `TestAMistypedCheckpointCanBeCorrectedAfterTheBlocksWereLost`.
  The last wants it after a loss, with no new final block. They should be given a new block. The first two, the fourth and the last were tried so, with a certificate where one was needed, and passed under the real rule.
  All six have since been changed so: they run with the switch off, and get one new block before they want an answer.
- The seventh, `TestFlippedBytesAreNeverServedAndAreFetchedAgain`, fails at two offsets because the damage is found later, and the stages take it up only when they next wake. At the one that was traced, the node refused for 60 s of a stopped chain, and then answered.

**The new tests.** The three that are named above fail without the fix. None of the new tests fails if `mayPredateStart` ignores the saved blocks, so the rule's part in the waits after a loss had no test of its own.
`TestASavedFinalBlockThatIsDatedAheadDoesNotEndTheWaitAfterALoss` is now that test, and was seen to fail so.

**The six changed tests** were checked by a tester who did not change them. They have as many subtests as before (917, counting the six), and every check on heads, states and saved blocks remains.
They had become weaker in one way: nothing looked at the mode before the new block, which might have ended some other refusal as well. At all 986 such points the node was live, or said that it waited for a new block, and `pushNew` now requires that.
