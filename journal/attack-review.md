# Reading the node as an attacker

The adversaries in `lab/adversary` were written by the people who wrote the defences. This review read the code that
handles peer input afresh, at 9514058, as a peer that knows the source, has no signing key and may replay anything
signed, and as a sequencer that signs odd things. It was a reading, with a test for each suspicion. No fuzzer was run
beyond its seeds, and no attack was run against real processes. All figures are simulated.

## Found and fixed

Most serious first. Each test failed before its fix.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Answer a request for state with a true, empty chunk 64 bits deep. Each leaves up to 64 parts to ask for, and answering some of those wipes out the strike | With 20 such peers and one honest, a 9 s download still lacked 310 parts after 30 s | A sliver is imported only after 10 s with no other chunk | `TestTrueSliversOfStateDoNotMakeTheDownloadEndless` |
| Before finishing the hello, send answers padded with an unknown field | Each pinned 1 MB and counted as 4 bytes, 64 to a connection | Bulk messages before joining end the connection | `TestAnswersBeforeAnyRequestAreNotHeld` |
| After a burst of more than 128 headers, replay them in a ring | Every node flooded every one again, and they pushed live blocks out of the relay | One that may have been forgotten is relayed only if the ledger finds it new | `TestReplayingMoreHeadersThanAreRememberedFloodsNothing` |
| Ask for 2,048 scattered blocks, and no part of any | A seek each, charged as 4 KB in all: an honest peer got 8 turns to each attacker's 498 | Each seek is charged | `TestScatteredWantsArePaidForThoughTheyYieldNothing` |
| Take a request, and send junk on the bulk lane | The block looked nearly done, so nobody else was asked: 9.8 s for a block at the tip | Excess bytes count against the peer: 3.2 s. A second peer is asked regardless: under 2 s | `TestJunkInPlaceOfABlockDoesNotPassForProgress` |
| Send a node its own chunks back | 20 echoes bought trust for 24 stripes, and first turn at the uplink | Duplicates that were not asked for earn nothing | `TestEchoingANodesOwnChunksEarnsNothing` |
| Grant stripes, and revoke them just before each block | No strike. After 8 blocks they kept 304 of 523 subscriptions, and a block took 419 ms in place of 319 | Late revocation is a strike: 4 kept, 337 ms | `TestRevokingStripesJustBeforeEachBlockLosesThem` |
| Fetch a waiting header from a source with a backlog, and announce it back | The source never seeded that block | It ignores announcements of what waits | `TestASourceStillSeedsWhatIsAnnouncedBackToIt` |
| Announce old headers, in order, to a node that has relayed nothing (the chain has stopped) | Each was flooded, and holds back the download of all above it | Age is also reckoned from the ledger's best header | `TestHeadersThatAreOldToTheLedgerAreNotNewsToAFreshRelay` |
| *Sequencer:* understate a body's length | An honest server's answer passed the limit of its kind, which is a ban | Answers are measured by their bytes | `TestHeadersThatUnderstateTheirPayloadsCannotSwellAnAnswer` |
| *Sequencer:* sign a length of 4 GB over real chunks | Uplinks were paced by that length, and were booked for up to 6.6 s | Such chunks are dropped | `TestChunksOfAnImpossibleLengthDoNotBookTheUplink` |
| *Sequencer:* step its clock back by more than a minute | Nothing was relayed until the clock had caught up | A child of the best header is always news | `TestBlocksAreStillRelayedAfterTheSignersClockStepsBack` |
| *Sequencer:* date one block an hour ahead | No later head counted as fresh, so every node searched for better peers | The usual age starts afresh when signed time goes back | `TestABlockWithAnAbsurdTimeDoesNotLeaveANodeSearching` |

What the relay's fixes cost: nothing that shows above the spread between seeds. 400 nodes, 15 blocks after 40 s, tip lag
in ms. The later commit also has an unrelated change to how a source measures its uplink.

