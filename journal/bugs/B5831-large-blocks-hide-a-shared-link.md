# B5831. In runs of large blocks a site did not see its link, though that lost two thirds of all packets

**Fixed.** A site that sees its link can still be slow to arrive, which is [B39](B39-sites.md).

## How it showed

Report `net/world-7712002`, found by a model, as a tester, in the simulator. Of 326 nodes 66 ended not live. With the fix all had gone live by 81 s, in one draw. `scenarios/stalls/site-among-thin-uplinks.yaml` is that world in small, with `--seed 7712002`.

## Cause

A node counts loss as a queue, and takes from that what the peer's own uplink explains. A run of 625 KB blocks takes an uplink of 9 Mbit/s seconds, which explained any loss.
So only 3 to 5 of the site's 85 nodes believed in a shared link, and all fetched their own copies, with 500 requests open across it.

## Fix

Losses of over a fifth on three quarters of the far paths show the link, if the near paths lose next to nothing. A late node also takes its neighbours' word, while three far paths lose so much and no near one does.
Two looser rules [made thin networks believe in sites](../sites-that-arrive.md#what-failed).

## Test

`relay.TestThinUplinksBeyondASharedLinkDoNotExplainItsLosses` failed without the fix. No test fails without the second rule.

## Cost

If most of a late node's near peers are liars, three far ones that feign losses now make it believe in a shared link. A peer whose path is clear still pays no toll.
