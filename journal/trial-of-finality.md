# The trial of finality, and of the promises as a whole

A tester (a model) that wrote none of the code ran real watchers through [`Settle`](settled-finality.md), on real processes. No node halted, no answer was wrong, and finality went on by itself after every storm.
A settled block was unwound only once a whole group had been restored, which is [a limit](../docs/limits.md#a-majority-of-signers-on-old-disks).

It found [B3300](bugs/B3300-engine-without-block-zero.md), [B3301](bugs/B3301-certify-loses-its-cause.md) and [B3302](bugs/B3302-advice-that-halts-every-node.md), which are fixed.

## The storms

Each had 6 to 12 nodes, with clients that recorded every call and its answer. Keys followed a Zipf law. Two storms often shared four cores of a busy machine, so no time here is a benchmark.
Nodes and signers were killed, paused and cut off, and lost power, alone or all at once. Their disks were put back, emptied, filled, frozen and, in three storms, damaged.
Watchers were killed, paused and kept from the signers, and had their `Dir` put back or emptied. They certified blocks from the head down to 15 or 40 below it, at any node, and waited up to 1.2 s between steps.
Signers unwound at random. From the third storm on, they also tried to unwind half of the blocks that had just been settled.

| Signers, watchers | Also | Calls | Faults | Certified | Unwinds | Refused past a settled block |
|---|---|--:|--:|--:|--:|--:|
| 1, 1 | a moved chain at 9,000,000 | 9,992 | 96 | 32 | 33 | 0 |
| 3, 1 | streaming | 11,912 | 95 | 71 | 39 | 6 |
| 3, 1 | upgraded from `28fb20fa`, twice | 12,466 | 73 | 159 | 49 | 25 |
| 1, 1 | upgraded from `28fb20fa` | 5,003 | 23 | 57 | 45 | 6 |
| 5, 2 | a moved chain | 19,560 | 192 | 196 | 43 | 97 |
| 1, 2 | streaming | 14,535 | 133 | 97 | 27 | 47 |
| 3, 2 | damage | 15,806 | 156 | 218 | 45 | 107 |
| 3, 2 | stalls of 2,000 blocks, unwinds of up to 822 | 9,824 | 73 | 46 | 23 | 25 |
| 3, 2 | at `b2026504`: a moved chain, damage | 13,610 | 137 | 170 | 31 | 81 |
| 1, 2 | at `b2026504` | 12,633 | 111 | 108 | 39 | 58 |
| 3, 2 | **the last, at `272b0846`:** streaming, damage | 12,699 | 126 | 176 | 35 | 82 |

In 132 of those 534 refusals no certificate had been signed yet. The longest pause of finality was 25 s, or 38 s with the deep stalls, and each run had stalls on purpose.
The checker rebuilds the chain and the state from what the signers say that they wrote, and shares no code with the node. It caught 34 of 34 doctored records of one storm, and 6 of 6 for the new rules of finality.
On a moved chain's record it missed one of the 34, a fresh answer from before a start. That was not traced.

## Directed cases, under load

| Case | Result |
|---|---|
| The changelog's order of upgrade (3 runs) | The old watcher worked with new signers and nodes. All 15 other nodes opened whole |
| A `Dir` of `28fb20fa` with an unsubmitted certificate (2 runs) | The new watcher certified within 1.3 s |
| A watcher with the wrong key, and then the right one (2 runs) | It named the key, and then certified within 2 s |
| Signers and their nodes restored, after a public certificate (2 runs) | An `Unwind` past it was refused |
| The same, after a certificate that was saved and not sent | Finality went on within 9 s |
| Signers restored after such a certificate, and an `Unwind` past it at once (2 runs) | The `Unwind` succeeded. That watcher stopped, a second went on, and no node halted. This showed B3302 |

## Verdicts

Every peer was honest, and no invalid block was signed. The numbers are those of [the full list](../lab/outside/PROMISES.md).

| Promise | Verdict | Checks |
|---|---|--:|
| 1. Never a bad block (P1, P2, P5, P7, P81) | Held | 310,280 of P1 |
| 2. Saved is saved (P8, P9, P11 to P20, P67, P72, P75) | Held. Repeated downloads were not counted | 283,371 of P8 |
| 3. Right answers or none (P21 to P24, P26 to P33, P80, P96) | Held | 66,100 of P21 |
| 4. Exact after a reorg (P34 to P36, P39, P40, P73, P78) | Held | 37,299 of P34 |
| 5. One honest peer (P41, P42, P45, P46, P69) | Held, on loopback | 874 of P41 |
| No halt without a conflict (P38) | Held | 298,329 |
| Settled before it is signed, and no two certificates conflict (P89) | Held | 1,218 and 1,381 |
| An error of `Certify` hides no effect | Held | 459 |
| Each block outweighs those confirmed before it (P88) | Held | 11,517 |
| No rival, and the chain goes on (P64, P68, P90, P91) | Held | 10,375 of P90 |
| Transactions, verifiers and followers (P62, P63, P92) | Held | 49,070 of P92 |
| The process, its ports and its tools (P48, P50, P55 to P57, P59, P61, P74, P93 to P95) | Held | 4,210 of P48 |
| Bad blocks, liars, Sybils, crowds and mass rejoins (P3, P4, P6, P47, P53, P54, P58, P60, P83 to P85) | Not exercised | |
| P10, P25, P37, P43, P44, P49, P51, P52, P65, P66, P70, P71, P76, P77, P79, P82, P86, P87 | Not exercised | |
| Wallets, `maxFinalAge`, and the README's figures of speed | Not exercised | |

The checker raised 21 alarms, and none was a broken promise. No storm was repeated to clear one.

| Alarm | Cause |
|---|---|
| The log called a head record unreadable, and the disk damaged (12) | Each came within 0.1 s after the rig had shut that file system down |
| An answer below the state's history (5) | The rig left out `--state-history` to mean 0, and a directory now remembers it. Later storms pass the 0 |
| A subscription closed with 1013 after `-32001` (3) | Its disk had stopped answering. The manual keeps 1001 for a node that stops |
| A scan's reply was cut short (1) | It came 17 ms after a reorg at that node, which the manual allows for a removed block. The record does not name the scan's block |

## The changed tests

- **The tests that went with the counting of peers, and with the signer's clock.** Rightly deleted, as were the pause test's refusal and the case "it has lost its peers". The check is now only that the node is live.
  The harm that they guarded against is held by `TestAWatcherAtAMemberThatIsCutOffSignsNothing` and the step `cut-off-watcher`.
- **Half of that check had no test.** With the refusal of a node that is `syncing` after its proof taken out, the tests of certificates passed. `TestANodeThatHasNotCaughtUpApprovesNoCertificate` now has that case.
- **The tests of a certificate that is taken back.** Rightly deleted, since none is. `TestEveryTryTakesTheStepsInOrderAndNoErrorHidesAnEffect` is stricter.
- **One assertion had been weakened,** from `errors.Is` to a search of the text. That hid B3301, and it is back.
- **The group judge's exemption for an overruled block** is as narrow as the contract. A real record failed with the command removed, made later or naming the parent, and with the block taken for valid.

## Left as it is

- A watcher whose last block is older than its node's headers stops until it is given another node, as its error says. That takes an old `Dir`, and a node rebuilt from a later checkpoint.
- A node that stops amid `tessel_submitBlock` gives `-32000`, though the block may be public. The manual says that of any error, but `-32006` would be plainer.
- A watcher with the wrong key settles blocks, since it cannot check its key before it signs.
