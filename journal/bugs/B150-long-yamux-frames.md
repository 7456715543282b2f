# B150. A peer built on js-libp2p was dropped when it sent a large message over TCP

## How it showed

Found by CI's second client.

`.ci/second-client` failed after [B17](B17-phantom-frame.md) was fixed: the node closed the JavaScript client's connection at its first message of over 64 KiB.

## Cause

That fix ended any peer that sent a frame of yamux with over 64 KiB, which is the most that go-libp2p sends. yamux has no such limit, and js-libp2p fills its whole window with one frame.

## Fix

The meter between Noise and yamux cuts a long frame into frames of 64 KiB as it arrives, so a header still takes no more memory than that. Only a frame longer than any window, 32 MiB, ends its sender.

## Tests

`TestALongFrameOfYamuxIsReadInPartsThatMeanTheSame` and `TestTheHeaderOfALongFrameOfYamuxTakesLittleMemory`. `.ci/second-client`, which is the first case, passes.

`TestALongFrameOfYamuxEndsItsSender` was altered, as it required this bug. Its frame is now one byte over the largest window, and the second test above holds the bound on memory that it stood for.

## Cost

None known; speed was not measured. The protocol's limit of 64 KiB is gone again.

## Review

Someone who did not write the fix read it. The limit was the largest window of QUIC, 24 MiB, though that of yamux is 32, and it has been corrected. The altered test and the new one are together as strict as the old.

A third person had the real yamux read 200 frames of up to 400 KB on two streams, from a socket that yielded pieces of random sizes. All arrived intact in 20 runs.
With about 20,000 tiny pieces, which is a peer's whole budget, 3 runs of 10 were closed, and none was garbled. `lab/defences` confirms that the test of the header fails without the cutting.
