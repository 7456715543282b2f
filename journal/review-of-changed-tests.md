# A model's review of the tests and judges that changed after `d759740e`

Proved freshness, the judged base, checked finality, groups and the new CI replaced about 190 tests and a whole second check.
A model that wrote none of that compared `d759740e` with `f3a035a8`: is each test as strict as before, unless its promise has changed?
It read the diffs and ran single tests and mutations. It ran neither the whole CI nor `lab/outside`. **It found no wrong answer** in the base, the head record or liveness.

## What holds each deleted test's behaviour

| Deleted | Now |
|---|---|
| Old blocks that pass for new by their dates; clocks that hold a node back | `freshness_test.go`: six things that a node may have known, by four datings |
| An older tail beside lost or older files | `lost_record_test.go`, 11 disks. Nine more had **no replacement**, and are now in `freshness_test.go` |
| A start that is cut short with only the index ahead | **No replacement.** Added to `TestARecordThatTheBlocksShowToBeOlderCountsAsLost` |
| Stamps, the hearing of peers, the wait for a new final block, the roll call | Deleted with their code. No page of the manual describes them |
| B900 and B975, pins with another rotation | **No replacement.** A lone signer no longer promises to notice. `rotation_test.go` now requires that it, and a group, lose no block |
| A base that was reported unjudged | `base_test.go`. The peers that now hold block 80 follow from "to hold a state includes its block's payload" |

## Where a test had become weaker

- **`TestReadErrorsThatPassCostNothing`** had come to allow any block to gain a payload. Without that, two cases fail: the outage hides the commit that pruned five blocks, which are then whole again. Nothing is lost. Now only a block that is due for pruning may do so.
- **`db check`** counts a saved gap up to the base as skipped, even if damage made it. A new test requires that such damage is reported when it is found, and that the block is still counted after a repair.
- **Both copies of the record are older, and the start is stale.** The node may answer below its former head, as stale, and never below the record. The contract allows that, and the tests require just that.
  The restored test found one more such disk: if only the index is newer, a kill after the replay has rewritten it and before the record is saved leaves an old disk. The release refused there. It was left so.
- **Forced certificates** are what every submission was in the release, so those tests are unchanged in effect. The checked path has its own tests, and the devnet's watcher uses it, but it meets no node under faults.
- **`lab/outside`**, at that commit: `returning` limited only idle time; one excuse for accepting a ruled-out block, whose parent was refused, applied to every storm; and CI did not run `group.py`.
  Two rules of the audit had narrowed: only damaged archives had all their final blocks read, and a `changes` subscriber had to be at the tip only in the end. Its other rules, faults and signer's moves are there. `PROMISES.md` follows the contract.

## Two checks that measured luck

`TestCatchUpUsesEveryPeerAndFetchesEachByteOnce` required 1,000 KiB from each of four peers, and one sent 951. Each can fill the downlink alone. One flow crawled, and its blocks were rightly asked of another.
Over 24 simulated seeds the least share was 1,351 to 2,903 KiB in the release, and 951 to 3,103 now. The first guess, that exploring requests go to busy peers, was wrong: changing that altered no byte.
The limit is now on the mean of three seeds, the first included. A new case has uplinks of 20 Mbit/s, and requires 5,000 KiB from each peer.

Swarm seed 288 broke the checker's rule for promise 2: a block that had arrived 4.4 s before a power cut was requested again. The node's fsyncs take 400 ms, and one commit drew 3.6 s. It had fetched nothing after the first 0.6 s of that.
The promise is two seconds' *worth*, and the rule took that for an age, which no node can keep to on such a disk. The checker now sees each commit. For a block that has waited only for the one under way and its own, time counts up to the last download.
An idle disk, a commit that leaves the block out, and downloads that go on are still caught, each by a test. One commit for a whole answer was not tried: another block had come 0.6 s later, and was lost too.

## Mutations

Each of 22 changes took out one rule: 8 of proofs, the mark and age, 3 of the record, 5 of the base and 6 of checked finality. Tests caught 21.
The other let a saved base vouch for the blocks below it, and `TestASavedBaseDoesNotVouchForTheBlocksBelowIt` now catches it.

## The judges and CI

