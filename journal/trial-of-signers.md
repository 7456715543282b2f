# A trial of the signers

A tester (a model) who wrote none of it tried [the signers' rules](signing-rules.md) on real processes, on 4 cores of an overloaded machine. Each case ran once unless a count is given.

## What broke

All four are fixed. Two were found by reading or by putting back a deleted test, and two were doubts of the developer's.

- [B3200](bugs/B3200-only-witness-stops.md): a restored group signed rivals once the only node with a lost block stopped.
- [B3201](bugs/B3201-overrule-ends-the-doubt.md): one `overrule` ended all its checks.
- [B3202](bugs/B3202-second-overrule-lowers-the-weight.md): a second `overrule` undid the first.
- [B3203](bugs/B3203-lost-file-of-decisions.md): a lost file hid the settled block.

A second tester (a model) read those fixes. The first two together had made [B3350](bugs/B3350-two-overruled-headers-stop-a-group.md), a group that no `overrule` could start, which is fixed too.

## What held

In four storms, two clients settled recent blocks at any member, the leader was told to unwind up to 40 blocks or to break its rule, and certificates lagged.
Members and nodes were killed, paused, cut off and given slow disks. Members were also emptied, restored one at a time, moved, replaced and released, and a rebuilt one was given the lead and told to unwind.

| Signers | Steps | Blocks | Settled | `Unwind`s done | Refused as settled | Refused by the rule |
|---|---|---|---|---|---|---|
| 1 | 45 | 1,154 | 73 | 56 | 33 | 26 |
| 3 | 54 | 2,031 | 223 | 130 | 103 | 54 |
| 5 | 62 | 2,254 | 246 | 146 | 106 | 48 |
| 3, after the fixes | 66 | 2,258 | 255 | 165 | 133 | 42 |

Every confirmed block outweighed the last, all settled blocks were of one chain, no rejected `Settle` bound an `Unwind`, and every engine had its block's state.
The judge once said that the tip lacked a settled block. It had taken that tip after its copy of the record, and the record itself was sound.

| Case | Result |
|---|---|
| A member of `28fb20fa` that is paused, absent, joining, or replaced while it leads | No block was settled until it was upgraded or removed |
| One that is put back after the switch, on its own, an old or an empty directory | Refused by name, and it made no majority |
| One that is put back at once after its upgrade, in three runs | It refused its directory once that had been raised. On an empty one it voted, and nothing was settled |
| An invalid block, four times in a group and twice alone | The chain went on within 1 s of `overrule`. Just after the leader's death the command said to repeat it |
| Another signer's heavier branch, with and without a restart of all members | The group stopped, kept its settled block, and outweighed that branch |
| A lone signer's directory of `28fb20fa` | It opened, and that release refused it after a `Settle` |
| A member's engine is restored amid a reorg, twice | It got its block's state |
| The scripts of 21 earlier bugs | 20 pass. One follows a runbook for rotation that is gone, and fails alike at `28fb20fa` |

## What remains

- A restart of a majority beside another signer's heavier branch takes that for a lost one, unless it lacks the settled block. The members cannot tell the two apart, and the manual now says so.
- A restored group may carry on from a block that only one node has. If that node is lost before any peer has the block, the group stopped, and named nothing to overrule ([B3501](bugs/B3501-only-copy-is-lost.md), since fixed).
- A lone signer that `28fb20fa` left on a lighter branch carries on from its node's heavier head, as that release does after a restart (by reading).

## The changed tests

The verdict is that they were not as strict, and now are. To check, parts of the rule for weight were taken out one at a time.

| Tests | Finding |
|---|---|
| Those of choosing a branch | Three were deleted though they did not depend on the choice. They are back in `lostbranch_test.go`, with a heavier branch, and one of them found B3200 |
| Those of the high-water mark | No test of weights failed if a ruled-out branch was counted, or if the node's best header was not. Two new tests do. That of the next leader now checks its first block's weight, also after a restart |
| Those of `AllowRivals`, of the subscribers, and of the limits B1013, B1014 and B1044 | As strict, given the new rules |
| Those of mixed groups with `3a3940b7`, and of a node's list of branches | Rightly gone with what they tested |
| The outside check's step `lost-unwind`, and its judge | Stricter. The judge checks weight only for blocks with a challenge |
