# B5507. A stopping node called a public block rejected, and a starting one raised no alert

**Fixed.** A model, as a tester, found both on real processes.

| | How it showed | Cause | Fix |
|---|---|---|---|
| `again/04`, K8 | An fsync failed amid `tessel_submitBlock`. The answer was `-32000`, and the block was a peer's head | Every error became a rejection | Once the node has taken the block, any error but a verdict is `-32006` |
| `tools/03` | A start hung on its disk. `/metrics` answered with no state or finding, so no shipped alert fired | The collector was registered only after recovery | From the moment that the port opens, the node exports `syncing` and `not-ready` |

## Tests

`TestANodeThatStopsWhileItSavesASubmittedBlockSaysThatItMayBePublic` and `TestANodeThatIsOpeningItsDiskIsAliveAndNotReadyAndReportsNoHead` were seen to fail without the fixes.

## Cost

A start of over five minutes fires `TesselFinding`, as a catch-up of that length does.
