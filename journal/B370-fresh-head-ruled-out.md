# B370. A damaged node keeps refusing if finality rules out its fresh head while it hears its peers out

**Open.** A node that has found damage keeps refusing queries if, while it listens to its peers, finality replaces its fresh head by a lighter block that is already older than `--max-head-age`, and the chain then stops. The next fresh block ends it; or use `--allow-stale-start`.

## How it showed

Found by the reviewer of the fix of [B351](B351-late-block-during-the-hearing.md), in the stages' harness, with a `MaxHeadAge` of 3 s. A minute after the certificate the node still waited for "a block signed since this node started". A sound node that is given the same blocks is live.

## Cause

`floor.fresh` excuses the age only of a head that is at least as good, even when it has itself been ruled out.

## Fix

None is in the code. In a trial `headIsFresh` used `outranks` in place of `Beats`, and this bug's test and those of B345 and B351 passed.

## Tests

`stages.TestBugAFreshHeadThatFinalityRulesOutStillEndsTheStartOfADamagedNode` shows it.

## Cost

None, since nothing has changed.
