# B870. Conflicting certificates did not halt a node whose checkpoint changed between them

## How it showed

Found by a tester of [B847](B847-halt-lost-with-its-runs.md) and [B849](B849-certificate-dropped-with-its-run.md), on real processes, against P38. In both cases the node was live in the end:

- It had a checkpoint at 12, and certificates for 12 and 20. Under a checkpoint at 70 it got one for a rival of 12.
- A certificate for 12 halted it, as its checkpoint was a rival. One for that rival followed, and it was started with no checkpoint.

A test of every order of a few certificates, checkpoints and headers then found more:

- A certificate was lost if its block was made the checkpoint later, or if it had once conflicted with a checkpoint.
- A higher certificate that came during such a halt did not bind the node afterwards.
- **A wrong checkpoint halted a node for good**, with no conflict of certificates, if it contradicted the highest one and the node was started with it twice.

## Cause

A certificate that had agreed with a run, or begun one, was held only as that run, which another checkpoint may drop. And the first conflict stopped all comparing, though it might rest on the checkpoint alone.
In the last case the saved conflict was compared with the highest certificate, which was itself. That agreement counted as backing for the checkpoint.

## Fix

**Every certificate but the highest stays on disk until the node has applied the final block at its height** (`finality/uncompared.go`), and each start compares them again. No checkpoint takes an applied block back. This replaces B849's special case.

**A node goes on taking certificates for as long as another checkpoint could end its halt.** If one then makes the contradicted block final too, the halt is saved as `CertifiedTwice`. A conflict that no longer is one may become the highest certificate.

## Tests

`stages.TestEveryOrderOfThreeCertificatesAndCheckpointsHaltsAsItMust` plays every order of three of 11 events: five certificates on two chains, five starts, and a peer with headers. Each story ends with a high checkpoint, a rival's certificate, and no checkpoint.
After each event the node must have halted if the contract says so, and must not have if nothing conflicts. Without the fix 33 stories go wrong. The same with four events is marked as long, and found [B871](B871-mark-of-a-former-checkpoint.md).
The tester's two cases pass on real processes, three times each.

The model's node gets no payloads, and is stopped cleanly. That left two ways to forget a certificate, which were [fixed later](#a-kill-and-a-skip).

## Cost

A node that is behind finality rewrites a file of up to 160 KiB in `blocks.certificates/` for each certificate, and reads the headers that it names, until it has caught up. So does one that has halted on its checkpoint.
One at the tip does so only if it started with such a file, and for at most 1,024 heights.

## Review

A tester who did not write the fix tried it on real processes, at `6467c5c2`. The two earlier cases now halt, three times each. The model's test fails without the fix, and no existing test was changed.

**Two ways to forget a certificate still showed**, against P38. In each the node was live and answered after certificates for two blocks at height 12.

- It had the one for 12, was killed just after one for 20 was sent, and was started with a checkpoint at 70. It did not halt in 5 runs of 5 with fsyncs of 100 ms and the kill within 180 ms, nor in 2 of 2 with no delay and the kill within 2 ms. Killed later, it halted in 6 of 6.
- It had applied 20 blocks, with certificates for 12 and 15, and skipped to 80 with `--history 5` beside a peer that had no headers below 70. It did not halt in 3 runs of 3. It halted with `--history all` (2 of 2), and beside a peer that had those headers (3 of 3).

No regression was found in plain use:

- On a moving chain with a certificate for each block, nodes were given one to three mistyped checkpoints, with kills and stops, and then a right one or none. All 93 reached the tip, as did 12 whose wrong checkpoints were on a rival chain.
- Directories of `3a38e88a`, one pruned and one begun at a checkpoint, were taken up, and followed 2,700 blocks through three restarts each. They never had more than one file, of one or two certificates.
- At the tip, with two blocks a second, three nodes wrote no file in 30 s. With thirty a second they did, without having started with one.
- A catch-up on 20,000 small blocks, from a source limited to 1 MB/s and beside 16 peers that replayed certificates, took 7.7 and 11.4 s, against 7.5 and 11.6 at `3a38e88a`. Of 20 files, only that of the tip's heights was left 6 s later. On a chain that stood still the files stayed until the node was stopped cleanly and started again.

