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
