# B1670. A refusal did not lapse while its blocks waited for a slow disk

## How it showed

With simulated fsyncs of 4 s, the lab reported "still refuses queries after 11 s without block data" (P25). A developer (a model) traced it.

## Cause

There were two. In the traced run the checker was wrong: the relay delivered a block every second, but the checker saw blocks only when they were saved, and one commit took 20 s.

The node had a fault too. It renewed a refusal for as long as it held whole blocks far above its head, on the ground that they were being applied. If their commit hung, it refused for as long as that took, with no new data.

## Fix

Held blocks renew a refusal only while the state is at work or commits are ending. Otherwise it lapses after 10 s, and the node answers from its saved head.

The simulator tells the checker of each new block above the head that the relay completes.

That was the wrong way round, and [B3080](B3080-hung-disk-lets-the-refusal-lapse.md) has reversed it and replaced the first test below.

## Tests

`stages.TestARefusalLapsesWhileItsBlocksWaitForTheDisk` failed without the fix. `steady.TestASlowDiskBreaksNoPromiseOnQueries` failed with the old checker.

## Cost

None was found.