- **Worlds.** The four rules and both margins are as the targets state. Lateness and refusals in the warm-up are not judged, and `close` also limits copies. `tessel-lab run` lists stalls but does not fail on them.
- **The simulator's checker** still required a refusal by the fork's time. It now counts from the earliest block that is lacking. It allows a refusal by the fork's time, as a node may lack that header.
- **CI** lists every test, the same 360 swarm seeds, and all 117 outside jobs with their arguments and seeds, two of them renamed. No older test has left the race detector, and sweeps have all their seeds.
  The bad signer's runs are now counted in steps and not in seconds.
- **The release's tests** cover each kind of directory, stopped and killed, both exports, a rolling upgrade under load, and refusals that write nothing.

## The deletion of the modes

Another model, which wrote none of it, compared `bffeb3fe` with `47669dda` ([one-relay.md](one-relay.md)). It read the changed tests, most deleted ones and most new rules, and ran single simulated tests.
The tests of feeders and invitations were judged by their names. It did not read `relay/pull.go` or `repair.go`, and ran no scenario, mutation or old binary.
**It found no wrong answer, lost data, ban of an honest peer or unbounded memory. Promise 5 is less well held by tests than before.**

Seven tests of a late node among liars or in a reorg were ported with the same limits. Four more had been deleted although their behaviour still matters, and are back in `fetch/late_liars_test.go`.
They pass with their old limits on lag, copies and requests. They lack what needed invitations or a mode, such as a lower score for inviting and then refusing.
Of 30 deleted defences, most guarded deleted messages or modes. Withholding, dripping, leeching and feigned losses or queues can still happen, and each still has a test.

Weaker than before:

- **`thin/crowded-site` now fails in every run, under a mark that means "sometimes".** The same mark lets `narrowing` and world 9171 get worse with CI green. No mark was loosened, and `bursts` and `sequencer-site-thin` need no longer fail.
- **B292 is fixed only if the honest peer's path is clear.** In its test, an honest peer with a queue of 30 ms, or on an untimed TCP stream, leaves the node 67 s behind, and later 10 s. That test sets the toll by hand.
  The deleted test of a false leader held a node without UDP to 7 s after the first minute. Where every path is tolled, the new limit is 80 s.
- No test now requires a late node without UDP to leave a relay that fails it, and `TestANodeWithoutUDPStaysInAWorkingRelayWhileOneOldBlockIsSlowToCome` has lost its bound on the wait.
- The test of junk reads a belief and no longer an outcome. That of a long backlog expects four segments to be pulled where it expected one, and that of a parent's blame has peers with no spare stripes.
- `thin/watching-leeches`, a known failure, went with its message. A thin uplink shuns only leeches that have also lost score and never sent a useful chunk.

What the new rules take from a peer:

- **Depths are believed**, and each peer that states any counts as a mate, even a far one. Forty raise the cap on a toll to 10 s for each 8 KB. With a feigned full link, near liars can also put off the search for peers for two minutes.
- Most of a thin publisher's peers can have an honest root blamed, and a dialled peer can hide a queue. The state of all these rules is bounded.
- A whole segment is coded before its signature is checked. One of 132 bytes takes 20 µs to decode, against under 1 µs for a chunk.
  No test of package `segment` encodes one. A trial did, at seven sizes: each came back the same, and every changed byte that it tried was noticed.

By the code, both transports skip the kinds of `Watch`, `Have` and `Lead` without blame. The release ignores the new fields and bits, and is sent no whole segment. But a lean node of the release gets no invitations from upgraded peers.

## The new store and the new relay

This is a model's review, of the changes since `04fc5a52`, none of which it wrote. It read the diffs of the changed tests, judges and marks, and compared the names and marks of all tests.
Most of the old store's deleted tests were judged by their names. It ran single tests, and neither `lab/outside` nor a scenario.

**One dropped test had guarded against a wrong verdict, which the new store gave.** The old test flipped a bit of a hash in memory, and then applied blocks in a window, in a spill and after an import. Its successor applied only one block.
A spill, the sweep, and a window for its later blocks all hash inner nodes again, after which the wrong hash fitted those above it. A valid block was then called invalid, and the sweep gave the head a wrong root.
Those passes now compare the root with the one that they began with, and a block is applied by itself before it is blamed. The three new tests `TestABitThatFlipsInMemory…` in `statedb` failed before that.

