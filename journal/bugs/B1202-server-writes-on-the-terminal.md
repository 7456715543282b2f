# B1202. A server could make `tessel get` show a forged value as proved

## How it showed

Report `finality/07`. Found by a tester (a model) of finality and the verifiers. An error's message erased the line on the terminal, and wrote a value and the words of a proof in its place (P62).

## Cause

The client put a server's words into its errors unchanged.

## Fix

The client escapes all that is not printable, in refusals, in the ends of subscriptions and in excerpts of other replies. A failed `tessel get` begins with "nothing is proved".

## Tests

`TestGetLetsNoServerWriteOnTheTerminal`.

## Cost

None.
