# B3660. An outnumbered rules record could keep every later one out

**Fixed.** Whether a record is valid no longer depends on the one in force.

## How it showed

An independent tester, a model, found it before any release. A record that changed the finality key had been signed and certified, and was then outnumbered by one that kept the founding key. A simulated node that got the first one first refused the second for good, and stopped at the next rotation. Anybody with the first file could do that to any new node or client.

## Cause

A record with the founding finality key needed a certificate if another key was in force, and nobody but that key's holder could add one. The node and both verifiers had the rule.

Two faults lay behind it: a node that skipped from one such record to a third would have crashed on the missing certificate, and the replaced key's kept certificates would have counted under the founding key.

The price is that a node which goes back to the founding key may have no certificate until a peer brings one.

## Tests

`TestAnOutnumberedChangeOfTheFinalityKeyDoesNotKeepTheBetterRecordOut`, `TestANodeTakesABetterRecordThatHasTheFoundingFinalityKey`, and a case in the browser's test.
