# B867. A pong overtook a header, and a signer signed a rival of a block that all its pins held

The roll call has since been deleted, with this fix and its tests. Only [a group](../group-member.md) now fails over, and it does not go by what peers know.

## How it showed

Found by the review of [B866](B866-signing-beyond-a-cut.md), on real processes.

A signer was stopped, and its node cut off for 1 to 4 s. A standby confirmed block 4, which reached every pin, and was stopped.
The first signer was opened as the cut healed, and signed another block 4. One of the two confirmed blocks was replaced.

## Cause

A cut of under 10 s never makes a node `settling`, so only the roll call of `tessel_freshStatus` stood in the way. That waited for an echo.
A pong travels on QUIC's control stream, and an announcement in a datagram with its own timer for losses. So an echo showed that a pin was there, but not that the node knew what the pin knew.

## Fix

**A peer counts in a roll call only once the chain has been given a tip that the peer had after it was asked.**

The ping asks for a `Tip`, a new message that holds the echo, the peer's best headers and its certificate. The node checks what is new in it, and hands that to the stages in the same turn.
The headers prove themselves, so there is no claim to wait for. A forged one bans its sender. A mute peer does not count, and holds up no other.

A peer of an earlier version answers with a `Pong`. It is then polled, and counts once its next status has come and been checked. A status shares the pong's stream, so it is never older than the ping.

Two other ways were weighed:

- The best block's hash in the pong. The node would have to wait for a header that may never come, or that it has ruled out.
- A status from every peer, with no new message. A peer sends one in 400 ms at most, and in up to 8 s on a thin link. It also leaves out a heavier branch that its sender has yet to apply.

A liar can still answer with an old tip. Without pins that is enough, which is the second case that is left in B866.

## Tests

`sequencer.TestASignerKnowsOfAPinsBlockWhoseAnnouncementIsLate`, with real nodes, the first three tests in `peerset/rollcall_test.go`, and `fetch.TestAPeerThatWasAskedForItsStatusHasToldItOnlyOnceItsHeaderIsKnown`.

`core.TestAForgeryInATipIsNotBelievedAndBansItsSender`, added after the review, fails if `core` skips the check of a tip's headers.

The tester's case, on real processes over loopback, with cuts of 1 to 3 s. These are the runs in which a confirmed block was replaced:

| | One pin | Three pins |
|---|---|---|
| Before | 8 of 8 | 1 of 4 |
| After | 0 of 8 | 0 of 4 |
| After, with pins of the earlier version | 0 of 8 | 0 of 4 |

## Cost

The protocol has one more message, and `Ping` one more field. Either version works with the other, but the signer's own node must have the fix.
For each block, each pin (or each peer, without pins) sends one to three headers and a certificate, where it sent a pong. The node checks at most four signatures of each, and usually none.

No more lag could be measured on a busy machine. With three pins, the median `Seal` of 30 took 18 ms on loopback and 96 ms with a round trip of 80 ms, against 20 and 108 ms before.
A pin of the earlier version takes a second round trip, and its wait between two statuses. With three such pins on loopback and five blocks a second, the median of 301 was 27 ms, against 23 ms.
One that never answers a poll no longer counts.

The pins no longer shield a hidden signer from a signed header that outweighs the chain, and whose payload nobody has. One pin's tip brings it to the signer's node, and every `Seal` fails, also after that node's restart.
On real processes that lasted for the 50 s that were watched (two runs), and a certificate that ruled the header out ended it (one run). It takes the sequencer's own signature, and no data is lost.
On a slow link the roll call is made twice: with a round trip of 1.2 s the median `Seal` took 2.4 s ([B869](B869-answer-held-up-by-a-cut.md)).

## Review

A tester who did not write the fix ran these at `4afbb7df`, on real processes over loopback. Each was run once unless a number is given.

- **The case itself:** no block was replaced in 4 runs with one pin, in 4 with three pins and two blocks of the standby, or in 4 in which one pin of three was cut off with the signer's node.
- **Unwell pins.** One that had halted on a wrong checkpoint still passed blocks on, and a failover through it made no rival. One whose disk was full exited, and both signers refused.
  One of three that was wiped or damaged in five ways held up no block. Nor did one that came back from 80 or 1,500 blocks of a retired key, and nobody was banned.
- **Versions.** With `3a38e88a`, and with the commit before the fix, as the pins or as the signer's node, 200 blocks were made in 100 s with no drop or ban.
- **Hostile peers, over TCP.** A flood of pings got 30 tips of 481 bytes, and was dropped. So were floods of unasked and of repeated tips. A forged header, a fourth header or an empty one was banned.
  Thirty peers that asked for 540 tips in 10 s cost 530 ms of CPU, against 520 ms for plain pings. The peak of memory rose from 46 to 50 MiB.
- **A heavy invalid block** whose payload had been published did not stop the chain, even when its header was shown to a wiped pin and the signer's node had been wiped too (two runs).

One more cost showed. **A signed header that outweighs the chain, and whose payload nobody has, now reaches a hidden signer's node from a single pin, and stops the signing.**
A stranger showed one to a pin. Every `Seal` then failed for the 50 s that were watched, also after the node's restart (two runs), until a certificate ruled the header out (one run). Before the fix the chain went on.
That takes the sequencer's own signature, and a header of ordinary weight did nothing. A rival that is older than this fix is in the review of [B866](B866-signing-beyond-a-cut.md).

No existing test was changed. The two new tests in `sequencer` fail if a tip's headers are not passed on, and one in `peerset` if a mere pong counts.
None of them fails if `core` skips the check of a tip's headers, since `peerset` tests a stand-in; the real program did ban the forger. `.ci/second-client` passed.
