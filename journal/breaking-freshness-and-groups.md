# Trying to break proofs, the head record and the group

A model that had written none of them ran [the outside check](../lab/outside/README.md) against these features, and added cases wherever the code or the contract suggested one.
[The verdicts](../results/promises.md) are in the results. This page has every run that failed, and why.

## Tessel's faults

All are fixed, and each has a test.

| Run | What was seen | Cause |
|---|---|---|
| `retired-proof` | **A wrong answer.** A new node went live at the tip of a stopped chain | A thief had answered its first nonce with a retired key, in a block 1 that every head beats. The key was judged only when the proof came, before the node knew of any finality. Held proofs now lapse too |
| `storm-fast`, seed 1008 | A block 4 s old was refused as older than 5 s | A fetched base lost the time at which its header was seen, and aged from the node's start. After a long download it was also called stale |
| `forwarding` | **A wrong answer,** 4,876 times in 40 s: a transaction that the sequencer had accepted was answered with -32005 | A full port evicted its connection, with the error that means "send it again" |
| `outgrown`, seed 7001 | Five members ran, and never elected a leader | Raft refuses a vote to a candidate that is not in the voter's own log, and three logs were from before the group grew |
| A storm of five, seed 7102 | The same, with only one old disk | Two members restarted, and waited for an entry that only the leader had. It then lost that, and all who restarted learnt the bound at second hand |
| `damage`, seed 7004 | A member's engine stood still for 800 blocks, and the status named no problem | A block's payload was damaged in its journal. That neither stopped the member nor showed |

Reading found one more, which was not run: `tessel-engine` followed a node that had no proof back to a dead branch.

None of the three stalls lost a block. Each came of waiting rightly for something that could not come, and the second showed once in about 25 rounds of random faults.

One delay was found too. When neighbours restarted together, a node often had its proof within a second, and the header too, but did not fetch the block for 2 to 3 s. It has [since been cured](following.md#a-restart).
`prompt-proof` passed, since it counts the node's own blocks.

## The check's own faults

- `clocks` seemed to show a rival. Members had dated the record by their wrong clocks, and with the offsets taken off it was sound. They now ask the kernel.
- `mixed-losses` on the release's directories seemed to lose halts and certificates. The release had refused the parameter `force`, so there had been none.
- `passed-over` expected a node with `--history 1` to halt at an invalid block 21 below its head. It was skipped, and is outside that history, so it rests on finality. The case now has only nodes that keep it.
- `pruned-starts` allowed 50 s, but a snapshot that lacks only a few blocks is given 60 before it is begun again. Two such starts were timed at 61 and 62 s. The case now allows 70 s, only to a node that did begin again.

## Two excuses that the judges gained

- If the rest still hear a leader that is cut off, they may save and commit its last blocks. Only what the minority itself releases then counts against it.
- A node that is fetching its first state may refuse to resume `changes` from block 0, since it will never have block 1.

Each has a doctored record that shows the rule still catching the case beside it.
