# B486. A restart forgot that a retired key had taken a damaged node's tip

## How it showed

Found by a tester of the fix of [B362](B362-retired-tip-left-no-floor.md), on real processes. The first start refused, rightly. The second answered at block 30, after 60.

## Cause

A start saves the best block that it finds as its tip, in a commit of its own. That did not say that the former head was unknown, and the new tip then passed for it.

## Fix

The start first takes in the damage that it has found. If the former head is unknown, the new tip goes into a commit that says so.

## Tests

`TestARestartDoesNotForgetThatARetiredKeyTookTheTip` fails without the fix, and so did the real case, which now passes.

## Cost

None.

## Review

A tester who did not write the fix ran the case on real processes, at `7948b889`, with a kill and with a clean stop. It held.
543 random lives of a node mixed losses, restarts, kills, retired keys and the `db` commands, and were judged by height. One showed that the fix misses damage which was found before the start: see [B362](B362-retired-tip-left-no-floor.md#review).
In four more the node answered too low after a loss that nothing reported. One of those followed an unwind, as in [B491](B491-unwind-left-no-floor.md#review), and the others were not examined.