| Scenario | Seed | Before: p50, p99, copies | At 2dca160 |
|---|---|---|---|
| tip-4000 | 1 | 253, 390, 1.224 | 266, 385, 1.223 |
| | 2 | 267, 385, 1.221 | 264, 391, 1.224 |
| sybil-30 | 1 | 367, 486, 1.48 | 399, 530, 1.49 |
| | 2 | 518, 862, 1.56 | 435, 615, 1.52 |
| | 3 | 405, 572, 1.47 | 390, 515, 1.49 |
| | 4 | 370, 491, 1.44 | 339, 446, 1.50 |

## Wrong guesses

- **Declining pulls.** Claiming a block and declining every pull earns no strike, so it looked far better than silence.
  With 90 such peers around 12 honest ones a block took 689 ms against 578 for silence, and with fewer the two were equal.
  Left alone.
- The first fix for echoes ignored every unasked chunk once a block was done. A node that had stopped wanting blocks then
  earned no parent from a source's seeds, and an existing test caught it subscribing too slowly. Only duplicates are ignored.
- The first fix for old headers took the ledger's best header at face value. The end of a long backlog can reach the
  ledger first, which made its beginning look old (`TestABacklogIsNewsEvenIfItsEndIsKnownFirst`).

## A second reading

This one took what the first had left unfixed, and the address book's draws and the transport's gate, which it had not read. The figures are from the tests.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Listen on eight ports of each host. The book counted entries, and ports are free | Half of the hosts won 89% of draws | A host weighs as its heaviest entry | `TestAHostWeighsAsOneHoweverManyPortsItHas` |
| Call a bootstrap from 32 ports of each host | With 71% of its callers' hosts honest, 3% of what it named was. Every other defence assumes that this sample is fair | A caller's host has two entries | `TestCallingFromManyPortsPushesNobodyOutOfABootstrapsBook` |
| Invent neighbours in an honest node's subnet. They weigh next to nothing, but each counted towards the subnet's eight | Honest nodes won 16% of draws, where their share was 37% | A subnet is capped by weight, not by count | `TestInventedNeighboursDoNotDiluteWhatABootstrapSaid` |
| Hold 512 silent connections | The transport refused every newcomer. The peer set would have evicted, but its limit of 512 left out the peers and was never reached. The simulator has no such gate, so no scenario showed it | Connections that are not admitted, or are closing, give way to new ones | `TestACrowdOfStrangersDoesNotShutOutANewcomer` |
| Stall 32 handshakes from each of eight addresses | The same | Once half are taken, a source gets one | `TestAFewSourcesCannotTakeEveryHandshake` |
| Fill the receive window and begin a large frame, before the hello | 2.6 MB for each of 512 connections, by reading | All of them share 24 MB of what comes off the wire; the heaviest go. None may begin an answer | `TestStrangersShareOneBudgetOfBytesAndTheQuietOnesStay`, `TestAStrangerCannotBeginAnAnswer` |
| Open a detour before the hello, and send pieces of one byte | 4 KB on the wire pinned 1.3 MB, by reading | Only an admitted peer gets one | `TestAStrangerGetsNoDetour` |
| Announce old headers | 32 signature checks a second for each peer, on the policies' goroutine | One that is not news costs 16 times the credit, so 2 a second. Moving the check to a worker would have put a queue in every new header's way | `TestAFloodOfOldHeadersCostsFewSignatureChecksAndHidesNoNewOne` |
| Announce the last headers of a stopped chain to a fresh node, in turn | Each held back all above it | Only a header signed since the node started does that | `TestReplayingTheHeadersOfAStoppedChainHoldsUpNoBlockAboveThem` |
| Replay a signed header of absurd height and weight | Every starting node stayed `syncing` for ever | Below | `TestAHeaderThatLeadsNowhereHoldsUpAStartOnlyUntilFinalityIsLaterThanIt` |

### The header that leads nowhere

This section is history. Promise 3 has since changed, and a starting node now gets the same 10 s: see [liveness.md](liveness.md).

A starting node may answer only once it knows of nothing better than its head. A running one that lacks a heavier chain answers *again* after 10 s.

- **Give a starting node the same 10 s.** Rejected. The promise about a start has no such exception, and it is the stronger on purpose: a node that has just
  come back, and sees a heavier header, would answer from a branch that the rest have left, if its peers merely held back the blocks.
