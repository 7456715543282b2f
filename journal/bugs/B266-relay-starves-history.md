# B266. On a very slow downlink the relay's chunks keep a node from a large block for good

A node whose downlink was no wider than what the relay sent it, and that lacked a block which takes that link many seconds, stayed at the block before for as long as the chain ran.
With tiny blocks every 2 s the relay takes about 24 kbit/s, which is over ten times the chain's rate. No answer was wrong. Such a link has other troubles, which are [B380](B380-upkeep-on-a-slow-downlink.md).

## How it showed

Found by the outside check.

In the outside check's `slow-relay`, with real processes, TCP alone, one peer and a proxy that throttles, once [B265](B265-slow-tcp-peer.md) was fixed. At 16 and 24 kbit/s the answer with a full block stood at under 180 KB after seven minutes,
and all that came were chunks of blocks that the node could not yet apply. At 48 kbit/s they took half of the link. The simulator shows it too, with UDP and without.

## Cause

Chunks go before history. A node left the relay for its backlog only if its estimate said that the link was full, or a whole answer had come in the last 5 s (`supplied` in `fetch/drift.go`).
Here the estimate stayed at its first guess of 50 Mbit/s, and no answer could come until the node had left. Headers were starved in the same way. When it did leave, it came back after 10 s, before the chunks under way had drained.

## Fix

One rule, which uses no estimate and overrules all others (`fetch/choke.go`). A node leaves the relay if its head has stood still for 20 s below its target, while chunks came and a request for the next step stayed open for 10 s.

- It waits for as long as the peer that was asked sends anything, for up to 20 minutes. After 30 s of silence it returns, and waits ever longer before it leaves for that head again.
- Once the head has moved it stays away for 16 minutes, and for two hours the next time. That ends at once if what it has received in any 10 s shows that the stream fits, or if fetching from several peers does not gain on the chain.

## Tests

- `steady.TestTheRelayLetsANodeOnASlowDownlinkGetALargeBlock`, the first case, passes unchanged. `TestANodeWithOnePeerOnASlowDownlinkStaysAtTheTip` demands the tip throughout the last minute, at 16, 24 and 32 kbit/s, with UDP and without. Both are simulated.
- `fetch.TestAPeerThatSendsOnlyChunksKeepsANodeOutOfTheRelayEverMoreSeldom` and `TestANodeThatLeftTheRelayForOneAnswerReturnsIfItsLinkProvesWide` hold the two ways back.
- Two real processes, behind `tc tbf` at 24 kbit/s with a queue of 1 s, needed a block of 330 KB while small ones came every 2 s. Each was run once, for six minutes:

| At the tip after | Before | Now |
|---|---|---|
| TCP | never | 170 s, and it stayed |
| UDP | 320 s | 220 s, and it stayed |

## Cost

A node that has waited 20 s for a block may then fetch for 16 minutes, and relays nothing meanwhile. With tiny blocks that holds for a wide link too, which gets no chance to show its width.
Peers can bring that about only if no other supplies the block. On a link that really is too thin, each return to the relay puts the node behind again, for about half a minute or more. No format or protocol has changed.

## Review

A tester who did not write the fix stalled whole networks of real processes for 30 s, once for each case, and saw no promise broken. Of six nodes on loopback, none left the relay when the signer paused or all were frozen.

They do leave together if one caller of each announces a signed block that nobody has yet, and does not answer. With tiny blocks all six were still out 150 s later; before the fix none left. With blocks of 200 KB they were back within 20 s of the stall's end.
Sixteen nodes with 8.1 Mbit/s down, 1.4 up and a chain of 0.5 all left too, and were still out 80 s later, so that cost is not confined to tiny blocks. Without the announcement none left.
They stayed within 0.2 s of the tip by fetching, but each was next to the source, which had room for all. A large network that leaves as a whole was not tried.
