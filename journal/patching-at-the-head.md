# Patching damage at the head

## The problem

One bad sector made a running node refuse, hash its whole state and fall back to its finalized block ([B3120](bugs/B3120-bad-sector-takes-a-node-off-the-tip.md)).
The aim: no block is 1 s late, and only the lost keys wait. The [salvage](one-repair.md) stays, for damage with no known hash and for a node that no peer helps.

## The design

A read that fails says where it was: a page, or a value's leaf, and its height. The store reads that page again, and wants each bad bucket, and each bad value. The fetcher asks with `GetSnapshot`, which `28fb20fa` serves.

**Any block's keys will do.** A page with a bad bucket cannot be swept, so every write to it since it was written is among its waiting leaves. The bucket's keys at any block since, under those leaves, have the bucket's present hash.
The node asks at the height at which the page was written, and a peer answers at that or at its finalized block. So neither a moving head nor a peer that is behind matters, and a peer that is ahead does only if it has finalized a change to a lost group.
The hash is the whole check. A chunk whose block the node knows is also proved, only so that a liar is banned.

**Values are written again elsewhere.** History points into the value log too, and its tables are never changed. So the manifest lists where each copy is, in an optional field, until nothing points to the original. `28fb20fa` ignores the field, and salvages.

**A losing branch is in no peer's state.** While the best chain leaves the node's own, it asks at the fork, and adds its own diffs from there.

| Option | Why not |
|---|---|
| Ask for the page at the node's head, and compare hashes, as a first trial did | 110 kB for each page, and the answer is out of date once a block writes to any other bucket of it |
| Write the right bytes back in place | A bucket holds old values under its waiting leaves, which nobody has. Writing part of a sector that cannot be read fails too |
| Write history again for a lost value | Every later block's record, and every summary, would change |
| Ask through the fetcher's plan | It pauses for a busy disk, and waits seconds for a silent peer. A patch asks two peers, and twice as many every 100 ms and a round trip |

## Measured

Real processes, with two cores for a signer and two nodes, on a machine whose load was 160 to 190. Blocks of 64 KiB came every 100 ms, the state had about 350,000 keys, and a caller asked for 1,500 keys a second.
One sector of buckets was zeroed. The lag is behind the other node. Old and new ran side by side, three times.

| | Refused for, s | The worst block's lag, s | Calls refused, of about 3,200 |
|---|---|---|---|
| `28fb20fa` | 2.5, 4.0, 3.2 | 2.5, 3.9, 3.1 | 349, 503, 389 |
| With patches | 0, 0, 0 | 0.017, 0.012, 0.004 | 0, 0, 0 |

`tessel db check` then called each state sound. A block pays two tests of a nil pointer for each node that it visits, and each event two more turns of a lock; that was not measured.

Single runs of other cases refused nothing either. The worst lag was 13 ms with 30 sectors of buckets and peers of `28fb20fa`, 63 ms with 10 sectors and blocks of 512 KiB every 200 ms, and 57 ms with 30 sectors of values.
Most of those sectors held only garbage. A value that nobody has read is not patched, so `db check` still found damage 20 s after values were zeroed, and none after 75 s.

## Wrong guesses

- **That a reorg needs only what peers have.** With 40 bad sectors in 400 kB of state, a simulated reorg of 20 blocks took over 3 s and ended only by finality. The lost values were of the losing branch, and the requests for them kept the others from the peers.
  With the node's own diffs it took 0.12 s. Looking ahead to the next blocks' buckets had by itself changed nothing there.
- **That one patience suits all.** A node that was cut off waited 10 s for nobody, and the outside check failed. One that hears no peer now waits 4 s.
- **That the scrub reads only what can be asked for.** It also read history that finality had passed since the last block, so a patch found nothing and the scrub failed again.

## What is left to the salvage

Damaged tables of history, pages that are bad in both copies, and files that are missing or short. So is a lost key that a block has changed which is final at every peer and above the node's head ([B1127](bugs/B1127-pruned-node-replays-for-one-bucket.md)). That is likely after a restart if finality is close behind the tip.