| Change | Verdict |
|---|---|
| Names of files in fault tests | As strict. No test names a file of the old store except to migrate it, and `repairBugFiles` now fails if it finds none |
| Losing both manifests | Had become harmless in `high_water_test.go`. A case that loses every copy is added |
| The scrub finds damage to any record in use | Had been dropped. Restored, by flipping every 59th byte. It fails if the scrub skips the history |
| Copying, sharing and borrowing files, rounds of mending, the cleaner, epochs | Gone with their mechanisms. Power cuts in a repair, small disks and disks without links are held by tests that are as strict or stricter |
| Hostile chains, disk and memory limits, the twin stores | Ported with the same seeds and limits. A plain model stands in for the old store |
| B882, B970, B237, and B292 with a queue | Closed by their original cases and limits. B292 over TCP was known, and now has a marked test. No test that passed has gained a mark |
| B58 | Its test passes because the manifest has two more copies. Two of the four cases that were open [remain](open.md#the-state) |
| The race detector | Lost the power cuts in a migration, which run the state inline. The tests of `migrate` that cut the power are not under it either |
| P79, "from block 1" | Excludes only moved chains, which did not exist |
| P94 to P96 | The code keeps them, by reading. P95 left out the certificate that proves a file above the checkpoint, and that a damaged node carries on without a bad file. It now says so |

Weaker than before:

- `FuzzFiles` now harms the store's files. Nothing models scattered losses in 256 GiB, bounds what a spill loads for one busy key, or exhausts a log's offsets.
- The ordeals of harmed states run in three variants, and not six. The outside check's `state-files` harms each kind of file in each way once, and not twice.
- The test of a pruned node that mends a lost file from its diffs now loses values. It could not mend lost buckets.
- `db import` meets its bad sector as it opens, and no longer midway. Before a migration, `db check` refuses a released directory, which it used to call sound; the changelog says so.
- A node's leaving of the relay for a backlog beside thin peers went with its rule, and has no test of its own. B240 fails in one run of fifteen, where its page had said one of a hundred, and its mark allows either.

The marks of B996 to B999 are on new tests. By its cause, [B998](bugs/B998-feigned-crowding.md) came with the upkeep's budget, and so is a regression of this change.

Three later changes to the outside check's rig (`26800c2e`) were read by another model than their author. None moves a limit or a seed: the spoilt file now holds live data, a node's deafness ends when the firewall begins to open,
and a peer that its own trap has ended is restarted. `shuffled.py` had stopped harming the state's files, whose names had changed, and does so again.

## The redesigns after `59c51928`

A model that wrote none of these changes compared every function of the Go tests with its form at `59c51928`, by a script that follows renames and moves, and read the diffs of the scenarios, the judges and the promises.
Most tests were only renamed or refiled. "Fails without" means that the rule was taken out and the test was run.

### Weaker, and put right

| Change | Verdict |
|---|---|
| P77 gained an exception for 5 million blocks | The promise was cut to fit the design. Its words are back, and the miss is part of B931 |
| [B931](bugs/B931-headers-beside-a-crowd.md) closed, and its marked test deleted | **Reopened.** Its first cause is gone, but the limit is still not strict: 80 branches in one page take 22 MiB of 8. That has a marked test |
| [B141](bugs/B141-asked-crowd.md) closed | **Reopened.** Its marked test passes unchanged, but that crowd lands in another queue than the honest peer. The test of the worst crowd allows 37 minutes where the old one allowed 2, and takes 16. A marked test now has that crowd and the old limit |
| Two tests of repair were changed when the state's checksums broke them | `mendAlone` read the store itself, which found the damage for the node in about fifteen tests. The store was fixed as well, and the originals pass, so they are back. The new way to damage a value stays, as a further test |
| The outside check's `repair` restarts a node before it harms the pages, after a cut went unreported | Not weaker, but the cause was another. On real nodes the file's last 6% lay past the last checkpoint. A cut there is harmless, and went unreported in 5 of 5 runs, with or without the restart. The scenario now drops that tail first. A cut of 0.01% was then reported in 4 of 4, and the trimming alone in none |
| B297's two tests went with the rule that they abused | What they hold does not depend on that rule, so they are back in `visitors_test.go`, without the count of its slots |
| The test of a small call's grace on a WebSocket was deleted, but the rule stayed | It is back. Its large call is just over 3 KiB, the new threshold, where it had 3,000 bytes |
| WebSockets have no deadline for reading, and the test of the cut-off is gone | Readers that never read keep a place for ever, as idle ones always could, but yield it to any newcomer, also from their own address. Nothing tested that. `TestSubscribersThatNeverReadGiveWayToNewOnesFromTheirOwnAddress` does, and fails without the rule |

### Weaker, and left so

- The tests of long stalls allowed 152 headers in memory, and now allow 100 beside the last of each page. Five of them fail the old limit, with up to 187. That is the growth in B931, magnified by pages of 8 heights.
  The test of 1,100 fragments counts only at rest. Its unsaved blocks were not counted before either.
- An address may hold three quarters of each of three pools of callers' memory, where it had half of one. A subscription to `heads` ends at a reorg half as deep. The manual says both.
- Most simulated tests get two threads in CI, and not four, so the race detector sees fewer interleavings.
- `TestANodeOnASlowDownlinkFindsPeersInSpiteOfItsOwnDials` is unchanged, but the search that was kept is one with which its seed passes. **Its one seed also hides a regression:**
  since the rule for a choked link was deleted, its scenario fails on 12 seeds of 24, where it failed on 6, by the author's count. B380 is open.
- World 9186 may now pass or fail, where it had to fail. Its judge is the same, but no test of B200 now has to fail.
- `maybeSalvaged` in `snapshot.Syncer.Begin` can be taken out, and the three tests of a base below the checkpoint still pass. That was so before.

### As strict

| Change | Verdict |
|---|---|
| B957, B963, B986, B998 | The marked tests, which had to fail, pass with the same bodies. Liars that go on delivering can still slow the feelers, as B998's page says |
| B513, B542, B976, B977 | Closed at their causes: an event holds no memory, and nothing waits for the collector. The successors have the same rates and crowds, and B976's peak must now pass. They need the new interfaces, so they were not run against the old code |
| B999 | Stricter: no node may be away, where half could. The same attack in `fetch` now forbids the leaving that the old test demanded. The test of the return went with that rule. Parents that feign delays may still keep a node away, which nothing tests |
| `TestAThinNodeMakesDoWithItsPeersOnlyWhileTheySupplyItOnTime` | Its liar sends one chunk, in place of a flag that is gone. The assertion is the same |
| B967 | Closed by refusing such a container. The changelog has the step |
| The other tests of callers' memory | The same crowds, sized to one pool. Two demand more |
| A block is not called saved before it is | Now at four depths |
| `TestADeepReorgOnADamagedFoldedChainTakesNoAnswersBack` | The added read comes after the part that holds the answers, and is a client's |
| `TestSpeedWinsNearSlotsButNoRandomOne` | Changed after it failed, rightly: its bootstrap claimed weight 0, and another test demands a slot for such a one. The fast crowd and the assertions are the same |
| `TestAFullLinkSlowsTheSearchOnlyForAWhileAndTakesNoPeer` | It demanded B998. Both cases now have a test |
| The lull's tests, and that of the launch slots | Gone with their rules. B200 and B380 are open |
| The group's bursts | One loss in 29 is more than one in 30, and bursts must now resume. The test first waits for a rate, which the design needs, and its rig caps the probes' backoff, so only `rate_test.go` holds that |
| `TestAProbeFailsIfItIsLostOrLeavesAQueue` | Changed after it failed, rightly: its delay overlapped a wait that the rule subtracts, so it made less queue than it claimed. The delay and the limit are the same |
| `TestTheRateFollowsAPathAndProbesItSeldom` | The same paths and limits. Its model assumes that repairs fail on a path below 250 Mbit/s. If they succeed, bursts go on at that rate |
| The stages' judge of reorgs | Stricter: every added block must be listed, or the subscription ends |
| `move-sequencer` on real processes | The signer reads its node from the plan, at the same times. No judge or limit changed |
| `TestNothingKeepsAConnectionThatHasEnded` (`b8704f0b`) | It fails on both transports if the budget keeps the account. It no longer sees what stopped timers hold, which a node does keep until Go drops them |
| The containers in `node/runtime_test.go` (`b0243014`) | The table follows a change of policy. The limit is the sum of the budgets, which holds for every size from 288 MiB to 4 GiB |
| The files that `shuffled.py` harms | Stricter: it names all five logs of the state, and had named none |
| B996 | Only the mark changed. The test fails without the penalty. Liars that reconnect lose their record, as its page says |

### By reading

- `POST /chunk` reserves its memory before it reads, through the same function as the method, and the public port refuses it.
- The group's datagrams are sealed with a key that the receiver draws at each start and tells only over TLS. Nothing is kept or sent for one that does not open. A request for a repair, even a replayed one, draws at most four copies of a parcel, and only to that member.
  They have no guard against replay: whoever can record them can push parcels out of an inbox, and so force blocks onto TCP. A rate falls only when parity fails, so bursts do not share a link fairly. The manual had stopped saying so.
- `seal.Sequencer.Segments` signs only for a block in the journal, and finds the segments' time by 40 bits of a hash, so it makes a rival of a published segment about once in 500 million uses. After any error the block goes whole.
  A version that cut blocks differently would make rivals during an upgrade.
- Each switch of the node and the sequencer that is off by default says what it gains, why it is off, when to turn it on and its page here, but for `seal.Draft.Uncoded`, which says that it has no page.

The trimming of superseded tails in `repair` has had a second reader. It removes only bytes from where the next file begins, so the harm that follows always hits bytes that the state names.

`TestANodeKilledInEachStage…` failed its own setup in about one loaded run in fourteen. A restarted node asked twice for 111 unsaved headers, which used up the source's allowance of 300.
The allowance is now 600. A second reader found the test as strict about promise 2 even with none, but it bounds duplicates less tightly.
It has since gone back to 300, for each connection (`W7`). Both nodes dial after a restart, so the first request probably went over a connection that gave way. That is from reading: 92 logged runs under load showed no duplicate.

`TestSegmentsThatAreNeverSealed…` warmed as many of the signer's four compressors as there were threads. With two threads it counted the others as the relay's memory. It now warms four, as it did with four threads. That has had no second reader.

`TestASignerCanBeOpenedAfterUnwindingBelowWhatItsNodeHadFinalized` now has its node down during the `Unwind`, which [is otherwise refused](bugs/B1822-unwind-below-finality.md). A second reader found it [as strict](review-of-tests-since-3a3940b7.md).

The test of a refused connection now stops its node from the watcher's disk, since [only a bare client](bugs/B1962-published-certificate-is-destroyed.md) takes a certificate back. That has had no second reader.

## The changes after `519090a1`

A reader (a model) that wrote none of them read every changed test, scenario and judge up to `34e3a197`. No limit or seed was loosened, and no assertion was dropped.

| Change | Verdict |
|---|---|
| The tests of B4200, B4220, B4240, B4241, B4320, B4400 and B4401 | Each fails without its fix. B4220's table tests only the arithmetic, and no test runs a signer that is short of memory |
| `wantThiefLeft` | Stricter: it also refuses a descendant of the thief's block. Three tests that use it have lost their marks |
| `group.py`'s restore | Stricter: a watcher must be refused until the adoption. Read, and not run |
| `whole-job.yaml` | **An easier load under the same ten limits:** a third of the state, two warm nodes for four, 873 MB for 750, and all files but the cold node's in memory. Its results say what ran, and the journal has the larger runs, which missed. Its second fault now waits until a successor has signed, so it cannot miss that |
| The lab's stream of headers (B4380) | It shortens only the lab's own wait. Every answer is still judged by its header. On shaped links, figures from before it are not comparable |
| Two tests of `lab/ci` (B4340) | They skip only without `sh`, `sleep` or `git`, and run where CI does. A skip would be listed, and would not fail CI |

Every new test passed at least 20 times in a row on two overloaded cores, without the race detector. With it, the new test of `e2e` passed once, and once was stopped after 330 s on under half a core, where its leaders kept losing their lease ([B1342](bugs/B1342-starved-leaders-lose-their-lease.md)). CI reserves six cores for it.
One older way to fail by chance turned up: [B4440](bugs/B4440-devnets-of-one-millisecond.md).

In 150 random orders of sealing, unwinding, theft, restarting and settling, on a fake clock, neither a group nor a lone signer settled or vouched for a block off its own chain. They had no rules records or restored disks.
A forced record without a certificate can still revive unwound blocks: [B4441](bugs/B4441-revocation-without-a-certificate.md). Beyond their tests, the fixes of B4220, B4240, B4241 and B4320 were only read, and nothing was found.

Two later changes were read by the lead developer, also a model, who wrote neither. [B4242](bugs/B4242-a-new-row-broke-the-second-client.md) only fills in the fields of one more message, under the same assertions.
The storm's judge now knows of a moved chain. Without `--height` its three changed conditions give the same results as before.
