# B920. The swarm wanted answers from a node that was building its state again

## How it showed

Found by `tessel-lab swarm --seed 510023`, in the simulator: "still refuses queries after 11 s without block data". It fails at `3a38e88a` too.
A node that had answered at block 321 found its state damaged, and had also lost blocks 301 to 316. It was cut off from all peers, and stayed at 300 until one came back.

## Cause

The check was wrong. It held every refusal to the 10 s of promise 3, which lapse only for a heavier chain. The same promise has a node always refuse while it rebuilds its state, and at block 300 the check itself forbids an answer.

## Fix

The 10 s do not run while a node whose files were harmed is below a head at which it has answered in this life, unless finality excludes that (`isRebuilding` in `lab/check/answers.go`).
They run from the moment that it is back. The check for a node that makes no progress is unchanged.

## Tests

Three stories in `lab/check/check_test.go`: the refusal is allowed, but not once the node is back at its head, nor with a sound disk. The seed passes.

## Cost

None for a node.
