# B160. Liars could keep a turn for good, waste the honest peer's, or keep turns from beginning

## How it showed

Found by a reviewer of the fix of B42.

In review of the rota of [B42](B42-slow-refusals.md), by simulation. Each time, twenty liars that refuse slowly and dial again hid one honest peer, and the node was nowhere near the tip when the test ended, after two or three minutes.

1. A liar answered at once with slivers of state, and rested in between. It kept its turn.
2. A hundred heavy headers that nobody could link were replayed. The honest peer was asked for one of them in each turn, and never for its own.
3. The same with a hundred lost branches whose blocks nobody had.
4. One header of a lost branch was replayed every 4 s. Refusing each gap sent the honest peer to rest, and a peer that rests got no turn.
5. In case 2, all peers were so busy with probes that no block was ever asked for. On a halted chain, such a block never counted as late.
6. A rival block near the tip was replayed, and the liars supplied half of the chain's pace. In each pause the rival came first by chance, the download no longer looked late, and its slack was renewed.

## Cause

The rota stood under the rules that choose a peer, but not under those that choose what to ask for or that make a peer rest. And a holder was charged only while a request was seen to be open.

## Fix

- From its first request on, the holder is charged for all the time in which it is needed, and before that for the time in which it cannot be asked.
- In its turn a peer is asked for what leads to its own best header. That header may be a withheld one too, so after a futile turn the next takes the usual order.
- Neither a rest for lacking something nor a request of another kind keeps a peer from its turn.
- A block that has not been asked for in 5 s is late, and so is an old block of the best chain, whatever rivals there are.

If the honest peer's own best header is withheld and many lost branches are replayed besides, its turns still find its blocks only by chance.

## Tests

Those in `internal/sync/fetch/turns_test.go`. Each part is a defence that `lab/defences` takes out, and its test then fails.

## Cost

A holder for which there is nothing to do loses its turn within 10 s, where it had a minute. The scenarios of `lab/steady` ended as before (simulated, one seed each). No format changes.

## Review

Someone who did not write the fix read it, and took out two of its parts: asking a peer for its own chain, and `bestChainIsLate`. Their tests then failed.
The limit named under Fix could not be shown. With twenty slow refusers, up to 300 lost branches, and withheld headers on a heavier branch or above the honest peer's head, the node always got the honest peer's blocks within a minute (simulated). No break was found.
