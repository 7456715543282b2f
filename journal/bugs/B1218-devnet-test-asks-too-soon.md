# B1218. `TestADevnet` failed if a node applied a block before the sequencer's own node

## How it showed

Found by the lead engineer (a model), in a run of CI, under the race detector on busy cores: "unknown or not yet here".

## Cause

The test asked the sequencer's node at once for the header of another node's answer. That node publishes a block before it has applied it, so `-32002` is a right answer.

## Fix

The test waits while that is the answer. It checks the same proofs against the same header. Nobody else has reviewed this change yet.

## Tests

`TestADevnet`.

## Cost

None.
