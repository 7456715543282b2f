# B690. Two checks forbade the wait that a damaged node must make

## How it showed

Found by the outside check, and by the author of the fix of B575.

- `stale-tail` failed twice on seed 24102. Its damaged copy was at the tip, and was live 16.4 s after its start, where the scenario allowed 13.
- `audit --bad-signer --damage --nodes 3 --seed 36502` failed in three runs of three. It had deleted a log and the stamp file that the record named, and wanted the node live with no new block.

## Cause

Both checks were older than the rules for [the former head](../../docs/storage.md#the-head-record). After a loss a node hears its peers for up to 16 s. One that has lost its proof has the same files as one that had gone further,
so [it must wait for a new block](B08-answers-from-the-past.md#why-no-fix-is-possible).

## Fix

The node is unchanged.

- `stale-tail` still gives the node 10 s to reach the tip. To be live it has the documented 16 s, counted from the same moment.
- The audit signs one more block only if it has itself taken both the proof and some data, and the node says that it has lost the record of its former head. All other damage is judged as before.
  The proof is taken by harm to the stamp file that the record names, or to every file that has the record. Data is any other file of the blocks or the state. Harm in an earlier step counts only if this start reports damage.
  At first, harm to either stamp file was enough, and nothing else was: see the review.

## Tests

Both cases pass on their seeds, in one run each. `TestTheAuditAgreesWithTheStoreOnWhetherTheProofIsLost` compares the audit with a real store, for every set of deletions among the two stamps, `blocks.tail`, the log and the manifest, after a kill and after a stop.

## Cost

None.

## Review

A tester who did not write the change read both checks. **Both old ones were wrong.** The node of `stale-tail` is a damaged copy, which may listen for 16 s, and had 13. The audit wanted an answer from a disk on which it could be a wrong one.

**`stale-tail` is as strict as the rule allows.** The tip must be reached in the same 10 s, and the node has 3 s beyond its hearing. It passed on seed 24102, in one run.

**The audit is as strict about answers, and excuses a little more waiting than it need.** It signs a block if either stamp file was harmed, and takes the node's word for the rest. A node that wrongly waited after harm to the stamp that its record does not name, or to a stamp and nothing else, would pass.
The first needs the audit to read the record, but the second could be told by whether any other file was harmed. It can also still fail a node that is right, which has its stamps but has lost `blocks.tail` with the newest log. Both were only read, and the rule above has since replaced that one.

At `500838f7` the audit passed on seeds 36502 and 34506, and failed on two others:

- Seed 34507 failed twice at step 41, as it does at the commit before the fix of B575, for the reason in [that review](B575-state-below-a-tip-that-was-left.md#review).
  In a third run an undamaged node still refused 20 s after a heavier branch from below finality. That was not traced, and in 16 direct trials the refusal ended within 10 s. It may have been [B855](B855-audit-timed-by-a-stepped-clock.md).
- Seed 34508 failed in one run of three. The node had no proof, and did not count the audit's block as new, though it was dated 6 ms after the node logged its start. That fits [B694](B694-nudged-clock.md), which had not been fixed yet, but was not traced. 116 direct trials passed.

## Second review

The rule that replaced the first was narrower, but for one thing: it took a node that had no proof before the harm for one that had lost it. A node was built whose records never name their stamp, so that every loss makes it wait.
On seed 71501 the earlier audit failed it at step 4, and the new one passed it. Such a node is no longer excused, and the audit again fails it at step 4.
`TestANodeThatKeptNoProofIsNotExcusedAsIfItHadLostOne` holds that. The true node then passed on seeds 71506 and 71507.
