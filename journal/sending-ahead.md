# Sending a block while it commits

A group held a whole block back until a majority had saved it. That added the commit to every node's lag: 40 ms under a near leader, and 110 under a far one.
Only the header has to wait. But segments in the clear show the order of up to eight blocks that a lost leader never commits.

A failover had a second fault. A block that was committed while it was half sent held every later one back for 8 s, though a standby had it.

## The design

Every signed block has one [encrypted run](../docs/protocol/relay.md#the-encrypted-run) of segments. Its key and its name are a hash of the header's signature, and all the rest follows from the block.
A leader sends that run at once. A new leader makes the runs of the last blocks again, and its node publishes those that may not have left the old one.

| Attack, made before it was built | Answer |
|---|---|
| A key from the block's hash: the child's manifest names that hash before the commit | The key is from the signature |
| The attempt was a hash of the header's fields, and so is the parent in a child's manifest. Either confirms a guess at the transactions and their order | The run is named after the signature, and the header's attempt is a secret salt of 64 bits. Each guess then costs 2⁶⁴ hashes |
| One key and nonce for two texts | A key serves one header, and the nonce is the index. A successor with another compressor could pack the same block differently, but only once it is committed and its key is public |
| Chunks that cannot be checked or coded without the key | The ciphertext is the content of an ordinary segment. The signature, the proofs and the code are over that |
| Making a node hold or decrypt junk | Only the sequencer can sign a segment, and nothing is decrypted without a verified header. Ciphertext and plaintext both count against the window's 96 MiB |
| A new method of packing: a node of `28fb20fa` would call the segment inconsistent, and stop supplying its chunks | The ciphertext is "transactions, stored". Such a node rebuilds and relays it |
| A header that names segments: such a node would try to assemble ciphertext, and warn of each block | The header counts 0 segments, so it fetches at once |
| Streamed blocks have no signature yet | They stay in the clear. Streaming is off by default, and its gain is that nodes apply the writes early |
| A successor cannot know where a streamed block was cut | It need not. Nodes take the encrypted run in place of the first |

The parent, the time and the compressed size of a block that never commits still show. So does that of each quarter of it.

## What it gains and costs

Simulated, with [the model of a group](../docs/lab.md#what-is-modelled) and 100 nodes. Cells are p50 / p99 in ms. These are trials: 50 blocks of the peak on seeds 11 to 13, and 20 of the reference chain on seed 11.

| | The peak: near leader | Far leader | Reference chain: near | Far |
|---|---|---|---|---|
| No group | 122 / 212, 299, 206 | | 164 / 325 | |
| Nothing ahead (seed 11) | 159 / 251 | 234 / 312 | 204 / 367 | 274 / 436 |
| In the clear | 125 / 202, 213, 214 | 170 / 241, 240, 242 | 165 / 331 | 173 / 326 |
| **Encrypted** | 129 / 203, 205, 210 | 190 / 263, 259, 260 | 169 / 334 | 194 / 331 |
| Encrypted, and the copies to the members take the node's uplink | 140 / 225, 225, 218 | | 181 / 349 | 204 / 345 |
| A cold state, of 76 ms a block: in the clear | | | 211 / 329 | 211 / 332 |
| The same, encrypted | | | 227 / 339 | 257 / 387 |

The 299 is a few nodes that had not settled after their start. On 12 real processes, with a real group and a MiB of 400 writes every 200 ms, p99 was 158, 153 and 157 ms with no group.
It was 161, 162 and 157 under a near leader, and 242, 233 and 227 under a far one (seeds 31, 33 and 34; eight cores that were 82% busy, and files in memory).

**A near leader adds under 10 ms, if its members have a link of their own. A far one misses 40 ms** at the peak and in the small network. The header then takes the commit and one flight, 110 + 107 ms to Singapore,
and a node can only then begin on the state. That last step is what encryption costs: up to 20 ms with a warm state. On a cold one it costs the median 16 ms under a near leader and 46 under a far one, and p99 10 and 55. It costs nothing where the header comes before the chunks.
Decrypting a full block takes a node 0.4 ms of CPU, beside 2.1 to rebuild it. The signer takes 4.5 ms to encrypt and code one, which now comes after the header's time.

The clear form is `ahead: clear` in a scenario. Package `sequencer` has no switch for it: it gains only under a far leader, and the lead should not stay there.

Three real nodes of `28fb20fa` followed 120 encrypted blocks beside three new ones, on loopback, within 79 ms. So did new nodes behind an old publisher. Nobody was banned.
Old nodes get each block twice, and pass it on hop by hop, so upgrade the nodes before the signers.

## The failover

[`group-failover`](../scenarios/group-failover.yaml) loses twelve leaders at the peak, in pairs a second apart. Cells are the worst pair, simulated, on seed 1.

| | Whole blocks | Streamed |
|---|---|---|
| Nothing is sent again | 8.7 s | never, for 64 pairs |
| The last 16 blocks, unless they came whole to the new leader's node | 1.8 s | 14.1 s |
| And that node notes headers that it got from its own member, and leaves out a block if a descendant's segment has come | 1.6 s | never, for 114 pairs at five nodes |
| And [peers that answered late are asked again](reorg-at-link-speed.md) | 1.8 s | 2.3 s |
| And a standby's node finishes a half-sent segment itself | 1.7 s | 2.0 s |

The last rule needs no signer: one chunk has the signature, and the rest follows from a whole block. It also serves signers that send nothing again. In `torn-block`, the worst lag after the move fell from
1.9 to 2.6 s to 0.2 to 0.3 (seeds 1 to 8). It cannot replace the first, since it needs a chunk of each segment, and the cuts.
The figures that follow are from before it. Seeds 73 and 74 gave 1.8 and 1.6 s, and streamed 2.4 and 2.0.

On 12 real processes with five members, two leaders lost power or froze a second apart, 25 to 70 ms after signing. The worst pair was 0.86 to 1.09 s in six runs, half of them streamed, and with the last rule 0.96 to 1.27 s in four.
When four of nine other nodes restarted it was 0.48 to 0.72 s in three runs. When a third of 100 simulated nodes did, it was 0.57, 0.72 and **1.04 s**. The seed of the last gave 0.72 with the last rule.

**Wrong guesses.**

- The first sweep passed with 1.4 s, and also passed with the fix taken out. With a gigabit, a leader's node has dealt a block before the members have their copies. The scenario now gives those nodes 200 Mbit/s.
- Sending too much again seemed harmless. But a standby has a block before its chunks, so its relay never joined the two, and it sent all 16 streamed blocks to everyone again.
- The last stall was no torn block. Five distant nodes took the same 26 stripes from each other, and had used up every peer that they could pull from.

**Not built:** standbys that publish as soon as a block is overdue, without waiting for the election. A standby on a slow link would take itself for the publisher, and give up its parents.
