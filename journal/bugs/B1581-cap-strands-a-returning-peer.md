# B1581. A peer of a node with `--upload-limit` fell behind for good after a restart of 5 s

**Partly open.** A peer that falls 32 blocks behind never catches up, if its only source has an `--upload-limit` below the chain's rate. A limit above that rate avoids it.

## How it showed

Report `t-net/03`. Found by a tester (a model) of the fix for B1570.

Blocks of 100 kB came each second from a node with `--upload-limit 50kB`. Its only peer was down for 5 s, and 100 s later it was 56 blocks behind. The manual exempts a connected peer's first fetch of one of the last 32 blocks.

## Cause

A block was exempt only if its header was in memory, which those below the finalized block are not. While the peer fetched what it had missed, at the cap's rate, the new blocks became final. So none was ever exempt again.

## Fix

Copies are recorded by height. A final block among the last 32 is exempt for a peer that has had none at its height. Whether it has segments is no longer known, so at most four peers get it that way.

A peer that falls more than 32 blocks behind is still held to the cap. Crediting it with the chain's bytes since it joined would mend that, but would let newcomers fetch history beyond the cap. That has not been tried.

## Tests

`serve.TestANewBlockThatIsAlreadyFinalIsExemptForAFewPeersThatLackIt`, which was seen to fail without the fix. `TestBugAPeerThatIsFarBehindCatchesUpUnderACapBelowTheChainsRate` shows what is left.

## Cost

The bounds on what is sent beyond the cap are those of B1570. If more than four peers return at once, the others may stay behind.
