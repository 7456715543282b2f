# A trial of sending ahead

The tester, a model, wrote none of [this part](sending-ahead.md). It had 40 minutes, and four cores of a busy machine. It found five bugs, B3700 to B3704, and no wrong answer, lost block or ban.

## What a peer can learn of a block that never commits

This was mostly done by reading.

| Tried | Found |
|---|---|
| The run's name, a child's manifest, or a second attempt at one height | They follow from the signature or from the salt, which are new for each block. But an uncoded block had no salt ([B3703](bugs/B3703-uncoded-block-has-no-salt.md)) |
| One key and nonce for two texts | A header is signed once. A successor or a standby codes only committed blocks again, whose keys are public |
| A second signature for a header, which would name another run | The standard library's check allows none without the key |
| Sizes | Each segment's compressed size shows to the byte. That reads nothing, but a guess at a block can be tested against it. The threat model now says so |
| Streaming | It is in the clear, and off by default everywhere. The runbook's first line said that contents spread encrypted, and now makes the exception |
| Segments whose headers never come | Only the sequencer can make them. They held up no rival, and after they had expired their replay caused no chunk, pull or ban (`relay.TestSegmentsWhoseHeadersNeverComeAreForgottenAndHoldUpNoRival`) |

## Nodes of the last release

Simulated, on seed 5, with today's relay changed to ignore encrypted runs, as `28fb20fa` does. Cells are p50 / p99 in ms, and the mean copies received.

| Behind a group with a near leader | The peak: 60 nodes, 120 blocks | The reference chain: 100 nodes, 15 blocks |
|---|---|---|
| New nodes | 124 / 196, 1.21 | 198 / 340, 1.23 |
| Old nodes | **1,900 / 4,243**, 2.37; two pairs never came | **499 / 1,497**, 2.56 |
| Old nodes, and nothing is sent ahead | 162 / 239, 1.21 | 239 / 375, 1.23 |

On loopback, with blocks of 1 MB every 100 ms, five real old nodes followed beside three new ones within 91 ms. They took 2.4 copies in place of 1.35.
The publisher sent 74 MB/s in place of 22, and the new nodes were no later. Six old nodes behind one new node with `--upload-limit 1MB` fell 7 to 12 s behind, and stayed within 80 ms of clear blocks.
So the order of an upgrade matters, and the guide had the wrong one ([B3701](bugs/B3701-upgrade-order-strands-old-nodes.md)).

## Failovers on real processes

Blocks of 512 KiB came every 200 ms, and members' nodes had 60 Mbit/s up. The host was short of CPU. Cells are the worst pair in seconds, against a limit of 2.5.

| | Before | After |
|---|---|---|
| Five members and four other nodes; the leader loses power or freezes, and its successor a second later. Whole blocks | **2.84**, 2.38 | 1.09 ([B3700](bugs/B3700-former-leader-never-resigns.md)) |
| The same, streamed | | **4.46** (see below); 1.27, 1.08, 1.13, 1.10 |
| Three members, streamed; the successor restarted 2 s before | 1.53 | 0.94 ([B3704](bugs/B3704-restarted-successor-sends-all-again.md)) |

The simulator gave 1.1 to 1.5 s for the first row on six seeds, so it does not show B3700.

## What is left

- **One start hung, and the cause is not known.** In the run of 4.46 s, the first leader's node never came back from its power cut. It had 34 MB resident and nine descriptors, which puts it between opening its ports and locking its directory. No log was kept, and over 300 further restarts did not repeat it. Nor did 620 starts of `tessel node` after SIGKILL, and by reading nothing there waits but calls to the file system. [A later try](hung-start.md) had 1,700 power cuts.
- **With no leader, a half-sent streamed block is fetched.** That member's absence left the group without a majority after two more faults. Nobody could sign the last block's segments again, and it took 3.4 to 4.5 s.
- A frozen leader that wakes may sign one more block, and its segments leave. By reading, their later time makes the real publisher choose its roots again.
- Not tried: a saturated node with dead stripes, real processes at the full peak with a group, and deep reorgs beyond the tests below.

## The tests that were changed

| Change | As strict? |
|---|---|
| B1500's second subtest has a signer that signs segments again | The workload did change, to what package `sequencer` now does. Blocks that are handed over whole still miss 2.5 s, keep their bound of 6, and are named in the bug's page |
| `seal`'s test of signing again | It had lost the check that an uncoded block has no segments. That is back |
| The sequencer's fake node keeps several attempts | Yes, but it was kinder than the real node, which hid [B3702](bugs/B3702-header-out-of-turn-loses-segments.md). They now agree |
| `hosts-peak` lost two events | Yes. The group now elects its own leader, and the limits are the same |

All of `lab/steady` ended as marked before these fixes, and world 20159 kept its promise. After the first four it ran again, but for the crowded site's further draws, and CI's 360 random scenarios broke no promise. After the last, only the three tests of failovers ran.
Of the attacks, 28 ran at 80 nodes and 15 blocks, and broke no promise. Three were then too short for a limit. `starve` and `modest-leech` missed theirs at that size, as they do at `345deb1d`: the second with a p99 of 795 ms against 682 then.
**`fast-day` missed one of its eight limits** on seed 81, before the last fix: p99 just after the failover was 747 ms, against 700. It was not traced, nor run on an earlier commit.
