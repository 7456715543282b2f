# A trial of the signers' rules records, the lone signer and the lead's return

A tester (a model) that wrote none of these read them, and tried them for under an hour on three cores of a busy machine. So this page has no timings.
It covers [recorded keys](recorded-keys.md), [one signer](one-signer.md), [the nearest leader](nearest-leader.md), and the signers' part in [sending ahead](sending-ahead.md) and in [the rules record](rules-record.md).

## What was found

| | |
|---|---|
| [B3720](bugs/B3720-record-voids-its-own-certificate.md), [B3721](bugs/B3721-record-voids-a-certified-block.md) | A forced record could void a certified block |
| [B3722](bugs/B3722-late-record-voids-confirmed-blocks.md) | A late record could void confirmed blocks without force |
| [B3725](bugs/B3725-released-group-waits-for-a-format.md) | After a record, a release on empty disks left the chain stopped |
| [B3726](bugs/B3726-release-misses-a-member.md) | A release could report success, and leave the group waiting |
| [B3723](bugs/B3723-choice-of-leader-is-lost.md), [B3724](bugs/B3724-lead-goes-to-unfit-near-members.md) | The lead's return forgot an operator's choice, and its own pauses |

These were seen by reading, and left:

- A lone signer unwinds, signs an invalid block and overrules that. If it is opened again before its next block, it goes back to the branch that it had unwound, which is still its nodes' head.
- A near member whose key hangs stops the chain for 8 s at each offer of the lead, so in the end twice an hour. To prevent that, name another in `handover`.

## What held

`group.py --rules-key` has three new steps. `rotate` and `revoke` submit a record and cause a fault within 100 ms, and `lost-record` restores every machine to before one.
The judge lets a block follow the parent of the first void one, once such a record is submitted, and lets none follow a void one once that is committed. Two more doctored records try that. Nobody else has reviewed this change, and the steps are in no job yet.

| Real processes, with blocks of about 30 kB | Confirmed blocks | Steps with a record | Result |
|---|---|---|---|
| Three members, random faults (seed 3721) | 371 | 10 | nothing lost, no rival |
| Five, streaming, from height 9,000,000 (3722) | 720 | 11 | the same |
| Three, with 60 ms added to each fsync of a signer (3724) | 169 | 3 | the same |
| Three, with restores, emptied disks and releases (3723) | 143; then 498 | 3; then 8 | B3725; clean after its fix |
| Three, with moves, replacements and lost unwinds (3725) | 898 | 9 | nothing lost, no rival |
| Five, with blocks of about 200 kB, from height 9,000,000 (3726) | 861 | 9 | the same |

The first two ran before any fix, and the last after all but B3726's, as did the 16 jobs of the group, which passed.

- A lone signer and a group of three, of `28fb20fa` and of `345deb1d`, were killed under load. This version carried on from their directories, and kept their node's last block.
- On a fake clock, both kinds of signer went through random records, unwinds, settlements and restarts, with 20 seeds. They built on the expected block each time.
- The outside check's two programs of `28fb20fa` compile unchanged, as does its embedding example. Its example sequencer lacks only `AllowRivals`. The new methods of `Node` break only a type that does not embed the client or the interface, and the changelog says what to do.
- The tests of the Ethereum example and of `engineapi` pass.
- The race detector found nothing in the quick and slow tests. One run of the slow ones ran out of time on the starved machine, and the five that were left then passed.
  In another, `TestALeaderWhoseHandoverIsStuckStops` failed amid 29 elections in 90 s. Probably no leader lasted long enough to stop; that was not confirmed, and the test is unchanged.

## The changed tests

| Change | As strict? |
|---|---|
| The roll call's test is gone, and the fake log no longer rejects an entry for its file | No, by design: such a block may now commit. The new tests hold that it is then kept, and that a leader learns of a restarted member's file first, as the fake log assumes |
| "Without TCP" counts no write of up to 2,500 bytes, and allows no larger one | Yes. With requests for repair taken out, the test still fails |
| A member in that test waits 2 s for a repair, and not 150 ms | No. It holds that repairs work, but no longer how soon |
| `route_test.go` waits for the node before `Close` | Yes. The fake log cannot give an entry again, as a real one does |
| The fake nodes take encrypted runs, and keep 15 earlier ones | Yes. They still assemble and check each block |
| P90 excepts a forced record | It promises less, as the design intends |

## Not tried

- The figures for failovers and commits were not measured again. Slow disks were tried only for safety, and the runbook now gives their limit.
- The lead's return among real members that are far apart.
- A lone signer's process that is killed amid a record, and a change of the finality key amid faults.
- No way to make `Close` hang was found by reading, and none was seen.
