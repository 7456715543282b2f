# B3523. A halt under a new finality key was forgotten when the blocks were lost

**Fixed.** A finding names the finality key under which it was made.

## How it showed

The author found it by reading, before any release.

## Cause

A store that is new has the founding key. The start saw a change of key, and dropped the halt that the head record had kept.

## Tests

`TestANewFinalityKeyMustCertifyAsMuchAndCannotTakeFinalityBack` removes the blocks of a halted node.
