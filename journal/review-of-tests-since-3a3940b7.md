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
| Two other tests of `slow_downlink_test.go` | `.Plan(1)` moved out of the helper. | As strict. |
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

Four more such models reviewed the changes from there up to `47047b0e`, by reading. Most were as strict or stricter, those of B1217 and B1218 among them. These were not:

| Test or promise | Change | Verdict |
|---|---|---|
| `swarm`, seed 33000488 | It had to pass. With the real costs it may fail, and must pass with 60 s more | **Weaker.** Open as B1325 |
| `fetch`, fsyncs of 200 ms | The case that needs 0.87 of the link is marked, since a commit now has three | **Weaker.** Open as B1325 |
| `steady.TestASlowDiskGetsTheStateOfAFastChain` | It keeps commits of 16 s, and the case with fsyncs of 8 s is marked | **Weaker.** Open as B1269 |
| `fetch`, seed 8806 among drippers | It had to meet 6 s, and is now one of a sweep in which three may fail | **Weaker.** Since restored: it must meet 6 s again |
| `e2e`, a kill in each stage | 300 headers for each connection, where it was 600 in all | Stricter on one connection, and unbounded over several |
| `examples/ethereum`, B1095 and B1097 | They run on the guide's geth, which now has the hash scheme | As strict for that. The path scheme's failures have no marked test |
| `group`, a member whose node is down | It forgets final blocks only on a nearly full disk | A changed workload, by B1061's design |
| `stays_at_tip` | It counts from the rig's submission, and not from the block's date | Was wrong. A first version also excused a source that stalls, and was narrowed |
| The manual | A proof of the past may hash 128 pages, and not 16. A large reply may be cut if its block goes. An observer can force a redial | **New exceptions,** for what the code already did |

Another reviewed the rest, up to `f1085920`. It accepted that B1354's two tests run under the race detector only at a given rate. It found these weaker, all of which had only just been added to CI:

| Test | Change | Verdict |
|---|---|---|
| `too-thin-for-chunks` | Its new bound must hold in two draws of three, and a wider one in all | **Widened after a failure that was not traced,** and that may be a regression. Since traced to [B1700](bugs/B1700-first-peer-passes-for-the-uplink.md), and restored |
| `stalls/06-false-site`, `stalls/08-clump-refusal` | They may fail, within bounds | **Weaker.** Open as B38 and B1502 |
| `stalls/12-tiny-blocks` | Two seeds of five must pass, where seed 1 had to | **Weaker.** Open as B1501. Seed 1 must now pass again |

Four more such models reviewed the changes from `d4c0286c` to `94f6ba02`, by reading. Of the weakened cases above, `too-thin-for-chunks`, `stalls/08-clump-refusal`, `stalls/12-tiny-blocks`, seed 8806 and the fsyncs of 8 s are required again as they were. The kill in each stage has a bound over all connections.

| Test | Change | Verdict |
|---|---|---|
| The group's fake log, as B1551 left it | A standby was never told that it is current before it had the entry | **Was weaker,** and hid B1612. With that fixed, it is faithful in this |
| The lone signer's tests | They also run against a group of one fake member | As strict for the lone signer. Several of the group's runs check less than their names say, since a member signs nothing while its node is down |
| `lab/sim`, the lapse of a refusal | A completed but unsaved block counts as block data | Was wrong. A first version counted a block each time that it completed, and was narrowed |
| `blockstore`, an unknown hash | The expected failure demanded at most 64 pages. Now the search must stop when told, and the RPC within 2 s | **Another bound,** which is P59's. The index is a stub |
| `stages`, seed 98 of the harmed states | A directed test replaced it | Put back, as a case that must pass |
| `serve`, excerpts | A smaller room gives the same reserve | As strict |
| `p2p`, crowds | Unchanged, but 96 MiB is no longer the least budget | **They no longer cover the smallest node.** They passed once with its 36 MiB |
| The manual | Peers of a node below 512 MiB get less than 96 MiB | **Lowered,** to keep P50 (B1760) |
| `stages`, four tests of a replay beside a salvage | They lose a value that has been swept, since the former one is now repaired | As strict. The former case must pass |
| `e2e/releases`, every key after an upgrade | Under the race detector, 50 keys a request, where it was 1,000 | Was wrong: under the race detector those took about a request's 2 s, at `d4c0286c` too. The same proofs are checked. A first version split them in every build, and was narrowed |
| `sequencer`, a member's rig | After a wait for the lead, it calls `Lead` once more | Reviewed below. One test failed in 11 runs of 300, when an unused lead was passed on just as it was taken up. That gives the documented `ErrNotLeader` |

Another such model reviewed three changes between `d4c0286c` and `96fdad9a`. None made a test of `3a3940b7` easier.

