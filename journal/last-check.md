# The last check of every promise

A tester (a model) that wrote none of the fixes recorded what clients sent and got back while real nodes and signers failed under load. Its own checker judged that against the 297 promises that the documents made at `3a3940b7`.
A P is from [the list of promises](../lab/outside/PROMISES.md), and an N is a sentence of the manual. Many checks cover only a part of their promise.

## At `96fdad9a`

Nine storms had 668 faults and 165,973 calls. None gave a wrong answer, or lost a confirmed block. With the directed checks, 270 promises held, 13 were broken and 14 were not exercised.

The broken ones are those of [open bugs](open.md) (B1013, B1014, B1044, B1052, B1122, B1127, B1136, B1177, B1543, B1621 and B380), and two that fixes have withdrawn:

- N4, that a start with no rule keeps the last rule's verdicts ([B1135](bugs/B1135-dropped-rule-blames-the-checkpoint.md)).
- N112, that forwarding moves on after a bare 404 or 503 ([B1084](bugs/B1084-error-page-taken-for-a-verdict.md)).

## At `bd579d9d`, on an overloaded machine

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

## At `f5f9b942`, on calm cores

A third tester (a model) ran the rig with new seeds. Seven storms had 557 faults and 139,892 calls, and seven more 500 and 139,736. None gave a wrong answer, or lost a confirmed block. 264 promises held, 19 were broken and 14 were not exercised.
The checker caught each of 34 doctored records. A fifteenth storm met a new trigger of [B1210](bugs/B1210-reorg-during-certify.md), and then hung the rig.

That tester traced the alarms above, and corrected the rig where it was wrong.

| Alarm | Cause |
|---|---|
| N58 | The product: B2020 |
| P15, P16 | The checker matched a sentence of fixed advice |
| P17, P26, P29, N24, P57, P67 | The rig had cut or filled that disk |
| P74, N176 | The rig's SIGTERM came amid the batch |
| P42 | It allowed 25 s for the documented wait of 30 s before a skip. It now allows 45. B2021 stays listed, since the node idles meanwhile |
| P6, N76, P10, N14, N161 | The starved chains were too short, or a second scan began after finality had passed its block |
| N173 | The manual left out garbage, which adds 7 to 80 MB. It now says so |
| N35, N40, N67 | The load, by inference only |
| P8, P77, P91, once in the new runs | By inference, the rig took a height and a hash from two calls. The failing values were not kept |

## At `56d55c81`

The corrected rig ran once more with another seed, on 26 cores that nothing else used. Seven storms had 593 faults, 235 reorgs and 160,942 calls. None gave a wrong answer, or lost a confirmed block.
**263 promises held, 19 were broken and 15 were not exercised.** The broken ones are those of the run before:

| Promises | Broken by |
|---|---|
| P13, P18 | B1127, B1856, B1980, B1981 |
| P24, P53 | B1122 |
| P36, P89 | B1210, B1543 |
| P41, P42 | B380 |
| P69, N30 | B1136 |
| P90, P91 | B1013, B1014, B1044, B1826, B1827 |
| P96, N58, N83 | B2020 |
| N126, N127 | B1905 |
| N4, N112 | Withdrawn, as above |

One control failed. B380's case with a single peer, behind a policer of 64 kbit/s, did not get a block of 800 kB in 300 s. It had in both earlier runs, and the code that fetches had not changed. That was not traced.

Three small changes to the programs came after this run: [B2123](bugs/B2123-barred-version-is-counted.md), [B2122](bugs/B2122-overruled-version-is-not-barred.md), and one condition of [B2061](bugs/B2061-remembered-branch-outlasts-its-certificate.md).
