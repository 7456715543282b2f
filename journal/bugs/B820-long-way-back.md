# B820. A start on a long branch that finality had ruled out took quadratic time

## How it showed

Found by a tester of the core, on real processes. After finality had ruled out a long branch, restarts took 40 to 60 s under load.

The author of the fix saw 2.6 to 3.5 s for a branch of 60,000 empty blocks, with `/livez` answered and SIGTERM obeyed. It is far worse if the final blocks are saved and have yet to be applied:
in a test of the stages, two branches of 500, 1,000 and 2,000 blocks took 0.16, 0.51 and 2.2 s. By that growth 60,000 would take half an hour, in which the node serves no peer (P44, P48).

## Cause

A state that is on no saved chain went back by one block for each search for the recovery point. Each search reads all the final headers from the last applied block up to the state's height.
Only a state over 65,536 blocks above the last applied one went back in one step.

## Fix

A state that has left the final chain goes back to the fork in one step, however near that is. It ends where the single steps did. If the fork cannot be read or reached, the single steps go on as before.

## Tests

`TestAStateOnABranchThatFinalityHasRuledOutLeavesItInOneStep`. Without the fix it reads 96,921 headers to leave 300 blocks. The tests' node gained a hook to count them. The real case of 60,000 blocks now takes 0.2 s.

## Cost

None is known. A state that is ruled out only by an invalid block, or by a certificate that has yet to be linked, still goes back a block at a time.

## Review

A second tester ran it on real processes. Five times, a node on a branch of 1,500 blocks was killed just after a certificate for a lighter one. In at least four, its state on disk was still on the old branch.
Every start reached the right head within 0.5 s, with the right values and proofs, also after a second kill and after `db export`. `db check` passed. Nothing broke. The case of 60,000 blocks was not run again.
The new test fails without the fix. The only change to existing tests is the hook, which they leave unset.
