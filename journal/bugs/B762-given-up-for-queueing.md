# B762. The whole network gave up blocks that were only queued at the publisher

## How it showed

Found by a trace of random world (`d759740e:results/worlds.md`) 770053, in simulation.

The publisher has 4.6 Mbit/s, four times the chain's mean rate, and had sent every block of a run within 3.8 s. Yet all nodes were up to 9.5 s behind, and many left the relay.

## Cause

- A block is left to be fetched after 2 s without progress, unless an older one is making some. The progress of an older one was forgotten the moment that it was complete, so all that had queued behind it were given up at once.
- Giving up withdrew the pulls with `Done`, which also stopped the parents' pushes. A block that became whole all the same was not assembled.
- Every node did that at the same moment, so only the publisher had those blocks, and each had to be fetched through its full uplink.
- A root that moved a stripe to another parent made the publisher drop the only copy of its queued chunks.

## Fix

A complete segment counts as progress for those behind it. A block that is given up is fetched, but its pulls are left to lapse, and it is assembled if its chunks come first. A root's move recalls nothing that it was dealt.

The first form of the fix spared those chunks from a root's `Done` too. Behind a lossy shared link a slow root then never skipped what it had, and `sequencer-site` fell behind for good in three of seven simulated takes.
With that undone it was still slower to settle than before, since the pulls of far peers took over half of the link. A publisher now declines those while a queue stands there, as its neighbours always do.

## Tests

`backlog_test.go` in `relay` has a test for each. Two defences against drippers, whose old tests the 4 s deadline alone had come to pass, now name tests there; the old ones are kept. `thin-publisher-runs` in `lab/steady` is the world in small. Its worst lag is 3.0 to 3.5 s in three takes, and was 5.0 and 7.1 in two (simulated).

## Cost

A block that is given up may come twice. A parent that drips can have a later block waited for 2 s longer by completing an older one, but on a link with room no more than 4 s from its header, as before.
A far peer that reports such a queue, when all that the publisher dialled do, must fetch what the roots fail to bring.

## Review

Someone who did not write the fix read it at `5635544c`. Each of its five rules has a test that fails without it, and so do the two defences that name other tests now. The older tests keep their text and limits.
By reading, a dripper gains only what the cost says. No attack was run, and nothing broke.

A tester who did not write the change compared `TestARootRecallsWhatItWasDealtOnlyIfItIsDone` with `TestARootCannotTakeBackTheOnlyCopyOfAChunk`, which it replaced. It keeps the check of a move, which fails without the fix.
The check of `Done` is inverted, so it is not as strict: it follows the part of the fix that was undone. What that check guarded against, a root that gives up a block and so recalls the only copy, is held at the sender by
`TestABlockThatWasLeftToBeFetchedIsAssembledIfItsChunksComeFirst`, in which such a node sends no `Done` for the whole segment. The simulated takes were not repeated.
