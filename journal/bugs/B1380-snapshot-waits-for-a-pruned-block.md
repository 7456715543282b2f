# B1380. A new node idled for a minute beside a peer that had pruned its next block

## How it showed

Known as `W15`. Found by a model with `pruned-starts`, whose only peer keeps one block: starts took 61 and 62 s, where the scenario allowed 50 (P41). Its limit was then raised.

`K68` is the same wait. A first peer shows a true but old certificate, and a part of the state there. In the stages' harness the node then needed 33 s beside an honest peer that had pruned those blocks.

## Cause

A snapshot that could not be finished waited 30 or 60 s for its next block, though every peer had said that it no longer had it.

## Fix

A sixth of the wait is enough while no peer claims that block and some claim later ones. One honest peer's claim thus keeps the whole wait.
The node still waits for as long as its parts would take to fetch again, and twice as long each time. A repair of its own state is never given up on claims.

Two starts in 387 then still took 39 s. In the one that was traced, the node had been killed with a whole state, and its 30 s began anew once finality was 64 blocks away. The time that has passed now counts there too.

## Tests

`TestASnapshotIsBegunAgainSoonOnceEveryPeerHasPrunedItsNextBlock` takes 12 s of simulated time with such claims, and 33 without. `TestAWaitThatShrinksAsFinalityMovesAwayIsNotBegunAgain` holds the second case. With their fixes taken out both failed, after 33 s and 51 s. `pruned-starts` allows 50 s again, and CI runs it.
`TestNoMixOfCheckpointsRulesAndSkipsKeepsANodeFromTheTip` has its 40 seeds back.

## Cost

While no holder of the block is connected, the search for one has 5 s in place of 30 before a small snapshot is begun again. Liars that claim the block can still cause the whole wait.
