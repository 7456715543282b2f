# Coming back

## The problem

A node that had been away for longer than its peers keep blocks fell off a cliff. They kept 43,200, which is 72 minutes of the fast chain. The node then idled for up to 64 minutes, and fetched all 300 GB for want of 6 GB of blocks.
In scaled time, with 1 GB of state and real processes, a join took 66 s and such a return 194 s.

## How much to keep

| Option | Result |
|---|---|
| A larger count | Twelve hours of the fast chain are 432,000 blocks. At the peak that is 450 GB, and on a slow chain with a small state it is of no use |
| A time | It needs the signer's clock, and bounds no disk |
| A share of the state, with the blocks' mean size guessed from the headers in memory | The prototype. A burst of large blocks deletes hours of small ones for good |
| A share of the state's files, by the recorded sizes of the logs | Chosen. The store already lists each log's length, and the height at which it can go, so no format changes |

The share is a quarter, because replay takes two to four times as long a byte as a download. Beyond that a peer is better off with a state.

The 43,200 stay as a floor that never gives way. Every release kept them, and only a setting that is given may prune more. So the extra blocks never stop a node, but a disk that is too small for the floor does, as before.
Extra blocks do not reach across a skip, or the node would fetch a month of blocks only to keep a part of them.

## The skip

The long wait was there because a skip could not be taken back, and because a missing block looks like a slow link. Each reason now has its own answer.

| The wait guarded against | Now |
|---|---|
| A slow link | Peers must deliver 3 MiB of state before the block comes. That takes milliseconds on a link with room, and cannot happen on one without |
| A holder that is found a little later | The node goes on asking for the blocks, and goes back if they all come while that is still quicker |
| Peers that cause skip after skip | A rest before the third and later ones, as long as all but the last have taken. It is counted from the last chunk, so a node that is seldom away never meets it |

Going back at the *first* block was considered, and not built: one block every 30 s would then make the node close and open a store of 300 GB for ever. With all the blocks saved it needs nobody.
The two states are never open together, so the race costs no memory.

No rule can end the skips altogether. An honest peer with a short history looks just like one that withholds, and one honest peer must be enough. With the rest, their number grows as the square root of the time.

The waits of a *damaged* state still grow with its size, though no longer in doublings. What follows them is dear and cannot be interrupted: reading every block of an archive, or a replay from block 1.

## What is left

- A node that is damaged and has also been away too long still salvages first.
- A returning node's download is lost if it is itself interrupted for longer than peers keep blocks, since there is no third directory. The old state is kept.
- A restart in mid-skip opens the old state, and waits its 10 or 30 s again.
- A `--snapshot` server that is slow with the file's head or index holds up the start, before any peer is known.
