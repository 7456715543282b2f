# Do the tests hold the defences?

**The problem.** A test that was written after its defence, and passed at once, may hold nothing. Three had also been loosened to get a change through.

**Decision.** [`lab/defences`](../lab/defences) takes each defence out in turn, through a build overlay, and expects a named test to fail.
`go run ./lab/defences` prints the table.

At first each entry named a file and quoted its code, so any rename or move broke it. Now a comment marks the place, and the quotation is matched token by token with any names.
The price is that a change which only swaps one name for another passes `go test`, and shows only in the full run.

## Three relay tests that had been loosened

`0d5af90` loosened all three. Someone who had not written it read them again, and printed what each measures block by block (simulated, at `d513c87` and later).

| Test | Change | What it measures now | Verdict |
|---|---|---|---|
| `TestGreedySubscribersGetOneShareEach` | the source's 8 copies were checked at block 25, not 9 | 7.3 to 7.8 copies in blocks 1 to 3, then 5.4 to 6.1 | The test was right, and passes as it first was, so whatever broke it has been mended since. The later block was not as strict. Now every block from 9 to 25 is checked |
| `TestANodeThatWantsNoBlocks…` | 16 subscriptions to stripes that the node lacks, where there had been the spare stripes (now 7) | 2 at the block that is checked; 0 to 7 at later ones, and 20 just after the source's seeds move | The old count mixed stale offers with seeds that had just moved, so it was noisy, but 16 is not as strict: **the test passed with the defence taken out**. Now 7 again, and none at all of stripes that the node has lacked for two blocks |
| `stripesFrom`, under seven tests | subscriptions to peers that have delivered nothing were left out, as trials | liars hold 52 to 70 trial stripes among 20 nodes; traitors 67 of 543 after four blocks, which is just at the limit | The old count was right. The new one made `TestFalseOffersWinFewStripes` **unable to fail**: its liars never deliver, so it read 0 whatever they held. Restored |

No limit had to move: the relay passes all three in their strict form.

## Everything else

The first pass took 126 defences out, in the address book, reputation, peer set, transport, download and server.

- **Thirteen had no test**, which showed in writing the list: a flood of signed claims, speed against random slots, a doubted host in the draw,
  the slow redraw, both limits on dials, near slots for one subnet, near peers that fail together, anchors during an eclipse, the gap between saves,
  a newcomer's time to prove useful, feelers, and the rate of handshakes.
- **Eight more survived the run.** Five had no test either. Three had one that could not fail:

| Test | Why it held nothing |
|---|---|
| `TestReplayedHeadersNeitherFillMemoryNorStallCatchUp` | It offered 280 headers and allowed 300, at heights where all are kept anyway |
| `TestAFloodOfStreamsHoldsFewGoroutines` | Its limit was the constant under test |
| `TestAFloodOfVandals…` | Never forgetting a peer leaks less than the 8 MB that it allowed. It now also counts the connections that the collector cannot free |

- **One new test failed with its defence in.** A subnet was held to two near slots only when its nodes were tested one by one. Tested together, it won eight.

**A wrong turn.** The tool at first only looked for a failure without the defence, and so passed a new test that failed either way. It now runs each test both ways.

## The relay

Of its 41 rules, ten could be taken out with every test passing, the short grace after broken words among them.
Five more made a test fail, but one that is about something else. Revoking a random stripe in place of the newest failed the test of skipped chunks, whose figure
sits near its limit and moves with any change at all. That is luck and not a test.

In a mesh of 30 relays one rule covers for another, which is the design, and is why those tests could not tell. `puppets_test.go` puts one relay among neighbours that
say only what the test says, and holds one rule at a time. Such a test shows that a rule is there, and not what it is worth: for that there are only the scenarios.

Running the whole list again after other changes found three more that had failed by luck or had since been covered by another rule: the strike for a broken word,
junk in place of an answer, and the flood test on a loaded machine, where its vandals were dropped before they had joined. A fourth run found the pace of a backlog likewise. Each has a direct test now. Other
entries that name a test of a whole mesh may be as lucky, which is a reason to run the list again after any change to the relay.

## Three that had lost their tests

We expected some of these to be spare. None was.

| Defence | Why its test passed without it | With it, and without (simulated) |
|---|---|---|
| Each seek is charged for | The limit on one host's fruitless seeks covered for it | Each has a test now, and the first uses a new host for each request |
| The block that holds up the window is asked of a second peer | A peer that has just proved fast is asked in any case | A full block that drips arrives from an untried peer after 2.0 s, and 5.1 s |
| Strangers cannot pass the most urgent block among themselves | It timed the end of the download, and the honest peer is kept busy either way | The head trails the download by up to 42 blocks, and 199 |

The second rule needs the node to know that its own link is wide. A new node whose first supplier drips at 400 kbit/s takes that for its link, and has the block after 15.8 s either way.