- **Prove that the header is not better.** Chosen. A better chain must contain the finalized block, and a header cannot descend from a block that was signed after it.
  So a header that attaches to nothing, and is older by `--max-head-age` than both the finalized block and the head, no longer holds up a start. It is not marked invalid,
  and its chain is still asked for. The local clock has no part in this.

What is left: for as long as finality trails (half an hour), such a header still holds up nodes that start, and one that is also dated in the future does so until that date.

We looked again for something more that the promise allows, and found nothing. "Knows none better" could be read as being about whole blocks, but then a peer that held back blocks
could make a returning node answer from an abandoned branch. Only a proof will do, and the signed times and finality are all the proof there is. What was wrong was the explanation: the doctor
blamed a missing archive or a wrong checkpoint. Status and the doctor now name the header, and say when the wait ends (`TestAStartThatOnlyADeadEndHoldsUpNamesIt`).

## Not fixed

These come from reading, and have no test unless a figure is given.

- One fresh chunk in a block, or one trial delivered once, makes a peer familiar, and that does not fade while it is idle.
- An IPv6 /48 has enough /64s to weigh as a whole subnet, which is eight nodes.
- What a bootstrap said is renewed only at a start. Honest nodes leave and Sybils stay, so over months that sample decays.

## Looked for and not found

- A panic from peer input: indexes from receipts, sets and chunks; empty lists given to `MinFunc`; slots reused in mid-block;
  heights near 2^64 in gaps, spans and reads; prefixes of 64 bits; missing fields.
- A way for a peer without keys to get an honest node banned. Everything that is passed on has been checked first, and a
  known header is replaced by the stored one, so a bad signature cannot ride on a good hash.
- A wrong answer, a false proof of a chunk of state, or a halt from a replayed certificate.
- A way to have saved data requested again, or to make a request for pruned data pass for damage on disk.
- Logging without bound: lines about peers are rationed, and the rest need the sequencer's key.

The libraries under the transport were not reviewed.

## A third reading

This one read what was written between 6217170 and 9362076, which only its authors had seen: detours, the path for small POSTs, spilled replay, patches and
quarter hashes, rivals that are validated as they arrive, the decoder, and the relay's rules for a source and for punctuality. It found no lost data and no wrong answer.
The figures are from the tests, each of which failed before its fix. Nothing here was run against real processes.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Be calling the sequencer's node at its first block, before it has dialled eight peers | A root moved only for a gain in time, so near callers kept theirs for good: 96 of 128 | They are taken back, eight a block | `TestCallersKeepNoRootsOnceTheSourceHasPeersOfItsOwn` |
| Once admitted, send a detour pieces that hold only a salt | A window grew by the count of pieces: 40 KB on the wire took 5.3 MB of the 64 that all detours share | It grows only if they are half full | `TestScrapsEarnNoWindowFromTheSharedBudget` |
| The same, without end | They passed by the lanes' limit on messages: 5,000 were read in under 4 ms | Short pieces have that limit too | `TestAFloodOfScrapsIsReadAtABoundedRate` |
| Ask for a large reply while the node is busy, and hang up. Honest clients do this when they time out | Only net/http watched for that, so the call stayed in the queue and kept one of the 1,024 connections | A call that must queue watches its connection | `TestACallerThatHangsUpLeavesTheQueueForHeavyWork` |

### Left as it is

All from reading.

- A receiver can hide its path's queue from the governor by overstating its delay in acknowledging. Loss still holds it, since only a reported gap is repaired,
  but it can keep the sender's uplink queued, as it could with a few Reno connections.
- Roots go to the nearest of the source's chosen peers, whatever they do with them, and one may hold 71. A few near Sybils among far honest peers hold over half.
  Subscriptions and the boost are what cover for that.
- Three of the source's chosen peers can hold the boost at its highest for good.
- One chunk in time, in each block, spares a neighbour the strike for tardiness. Its other chunks still count towards its lateness.
- A slow request gets its 15 s again at its first byte, and again when it passes to net/http. An idle connection may stay for a minute anyway.

### Looked for in vain

- **Detours:** a nonce used with two contents (a piece is closed once it is taken); datagrams sent to an address that QUIC has not validated; reports that cost more than
  a window's work, queue a piece twice or overflow; a pump that spins or outlives its connection; a lost wake-up in the moderated socket.
