# The proof on many machines

## The questions

One machine runs [the whole job](../scenarios/whole-job.yaml) on a few nodes, with emulated links and one disk. That leaves three questions.

1. Does the shipped program, with its default settings and real sockets, hold the peak under a real group whose leader goes silent, when every node has a state and some are cold?
   Each node then needs a disk and eight cores of its own. Sixteen machines are the fewest that put nodes in all six regions beside three signers and three cold nodes.
2. Does `hosts-peak` meet its limits when its 100 machines have CPU to spare, and how does `28fb20fa` do on the same ones?
   Earlier runs were decided by about seven machines whose hypervisor took three fifths of their CPU. So this time there are spare machines, and the calmest are chosen by a test before any run.
3. Do the brief's three failures on 1,000 real nodes meet their limits, now that a reorg travels at the link's speed? The machines of the second question can answer that too.

[The last section](#the-figures-against-their-limits) has the figures against their limits. All machines were virtual, with eight cores, and their traffic went through tunnels that use those cores.

## The shipped program

The lab could not run the shipped program beside a real group, so it now leaves the signers in its own processes and starts `tessel node` for the rest.

| Seed | What happened | p99 in ms: ordinary, the peak, after the failover |
|---|---|---|
| 7801 | With 3 GB of state, the lab's copies filled two signers' disks of 24 GB, and the far signer's machine lost half of its CPU. The state was cut to 2 GB, and that machine replaced | not judged |
| 7802 | One full disk had kept the old scenario, and all hosts were late | not judged |
| 7803 | The slowest pairs waited for the lab's own probes: [B4380](bugs/B4380-probes-waited-for-the-list-of-headers.md) | 213, 257, 404 |
| 7804 | With that mended. One cold node lost 45% of its CPU, and applied nine blocks a second. It said so: `busy-cores`, and `lagging` in applying | 145, 7,837, 11,407 |
| | The same run without that node | 145, 279, 310 |
| 7805 | The slowest node was a cold one | 151, 452, 443 |
| 7806 | The slowest was the far signer's, whose machine also keeps a second state. The slowest 1% of the signers' nodes waited 867 ms of 1,068 for the root | 146, 715, 354 |

**A silent leader costs no more than one that dies:** the worst pair around it was 0.83 to 0.86 s, but for the starved node. The shipped nodes report no steps, so only the signers' nodes are split by step.
A cold node here had 2.2 times its memory in state, and not 19. Its other shares of memory do not shrink, so it did read from the disk: about two million reads a run.

## The peak on 100 machines

117 machines each ran four busy loops for 15 s, and the 100 that lost least CPU were used, within their sites. **That did not give CPU to spare:** the median machine lost a third of what it wanted in the test, and about as much in the runs.

| The mean pair, 13 to 31 s, ms | Seed 7811: first 90%, slowest 1% | 7812 | 7813 |
|---|---|---|---|
| Lag | 226, 1,266 | 140, 899 | 126, 1,485 |
| Its floor | 50, 66 | 50, 73 | 51, 62 |
| Waiting for the signer | 137, 154 | 68, 74 | 43, 43 |
| for the header | 45, 92 | 43, 155 | 47, 198 |
| for the rest of the block | 24, 225 | 16, 112 | 26, 120 |
| for the save | 9, 71 | 8, 135 | 6, 83 |
| **for the root** | 9, **703** | 5, **406** | 2, **1,022** |
| Its machine's time that was withheld, % | 12, 39 | 11, 37 | 11, 50 |

**The slowest 1% wait for their roots, on the machines that lose most CPU.** With seed 7811 the near member's machine lost half of what it wanted, which shows in the wait for the signer.
With seed 7813 the ordinary blocks' slowest 1% waited 379 ms for the signer, for a reason that was not found.

| p99 at the peak, and after the failover, ms | 7811 | 7812 | 7813 |
|---|---|---|---|
| On the 57 to 63 machines that lost under 40% of what they wanted, or sign | 714, 270 | 256, 245 | 222, 232 |
| The release, on its 47 to 55 | 359, 628 | 1,542, 626 | 969, 644 |
| The first leader's machine lost, %: now; the release | 25; 54 | 29; 46 | 34; 43 |

The release's leader lost more CPU in every pair, on the same machine. So part of its lag at the peak may be bad luck, and the gain there is not as clean as it looks. After the failover it was 2.3 to 2.8 times as slow on the calmer machines in all three.

## 1,000 nodes

These ran on 103 of the same machines, ten to each. The runs of [last time](many-machines.md#every-run) had 167, and took 23.5 s for the betrayal and 9.7 for the herd's bystanders. Now it was 57 and 41.
To tell a regression from a shortage of CPU, the release then ran on the same machines with the same seeds: the herd in full, and the betrayal on 500 nodes.

**The release was about as slow.** The betrayal took 21.0 s against its 20.9. In the herd the median node was back in 27 s against its 30, and the last in 112 against 59; the bystanders needed 41 s against 28.
One pair cannot say whether that longer tail is the code's. The simulator's gain on reorgs does not show where cores are the limit.

| The slowest 1%, ms | Calm (`hosts-tip`) | From 10 s after the betrayal | The herd, outside the reorg |
|---|---|---|---|
| Lag | 899 | 18,481 | 15,107 |
| Waiting for the lab's signer | 29 | 539 | 4,412 |
| for the header, and the rest of the block | 648 | 13,477 | 4,225 |
| for the save and the root | 200 | 4,038 | 4,308 |
| Meanwhile computing; queued for a core, summed over threads | 218; 1,797 | 7,164; 46,017 | 5,012; 53,251 |

Their threads queued six to ten times as long as they ran. Relaying is work for every node on the way, so a starved parent delays its children too. In the betrayal the lab's signer fell up to 11.5 s behind.

The checker raised one alarm there: a node still refused queries 12 s after its last saved block. Its machine lost 54% of its CPU. A refusal may last while a node's own processor is why no data comes, which the checker cannot see. The node's log was not kept, so that is an inference.

## What is left

- No large run had CPU to spare, and none could be had. Whether 100 such machines meet 300 ms is likely from the calmer ones, and not shown.
- A node needs about 100 ms of CPU for each 100 ms of the peak, spread over threads that hand work to each other. It loses the pace once about half of that is withheld.
- The brief's failures on 1,000 nodes need about twice the machines.

## The figures against their limits

These are `hosts-peak`, on seeds 7811 to 7813, and then the failures on 1,000 nodes. The reports are in `results/reports` at `695a081f`.

| ms | Goal | `f01c8a47` | The release, `28fb20fa` |
|---|---|---|---|
| Ordinary blocks, p99 | 160 | **179**, 155, **570** | **221**, **214**, **344** |
| The peak, p99 | 300 | **866**, **324**, **543** | **23,821**, **1,615**, **1,002** |
| After the failover, p99 | 400 | 310, 313, 361 | **never**, **778**, **2,462** |
| The worst pair of the blocks around the failover | 2,500 | 1,444, 986, 928 | **never**, 1,307, 1,295 |
| The worst pair of the whole run | | 2,798, 2,567, 2,960 | never, 2,379, never |
| The whole run, p50 | | 163, 137, 140 | 280, 455, 424 |
| Missing pairs | none | none | **308**, none, **165** |
| From the call of `Seal` to the signing at the peak: p50; p99 | | 5 to 7; 9 to 17 | 8 to 75; 31 to 343 |

No run broke a promise, and copies were 1.20 to 1.23.

![Tip lag in those six runs](proof-on-many-machines.svg)

| | Limit | `f01c8a47` | `28fb20fa` |
|---|---|---|---|
| `hosts-betrayal`, seed 7822: 30% Sybils turn during a reorg of 20 blocks. The last node is on the new chain after | 10 s | **57 s** | |
| The same with five nodes to a machine, and 40 blocks, seed 7824 | 10 s | **21 s** | **21 s** |
| `hosts-herd`, seed 7823: 200 nodes rejoin through such a reorg. Half of them, and the last, are at the tip after | 17 to 53 s, by its link | 27 s, **112 s** | 30 s, **59 s** |
| The last of the others is on the new chain after | 10 s | **41 s** | **28 s** |
| Their p99 outside the reorg | 1 s | **7.0 s** | **7.6 s** |
