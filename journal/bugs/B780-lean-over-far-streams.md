# B780. A node without UDP turned lean on a wide link, and then fell behind for good

## How it showed

Found by the author of the fix, in tracing the random worlds (`d759740e:results/worlds.md`) in which a few nodes fail.

In world 770077 three nodes with 347 Mbit/s were up to 26 s behind a chain of 12, and in 770049 one with 904 Mbit/s was 17 s behind. All failing nodes there, and in 770020, 770069 and 770098, had only TCP.
In `scenarios/thin/far-streams-large.yaml` such nodes were 0.3 s behind in the relay. They left it after 20 s, and then lost half a second in every second. All figures here are simulated.

## Cause

The rules of [B41](B41-no-udp.md) were made for thin uplinks, but take any node without UDP that is late at its start, or that has had no children to show its uplink by.
One stream carries about 2 Mbit/s over 60 ms at 1.6% loss, whatever the links.

- A lean node kept only 1.5 s of the chain open. Where an answer takes longer than that, it can never keep up.
- It asked for the rarest block first. Among feeders that are in the relay that is the newest, so the oldest waited for 10 s.
- It gave a block to whoever invited it first. A far feeder took 7 to 10 s over one that a near feeder sent in 1.2.
- Large blocks kept a node in the relay only from 512 KB, and by an estimate that fades between their runs.

## Fix

The rules are in `fetch/streams.go`, and hold only for TCP.

- While less than 1.5 times the chain's rate arrives, the node may have four times as much open. That holds only while answers begin promptly, since more streams fill a thin uplink with acknowledgements.
- It takes the oldest block first, unless most of its feeders are lean.
- Five of its eight feeders are near. A slow one leaves a block to a quicker one for up to 2 s, and an answer that another feeder would outrun twice over is asked for again.
- If a block of the last minute had 256 KB, a node that is on time stays in the relay. So does one that lacks only some old blocks, for 5 s of lateness, and since [B769](B769-lean-for-one-old-block.md) until it is 15 s late.
- A late node turns lean whatever its uplink. Before, a wide uplink kept it in the relay with blocks of 512 KB, though its downlink was full: in 770098 one was 21 s behind, and is now 9.
  With large blocks it returns after 10 s if both its links have room.

Tried, and dropped: more feeders, one request at a time for each, and a wider limit without the test of promptness, which put a node of `narrowing` 8 s behind.

## Tests

`TestNodesWithoutUDPStayAtTheTipOfAHeavyChain` in `lab/steady` has `far-streams`, `far-streams-large` and `far-streams-runs`. Before the fix all five such nodes failed in each, by 21 to 34 s.
In other draws the worst lag is now 0.4 to 0.6 s in the second (six draws), and 2.2 to 2.7 s in the third (three). `streams_test.go` in `fetch` has the rules for large blocks.
One case of `TestANodeWithoutUDPTurnsLeanAsSoonAsItIsLate` held that a late node with large blocks and a wide uplink stays in the relay, and now holds the opposite.
The order, the near feeders, the wait and the second request have no test of their own.

Worlds 770049, 770069 and 770077 pass. A node that does turn lean with large blocks and only far peers is still 3 to 15 s behind: see [B41](B41-no-udp.md).

## Cost

A node without UDP whose uplink narrows is no longer lean beforehand if blocks have 256 to 512 KB.
A feeder that was quick, and then invites without listing the newest blocks, can hold each up for 2 s where the honest ones need over 4. It must still supply a block in every 15 s.
Near Sybils can have five of the eight feeders' places, where they had two. They lose them as before if they do not supply, and every peer still has its turn.

## Review

Someone who did not write the fix read it at `5635544c`, and saw the tests of staying and of returning fail when their rules are taken out.

The changed case of `TestANodeWithoutUDPTurnsLeanAsSoonAsItIsLate` is reversed, not loosened. But all three cases now expect the same, so what the old one protected, that a node on wide links is not kept from the relay, rests on
`TestBugALateNodeWithoutUDPAndWithLargeBlocksStaysLeanOnlyIfALinkIsThin`. The two together are as strict.

That was attacked in simulation. Such a node was made late once, and its feeders then listed blocks up to 4 s late. It was back in the relay after 9 s in all eight runs, and its worst lag was 7 s, as at `3a38e88a`.
With feeders of half the chain's rate each, it stayed out for all 5 minutes unless it was told its downlink, and so did the older build. Nothing broke. The choice of near feeders and the wait for a quicker one were only read.
