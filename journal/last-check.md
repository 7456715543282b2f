# The last check of every promise

A tester (a model) that wrote none of the fixes recorded what clients sent and got back while real nodes and signers failed under load. Its own checker judged that against the 297 promises that the documents made at `3a3940b7`.
A P is from [the list of promises](../lab/outside/PROMISES.md), and an N is a sentence of the manual. Many checks cover only a part of their promise.

## At `96fdad9a`

Nine storms had 668 faults and 165,973 calls. None gave a wrong answer, or lost a confirmed block. With the directed checks, 270 promises held, 13 were broken and 14 were not exercised.

The broken ones are those of [open bugs](open.md) (B1013, B1014, B1044, B1052, B1122, B1127, B1136, B1177, B1543, B1621 and B380), and two that fixes have withdrawn:

- N4, that a start with no rule keeps the last rule's verdicts ([B1135](bugs/B1135-dropped-rule-blames-the-checkpoint.md)).
- N112, that forwarding moves on after a bare 404 or 503 ([B1084](bugs/B1084-error-page-taken-for-a-verdict.md)).

## At `bd579d9d`, after the last fix

The same rig ran with another seed. It was a mistake to run it beside CI: the machine had eight times more work than cores.
Seven storms had 376 faults and 79,527 calls. No alarm was of a wrong answer or a lost block. But only 251 promises held, 29 were marked as broken, and 17 were not exercised.

A second tester (a model) ran the jobs with new alarms again, under less load.

| Alarm | In the second run |
|---|---|
| Lag (N35), failover (N67), a migration amid a snapshot (N161), a refetch (P10, N14, N40), a rotation that was not passed (P6, N76) | Did not show, and was not traced |
| Refusals of held blocks, or by a live node (P17, P26, P29, P57, P67, N24, N58) | Did not show. The samples say that the disk had stopped answering reads, or that the node had stopped or was fetching its state. The last is [B2020](bugs/B2020-skip-ends-a-hold.md) |
| A node behind pruned peers was over 5 s behind (P42) | Showed again, and at `96fdad9a` too. In the samples that were read it was waiting to skip ahead, as P43 allows. It is open as [B2021](bugs/B2021-wait-before-a-skip.md) |
| The log called a sound disk damaged (P15, P16) | Showed again. The line says "skipped or damaged", of skipped blocks |
| A running node refused a status (P74, N176) | New, twice. Each refusal says that the node is stopping |
| The state's size on disk (N173) | New. It had passed in the first run, and was not traced |

The check for B1621 gave no verdict. It expects the group to go on, where it now waits for a certificate.

One more sentence has changed since. A final block reaches geth within about 2 s (N121), but now [waits up to 30 s for removed blocks to be read](bugs/B1902-finality-deletes-the-removed-branch.md).
