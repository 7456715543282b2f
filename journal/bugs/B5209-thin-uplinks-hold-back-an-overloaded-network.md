# B5209. During an overload, peers with thin uplinks held back the whole network

**Fixed.**

## How it showed

Report `v-net/03`, found by a model, as a tester, on real processes. The publisher had 1.15 times the chain's rate, and two of its seven peers had a tenth of that rate up. The others gained 11 of 120 blocks, against 123 with wide uplinks.
With twice the chain's rate, a dip of 20 s left a lag that grew to 56 s. Before B5200 was fixed, such a publisher delivered nothing.

`scenarios/stalls/thin-carriers.yaml` shows it in the simulator, where it takes four such peers of nine.

## Cause

`precedes` in `serve/overload.go` shared first copies evenly, whatever a peer could pass on. All other nodes then queued at that peer.

## Fix

A peer that claims under half of the publisher's uplink comes last, and gets no first copy until no wider peer has taken one for 5 s.
Simulated, on seeds 1 to 6, the wide nodes were at most 10 to 32 blocks behind, and ended within 9. Without the rule, on seeds 1 to 4, they were up to 66 to 99 behind, and ended 57 to 91 behind.
Three of the six had a wait of 2 s. On two seeds they still stood for up to 20 s, once or twice. That was not traced; a thin peer may not yet have measured its uplink.

The script on real processes was not run again.

## Tests

`serve.TestAPeerWithAThinUplinkGetsAFirstCopyOnlyIfNoWiderOneTakesIt` and `steady.TestPeersWithThinUplinksDoNotHoldBackAnOverloadedPublishersOthers` failed without the fix.

## Cost

If all honest peers are thin, one that claims a wide uplink can take every first copy. It delays each block as any peer that keeps its copies does, but need no longer win a turn for that.
