# B1320. A segment that was not padded with zeros got an honest relay banned

## How it showed

Report `net/06`. Found by a tester (a model) of the network, on real processes. A faulty signer filled the end of a small segment's last chunk with ones.
A node that took small segments whole then banned its honest relay for a bad signature, and got no more blocks, in four runs of six. That breaks P55 and P5.

## Cause

The chunks were a true codeword, and `segment.Rebuild` cut the padding off unread. The relay passed the segment on whole, which is without padding. Its receiver padded with zeros, and so computed a root that nobody had signed.

## Fix

`Rebuild` calls any other padding inconsistent. The chunks are still relayed, since each is authentic, but the segment is never held whole, so neither a push nor the answer to a pull carries it. Its block is fetched by hash.

## Tests

`segment.TestASegmentThatIsNotPaddedWithZerosIsInconsistent` was seen to fail without the fix. The tester's script passed its one run afterwards.

## Cost

At most 31 more bytes are read for a segment. A relay that has not been upgraded can still be banned in this way.
