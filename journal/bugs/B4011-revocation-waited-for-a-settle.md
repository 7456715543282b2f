# B4011. The runbook for a stolen key waited for a command that could never succeed

**Fixed.** The runbook leaves that step out, and the refusal names the way on.

## How it showed

A tester (a model) followed it on real processes, after a thief had forked ten blocks below the tip. `tessel group settle` was refused 67 times in 90 s, mostly with "try again", while every node followed the thief.

## Cause

Signers that have stopped beside a foreign header settle nothing, and that is the case for which the runbook named the command. Its test had paused them first, and its thief forked at the tip.

## Test

`TestAGroupThatHasStoppedBesideAThiefsBranchSaysHowToCertifyItsOwn` was seen to fail without the fix.
