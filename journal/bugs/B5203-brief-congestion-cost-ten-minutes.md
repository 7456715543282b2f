# B5203. Six seconds of congestion at a site left the nodes that it supplies behind for ten minutes

**Fixed.**

## How it showed

Report `net/02`, found by a model, as a tester, on real processes. A data centre's uplink was full for 6 s. A hidden node that was pinned to it then had a mean lag of 2.6 to 5 s for ten minutes, on idle links.

## Cause

The verdict that a shared link is full stops the exports that would show whether it still is. It stood for ten minutes, and six times as long at each recurrence, however much later.

## Fix

It stands for 15 s. It grows, up to an hour, only if it recurs within a minute of its end. `backoff.Verdict` is that rule, and an overloaded publisher uses it too. The script's mean lag afterwards is 0.48 s.

Two verdicts of the same shape are unchanged: `thinMemory` in `follow`, 16 minutes, and in `relay`, 10 minutes. Both are renewed by evidence that stays visible, in part, and no harm of either has been shown.

## Tests

`datagram.TestASharedLinkThatWasBrieflyFullIsSoonUsedAgain` was seen to fail without the fix. `backoff.TestAVerdictStandsLongerOnlyIfItSoonRecurs` holds the rule.

## Cost

A link that is really full is filled again for a few seconds after 15 s, 90 s and 9 minutes.