- **Small POSTs:** two lengths, bare line feeds, folded or padded names and any other way for the two parsers to disagree; a way round the checks of host and origin,
  or round the limits on bodies, batches, connections and replies.
- **Spilled replay:** a root that is not compared, a second pass that keeps part of the first, a hot key across turns, a damaged spill that is blamed on a block,
  a marker that outlives the promise it makes.
- **The tip:** a patch that drops a deletion; quarters that outlive their page (pages never change, and a proof checks each hash that it unfolds); a half-validated rival
  that outlasts a move of the head, a cleaning, a reset or finality.

| Run, none of which failed | Size |
|---|---|
| The state against its model, with 4,000 keys in place of 300, so that spills reach their full depth | 180 histories, and 8 under the race detector |
| `FuzzEvents` with longer scripts and a signer's clock that jumps about | 2,500 random scripts |
| The same amid spilled windows, which no fuzzer had mixed with forks and power cuts (now `FuzzEventsAmidSpilledWindows`) | 2,500, and 541 guided |
| `FuzzReports`, `FuzzPiecesInAnyOrder` (new), `FuzzWhatIsTakenAsPlainMeansTheSameToNetHTTP` | 25 s each: 225,000, 98,000 and 549,000 inputs |
| The relay's `FuzzMessageSequences` | 25 s, which is only 122 inputs |
| Decoding and completing from random halves | 3,000 blocks |

## What had been left

Simulated, or from the tests. Each test failed before its fix.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Stall handshakes from 132 addresses | No new caller got in | [shared-limits.md](shared-limits.md) | `TestHundredsOfAddressesThatStallHandshakesDoNotShutOutANewcomer` |
| Grow four detours' windows, and sit on them | All others kept 1.3 MB | The same page | `TestPeersThatSitOnWideWindowsLoseThemToOneThatIsInUse` |
| Fetch a backlog's headers from its source, and announce them early | We had listed it as minor. With 10 such peers among 96 nodes, a 21-block reorg took 10.2 to 15.6 s, over the limit of 10 (`attacks/foretell`, seeds 1 to 4) | The source's status and answers leave out what it has yet to announce: 5.4 to 5.7 s | `TestABacklogCannotBeAnnouncedBeforeItsSourceDoes` |
| Send junk on the bulk lane without end | It passed for the node's own intake, and for a sign of life | At most twice what was asked for counts | `TestJunkBeyondWhatWasAskedForExcusesNoRequest` |

Making receivers patient with early headers was the other cure for the third. The attacker chooses their order, so every rule about "earlier blocks" would have had to change; a secret is simpler.
That secret broke a fault test. After a 60-block reorg of full blocks on one machine, nodes climbed the new branch at the source's pace for 15 s, answering all the while, since no header told them how far behind they were.
Leaving the oldest blocks of a long backlog to be fetched passed the test too, but on the reference links it took a 60-block reorg from 16.4 s to 24.3 (60 nodes, seed 1; on gigabit links from 18.6 to 10.5).
So a backlog of over 6.5 s is simply no secret, and is as open to this attack as it was.

Junk within what was asked for cannot be told from a slow answer until its last byte, and the second request is still what bounds that.

At 300 to 400 nodes, seeds 1 and 2, these changed nothing elsewhere: `tip-4000`, `tip-bursty`, `tip-home` and `one-honest-peer` gave the same figures to the millisecond,
`sybil-30` and `attacks/drip` a p99 within 3 ms, and `herd-outage` the same times within 0.1 s (`8bb9d2b` against `d37fe5d`).

## A fourth reading

