# A trial of the rules record

A tester who had written none of [the rules record](rules-record.md) tried to break it. The tester was a model. Real processes ran on two cores of a busy machine, unless a line says otherwise.

## Found

| | |
|---|---|
| [B3660](bugs/B3660-outnumbered-record-kept-the-better-out.md) | An outnumbered record could keep every later one from a node or a verifier |
| [B3661](bugs/B3661-wrong-certificate-outlived-in-a-peers-claim.md) | A node that had left a wrong certificate could withhold all later ones |
| [B3662](bugs/B3662-retired-certificate-beside-the-new-record.md) | A node showed a retired certificate beside the new record |
| [B3663](bugs/B3663-unsigned-copy-called-signed.md) | `tessel rules show` called an unsigned copy signed |
| [B3664](bugs/B3664-second-client-followed-revoked-keys.md) | The JavaScript peer followed no record |

All are fixed. The model had missed the first. Its cure gives up a little of hole 3: a node that is taken back to the founding finality key has no certificate until a peer brings one.

## By the runbook

Four runs had three signers, five nodes, and 20 or 50 kB every 100 ms. A standby, a node and the leader were killed at different steps, and one node was paused through each whole step, or in the last run cut off by a firewall. Three runs came after the fixes.
Go's verifier and two subscribers read throughout. One run also had Chromium with the first genesis, and a node of `28fb20fa`.

| | Worst | Limit |
|---|---:|---:|
| Longest wait for a block, in a rotation or a change of the finality key | 186 ms | 1 s |
| From a revocation until every node answers on the true chain | 2.8 s | 10 s |
| From the record until every node has left a wrong certificate | 2.4 s | |
| The paused or cut-off node, from its return | 2.0 s | |

No node banned a peer. Each subscriber undid the thief's blocks without a break. The browser followed all five records, and was refused only while its node was not live. The released node stopped at the rotation, and reported `old-genesis`.

One run had 1 MB every 100 ms, three signers and two nodes on eight quiet cores. The longest wait in a rotation was 207 ms. A revocation of 100 full blocks took 0.85 s, on a state of 211 MB.

With go-ethereum behind the follower of `tessel-engine`, all in one process, wallets were refused from the revocation until the first true block. They then had the true balance, and no receipt of the void payment. That was one run, and is not kept as a test.

## Retired keys

Real nodes were fed a heavier chain by the retired founding keys, with and without certificates.

- Six new nodes, five with the first genesis, were given one of those and an honest peer. All reached the true chain, in 3 to 7 s.
- A node that had only the forged blocks refused queries within 0.5 s of getting an honest peer, and answered on the true chain after 5.4 s.
- A node that had finalized the forged chain refused queries within 0.1 s, and never answered again, as [the limits](../docs/limits.md) say. It called itself halted only 9 s later, when true finality reached its height.

Simulated, six mistaken and rival records surfaced at random nodes, with slow disks. They voided true and final blocks, or brought wrong certificates. With the fixes, the next number put all nine nodes right in each of 60 seeds, with no ban.

## The three departures, and the author's doubts

- **Waiting for answers.** Only the peers that were there at the announcement are waited for, so a stream of silent ones delays a change once, by 2 s (simulated).
- **The highest final block as `finalized`.** By reading, it is safe: the block must also be linked by hashes to a certificate of the current key.
- **A certificate in each record.** That holds. The further rule for the founding key was B3660.
- **Excused signatures.** Sixteen liars named a record that they never sent, forged headers and dialled again every 8 s. A catch-up took 25 s, as it did when they were muted (simulated). Such liars are never muted.
- **A revocation during a repair.** Five records each met a node with a damaged state, in six runs. No answer was wrong, and each ended on the true chain, also without finality. **If the undo history is damaged too, that takes 30 s longer:** recovery waits for its head to become final, although that block is void.
- **Five joiners on one address.** The slowness came again with the race detector on a starved machine. In two of three runs that logged it, the supplier's limit on what one host may cancel held them up, once for 7 s. That limit is meant to, and was left.

Of 57 variants of a record, a genesis file and a key file, none was misread, and each refusal named its cause.

## The author's changes to tests

In the commits for the node, the commands and the verifiers, none of the older tests was weakened. One of the author's own was: its joiners were moved to two addresses, as above.
One older test had been broken, since a genesis file's errors came in another order. That order is restored. B3521 and B3524 now have tests that fail without their fixes.

## Not tried

A state of gigabytes. A power cut of real processes, which is tested in one process at every write.
A record during a skip. A moved chain and a replacement of the rules keys were tried only in one process. An answer that comes while the stages are stopped is still fetched twice.
