# B3521. A sound state was reported as missing after a rules record

**Fixed.** Only the first start of a process asks whether the state was absent.

## How it showed

The same test found it before any release, in one run of 12. A new node logged that its state was missing, and raised `damaged-data`. It lost nothing.

## Cause

The stages were made again on the open state, which still said that its directory had been empty when it was opened.

## Tests

`TestANewNodeReportsNoLostStateAfterARevocation` fails without the fix.