This one read chunks in datagrams, windows above finality, and diffs that are applied in parts, at `f044f65`. It found no lost data and no wrong answer. The figures are from the tests.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Take a chunk of each block, and answer every poll with a report that settles nothing | Any report counted as life, so 256 chunks waited for ever. Each shares its memory with its block: up to 256 MB for one peer | A message that has waited 16 s ends the path | `TestAPeerThatReportsAndNeverSettlesPinsNoOldChunks` |
| Begin 64 messages, and then poll | Each peer drew 935 kbit/s of reports, which no budget of the uplink counts | 64 reports a second: under 150 kbit/s | `TestSmallPollsCannotFillTheUplinkWithLargeReports` |
| Flood reports | Each was compared with all that was under way, on the one goroutine that reads the socket | 128 a second are read | `TestAFloodOfReportsIsReadAtABoundedRate` |
| Serve well, save up the repairs that a receiver may ask for, and all claim total loss in every fifth block | Honest nodes' estimates of their uplinks ratcheted down. In `sybil-sleeper` (simulated, 400 nodes, seeds 1 and 2, with the claims put straight into the relay) the block of the betrayal took 1,839 and 3,527 ms in place of 753 and 761 | An estimate that coped with the last block does not fall for one flood: 731 and 822 ms, or 869 and 1,108 if they lie for two blocks in ten. Three scenarios with thin uplinks kept their p99 within 10 ms, under a version that also doubted a first guess | `TestLossesThatAreClaimedAllAtOnceDoNotTalkAnUplinkDown` |

The limits on reports are never reached in `tip-lossy`, `tip-home` or a deep reorg: those gave the same figures to the millisecond. Our first version did cost 20 ms at 1% loss, because its buckets took time to start at zero, and the simulator's starts below.

| Run, none of which failed | Size |
|---|---|
| The state against its model, with windows of up to 24 blocks, six past heights checked at each step and a proof for every other key | 1,500 histories on 40 keys and 150 on 1,500, before and after diffs came in parts |
| Parts, windows and unwinding beside a cleaner, a saver and a reader that never rest, with crashes, under the race detector | 55 histories of 80 steps |
| `FuzzEvents`, `FuzzPeer`, `FuzzPlausibleReports` (new, and checks that no nonce seals two contents) | 4,600, 19,600 and 2,600 inputs |

## Ground keys against a snapshot

The [independent check](audit.md) put 45 values of 64 KiB under one 16-bit path, which any user of the chain can do, and started a real `--checkpoint` node
from an honest peer. The state was 3 MB. The stores had been tested with such keys, but the fetcher's tests only ever cut an even state. The times are from real processes on a shared machine.

| The path | Effect before | Cause | Fix | After |
|---|---|---|---|---|
| `0x0000` | 0.4% after 20 s, and not done after 60 s | The state's size was judged by the last chunk of 16 KiB or more. One dense chunk made it seem huge, and no later one was large enough to correct that | A small chunk bounds the estimate from above | 1.2 s |
| `0xffff` | 177 s, with the fix above | An honest peer sends the leftmost part that fits, so every step to the right was a sliver, which waited 10 s and cost the peer a strike | Slivers may add 64 parts, and one more for each 16 KiB imported. Only beyond that do they wait | 1.2 s |

Liars can spend the allowance, and ground keys are then as slow as they were. That needs both hostile peers and a hostile user, and still ends.

## A withheld sibling, and peers that rest

In one run of the audit a node had the best chain's headers and two honest peers with its blocks, and fetched nothing for 20 s. A sibling of its next block had been signed and withheld.
Each refusal of that block rested a peer, for up to 8 s, and when the peer woke it was an even chance which of the two chains it was asked for first. So the wait had no bound: in a simulated test with one
peer it was up to 36 s in 12 rounds. A peer that wakes from a long rest is now offered other work before the block that it last lacked, and the wait is at most one rest.
Several withheld blocks at once still leave it to chance.

## The second protocol, attacked from its specification

