# B935. In a very long stall of finality, blocks above a hole kept a node off a heavier branch that it had whole

## How it showed

Found by a tester, with real processes (`trunk-hole` in the outside check, and the random trial of seed 42013). A node had 66,200 blocks above finality. It had confirmed a heavier branch up to block 3, and 21 of its blocks above a missing block 4.
It stayed live on the lighter chain for minutes (P39, P77), also after [B905](B905-saved-rivals-of-the-trunk.md).

## Cause

- A rival that needed no peer had to wait for its turn, behind rivals that were waiting for peers. Each of those took at least 10 s.
- The survey read from a submitted block's height up, and did not see that its parent won too. Nor did it forget a block once that was joined to a lower one. So each block above the hole was a rival of its own, and 1,024 of them left no room for the whole one.

Two more cases had the same effect, and showed in tests. A rival whose last blocks came at the tree's heights waited out another's turn, of up to ten minutes.
If peers supplied all of a rival's headers but only its first payloads, the node did not move to those, though they won.

## Fix

- While a pursuit waits for peers, the other candidates are read from disk (`trunk/inspect.go`). One that is whole takes its place at once. That is done after each submission or find, and every 10 s.
  It does not disturb what peers are asked for, and it waits while the node refuses queries because a rival is arriving.
- The survey keeps one block of each fragment. If it has no room, those whose parent is not saved give way. It also reads the heights of winning headers that peers have supplied.

## Tests

The four tests in `long_stall_test.go` fail without the fix. `trunk-hole` failed once without it, and passed once with it, as did `trunk-rival`.
The random trial (42013012, with the moves from before `damage` was added) was replayed once each way. One standstill took 30 s without the fix, and none was reported as slow with it. Both runs passed.

## Cost

Nothing while finality keeps up, or no rival is withheld. Otherwise each other candidate is read every 10 s, down to its first missing block and for at least 16 heights.
The bound of 1,024 saved rivals remains. A whole one can be left out only if the sequencer has signed that many other branches that win, each with a saved parent.

## Review

A tester who did not write the fix read it once, and found no fault. `trunk-hole` passed once on real processes, at `c66bbb69`. No new case was tried.
Three of the four tests fail with the fix taken out, and pass with it. The long one, of more fragments than are remembered, was not seen to run.

A second tester read it too, and found no fault. The long test passes; it was not run without the fix, which changed no existing test. These ran once each on real processes, with 66,200 blocks above finality, and the node reached the right block in all:

- A whole rival of three blocks came after 1,148 single blocks above holes. The node took 486 of those, and refused the rest for lack of room. It moved after 10 s.
- Three rivals with holes came in random order, with a kill between. It moved after 10 s, and at once when a heavier one's hole was filled.
- A heavier rival came by `tessel db import`.
