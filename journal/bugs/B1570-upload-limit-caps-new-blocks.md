# B1570. `--upload-limit` held back new blocks that were fetched by hash

## How it showed

Report `t-record/04`. Found by a tester (a model) that checked a record of calls against the promises.

Blocks of 100 kB without segments came each second from a node with `--upload-limit 50kB`. After 40 s its peer was 18 blocks behind, and refused queries.
The flag's help says that new blocks are exempt, and the manual that it caps only nodes that catch up.

## Cause

The server applied the cap to every answer. A block without segments can only be fetched, and so can one that the relay has failed to bring.

## Fix

A peer gets one copy of each new block outside the cap, ahead of its own requests for history. A block is new to it if it is among the last 32, and above the node's best when that peer joined. So dialling again gains nothing.

The cap also guards a sequencer's node against a crowd of peers. So only four peers get such a copy of a block that has segments, which the relay brings to the rest.

## Tests

`serve.TestTheCapHoldsBackNoNewBlockEvenBehindHistory`, which was seen to fail without the fix, and `TestNoPeerEscapesTheCapWithoutBound`.

## Cost

A capped node may send four times the chain's rate beyond its cap. If blocks have no segments, it may send that rate to each peer. Requests for headers are still capped.

## Since then

The limit now [caps all upload](../upload-cap.md), so the exemptions and their tests are gone.
