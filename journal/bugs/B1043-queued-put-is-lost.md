# B1043. A `dev_put` was lost at a stop, though it had named its block

## How it showed

Reports `record/26`, `K59`. Found by a tester (a model) on real processes. A devnet was stopped just after the call, and started again. The named block lacked the write (P52).

## Cause

The queue of puts was only in memory.

## Fix

A lone development sequencer saves each put with its height before it answers, and keeps it until that block is final. Answering only with the block would have hung any script that pauses, puts and resumes.
A paused group answered at once too. It now waits for the block, as it always did while running.

## Tests

`TestAPutLandsInTheBlockThatItNamesThoughTheSequencerLosesPower` was seen to fail without the fix.

## Cost

Two fsyncs for each put.
