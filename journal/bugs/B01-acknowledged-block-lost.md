# B01. A block that the sequencer's node had acknowledged was lost, and the chain halted for good

## How it showed

Found by the search for bugs at `f1f1ff0`, with which this round of fixes began.

After a kill, a full disk or a clean stop just after a reply, the node lacked the block. Every later submission succeeded, and no head moved.

## Cause

The node replied before the fsync. The sequencer handed a block over again only in `Open`, and `Finalize` deleted the journal's copy on its caller's word.

## Fix

- The node still publishes at once, but replies once the block or certificate is saved. A block that it did not keep, for whatever reason, is an error.
- Before each block the sequencer reads the node's status, and hands over whatever the node lacks: from memory what was never confirmed, and from the journal what has been lost since.
- The journal forgets a block only once both the caller and the node call it final.

The other acknowledgements were gone through too:

| Acknowledgement | Found | Now |
|---|---|---|
| `admin_banPeer`, and `admin_addPeer`, which lifts a ban | replied before the save, and hid its failure | reply after it, or with its error |
| `seal.GenerateKey` | did not sync the directory | does |
| `dev_put` | named a block even after the sequencer had failed | is then an error. It only queues, and says so |
| a segment | is never saved | unchanged: its success promises nothing |
| package `client` | took replies that were not a node's | see [B13](B13-clients-and-tools.md) |

## Tests

`node.TestAFullDiskLosesNoAcknowledgedBlock`, `TestBugACleanStopLoses…`, `TestAPowerCutJustAfterASubmissionKeepsIt` and `TestABanThatCannotBeSavedIsAnError`;
`sequencer.TestABlockThatAFullDiskLostIsHandedOverAgain`, `TestBlocksSignedWhileTheNodeWasDownAreHandedOverWithTheNext` and `TestTheJournalKeepsWhatTheNodeHasNotFinalizedAndHandsItOverAgain`;
`devseq.TestASequencerThatHasFailedPromisesNoBlockForAPut`.

The first cases pass on real processes: `e2e.TestTheChainOutlivesAKillJustAfterAnAcknowledgedBlock` (ten kills; a long test), and `TestBugAFullDiskAtTheSequencersNode…` on its link of 100 Mbit/s.
So do the outside check's `kills`, `full-disk` and `conflict`.

**An existing test was altered.** In `TestTheJournalShrinksWithFinality…` the stand-in node now reports finality, the lock file is not counted, and the first sequencer is closed before a second is opened.

## Cost

A submission takes a commit longer, so blocks that are submitted one after another no longer share one. `tessel devnet --history 3000` started in 10 and 13 s, against 5 s, in two runs each on three shared cores.
That compares whole builds, so it includes the commit's second fsync (B60). Each block also waits for one `tessel_status` before it is signed, and a certificate has a commit of its own. What those add to the lag has not been measured.

## Review

Someone who did not write the fix read every path by which a block or certificate is confirmed, and aimed tests at the doubtful ones. Nothing was found for blocks. Two faults were found for a certificate below the highest, and fixed:

- While peers kept both lookups busy with old certificates, it was confirmed without being compared, so a conflict did not halt the node. A submitted one is now always read against its run (`stages.TestASubmittedCertificateIsCompared…`).
- One that began a run of its own was confirmed before that was saved, so a power cut lost the conflict (`TestASubmittedCertificateBelowOneThatIsNotLinkedYetIsSaved`).

The directory sync of `seal.GenerateKey` now has a test of the call, though not of a power cut. The altered `TestTheJournalShrinksWithFinality…` is as strict as before: the old one demanded the forgetting that was the bug.

A second reviewer then tried to break those two repairs, and found three more faults. Each has a test that failed before, in `stages/submission_test.go`.

- A certificate below the node's first header, or between runs while eight waited to be linked, was confirmed though it was neither kept nor compared.
- A peer that kept replaying an old certificate held up the reply for good, since that waited for every lookup.

One rule now covers them, and by reading a damaged header too: a certificate is confirmed only if it is saved, or if its own comparison has succeeded and the run is saved. Anything else is an error.
The cost is that a node refuses a certificate from before its first header, even a true one.

A third reviewer read that rule, ran its tests with `-race`, and found no fault. The tests' `submit` is as strict as before: it still fails on an error or a stall, and cuts the power once the certificate is confirmed.
