# A signer's state from a pruned node

## The problem

A sequencer could build its state only by replaying from block 1, and nodes prune by default. So a new signer, or one whose `Dir` was lost or a day old,
could not open, and the chain stood still until somebody found an archive.

## Options

| Option | Verdict |
|---|---|
| Copy the node's `state/` | It needs a stopped node on the same machine, and an operator. Not built |
| Speak the peers' protocol from package `sequencer` | It puts libp2p into every embedder. Not built |
| Have the node hold one block's state for the whole fetch | It needs leases, and the node can free no disk meanwhile. Not built |
| Chunks at whatever block is final, rolled forward at the end, as a node's snapshot is | The node must keep every block since the first chunk. At 100 ms a block the default `--history` is 72 minutes, which a large state outlasts. Not built |
| The same, rolled forward before each chunk | Chosen. The node keeps nothing for the caller, and needs only the blocks that become final between two chunks |

Rolling an incomplete state applies whole diffs, also under prefixes that are still missing. That is harmless: such a key then has its latest value, and its chunk writes the same again.
The price is a checkpoint at each advance of finality, and smaller windows than one roll at the end would have.

## Figures

A real node with `--history 16` and a still chain. Both processes shared 2 cores of a machine at a load of about 250, so the times are upper bounds. One run each.

| Keys | Entries | Chunks | `Open` | Signer's largest heap, sampled at each chunk |
|---|---|---|---|---|
| 0.73 million | 91 MiB | 128 | 7.2 s | 10 MiB |
| 2.9 million | 365 MiB | 512 | 25.4 s | 15 MiB |

## What is left

- Chunks come one at a time, as hex in JSON. At the 14 MiB/s above, 300 GB would take six hours. Fetching ahead and a binary route are the obvious steps, and neither was tried.
- If finality jumps by more than `--history` at once, the fetch begins again. After three attempts it fails and names that flag.
- A signer that applies blocks more slowly than they become final never finishes. It could not follow the chain afterwards either.
