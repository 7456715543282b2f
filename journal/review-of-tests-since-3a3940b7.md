# Review of the tests changed since 3a3940b7

A model that wrote none of these changes reviewed them from the diff, up to `0d8cb2b2`.

| Test | Change | Verdict |
|---|---|---|
| `judge.py`, `clients.py`: P74, P30 | A batch's closing status may get -32005 after 16 MiB or 2 s, and a wrong call of a known method after 2 s | Was wrong; as strict. A first version also excused submissions and single calls, and was narrowed |
| `timely.py`: P32 | A subscriber must have had the due block at some moment of the last 10 s | Was wrong amid undos; as strict |
| `selftest.py` | More breaches, and lawful cases | Stricter |
| `lab/report/stalls.go` | Allows the refusal that P25 requires in a reorg | Was wrong; as strict. A first version allowed more, and was narrowed |
| `group_judge.py` | Limits stops; knows moved chains; in one new step excuses a block that only engines saw | Stricter. The limit is on the real clock |
| `group.py`: `deep-unwind` | Restarts a node that knows only one peer | Was wrong; as strict, now that the node's proof is checked first |
| `group-storm` | Drew four more steps | Put back |
| `group_rig.py`: `release` | "No member is waiting" counts as done | **Slightly weaker:** a release that works but reports failure passes. Blocks must still follow |
| `packages.py`, `fleet.py`, `e2e/fleet_test.go` | No excuse for block 0; more faults and reads | Stricter |
| P30, P74 | Name codes, and a balancer's refusal, that `docs/rpc.md` already had | Were wrong; as strict |
| P89 | The node must have caught up | Stricter |
| Block 0, in both verifiers | Refused as unknown, and not as a lie; more cases | As strict |
| `forward`: a bare 503 | Must not go to the next URL | Was wrong; stricter |
| An import of old blocks; `Close` after a failed sync | Must report the failure | Were wrong; stricter |
| Lost blocks under a newer checkpoint | Demands and reads exactly the blocks above the base | Was wrong; stricter |
| Tests of pruning | Nodes keep no slice of history; one skip is now a failure | Were wrong in one run of 256; as strict |
| `e2e/releases`, the mirror's start, `bugs_test.go` | More releases and cases; the README must name every open bug | Stricter |
| `engineapi` proxy, geth's follower | Readiness is a stub, and is tested with a real geth; a wait counts 10 calls, not 6 | As strict |
| `ExampleControl_Init` | Waits until all lead or follow, since members without a sequencer now report a problem | As strict |
| A file that a start cannot open | Simulated clock | As strict |
| Other rigs, fakes and helpers | Moved, renamed, or given new methods | As strict |
| Three simulated fault tests | Unchanged. They failed with two more bytes in each offer, and the bytes were taken out | As strict, but they pass by their seed; see [B1207](bugs/B1207-old-nodes-ban-the-publisher.md) |

A second such model reviewed the later changes, up to `5ce1c13b`. The first row has since been remedied: that test is as it was, and the 96 seeds are a further test, in which only stalls count.

| Test | Change | Verdict |
|---|---|---|
| `steady.TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials` | Seed 1 had to pass. Now at most 51 of seeds 1 to 96 may fail, and "all pass" is expected to fail (B380). `Slow` became `Long`. | **Weaker**, though broader. (1) It was changed because B1209 made it fail, and that failure is now allowed. (2) A simulator error or a broken invariant (`run.Violations`) counts as one more allowed failure; either was fatal, and should be on every seed. (3) The subtest "as often as 3a3940b7" allows 10 more than that release's 41, so it passes the rise to 48 that the journal says may be real. (4) It no longer runs under the race detector. It is stricter in that a large loss cannot pass on one lucky seed. |
| Two other tests of `slow_downlink_bug_test.go` | `.Plan(1)` moved out of the helper. | As strict. |
| `fetch.TestOneHonestPeerOnALongNarrowPathIsEnoughAmongSybils` | Its body became a helper; same scenarios and seed. | As strict. |
| `offline.TestAnImportOfBlocksThatTheNodeDoesNotKeepSaysSo` | A file that is partly too old and saves nothing had to fail. Now it must succeed and name 30 blocks (B1145). | Reversed on purpose, and as exact. **Weaker** as a guard of B1162: such an import restores nothing and succeeds again. A file that is wholly too old must still fail. |
| `offline.TestAnImportSaysWhichBlocksAreTooOld…` (renamed) | The "nothing was imported" step is gone, and the other import runs twice. | The same reversal; otherwise as strict. |
| `recovery.TestASalvageWaitsForABlockAsLongAsItsWholeStateIsWorth` | Passes the new argument `offline=false`. | As strict. |
| `group.TestAStandbyThatHasRestartedIsNotCurrentThoughTheOthersAre` | Reads `Current` inside the wait, in one term. | As strict or more: an election can no longer skip the assertion. |
| `cluster.release` in `group/release_test.go` | A failed release counts only after a try that was cut short. | Stricter. |
| `lab/outside/group_rig.py`, `group.py` | "is waiting" counts only after a try that was cut short. `broken_release`, which interrupts one itself, says so. | Stricter; `broken_release` is as strict. |
| `node.TestAContainersLimitIsFoundThoughItsPathHasColons` | Uses a user namespace where it skipped. | Stricter. It now fails where those are forbidden. |
| `engineapi.TestOnlyTransactionsThatLingerAreSentAgainAndInOrder` | Expects 9, 9, 10, 11 for 9, 10, 11. | As strict: still an exact list. The extra send is B1101's probe. |
| `engineapi.TestEachCallGoesToTheNodeOrToTheClientOrNowhere` | Two more cases. | Stricter. |
| `forgetfulRollup` in `engineapi/resend_test.go` | The fake gains receipts, a pool and repeats, with the old defaults. The nonce is checked in both spellings. | Stricter. |
| `ethereum.TestWhileTheNodeIsDownWalletsGetItsLastHeadOrNothing` | A restart of geth is added before the old last step. | Stricter. |
| `e2e/releases/refused_test.go`, `e2e/transactions_test.go`, `jsonrpc/proxy_test.go`, `offline/sparing_test.go`, `stages/kept_state_test.go`, `stages/missing_blocks_test.go`, `sequencer/disowned_test.go` | New tests only. | As strict. |
