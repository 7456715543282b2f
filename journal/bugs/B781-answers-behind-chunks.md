# B781. On a heavy chain, the one block that a node without UDP lacked took half a minute

## How it showed

Found by the author of the fix, in tracing world 770010.

A node with only TCP and 19.7 Mbit/s started 3 s behind a chain of 9.7, and stayed up to 36 s behind until its link widened. The relay brought most new blocks meanwhile. All figures here are simulated.

## Cause

Chunks took 15 to 18 Mbit/s, and all answers together 1 to 3. The block that held up the head came at 0.1 Mbit/s, from a peer 3 ms away.

- Answers yield to the tip while they meet a delay. The chunks of a heavy chain never pause, and a stream's own losses delay it, so its window shrank to the least.
- Among thin uplinks a late node stays in the relay for a minute if blocks are large ([B40](B40-runs-of-large-blocks.md)), because fetching would save few bytes.
  Over TCP that is not so. Chunks that are in a stream cannot be recalled, and the node cannot see that its downlink is full, so its pulls add to them.

## Fix

A peer on TCP that owes the next block is not asked to yield (`markUrgent` in `fetch/plan.go`), unless the node is over 256 blocks behind. The rule for large blocks leaves out nodes with only TCP.

Tried, and dropped: the same for answers in datagrams, which gained nothing clear by itself (see [B767](B767-answers-starved-by-chunks.md)); and making other answers yield to the urgent one, which helped peers that drip.

## Tests

`no-udp-heavy` in `TestNodesWithoutUDPStayAtTheTipOfAHeavyChain` was 23 s behind, and is 0.4 to 1.3 s behind in five draws. World 770010 passes.
`TestAnUrgentAnswerIsNotAskedToYieldToTheTip` in `datagram`, and `TestBugThinUplinksDoNotKeepALateNodeWithoutUDPInTheRelay` and `TestOnlyTheStreamThatOwesTheNextBlockIsUrgent` in `fetch`, fail without the fix.

## Cost

One answer at a time competes with the chunks. A liar gains nothing by being asked for it, since it could always ignore the request to yield.

## Review

Someone who did not write the fix read it at `5635544c`, and saw the tests of yielding and of large blocks fail when their rules are taken out. No older test was changed for it. No attack was run, and nothing broke.
