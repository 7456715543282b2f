# B3223. One caller could make `old-genesis` a problem

**Fixed.** `doctor` then exited with 1, and told the operator of a healthy node that it might be following a thief.

## How it showed

A tester (a model) found it by reading, and showed it on the diagnosis alone.

## Cause

The finding was a problem once as many peers had been muted in the last minute as half of those present. A caller needs only a hello and a `Goodbye` for that, under a new identity each time. One such caller was also enough while a certificate was ahead of its header, as in any catch-up.

## Fix

Only present peers count towards the half, and a certificate counts once its header is 8 s overdue. A muted peer that the node had dialled counts at once, also if it has hung up, as one of `28fb20fa` does.

## Tests

Three cases of `monitor.TestOtherKeysAreAProblemUnlessOnlyAFewStrangersListThem`, which failed before the fix.

## Cost

A list of keys is still a peer's word. A liar raises the problem if the node dials it, or while the head stands still. That changes no answer, and not `/readyz`.
