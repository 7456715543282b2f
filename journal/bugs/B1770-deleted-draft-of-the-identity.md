# B1770. A node stopped at its start if the draft of its new identity was deleted

## How it showed

The job `storm-harms` failed once in a developer's (a model's) run of CI. The storm had deleted `node.key.new` between its writing and its renaming. That broke P48.

## Cause

The stores write a deleted draft again. `node.key` and `peers` were saved by code of their own, which did not.

## Fix

They use `durable.Replace` too.

## Tests

`node.TestTheIdentityIsSavedThoughItsDraftIsDeleted`, which was seen to fail without the fix.

## Cost

None.
