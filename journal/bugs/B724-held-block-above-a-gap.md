# B724. A final block that the node held above a gap was rejected when it was submitted again

## How it showed

Found by a tester of the clients, on real processes.

A node confirmed blocks 1, 2, 4, 5 and 6 and a certificate for 6, and was restarted. Block 6 was then rejected, for as long as block 3 was missing.

## Cause

For a final height that had left memory, the node compared a submission with the block that it would serve there. It serves none above its head.

## Fix

Above the finalized block it reads the saved final run, linked or not. The same block succeeds if all of it is saved, and a rival is ruled out.
If the node has only the header there, the submission is still an error: it does not hold the block, and takes it once it has caught up to it.

## Tests

`node.TestAHeldFinalBlockAboveAGapCanBeSubmittedAgainAfterARestart`. The tester's case passes on real processes.

## Cost

None known.

## Review

A tester who did not write the fix tried a real archive and a node with the default history, with two gaps, two certificates, and coded and uncoded blocks, after a stop and after a kill.
Every held block succeeded again, every rival of one above a gap was ruled out, and filling the gaps led to the right head. No fault was found.
