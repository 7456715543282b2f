# B5893. A storm's judge held a later sighting against an earlier status

**Fixed.** The record says when the status was asked for.

Kind: lesser. Promise: none; a fault of the test.

## How it showed

`outside/storm-liars` failed once in a full CI, with "P41 live at the tip after a fault". A model, as a developer, read its record.

## Cause

While the signer rests, the rig stops waiting for a node that says that it awaits a proof. The judge excuses that only if the node has not been live since its start.
This node said so, and 3 ms later another caller saw it live at the tip. The rig recorded the status 10 ms after that, so the judge took it for a node that had gone back to waiting.

## Fix

Only a sighting from before the status was asked for counts against it.

## Test

The failed record passes once it has that time, and still fails if the time is put after the sighting. The changed judge has not yet had its 30 clean runs.
