# B1581. A peer of a node with `--upload-limit` fell behind for good after a restart of 5 s

## How it showed

Report `t-net/03`. Found by a tester (a model) of the fix for B1570.

Blocks of 100 kB came each second from a node with `--upload-limit 50kB`. Its only peer was down for 5 s, and 100 s later it was 56 blocks behind. The manual exempts a connected peer's first fetch of one of the last 32 blocks.

## Cause

A block was exempt only if its header was in memory, which those below the finalized block are not. While the peer fetched what it had missed, at the cap's rate, the new blocks became final. So none was ever exempt again.

## Fix

Copies are recorded by height. A final block among the last 32 is exempt for a peer that has had none at its height. Whether it has segments is no longer known, so at most four peers get it that way.

That left a peer that fell more than 32 blocks behind held to the cap for good. Now the spare copies that nobody uses are saved, up to 128, and spent on such peers (`serve/stragglers.go`).
They pay only for blocks signed since the peer connected, and for each once. So only what it had missed by then comes at the cap's rate, which takes a finite time, and a newcomer gets no history beyond the cap.
Half of the saved copies are kept for the peer that last spent one. Five peers that shared four copies equally would all lose ground; this way they catch up one after another.

A credit of bytes for each peer was considered. A peer that had followed the relay for a day could have spent all of it at once.

## Tests

`serve.TestANewBlockThatIsAlreadyFinalIsExemptForAFewPeersThatLackIt` and `TestPeersThatAreFarBehindCatchUpUnderACapBelowTheChainsRate` were each seen to fail without their fix.
`TestStragglersGetOnlyTheSpareCopiesThatWentUnused` and `TestAStragglerGetsEachBlockOnce` hold the bounds.

One case of `TestNoPeerEscapesTheCapWithoutBound` demanded the bug: that no block passes the cap once it is 32 old. It now demands that of the blocks from before the peer connected.

## Cost

Beyond the cap a node still sends four blocks for each new one, as in B1570. But peers now choose those among all that were signed since they connected, so a crowd can pick the largest.
Four hostile peers can use up the spare copies, and leave an honest one to the cap ([B1267](B1267-crowd-at-the-only-peer.md)).

## Since then

The limit now [caps all upload](../upload-cap.md), so the exemptions and their tests are gone.
