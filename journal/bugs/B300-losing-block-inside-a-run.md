# B300. A certificate below the tip of a rival that was being recovered could make a losing block final

## How it showed

Found by a reviewer of the fix of B260.

In a review of the fix of [B260](B260-certificate-amid-a-deep-reorg.md), with 8 headers in memory. A node had validated a rival of its trunk, from block 15 to 19, and a certificate for the old chain's block 16 came during the recovery.
It then called its sound disk damaged, and reported the rival's block 15 as finalized. At the default it takes a stall of finality of over 65,536 blocks.

## Cause

Recovery searched again only if finality had reached the height of the rival's last block. A rival that went on above the certificate was cut off there, but its blocks at and below that height stayed alive in the tree.

## Fix

Recovery searches again if a run of final headers has come to hold any of the heights that it has read, unless that run is seen to be of the same chain.

## Tests

`internal/stages/stories_test.go` found it. That puts certificates, more rivals, invalid blocks, power cuts and damage between the single steps of a deep reorg, at random, and checks every status.
The first case is in `TestStoriesOfADeepReorgThatOnceWentWrong`, and `TestACertificateInsideARivalThatIsBeingRecoveredIsObeyed` aims at it. Both fail without the fix. Real processes were not tried.

## Cost

One more search in that case. No format has changed.

## Review

Someone who did not write the fix read `overtaken`, and told about 9,000 random stories with checkpoints, skips and snapshots, with and without a trunk (`internal/stages/stories_test.go`). No losing block became final.
The fix was not undone to see its own tests fail.
