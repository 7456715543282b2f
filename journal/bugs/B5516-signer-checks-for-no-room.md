# B5516. A signer checks for no room before it replaces its state

**Open.** A signer whose state is damaged builds another beside it without checking for room, and fails if the disk fills. Free some disk, and start it again.

Kind: lesser. Promise: 2: P13.

## How it showed

It is K26, which a model found as a reviewer of [the design](../replacing-a-state.md). A node waits in that case, and says what to do. Nothing is lost, since the old state is kept. It has not been run on real processes.

## Test

`sequencer.TestASignerBeginsNoSecondStateOnADiskWithNoRoom`.
