# B363. A kill just after coming back from a loss brought the wait back

## How it showed

Found by a tester of the stamps of [B08](B08-answers-from-the-past.md#the-stamps), on real processes. A node that had lost its record got a new block, answered, and was killed within 0.75 s. At its next start it waited for a new block again.

## Cause

The end of the doubt was left to linger for a payload to share its commit.

## Fix

It is committed at once. A kill during that one commit still costs a new block.

## Tests

`TestANodeThatHasComeBackFromALossSavesThatAtOnce` fails without the fix, and the real case passes.

## Cost

One commit.

## Review

The tester who found it ran the case once more on real processes, with a kill after 0.1 s, and the node was live at its next start.

A second tester only read it, and found no fault.
