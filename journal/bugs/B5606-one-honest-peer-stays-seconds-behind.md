# B5606. Among Sybils, a node that has caught up from one honest peer can stay seconds behind

**Open.** A node with one honest peer on a narrow path, and 60 liars, now and then stays 4 to 6 s behind after it has caught up.

Kind: behind. Promise: 5: P42.

## How it showed

It is `K23` of the ways to fail that were known at `695a081f`. A developer (a model) [simulated](../measuring-again.md) `one-honest-peer` on four seeds. On 41001 the victim was live, but 4 to 5 s behind throughout the last minute. It took in 1.6 times the chain's rate.
`28fb20fa` failed on none of the four.

## Cause

It has not been traced. The waste resembles that of [B240](B240-drippers-on-a-thin-link.md), but these liars withhold and do not drip.

## Fix

None yet.

## Tests

`steady.TestANodeThatHasCaughtUpFromOneHonestPeerComesAllTheWayToTheTip` runs that seed. It failed, but any change of policy draws it anew.

## Cost

None.