**Replays now cost a node that is behind more**, since each has the headers of up to 1,024 kept certificates read again. One that had 6,200 headers and no payloads was sent about 190 a second by 24 peers. It kept 1 MB, for 327 MB of writes, and then wrote no more.
It went on reading 80 MB a second and using 0.8 of a core, against 0.1 at `3a38e88a`. One worker does this, so it cannot take much more. Its start took no longer. A longer chain was not tried so.

## A kill and a skip

The two cases of the review had these causes and fixes.

**A certificate that had just been overtaken was written to its file a moment after the new one had replaced it in the progress.** The two writes are different jobs, and a chore may wait behind a long one.
So the commit that replaces a saved certificate now lists it, as `Overtaken`, and so does each later one until its file is durable. A start queues those again, and treats them as it does the files.
They are written before any other, and a queue that replays have filled no longer drops them. If 64 are listed and still waiting, commits wait too, so the list has at most 65.

**A pruning node forgot the runs below a skip.** It never deletes a header, but without its run a header is not known to be final. The node now keeps those runs, as an archive does, and gives up only the blocks and the headers between.
It compares certificates with them, but still answers no query from them. If such a header is lost and a certificate needs it, the node fetches it, with those between.
Since [B941](B941-skip-gives-up-the-slice.md) it gives up nothing, and answers from them too.

A third case was found on the way. A node that has applied nothing does forget the runs below its first base. If its highest certificate was in one, that counted as applied, and was not kept when it was overtaken. It is now kept unless a run holds its height.

Two things stay as they were. A certificate for a height at which the node has neither a header nor another certificate can only be kept. And runs that an older version has forgotten do not come back.

### Tests

The tests are in `internal/stages/old_certificates_test.go`, and all eight fail without the fix. `TestNoPowerCutLosesACertificateThatHasJustBeenOvertaken` and `TestACertificateForARivalOfAnAppliedBlockHaltsAfterASkip` have lost their marks, and are otherwise unchanged.
The others cover a second power cut, a chore that stalls for 100 certificates, a flood of replays, two skips, a lost header, and the third case.

On real processes, the node that is killed halted in 13 runs of 13, against 4 of 13 without the fix. The one that skips with `--history 5` halted in 3 of 3, against none. Six such nodes then passed `db check`, were started with checkpoints from 5 to 75 or none, reached the tip, and halted on the rival.

### Cost

While a node is behind finality, a commit may carry one more certificate, or up to 65 if its files are slow. A kill or stop at such a moment has the next start compare them before it answers.
Each skip to a new checkpoint adds the runs below it to the progress of a pruning node for good: usually one, and at most 17, of about 180 bytes each. No header is kept that was not kept before.
`db check` now reads those headers too. A pruning node that had applied blocks under a wrong checkpoint, and skipped from there to the right chain, now halts on a true certificate for one of those heights, as an archive does.

### Review

A tester who did not write this part tried it on real processes, with the fix as in `2f3e7c01`. Nothing broke.

- **A stalled disk.** `blocks.certificates/` was on a frozen file system while 86 rising certificates were submitted. The progress listed 64, and further submissions waited. The node was then thawed, killed with a failure of that disk, or stopped, which listed 65. Each directory passed `db check`, and under a high checkpoint halted on a rival of each of 7 confirmed certificates.
- **Floods and failing disks.** 14 directories were each started and killed twice amid rising certificates and six peers that replayed old ones, with slow fsyncs, slow renames, `EIO` or `ENOSPC`. None halted without cause. All 34 rivals of confirmed certificates halted them. No list was longer than 30.
- **A moving chain.** A pruning node was started four times, on a chain of about 20 blocks a second, and that folder was frozen for 16 s each time. It kept up, listed at most 24, and gave 5,301 answers, all right.
- **Old directories.** One that had skipped under the version before, and one under this, were started with no checkpoint and with three others. They reached the tip, stayed live when sent true old certificates, and passed `db check` each time.

With 64 listed, each commit writes about 22 KB of progress: the stall above left 1 MB of log. By reading, blocks are not saved either while commits wait, so a node that is behind finality stands still until that folder can be written. The diff changed no existing test but for the two marks.
