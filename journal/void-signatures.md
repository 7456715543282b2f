# Final headers whose signatures are void

A node that is late to learn of a rotation can hold true, final blocks under the signatures of a thief ([B3062](bugs/B3062-resigned-final-header.md)). Peers would ban it for sending those, and a verifier would reject them.

## What cannot be told apart

The first thought was to keep the refusal for a mistaken genesis file, and lift it for a thief. But the two directories are equal byte for byte: final headers from N up, signed by the old key, and a file that lists another key from N.
A bound on their number does not help, since a thief who relays the true chain can sign any number again. Only a peer that has the other signatures can tell. One case is still refused: a file that is a shorter list of the saved keys, which is what a rolled-back deployment has.

## Options

| | For | Against |
|---|---|---|
| Keep the header, and check wherever one leaves | The node keeps its head meanwhile | Headers leave through statuses, ranges, three RPC methods, two feeds, `Node.Get`, exports and state files. Each needs a guard, and so does the next. Headers in memory are shared and never change, so the new signature needs a way in |
| Delete the header | No check later | It must read every header of the stretch at the start. A mistaken file would destroy an archive's headers. A lost log undoes a deletion |
| **Hide it, as if it were lost** | One wrapper of the store. No void header is ever in memory, and the repair, its pacing and its tests exist | The node has no head while the finalized block's header is missing |

Only the third was built. `Progress.Rekeyed` lists the heights whose key has changed under saved headers, which follows from the two lists of keys with no scan. `storage.HideVoid` checks signatures there at each read.
The list never shrinks, because damage can bring back a replaced record.

## A mistaken file

Starting with it would have deleted the unfinal blocks, which the refusal used to protect. So when a final block is disowned too, they are only hidden. The state leaves them, and the right file replays them from disk.
After such a mistake the node reads the whole stretch back once before it offers those blocks again.

## A wrong guess

The test of a lost log expected every void header that came back to be fetched at once. The store cannot see that loss, since it finds a sound record of each header. They are found as any silent damage is, by a read or by the scrub, and are never served meanwhile.
