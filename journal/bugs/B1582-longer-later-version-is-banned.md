# B1582. A later version's certificate still got its sender banned if it was longer

## How it showed

Report `t-net/04`. Found by a tester (a model) of the fix for B1574.

A `Finality` with a certificate of version 3 that was 64 bytes longer got its sender banned, and so did an `Announce` with a header that was 256 bytes longer. The protocol says that they are skipped whatever their length.

## Cause

A frame's length was checked against its kind's limit before anything looked at the version.

## Fix

If a kind carries a header or certificate, the first 512 bytes of an overlong frame are searched for a later version. Such a frame is discarded without being held, up to the 4 MiB that an unknown kind may have. `wire.Decode` makes the same exception, for messages that come in datagrams.

## Tests

`p2p.TestAHeaderOrCertificateOfALaterVersionIsSkippedAndIsNoOffence` has overlong frames of the present version and of a later one, and `wire.TestOnlyALaterVersionExcusesAnOverlongMessage` has the same for decoding. Both were seen to fail without the fix.

## Cost

None.
