# B3301. `Certify` no longer told a program that its key was wrong

**Fixed.** The error matches `chain.ErrMismatch` again, as in `28fb20fa`, and still does not match `api.ErrRejected`.

## How it showed

Found by a tester (a model) that compared the changed tests with the old ones. One now looked for the text of `chain.ErrMismatch`, where it had used `errors.Is`.
So a watcher with an embedded node and the wrong key could not tell that from a passing fault, and would try for ever. No release has this.

## Cause

A refusal that comes after a block is [settled](../settled-finality.md) must not match `api.ErrRejected`, which says that nothing has changed. It was made plain text for that, and so matched nothing.

## Fix

Only `api.ErrRejected` is hidden.

## Tests

`TestACertificateThatIsRefusedForItsKeyDoesNotBindTheWatcher` has its former assertion, and was seen to fail without the fix.

## Cost

None.
