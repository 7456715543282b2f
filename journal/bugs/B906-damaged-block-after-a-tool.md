# B906. After `db export`, one damaged block kept an embedder's node from starting

## How it showed

Found by a tester of the operator's tools, with real processes. A node with its own rule had 330 blocks, of which 270 were final. `tessel db export` ran on its directory, and block 300 was then damaged.
The start failed with `ErrIncompatible`, which says not to restart, and asked for a checkpoint or a new sync (P13, P19). A peer had the block, and a second start worked.

## Cause

A tool replays saved blocks without the embedder's rule, so after it every block above finality must be judged again. A start that could not read one of those gave up, although the state can undo any block that is not final.

## Fix

The start takes the state below such a block, and makes that durable before it records that all blocks have met the rule. The block is then fetched and judged like any other.
The block that the state was on is saved first, as after any loss, so the node still refuses queries until it has regained its former head.

## Tests

`TestADamagedBlockThatIsNotFinalIsFetchedAgainAfterARunWithoutTheRule` and `TestADamagedBlockThatWasSparedTheRuleMeetsItWhenItComesAgain` fail without the fix. The tester's case went live at the first start, in one run.

## Cost

None on a sound disk. A start still fails if the damaged block has become final in the hands of a tool, as it cannot then be undone.

## Review

A tester who did not write the fix ran real processes. The first case and three variants of it went live at the first start.
Then a tool imported blocks 41 to 50, of which 45 broke the embedder's rule, and the header or payload of 43 or 45 was altered, or unreadable for one start. In 12 cases no node answered above 44, and ten went live there.
The two with block 43 altered that were also killed in their first 12 starts reached 44, and waited for a new final block on a stopped chain ([B08](B08-answers-from-the-past.md#waiting-for-finality)). With a rule that accepts 45, such nodes went live at 50.
Both tests fail without the fix.
