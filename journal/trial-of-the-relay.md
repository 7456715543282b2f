# A trial of the relay on random worlds

A tester (a model) traced the worlds in which nodes never arrived, and reviewed `6660023f`, which it had not written. Every figure is simulated, on a few cores of a busy machine.

## Found

| World or test | Bug | Afterwards, at full size |
|---|---|---|
| 8400094 | [B4070](bugs/B4070-a-site-fetches-every-block-many-times.md) | Not cured: its site arrives after about 90 s in two draws of three, and not within 103 s in the third |
| 8400070 | [B4071](bugs/B4071-too-few-streams-for-a-heavy-chain.md) | One node of 264 was not live at the end, where 15 had never been. It still fails, with 20 late nodes |
| 6610300 | [B4072](bugs/B4072-small-blocks-had-no-spare.md) | It passes, with a p99 of 412 and 387 ms in two draws. At `83e6ae3e` it had 796 |
| 6610355 | none was looked for | It passed its one draw, as it had once before |
| Thin nodes among drippers | [B4073](bugs/B4073-one-high-estimate-kept-a-thin-node-in-the-relay.md), and [B4074](bugs/B4074-a-thin-link-wins-a-trial-of-tcp.md), which is open | |

`519090a1:results/network.md` has the fresh worlds. Those were chosen for being cheap to run, and had no control, so they show only that the fixes broke nothing common.

Two failed, and both are overloaded and have thin publishers. At `83e6ae3e` they fail too. World 9930023 misses only its p99, and passes in another draw with either program.
In 9930022, whose par is 6.8 s, all nodes are late and none is live when the run ends, in both draws of both programs. That is [B4280](bugs/B4280-runs-outlast-thin-uplinks.md).

## The review of `6660023f`

**The larger budget for pulls does not make `false-imports` collapse.** Each of its groups was tripled, on the same link. Cells are the victims' p99 in seconds, with a first form of B4070's fix.

| Seed | 11 | 12 | 13 | 14 | 15 | 16 |
|---|---|---|---|---|---|---|
| 8 s are saved | 31 | 56 | never arrived | 4.9 | never arrived | 4.3 |
| 2 s | 30 | 56 | never arrived | 10.2 | never arrived | 5.7 |

At `83e6ae3e` the site ended far behind on each of seeds 12, 13 and 15. With that fix's last form it arrived on all three, after up to 74 s. A slightly different rule arrived on only one, so that may be chance. It is [B997](bugs/B997-liars-within-a-site.md).

**A standby's node does stop repairing** a block that it has been handed. By reading, it still passes on each chunk that it is dealt, rebuilds from its subscriptions, and codes a segment again after 300 ms of silence.
`relay.TestAStandbyFinishesASegmentThatWasHalfSentOfABlockThatItHolds` has the last. Its children lose a stripe only if no chunk of a segment reaches it, and they have spares. Nothing was changed.

**Its one changed test is stricter:** all ten seeds must pass, where one had to fail.

## Not tried

Real processes, and nodes of `28fb20fa` beside new ones. Of the attacks, only `false-imports`, `feigned-crowding`, `feigned-choke` and the fetcher's own tests were run.
The four long worlds of `lab/steady` were not run on the last form of the fixes. That `fast-day` misses its 700 ms just after the failover on seed 81 is still not traced.