Two readers who had written none of it took [the protocol pages](../docs/protocol/README.md) in turn: the datagram transport, the relay, segments and hole punching.
The first left only commits, so the first table is drawn from their messages and tests, and its figures were not measured again. Each fix is listed in [lab/defences](../lab/defences/defences.yaml) or has the test that is named.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Replay the last minute's segments to a node that has just started | Every honest parent was blamed for withholding, and one chunk kept an old block from being fetched | A chunk is old after 8 s, and no parent owes a segment from before its grant (`85cfbca`) | `TestParentsAreNotBlamedForSegmentsFromBeforeTheirTime` |
| Replay history to a node that is fetching headers | It passed on 2,000 headers a second, enough for its peers to drop it | Age is reckoned from the best header, linked or not (`85cfbca`) | `TestANodeThatIsFarBehindPassesOnNoReplayedHistory` |
| Complete a segment unasked, before a distant node's parents are due | All of them were blamed at every block | They are judged only after their usual time (`d4ff5b4`) | `TestParentsThatKeepToTheirOffersAreNotBlamedBecauseAStrangerIsQuicker` |
| Ask for history between blocks, and report false queues | Twenty liars took the estimate of a 100 Mbit/s uplink to 128 kbit/s, and a block from 130 ms to between 1 and 8 s | Only a share of the dialled peers can lower an estimate (`72f2da2`) | `TestPeersThatDialledANodeCannotLowerItsUplink` |
| Report a queue of 4 s during a download | Reports to all peers were 4 s apart, and 3 of 40 answers came in time | A peer's reports wait no longer than the queue that it claims itself (`b58cc88`) | `TestALiarCannotHoldBackTheReportsToAnotherPeer` |
| Ask small questions, and deny the answers | Fifty peers took a block from 370 ms to 2.4 s on 20 Mbit/s | Bundles have a rate for each peer (`720bf58`) | `TestAnswersThatALiarDeniesTakeLittleOfTheUplink` |
| Deny every chunk | A leech got five copies ahead of the later tiers | Third and later copies go last (`18a4787`) | `TestChunksThatLiarsDenyDoNotKeepTheirPlaceInTheQueue` |
| Chain claims of single blocks backwards through 200 peers | A catch-up stood still for tens of seconds | Spans are merged once in a plan, and checks of a `Status` share one rate (`f90fa51`) | `TestClaimsThatAreChainedBackwardsDoNotHangAPlan` |
| Flood with the shortest datagrams, or with requests that an archive refers | 109 Mbit/s took 0.56 of a core; each referral could sort all peers | Both have a rate (`8b3ca42`) | `TestAFloodOfShortDatagramsEndsTheConnection`, `TestReferralsAreRateLimited` |
| Name a private address as a holder, or ask for one | The node dialled it, or told it | The rule for other addresses applies (`8b3ca42`) | `TestHoldersInAPrivateNetworkAreNeitherTakenFromAStrangerNorNamedToOne` |
| Ask for compressed answers, and read slowly | Each held up to 17 times what it was charged | Only the compressed bytes are kept (`f649fb1`) | `TestACompressedAnswerThatWaitsDoesNotKeepItsParts` |
| Name an honest node as a holder at a wrong port, whenever the last such dial ends | A starved node never dialled it, nor a bootstrap | A dial that a peer prompted keeps no other out (`816b1d0`) | `TestNamingAnHonestNodeAtWrongAddressesDoesNotKeepItFromBeingDialled` |

The second reader began with those fixes, and found a way round one and a new hole in another. Each test failed before its fix. Only the last was also run against real processes.

| Attack | Effect before | Fix | Test |
|---|---|---|---|
| Overhear one short datagram, and send it again from any address | Nothing remembered which had come, so each copy counted towards the new limit. After about 1 MB the connection ended, and the honest peer's next handshake was held off | A datagram is admitted once, by a ring of bits as in IPsec | `TestReplayingAPeersDatagramCostsThatPeerNothing` |
| As an introducer, name an honest node as a holder at a wrong port, and introduce it while that dial hangs | The failure stopped every dial to its id for 30 s, which could be renewed | Only the address that failed is avoided | `TestAnIntroducerCannotKeepAnHonestNodeFromBeingDialled` |
| Pass on a certificate for another branch, and withhold the headers below it | After 10 s the node answered again, from a branch that finality had ruled out. That broke promise 3 | [That refusal no longer lapses](liveness.md) | `TestTheRefusalForAHeadThatMayContradictFinalityDoesNotLapse` |

**Left, from reading.** A signed header that is heavier than the chain, but invalid or ruled out, becomes the relay's best, and anyone can replay it. Until the chain outweighs it, offers no longer reveal a header that a node's six suppliers withhold, and only polls do.

**Looked for in vain, by reading:** a nonce used twice across the tunnel and UDP; a wrap of message numbers within the replay window; a piece or a report that indexes out of range; a key's id that displaces another connection's;
a replayed attempt that supersedes a newer one; and an introduction that aims packets at a third party beyond the one handshake that is documented. The circuits of DCUtR came later, and were only read once.
