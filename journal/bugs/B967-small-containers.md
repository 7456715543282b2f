# B967. The budgets did not fit in a small container

In a container of under 288 MiB they cannot, so the node refuses to start there, and says how much it needs.

## How it showed

Found by adding up the budgets of [B930](B930-crowds-beyond-the-bound.md) under a cgroup's limit. Below 456 MiB they and the program's code came to more than the limit.
No cgroup was used: a real node was built to take the limit from a variable, and to hold ballast in the place of a state that fills its share. These are its most resident MiB under crowds of peers, subscribers and uploads, from one run each.

| The limit | Budget before, and peak | Now |
|---|---|---|
| 400 | 200; 394 | 144; 371 |
| 288 | 144; **359** | 32; 273 |
| 200 | | 32; **268** |

A real cgroup also counts the kernel's buffers for sockets, and can drop pages of code.

## Cause

The budget was half of a small container. But peers and callers have least budgets that do not shrink, and need the whole margin of 256 MiB.

## Fix

The budget also leaves 256 MiB of the container, down to the least budget of 32 MiB. Nothing changes from 512 MiB.

The limit on the heap is still four fifths of the container, which is up to 23 MiB less than the sum of the budgets, below about 580 MiB. If all of them fill, the collector works harder.

The least budgets are what a download at a gigabit and a caller's largest block need. A node in a smaller container works until a crowd comes, and was at first allowed to start. But then any stranger decides when it is killed, so it is now refused.

## Tests

`node.TestTheBudgetsFitInEveryContainerThatANodeStartsIn` holds the sum, and fails without the fix. `TestAContainerTooSmallForTheLeastBudgetsIsRefused` holds the refusal.
One case of `TestTheBudgetAndTheHeapFitInAContainer` now expects the smaller budget.

## Cost

A node in a container of under 512 MiB has less for its state and for catching up. The effect on speed was not measured.

## Review

A tester who did not write the fix ran the unchanged program with the default `--memory`, and showed it a cgroup's files in a mount namespace of its own. Nothing enforced the limit, and the state was small.
Under `evicted-uploads` and `crowds` it took 256 and 215 MiB of a limit of 288, and 344 and 252 of 400, and stayed at the tip (one run each).

The new test and the changed case both fail without the fix. That case is as exact as before, and three were added beside it.
