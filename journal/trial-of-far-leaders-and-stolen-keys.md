# A trial of far leaders and stolen keys

A tester (a model) that wrote none of them tried [a standby's release](standbys-release.md), [the changes for slow leaders](slow-leaders.md) and [the rules record](rules-record.md).
Real processes ran on three cores of a busy machine, with their disks in memory, unless a line says otherwise.

| Found, and fixed | |
|---|---|
| [B4010](bugs/B4010-signers-built-on-a-thiefs-block.md) | Running signers built on a thief's block |
| [B4011](bugs/B4011-revocation-waited-for-a-settle.md) | The runbook for a stolen key waited for a command that could never succeed |
| [B4012](bugs/B4012-failover-waited-for-a-rotation.md) | A failover just after a record stopped the chain for over 2 s |

## Why a standby may commit first

By reading, it is sound.

- **Terms.** Raft's proof needs a majority to have saved an entry in that entry's term, and not that the leader knows it. Both saved it in that term, so an inherited entry, as in figure 8 of Raft's paper, never counts.
- **Members.** The standby goes by the last roster in its log, which is that leader's. Two of three meet every majority of the roster before and of the next, and a further change waits for a commit that covers the entry.
- **Unsynced writes.** Neither log shows an entry before its file and its name are synced, also after a kill. The journal may lose its last entry, which the log keeps until the journal is synced.
- **Old disks.** A leader that has forgotten the entry hears of it, or else the standby has heard that leader start, and waits.

`group.py --round-trip-ms` now delays the members' packets. Its step `forgetful-leader` hangs a standby's disk with a block on its way, and brings the leader back on an old disk. **Without the last check, that step signed a rival.**
The job `group-far` has it, with a rotation and a revocation, and passed on 30 seeds of 30.

| No block was lost, and none had a rival | Blocks | Published first by a standby |
|---|---:|---:|
| Three, 70 ms apart, random faults (seed 4010) | 179 | 129 |
| The same, streaming from height 9,000,000, with changes of members and keys (4011) | 356 | 219 |
| An upgrade from `28fb20fa` (4012) | 208 | 90 |
| Random faults, with two members of `1757ca8f` (4013) | 307 | 56 |
| From three to five and back, with old disks (4016) | 331 | 132 |
| Five, 30 ms apart, with blocks of about 500 kB (4014) | 234 | |
| Three, with such blocks and three power cuts of all, on a real disk and eight cores (4015) | 68 | 63 |

A new test cuts the power at every call of the log, amid snapshots and replaced entries. It fails if the directory's sync after a write, or after a replacement, is taken out.
With a third of every member's time withheld, the lead stayed for 30 s. With 85% it passed once in 60 s, to a member that was as slow.

## The rules record

Five runs had three or five signers, four other nodes, and blocks of about 100 or 300 kB every 100 ms. Each record met a power cut, a kill or a pause. The script is not kept.

| | Worst | Limit |
|---|---:|---:|
| A gap in a rotation, when a standby loses power | 0.19 s | 1 s |
| The same for the leader | 2.26 s; after the fix 0.77 | 1 s |
| From a revocation until every node answers on the true chain | 3.1 s; 5.3 for one that was paused for 3 | 10 s |
| From the record until every node has left a wrong certificate, below the tip or 2^40 above it | 4.2 s | |
| Until a node is live that has missed four or five records, is on an old disk, or is new | 4.9 s | |

The thief forked at the tip or up to 12 blocks below it, with weights near 2^64 or dates a year ahead, and mostly went on signing. The signers were not stopped first, so once they signed a block that the record then voided.
Chromium read `latest` and `finalized` with the first genesis. No honest node was banned.

For 15 s in each of four runs, peers sent every node headers, segments and certificates of retired keys, old records, and records with changed certificates. No node was misled or halted, and the longest gap was 0.32 s.
A node that had lost both copies of its record, and heard only those peers, answered nothing through three restarts. It was live 1.2 s after it heard honest ones.

**What stays:** signers of which a majority restarts carry on from a thief's blocks, and so does a lone one. The runbook now says so.

## What a near leader adds

Five nodes had full blocks of 4,000 writes for 15 s, on emulated links and eight cores, which were 88 to 95% busy. So these overstate lag. Cells are in ms, for two seeds.

| | No group | A group | The same, with segments in the clear |
|---|---|---|---|
| Tip lag, p50 | 90, 88 | 123, 108 | 90, 93 |
| Tip lag, p99 | 176, 166 | **228, 220** | 174, 192 |
| The slowest 1% waited for the signer | 19, 17 | 68, 61 | 39, 56 |
| And for the root | 11, 6 | 42, 40 | 9, 19 |

**The target of 10 ms is missed, and most of that is the encryption.** The commit takes about 25 ms, which the segments' flight hides. Probably a node then begins on the state only when the header brings the key, where it would have begun on the first segment.
Segments in the clear would show blocks that never commit, so that build was only for this measurement.

## The changed tests

The developer's changes to older tests only follow new names, and none is less strict. The group's tests now count every leader as far, so only real processes cover three members that wait for their leader's word.
This trial changed one test, which had required B4010's fault. It still requires that the group carries on after a restart, and that it never does beside a rival.

## Not tried

The race detector found nothing, mostly before the fixes, but the slow test of random rotations ran out of time under it.
The lead's passing among five slow members, and a far member that stays seconds behind, were not tried. [A second trial](second-trial-of-stolen-keys.md) had a real watcher during a theft.
