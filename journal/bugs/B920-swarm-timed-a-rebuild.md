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

## The wait for finality at the end of a run

With B921 to B923, seed 227 drew other faults, and failed. A node whose stamp file was spoilt ended rightly in [the wait for finality](B08-answers-from-the-past.md#waiting-for-finality).
The simulator gave finality only to a node that was exactly at the tip, and this one got the last block 0.3 s after the end, as a live node may. The node may now lack that one block at the end.
In return it must be live *at that block* within the same 5 s, where any head used to do (`lab/sim/epilogue.go`).

## Review

A tester who did not write them read both changes against the contract.

- **The 10 s.** The old rule was wrong: only the refusal for a heavier chain lapses, and a detected loss must not take answers back. No rule about answers changed.
  The excuse asks only that the disk was harmed and that the head is below the one that was answered at. It does not ask whether that harm caused the fall.
- **The epilogue.** It is stricter about the head at which the node must answer, and looser by one block about who is tried. It does not ask how old that block is, so "on its way" is assumed.
  The contract does not want a node to have a block that has only just been signed.

`TestStories` and seed 510023 were run, in the simulator, and passed. Seed 227 and the tests of the epilogue were not run.
