# B2122. A version of a payment that a later branch had overruled came back from geth's pool

## How it showed

Report `v-nonce/02`. Found by a tester (a model) of [B2120's fix](B2120-a-nonce-query-undoes-a-cancellation.md), with a real geth, in three runs of three. It came with that fix, and was never released.
One nonce had three versions and two deep reorgs. geth put the second version back into its pool, and it replaced the cancellation.

## Cause

That fix let a later branch's version take the place of an earlier branch's without putting the earlier one on the list of cancelled ones, as `reclaim` does.

## Fix

It goes on the list. The tester proposed that.

## Tests

`TestAVersionThatALaterBranchHasOverruledIsNotTakenFromTheClientsPool` was seen to fail without the fix. With it, the tester's script did not show the bug in two runs.

## Cost

It widened [B2123](B2123-barred-version-is-counted.md), which is fixed.
