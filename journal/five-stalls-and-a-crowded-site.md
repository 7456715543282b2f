# Fixes for five stalls, which together broke a crowded site

**Result.** None of these is in the product. Each helped its own case, but with all of them the 103 nodes of `thin/crowded-site` were never live in its last minute, in two draws of two.
Which is to blame has not been found. The last three rows act on a site's nodes, and are the suspects. All figures are simulated, and from few draws.

| Bug | Cause, by a trace | Tried | Result |
|---|---|---|---|
| [B1323](bugs/B1323-random-worlds.md), world 6100081 | A few TCP streams carry less than their stripes. They never pause, so the node seldom pulls, and holds 27 to 31 of a segment's 32 chunks | Pull the last chunks of a backlog over the other streams, with a larger budget, and look for more peers | Worst lag from 33 s to under 5 |
| B1323, world 6100002 | A downlink of 1.33 MB/s passes for up to 1.9, so the node stays in the relay, 10 s behind | Without UDP, count two thirds of the estimate | Start from 73 s to 18. A later draw failed by 13 s |
| [B1501](bugs/B1501-thin-publisher-answers-nobody.md) | All peers pull a late segment from the publisher, and three copies of each go before all answers | In a backlog, only one copy goes first, and pulls are ignored | Eleven draws of twelve passed |
| `K42` | Forty inbound liars took all stripes from an honest root. A guilty one had all of its own back 4 s after it reconnected | Dialled peers must bear out the blame, and records are kept by peer id | Both stop, in unit tests |
| [B1270](bugs/B1270-thin-publisher.md) | Queues at far parents' uplinks pass for a shared link, and lateness keeps up the belief | Chunks that come promptly from two far, dialled peers refute it | Three seeds of three pass, at 4.3 s |
| [B997](bugs/B997-liars-within-a-site.md) | Pulls wait for a remembered delay, though the link is idle | An eighth of the wait, once a segment is 2 s late | Worst lag of six seeds from 12.2 s to 4.5 |
| [B38](bugs/B38-thin-uplinks.md), `stalls/06-false-site` | The last nodes take their downlink for a tenth of what it is, since all their parents' uplinks overflow. Others leave the relay to try one supplier | In a thin network that trial waits for 20 s | Six seeds of six pass, with a first form of the rule for B1270 |

Giving answers a fifth of a publisher's full uplink was no cure for B1501: three seeds of six failed.

World 6100031 was no better. Its node's streams deliver about 2.8 MB/s, and runs take 3.6. In 6100063 the node still never went live. By the usual formula for TCP under loss, all its streams carry 1.17 times the chain, which is less than the promise assumes.

With all the fixes, 124 fresh worlds from seed 6200000 were run on 50 nodes each. One node without UDP never went live (6200056), and some were 7 to 22 s late in 6200002, 6200089, 6200105, 6200111 and 6200116.
No root was convicted in any. An honest one was on seed 5 of `stalls/12-tiny-blocks`, which passed.
