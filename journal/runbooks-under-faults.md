# The group's runbooks, with faults at their steps

This page records what became of the procedures in [signers.md](../docs/signers.md), [launching.md](../docs/launching.md#rotating-the-sequencers-key) and [upgrading.md](../docs/upgrading.md) when a tester (a model) followed them amid faults, at `96fdad9a`.

## What was run

Real signers and nodes ran on one machine, mostly as a group of three, sometimes as a lone signer, and once as five.
The load was light: a block of a few kB every 40 to 300 ms, a reader at each node, and a real `seal.Watcher`.
At a step, a seed chose a kill, a pause or a cut of 0.5 to 12 s. It hit the signer, the node or both, of the step's member, the leader, any member, a majority or all. So the pairs of step and fault are a sample.
A checker of an earlier tester's then judged the record of confirmed blocks and answers.

| Procedure | Variants |
|---|---|
| Changing members | growing, replacing, moving, repairing, and `release` |
| A lone signer | its move, and a group that takes over from it |
| Rotating the key | the steps, and each row of the table of mishaps |
| Upgrading from `3a3940b7` | all the way, and changing members in a mixed group |
| Restoring every machine | while the outside is cut off |

## What held

The tester lists 66 runs, and left out two early ones with mistakes of the rig.

| Runs | End |
|---|---|
| 53 | The checker found nothing. Where a row of the rotation's table gives up blocks, it excused that at block N |
| 10 | The chain, the nodes and finality went on. These are a stolen key, a late return to the old key, and a certificate for the retired key's block. Nothing else was checked |
| 1 | A certificate for the retired key's block was being tried, and the run met the documented wait for a majority with the new file |
| 1 | Three nodes stayed at block 45: see below |
| 1 | Void, since its directory was deleted while it ran |

Twice a restart amid a move made the group wait for `release`, as documented, and that worked.
A certificate for the retired key's block stops the chain until the old key is listed again. The guide now says to hold finality below N.
The tester's seven finds have scripts of their own, and are not among these runs.

## The nodes that stayed at block 45

The members' nodes had `--history 16`, which was about a second of that chain. They were cut off while finality went on, and later all killed. An archive and two other nodes then said that no peer supplies block 46.
That run's data was not kept, and its seed passed when a developer (a model) ran it again, with other faults. So the developer cut off and paused the outside nodes on purpose, once for each row:

| The members' nodes | After the cut |
|---|---|
| `--history 16`, killed and restarted | The same status, at block 48. No node gave block 49 over RPC |
| `--history all`, killed and restarted | All caught up within 15 s |
| `--history 16`, left running, 65 blocks finalized in the cut | All caught up within 15 s |
| The same, with a cut of 500 blocks | The same status, at block 47. No node gave block 48 |

So the likely cause is that no peer had the blocks. A node without a checkpoint [does not skip ahead](../docs/storage.md#skipping-ahead). The default history is a day, and the guide now says what the signers' nodes need.

## What was not run

Power cuts, full blocks, wrong clocks, a moved chain, members with DNS names, a majority at new addresses, and a verifier that changes its file too early.
