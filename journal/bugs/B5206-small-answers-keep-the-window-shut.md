# B5206. The fetcher did not count an answer that came whole, so small blocks kept its window shut

**Fixed.**

## How it showed

Report `store/03`, found by a model, as a tester, on real processes. With a block of 60 KB every 100 ms, and fsyncs of 120 ms, a node on loopback fell 167 blocks behind.

## Cause

Only the bytes of open requests count, and a request was retired before its answer was counted. So an answer that came between two plans added nothing to the pace, which sizes the window for small requests.

## Fix

Such an answer now counts towards the pace. The script's node stays within 6 blocks.

The meters of intake still miss those bytes. Counting them there too was tried. It raised the median lag of the streamed `group-failover` from 356 and 445 ms to 437 and 664, and for small answers alone the worst lag of `thin/no-udp` from 2.0 to 6.1 s. Those are single draws.

## Test

`fetch.TestSmallAnswersThatComeWholeWidenTheWindow` was seen to fail without the fix.

## Cost

None was measured.