| Test | Change | Verdict |
|---|---|---|
| `e2e`, the smallest node's siege | Its bound may fail (B1760), and 40 MiB more must hold | **Weaker than as first written,** and more so than it said: CI accepted any amount of memory ([B1802](bugs/B1802-marked-subtest-hides-a-bound.md)). The 40 MiB are now enforced. The test is newer than `3a3940b7`, whose three checks of that bound are unchanged and unmarked |
| `fetch`, a block on a very thin link | It is expected to fail again (B380), and has lost the cases of 48 and 64 kbit/s | As strict as at `3a3940b7`: the same mark, link, peers, block and limit. The two cases came and went with the rule that B1710 undid. The case of 192 kbit/s must pass |
| `sequencer`, `awaitLead` | After any wait of a second, it called `Lead` once more | The race is real, and `Lead` cannot promise that a lead lasts. **Slightly weaker:** the second call could mend a first that had returned too soon. Narrowed: it is made only if the member took up the lead in a term that has since ended. Four tests were seen to wait so long. Each passed 300 runs, and two never needed the call. The rig is newer than `3a3940b7` |

That model also changed five tests that failed on a starved machine ([B1800](bugs/B1800-repeated-handshake-packets.md), [B1801](bugs/B1801-tests-on-a-starved-machine.md)). They are reviewed below.

A model that wrote none of them reviewed the changes from `96fdad9a` to `39396427`. A verdict is from reading, unless it names a rule that was taken out.

| Test | Change | Verdict |
|---|---|---|
| `p2p`, a connection's cost | Fake clock; one try, not the best of five | Was wrong; as strict. It fails with probes of the MTU on: 10,203 and 11,242 bytes |
| `jsonrpc`, two crowds | Fake clock and Unix sockets; the same sizes and checks | Were wrong; as strict about turns. The first fails unless the latest stranger goes first, and both without the turn of the prompt. TCP's unsent bytes are left to the third crowd |
| `rpc`, reorgs of full blocks; `fetch`, chained claims | The limits leave out waits for a processor | Were wrong; as strict on idle cores, and about hangs. Waits behind the test's own threads are left out too |
| `e2e`, the smallest node's siege; `bugs_test.go` | The outer bound is a subtest | Stricter |
| `sequencer`, `awaitLead` | Calls `Lead` again only after a lost term | Stricter |
| `sequencer`, opening after an `Unwind` below finality | A lone signer's node is down at the `Unwind`; a member must refuse it (B1822) | As strict. But both the old and the new test passed without the rule of [B945](bugs/B945-final-height-on-a-branch-that-lost.md), since `Open` now builds a lost state again. The reviewer added a check of the undo, which fails without it |
| `sequencer`, a lost lighter branch | The marked test of B1621 gave way to twelve cases that must pass | Stricter about rivals. It certifies the branch first: the old test wanted the group to carry on unaided, which it never did |
| `sequencer`, fake nodes and members; `engineapi` and `examples/ethereum`, fakes and helpers | Nodes report branches; new switches are off in old tests; checks moved into helpers | As strict |
| `stages`, without history; `node`, hearing; `group.py`; `lab/steady` | More cases and steps | Stricter. No storm draws the new steps |

The new and changed Go tests were repeated on three overloaded cores, with 3 and 32 threads: about 2,600 runs of 74 tests, and 500 under the race detector. None flaked.
The group's case of that `Unwind` had a data race of its own, which `39396427` mended. CI does not run it under the detector.

A tester (a model) reviewed three later changes. The siege's scrape (B1803) is as strict, and `61c24137` is stricter.
The test of queued transactions (B1971) had become weaker, since it passed though each waited. It now limits their time, as that tester proposed, and fails then.

A model that wrote neither reviewed two more.

| Test | Change | Verdict |
|---|---|---|
| The storm's "P25 live while far behind" ([B2060](bugs/B2060-judge-forbids-a-lapse.md)) | A refusal may lapse if the saved blocks win only by later ones | Was wrong: in the failed run's record the node refused for 10.00 s, and its saved blocks were the lighter. As strict if they beat the head. Otherwise it checks only that there was room for a refusal since the start, not that it was for this branch, or that no data came meanwhile. Its own job flaked ([B2080](bugs/B2080-doctored-lapse-still-refuses.md)) |
| `engineapi`, queued transactions (`45c3c5e6`) | The second and third must take under 2.9 s together | As strict as when first written, and it also demands that the client gets all three. It fails if each waits, if only the last does, and if the later ones are not sent. One more wait takes 3 s, so a starved machine may hide that, but cannot fail it |

A model that did not write it read the change to the group's silent strangers ([B2001](bugs/B2001-strangers-test-on-a-starved-machine.md)). The strangers and the 2 s are the same, less waits for a processor, and it still fails without B1265's eviction.
**Slightly weaker:** it dials by itself with the member's settings, so it no longer passes through `Group.call`, and it tries again if a starved try has run out at the other end.

That model also read the later changes to the outside check.

| Change | Verdict |
|---|---|
| The storm's judge: a base of 0 after an import (B2081), a refusal between a certificate and its header (B2082), and a disk that fails before its power cut (B2084) | Were wrong. Each excuse needs its cause in the record, and has doctored records on both sides. **Slightly weaker:** after a power cut, that process's reports of damage are not judged |
| `starts` and `forwarding` excuse a death by SIGTERM under 0.2 s of processor time, with nothing logged (B2042) | `starts` counted the wall clock, and did not ask for an empty log. `forwarding` had no excuse, which no program can meet just after its start |
| `follower` waits for a live node before it stops the chain; a group's halt accepts a source beyond the last confirmed block (B2041, B2042) | Were wrong; as strict |
