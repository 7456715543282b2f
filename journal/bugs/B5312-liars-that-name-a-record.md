# B5312. A peer that names a rules record and never sends it is never muted

**Open.** Its forged headers are excused for as long as it keeps dialling again, and a liar that the node dials can make `doctor` report `old-genesis`. No answer changes.

Kind: lesser. Promise: P51.

## How it showed

A model, as a tester, saw it in simulation, in [the trial of the rules record](../trial-of-the-rules-record.md) (K29). Sixteen such liars dialled again every 8 s. A catch-up took 25 s, as it did when they were muted. The false finding was found by reading; see [B3223](B3223-stranger-raises-old-genesis.md).

## Cause

A bad signature is excused for 10 s after a hello that names another record, since an honest peer may have the record a moment sooner. Each new connection begins that again. A list of keys in a hello is only the peer's word.

## What might fix it

The excuse could be given once for each identity. Identities are free, so that would change the count and not the cost, and it was not built. Counting by address would mute honest nodes that share one, just when a record must spread.

## Tests

`peerset.TestAPeerThatNamesARecordAndNeverSendsItIsMuted` is expected to fail. No test shows the false finding.
