# B3602. A follower gave up on a balancer after a few unlucky picks

**Fixed.** `client.Follower` gives up only after twenty more refusals in a row than it has nodes, and fits those into its `Silence`.

## How it showed

The outside check's `balanced` failed once, with seed 1110, when a model ran it. A follower had fallen behind what two of the balancer's five nodes retained, and gave up although an archive had its blocks.
The client had not changed since `28fb20fa`.

## Cause

It needed two refusals, and `Silence` between the first and the last. After other failures its pause was up to a second, so the job's two seconds held only three or four tries.
The run has no record of each try. That they all went to the two pruned nodes is inferred from the last error and the nodes' logs.

## Test

`TestAFollowerAsksABalancerOftenBeforeItGivesUp`.
