# Each entry takes one defence out of the node; see main.go. An entry without a file has that of the one before.

# Truth.
- name: Every fetched header's signature is checked
  file: internal/fetch/headers.go
  never: 'genesis.VerifyHeader(h) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A claimed tip's signature is checked
  file: internal/fetch/status.go
  never: 'h != nil && genesis.VerifyHeader(h) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A claimed height is never a target (CVE-2025-24371)
  file: internal/fetch/status.go
  old: 'last := uint64(0)'
  new: 'last := uint64(0); f.chain.OfferHeaders(&chain.Header{Fields: chain.Fields{Height: m.Headers.Last, Weight: m.Headers.Last}})'
  test: TestOneSlowHonestPeerIsEnough
- name: A certificate's signature is checked
  file: internal/fetch/status.go
  never: 'c != nil && genesis.VerifyCertificate(c) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A peer's claims cause few signature checks
  file: internal/fetch/status.go
  old: 'wait := verifyGap -'
  new: 'wait := 0 -'
  test: TestAFloodOfClaimsCausesFewSignatureChecks
- name: Bytes that miss their hash are refused, and spoil nothing (CVE-2024-52921)
  file: internal/stages/payloads/payloads.go
  never: '(body != nil && body.Hash() != h.BodyHash) || (diff != nil && diff.Hash() != h.DiffHash)'
  package: internal/stages
  test: TestBytesThatWereNotSignedAreRefusedAndSpoilNothing
- name: Headers that attach to nothing are bounded
  file: internal/stages/headers/headers.go
  old: 'room := s.roomFor(headers)'
  new: 'room := true'
  package: internal/stages
  test: TestHeadersFarFromFinalityThatAttachToNothingAreFewAndStallNothing
- name: A chunk of state is proved whole by the root (a snapshot field that no root covers)
  file: proof/chunk.go
  never: 'hash != root'
  test: TestAChunkWithAKeyLeftOutAddedOrMovedFails
- name: An answer is measured by its bytes, so an honest server is never banned
  file: internal/stages/reader/reader.go
  never: 'a.room < 0 && (i > 0 || carried > chain.MaxPayloadBytes)'
  package: internal/stages
  test: TestHeadersThatUnderstateTheirPayloadsCannotSwellAnAnswer
- name: A withheld chain costs 10 s of refusals
  file: internal/stages/liveness/behind.go
  old: 'return left > 0'
  new: 'return true'
  package: internal/stages
  test: TestAWithheldChainCostsTenSecondsAndOnlyItsDataRenewsThem

# The address book.
- name: One source fills at most 128 entries
  file: internal/addrbook/book.go
  never: 'b.sources[teller].entries >= MaxPerSource'
  test: TestOneSourceCannotFlood
- name: The book is bounded (CVE-2023-40583)
  file: internal/addrbook/book.go
  never: 'len(b.entries) >= MaxEntries'
  test: TestHostileBootstrapsWinOnlyTheirShare
- name: A subnet fills at most 32 entries
  file: internal/addrbook/book.go
  never: 'end-first >= MaxPerGroup'
  test: TestHearsayDisplacesATriedAddressOnlyOnceItHasFailed
- name: A calling host fills at most two
  file: internal/addrbook/book.go
  never: 'hostEnd-host >= MaxPerHost'
  test: TestCallingFromManyPortsPushesNobodyOutOfABootstrapsBook
- name: Hearsay displaces nothing that works
  file: internal/addrbook/book.go
  never: 'e.failures == 0 && e.standing > newcomer.standing'
  test: TestHearsayDisplacesATriedAddressOnlyOnceItHasFailed
- name: New identities at one endpoint do not multiply it
  file: internal/addrbook/book.go
  never: 'old.At == a.At && old.ID != a.ID'
  test: TestChangingIdentityDoesNotMultiplyANode
- name: A liar cannot bury an address by naming it first
  file: internal/addrbook/book.go
  never: 'e.standing == heard && b.sources[teller].trust() > b.sources[e.source].trust()'
  test: TestALiarCannotBuryAddressesByNamingThemFirst
- name: A tried address gives up its place only after it has failed
  file: internal/addrbook/book.go
  old: 'e.standing == tried && e.failures > 0'
  new: 'e.standing == tried'
  test: TestATriedAddressGivesUpItsPlaceOnlyOnceItHasFailed
- name: Each bootstrap's lineage has an equal chance
  file: internal/addrbook/draw.go
  old: 'min(n, lineageWeight) / n'
  new: 'n / n'
  test: TestHostileBootstrapsWinOnlyTheirShare
- name: A bootstrap's own word outweighs gossip
  file: internal/addrbook/draw.go
  old: 'return directWeight'
  new: 'return 1'
  test: TestABootstrapsOwnWordOutweighsGossipAndInboundPeers
- name: Inbound peers weigh little
  file: internal/addrbook/draw.go
  old: 'return inboundWeight'
  new: 'return 1'
  test: TestABootstrapsOwnWordOutweighsGossipAndInboundPeers
- name: A host weighs as one node
  file: internal/addrbook/draw.go
  old: 'limitSum(leaves[host:next], weight)'
  test: TestAHostWeighsAsOneHoweverManyPortsItHas
- name: A subnet weighs as eight
  file: internal/addrbook/draw.go
  old: 'limitSum(leaves[first:end], GroupWeight*heaviest)'
  test: TestAPackedSubnetWeighsAsEight
- name: A source of dead addresses loses its say
  file: internal/addrbook/draw.go
  old: 'min(p, b.sources[e.source].trust())'
  new: 'min(p, 1)'
  test: TestASourceOfDeadAddressesLosesItsSay
- name: Hearsay is not passed on
  file: internal/addrbook/draw.go
  never: 'e.standing == heard || e.failures > 0'
  test: TestOnlyFirstHandAddressesAreShared
- name: A subnet has eight lottery tickets
  file: internal/addrbook/draw.go
  old: 'hashIP(ip)%GroupWeight'
  new: 'hashIP(ip)'
  test: TestAGroupHoldsOnlyEightTickets
- name: An IPv4 address does not buy an IPv6 group
  file: internal/addrbook/groups.go
  never: 'ip.Is6() && b[0] == 0x20 && b[1] == 0x02'
  test: TestGroups
- name: The operator's group file is obeyed
  file: internal/addrbook/groups.go
  always: 'g == nil'
  test: TestGroups

# Reputation.
- name: Service cannot be banked
  file: internal/reputation/record.go
  old: 'r.recent*creditAfterFailure'
  new: 'r.recent'
  test: TestServiceCannotBeBanked
- name: One mishap counts once
  file: internal/reputation/record.go
  never: 'now.Sub(r.failed) < oneMishap'
  test: TestOneMishapCountsOnceAndFades
- name: Doubt covers an IPv6 /64
  file: internal/reputation/memory.go
  old: 'netip.PrefixFrom(ip, 64)'
  new: 'netip.PrefixFrom(ip, 128)'
  test: TestDoubtCoversAWholeIPv6Host
- name: Bans and records are bounded (CVE-2023-40583)
  file: internal/reputation/memory.go
  never: 'len(t.keys) == maxRemembered'
  test: TestLiarsOverflowNeitherMemoryNorTheOperatorsBans
- name: Doubt outlives the connection and the identity
  file: internal/reputation/memory.go
  never: 'score < -doubtPerFailure/2'
  package: internal/peerset
  test: TestANewIdentityDoesNotWashARecordClean
- name: Three bans shun a host
  file: internal/reputation/memory.go
  never: 'h.strikes >= hostStrikes'
  package: internal/peerset
  test: TestANewIdentityDoesNotWashARecordClean
- name: A ban ends
  file: internal/reputation/memory.go
  old: 'Ban{reason, now.Add(BanTime)}'
  new: 'Ban{reason, now.Add(1000 * BanTime)}'
  package: internal/peerset
  test: TestALiarIsBannedForABoundedTimeEvenIfItHasLeft

# Outbound slots.
- name: Random peers are in different groups
  file: internal/peerset/random.go
  never: 'slices.Contains(groups, r.cfg.Groups.Of(a.At.Addr()))'
  test: TestRandomPeersAreInDifferentGroups
- name: Speed wins no random slot
  file: internal/peerset/random.go
  old: 'r.dialer.taken(now, wire.ForRandom)'
  new: 'r.table.held(wire.ForRandom) - r.dialer.pending(now, wire.ForRandom)/4'
  test: TestFastNodesWinNoMoreRandomSlotsThanTheirShare
- name: Most random peers are drawn for their lottery number
  file: internal/peerset/dialer.go
  old: 'q.BestOf = affineDraws'
  test: TestMostRandomPeersAreOnesThatWouldKeepUsUnderSiege
- name: Four random slots ignore the lottery
  file: internal/peerset/random.go
  always: 'affine*RandomSlots < affineSlots*(len(groups)+1)'
  test: TestAddressesRentedToSuitAVictimLeaveItSomeHonestPeers
- name: and avoid the addresses that it favours
  file: internal/peerset/random.go
  always: 'd.affine || !addrbook.Lucky(r.own.ip, a.At.Addr())'
  test: TestAddressesRentedToSuitAVictimLeaveItSomeHonestPeers
- name: Failing peers lose their slots
  file: internal/peerset/random.go
  never: 'r.judge.failing(worst)'
  test: TestFailingPeersAreReplacedButNotTheTenured
- name: The oldest random peers keep theirs whatever their score
  file: internal/peerset/random.go
  old: 'holders[r.slots.tenured:]'
  new: 'holders'
  test: TestFailingPeersAreReplacedButNotTheTenured
- name: A host that has done badly is not drawn again
  file: internal/peerset/judge.go
  never: '-j.memory.Doubt(now, a.At.Addr()) < poorScore/2'
  test: TestAHostThatDidBadlyIsNotDrawnAgainWhileThereAreOthers
- name: Random slots are redrawn now and then
  file: internal/peerset/random.go
  never: 'now.After(r.rotateAt)'
  test: TestRandomSlotsAreRedrawnSlowlyButNotTheAnchors
- name: A node's main supplier is kept, however slow
  file: internal/peerset/judge.go
  never: 'c.record.Recent(j.ticked) > total/4'
  test: TestAnEclipsedNodeFindsAnHonestPeerAndKeepsIt
- name: Anchors are dialled first after a restart
  file: internal/peerset/random.go
  never: 'len(r.anchors) > 0'
  test: TestAnchorsAndBansSurviveAPowerCut
- name: Dials are rate-limited
  file: internal/peerset/dialer.go
  always: 'dl.rate.Allow(now, limit)'
  test: TestDialsAreRateLimitedHoweverOftenPeersHangUp
- name: Few dials are kept up against a dead book
  file: internal/peerset/dialer.go
  never: 'dl.unanswered >= deadStreak'
  test: TestADeadBookKeepsFewDialsInFlight
- name: 'Nothing outside `--allow-net` is dialled'
  file: internal/peerset/addresses.go
  always: 'len(c.AllowNets) == 0'
  test: TestNothingOutsideTheAllowedNetsIsDialled
- name: Hints cannot win most near slots
  file: internal/peerset/near.go
  old: 'n.probeDrawn(now)'
  test: TestHintsCannotWinMostNearSlots
- name: One subnet gets two near slots
  file: internal/peerset/near.go
  never: '!n.hasRoomIn(c.Group)'
  test: TestOneSubnetGetsFewNearSlots
- name: Silent near peers go quickly while suppliers are few
  file: internal/peerset/near.go
  never: 'suppliers < enoughSuppliers'
  test: TestSilentNearPeersGoQuicklyOnlyWhileSuppliersAreFew
- name: Near peers that fail together go at once
  file: internal/peerset/near.go
  never: 'c.holds(wire.ForNear) && n.judge.failing(c)'
  test: TestNearPeersThatFailTogetherGoAtOnce
- name: Private addresses are taken only from private peers
  file: internal/peerset/addresses.go
  always: 'other.IsPrivate() || other.IsLoopback()'
  test: TestAStrangerCannotAimDialsAtAPrivateNetwork
- name: Requests for addresses are rate-limited
  file: internal/peerset/discovery.go
  never: '!c.exchange.answers.Allow(now, answerLimit)'
  test: TestFloodsStayBounded
- name: Addresses that were not asked for are ignored
  file: internal/peerset/set.go
  always: '!m.Near && c.exchange.asked'
  test: TestFloodsStayBounded
- name: A node that starts into an eclipse tries its bootstraps
  file: internal/peerset/bootstrap.go
  never: 'bs.tip.stale(now) && !bs.tip.everFresh'
  test: TestANodeThatStartsIntoAnEclipseTriesItsBootstraps
- name: Lonely nodes do not knock the bootstraps to death
  file: internal/peerset/bootstrap.go
  old: 'wait = min(max(wait, needy), bootstrapWhenAlone)'
  test: TestANodeWithNoPeersDoesNotHammerItsBootstraps
- name: Bootstraps outvote peers about a node's own address
  file: internal/peerset/ownaddress.go
  old: 'bootstrapVotes/len(byBootstrap)'
  new: '0'
  test: TestAMajorityOfPeersCannotMisleadUsAboutOurAddress
- name: Dial-backs are rate-limited
  file: internal/peerset/reachability.go
  always: 'r.dialBacks.Allow(now, dialBackLimit)'
  test: TestInboundPeersCannotMakeANodeDialWithoutBound
- name: An inbound peer cannot advertise a private or forbidden address
  file: internal/peerset/reachability.go
  always: 'r.cfg.allowed(a) && plausible(a, from)'
  test: TestAnInboundPeerCannotAdvertiseAPrivateOrForbiddenAddress
- name: An advertised address is hearsay until it answers
  file: internal/peerset/reachability.go
  old: 'r.book.Heard(a, from, addrbook.Inbound)'
  new: 'r.book.Met(a); _ = addrbook.Inbound'
  test: TestAnAdvertisedAddressIsPassedOnOnlyOnceItHasAnswered
- name: A hidden node's port is not passed on
  file: internal/peerset/reachability.go
  never: 'r.cfg.Hidden'
  test: TestAHiddenNodeTalksOnlyToItsPins
- name: Anchors and bans are saved while running
  file: internal/peerset/saved.go
  never: 'routine || urgent'
  test: TestAnchorsAndBansSurviveAPowerCut
- name: An eclipse does not replace the anchors
  file: internal/peerset/saved.go
  never: 's.feelers.searching && len(s.anchors) > 0'
  test: TestAnEclipseDoesNotReplaceTheAnchors
- name: Peers cannot wear the disk
  file: internal/peerset/saved.go
  old: 'since >= saveGap && s.urgent'
  new: 's.urgent'
  test: TestBansAreSavedOnlyEveryFewSeconds

# Hole punching.
- name: An introduction counts only as the answer to a request
  file: internal/peerset/punch.go
  never: '!*unused'
  test: TestAnIntroductionCountsOnlyOnceAndOnlyIfItWasAskedFor
- name: 'No hole is opened outside `--allow-net`'
  file: internal/peerset/punch.go
  never: '!p.dialer.acceptable(now, m.Peer)'
  test: TestIntroductionsAimNothingAtForbiddenAddresses
- name: nor towards a private network for a stranger
  file: internal/peerset/punch.go
  never: '!plausible(m.Peer, from.Remote.Addr())'
  test: TestIntroductionsAimNothingAtForbiddenAddresses
- name: Only peers that have supplied a node introduce it
  file: internal/peerset/punch.go
  never: 'slices.ContainsFunc(p.table.peers, (*conn).hasServed)'
  test: TestOnlyChosenPeersThatHaveSuppliedAreAskedToIntroduce
- name: One introducer chooses few peers
  file: internal/peerset/punch.go
  never: 'len(brought) >= perIntroducer'
  test: TestOneIntroducerChoosesFewPeers
- name: and one at a time unless they deliver
  file: internal/peerset/punch.go
  never: 'slices.ContainsFunc(brought, onProbation)'
  test: TestOneIntroducerChoosesFewPeers
- name: Punched peers that fail are replaced
  file: internal/peerset/punch.go
  never: 'p.judge.failing(c)'
  test: TestPunchedPeersThatFailOrIdleAreReplaced
- name: A node is introduced only if it has asked
  file: internal/peerset/introduce.go
  never: '!c.applicant.listens'
  test: TestAnIntroducerPairsOnlyThoseWhoAskAndPrefersNeighbours
- name: Introductions are rate-limited
  file: internal/peerset/introduce.go
  never: '!c.applicant.requests.Allow(now, introductionLimit)'
  test: TestOnePeerCannotUseUpEveryonesRequestsToListen

# Inbound slots.
- name: A full node evicts for a newcomer
  file: internal/peerset/inbound.go
  always: '!in.displacing.Allow(now, displacementLimit)'
  test: TestAFullNodeAdmitsANewcomer
- name: Without a better claim, newcomers displace one peer a second
  file: internal/peerset/inbound.go
  always: 'better && !in.crowded(c.Group)'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: The lottery decides who is evicted
  file: internal/peerset/inbound.go
  old: 'return cmp.Compare(in.own.affinity(a), in.own.affinity(b))'
  new: 'return 0'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: The oldest inbound peers are protected
  file: internal/peerset/inbound.go
  old: 'candidates[oldest :'
  new: 'candidates[0*oldest :'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: The newest inbound peers are protected
  file: internal/peerset/inbound.go
  old: 'len(candidates)-newest]'
  new: 'len(candidates)-0*newest]'
  test: TestANewcomerHasTimeToProveUseful
- name: The most useful inbound peers are protected
  file: internal/peerset/inbound.go
  never: 'n < useful'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: After a betrayal, whoever delivers is kept
  file: internal/peerset/inbound.go
  never: 'in.judge.wary(now)'
  test: TestAfterABetrayalEveryPeerThatDeliversIsKept
- name: A crowded subnet evicts only itself
  file: internal/peerset/inbound.go
  never: 'len(crowd) > crowdedGroup'
  test: TestACrowdedSubnetEvictsOnlyItself
- name: A host that has just failed displaces nobody
  file: internal/peerset/inbound.go
  never: 'in.judge.score(c) < poorScore/2'
  test: TestAHostThatHasJustFailedDisplacesNobody
- name: Idlers cannot use up the room for near inbound peers
  file: internal/peerset/inbound.go
  always: 'now.Sub(c.since) < probation || in.judge.score(c) > 0'
  test: TestIdlersCannotKeepOutThoseWhoComeForNearness
- name: A pin is never evicted
  file: internal/peerset/inbound.go
  old: '!c.dialled() && !in.pins.has(c.ID)'
  new: '!c.dialled()'
  test: TestAPinIsNeverEvicted
- name: A hidden node admits only its pins
  file: internal/peerset/handshake.go
  never: 'h.cfg.Hidden'
  test: TestAHiddenNodeTalksOnlyToItsPins
- name: A banned identity is refused
  file: internal/peerset/handshake.go
  never: 'h.judge.banned(now, c.ID)'
  test: TestALiarIsBannedForABoundedTimeEvenIfItHasLeft
- name: Unfinished hellos are bounded
  file: internal/peerset/handshake.go
  never: 'len(h.table.opening) > maxOpening'
  test: TestUnfinishedHellosStayBoundedAndExpire
- name: and so are one host's
  file: internal/peerset/handshake.go
  never: 'sameHost > maxOpeningPerHost'
  test: TestUnfinishedHellosStayBoundedAndExpire
- name: A round trip cannot be shortened by answering early
  file: internal/peerset/keepalive.go
  never: 'echo != p.nonce'
  test: TestARoundTripCannotBeShortenedByAnsweringEarly
- name: Being full does not count against an address
  file: internal/peerset/handshake.go
  old: 'm.Reason == wire.ByeFull {'
  new: 'false {'
  test: TestBeingFullDoesNotCountAgainstAnAddress
- name: A dead peer is dropped
  file: internal/peerset/keepalive.go
  never: 'p.nonce != 0 && silent > quiet'
  test: TestADeadPeerIsNoticedWithoutPingingTheLiving
- name: Pings and the like are rate-limited (CVE-2023-40591)
  file: internal/peerset/set.go
  old: '!c.chatter.Allow(s.ticked, chatterLimit)'
  new: 'false'
  test: TestFloodsStayBounded
- name: All messages are rate-limited
  file: internal/peerset/set.go
  old: '!c.messages.Allow(s.ticked, messageLimit)'
  new: 'false'
  test: TestFloodsStayBounded
- name: What overtakes a hello is bounded
  file: internal/peerset/table.go
  never: 'c.earlyBytes > maxEarlyBytes || len(c.early) > maxEarly'
  test: TestRequestsThatOvertakeAHelloAreBounded
- name: An answer before any request is not held
  file: internal/peerset/table.go
  never: 'm.Kind().Lane() == wire.Bulk'
  test: TestAnswersBeforeAnyRequestAreNotHeld
- name: Log lines are rate-limited (CVE-2025-54605)
  file: internal/peerset/base.go
  always: 'b.lines.Allow(b.ticked, lineLimit)'
  test: TestLiarsCannotFillTheLog
- name: and so a real node's log stays small under a flood
  file: internal/peerset/base.go
  always: 'b.lines.Allow(b.ticked, lineLimit)'
  package: node
  test: TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded
- name: A real node's memory comes back after a flood
  file: internal/peerset/table.go
  old: 't.part.Left(c.Peer)'
  package: node
  test: TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded

# Escape.
- name: A stale tip starts a search
  file: internal/peerset/feeler.go
  never: 'f.tip.stale(now) || f.fewSuppliersLeft(now)'
  test: TestAnEclipsedNodeFindsAnHonestPeerAndKeepsIt
- name: Heads that come ever later are stale
  file: internal/peerset/tip.go
  always: 'age < t.usualAge+t.staleAfter()'
  test: TestHeadsThatComeEverLaterAreStale
- name: A halted chain causes no storm
  file: internal/peerset/feeler.go
  old: 'f.tip.staleFor(now)/searchPace'
  new: '0'
  test: TestAHaltedChainCausesNoStorm
- name: A feeler stays only if it claims more
  file: internal/peerset/feeler.go
  old: 'behind && m.Weight > f.tip.weight'
  new: 'behind'
  test: TestAHaltedChainCausesNoStorm
- name: A node with one supplier keeps looking
  file: internal/peerset/feeler.go
  never: 'n > 0 && n < enoughSuppliers/2'
  test: TestANodeThatOnePeerSuppliesKeepsLookingOnlyIfOthersFail
- name: and follows that supplier's leads
  file: internal/peerset/feeler.go
  old: 'f.askForLeads(now)'
  test: TestASoleSupplierLeadsToOthersThatThePoisonedBookWouldHide
- name: A feeler is not dropped in the middle of its first block
  file: internal/peerset/feeler.go
  never: '!c.hasServed() && arrived > 0'
  test: TestAFeelerIsNotDroppedInTheMiddleOfItsFirstBlock
- name: An absurd signed time does not leave a node searching
  file: internal/peerset/tip.go
  never: 'signed.Add(t.staleAfter()).Before(t.signed)'
  test: TestABlockWithAnAbsurdTimeDoesNotLeaveANodeSearching
- name: A head that waits for replay starts no search
  file: internal/peerset/feeler.go
  never: 'f.cfg.Replaying != nil'
  test: TestAHeadThatWaitsForReplayIsNotStale
- name: Feelers test the book while the tip is fresh
  file: internal/peerset/feeler.go
  old: 'feelEvery = 45 * time.Second'
  new: 'feelEvery = 45 * time.Hour'
  test: TestFeelersTestTheBookAndDisturbNoPeer

# The transport.
- name: A frame's length allocates nothing above its kind's limit (CVE-2024-32972)
  file: internal/p2p/receive.go
  never: 'size > spec.MaxBytes'
  test: TestBytesThatAreNoMessageEndTheConnectionAndAllocateLittle
- name: Tiny messages are read at a bounded rate, with no goroutine each (CVE-2023-40591)
  file: internal/p2p/receive.go
  never: 'count%paceBatch == 0'
  test: TestAFloodOfTinyMessagesIsReadAtABoundedRateWithoutGoroutines
- name: A lane is opened once
  file: internal/p2p/receive.go
  always: '!l.reading.Swap(true)'
  test: TestALaneCannotBeOpenedTwice
- name: A stranger cannot begin an answer
  file: internal/p2p/receive.go
  old: '!c.mayAnswer()'
  new: 'false'
  test: TestAStrangerCannotBeginAnAnswer
- name: A count allocates nothing above its field's limit (CVE-2024-32972)
  file: wire/codec.go
  never: 'len(*list) == limit'
  test: TestMalformedMessagesAreRejected
- name: Streams are bounded
  file: internal/p2p/limits.go
  old: 'maxStreams       = 8'
  new: 'maxStreams = 800'
  test: TestAFloodOfStreamsHoldsFewGoroutines
- name: Replies do not pile up for a peer that never reads
  file: internal/p2p/send.go
  never: 'l.bytes+size+queueEntryBytes*len(l.waiting) > maxQueuedBytes[l.id]'
  test: TestRepliesDoNotPileUpForAPeerThatNeverReads
- name: One source holds few handshakes and descriptors
  file: internal/p2p/gate.go
  never: 's.handshakes >= maxSourceHandshakes'
  test: TestOneSourceOfSilentSocketsHoldsFewDescriptorsAndShutsNobodyOut
- name: Places for handshakes are reserved for newcomers
  file: internal/p2p/gate.go
  always: 'taken.reserved >= reservedHandshakes'
  test: TestHundredsOfAddressesThatStallHandshakesDoNotShutOutANewcomer
- name: A source that has held one must rest
  file: internal/p2p/gate.go
  always: 's.clearAt.Sub(now) < lightDebt'
  test: TestASiegeOfTheGateLeavesNewcomersNearlyAllTheTime
- name: One IPv6 provider cannot take the reserve
  file: internal/p2p/gate.go
  never: 'g.providers[providerOf(from)] >= maxProviderHandshakes'
  test: TestOneIPv6ProviderCannotTakeTheReserve
- name: Forged addresses cannot take the reserve
  file: internal/p2p/gate.go
  never: '!verified'
  test: TestForgedAddressesCannotTakeTheReserve
- name: Sources that keep calling share one rate limit
  file: internal/p2p/gate.go
  never: '!g.heavy.Allow()'
  test: TestSourcesThatKeepCallingShareOneRateLimit
- name: The gate's memory is bounded
  file: internal/p2p/gate.go
  always: 'len(g.sources) < maxSources'
  test: TestTheGateRemembersBoundedlyAndForgets
- name: One source's handshakes are rate-limited
  file: internal/p2p/gate.go
  old: '!s.rate.Allow()'
  new: 'false'
  test: TestHandshakesAreRateLimitedForEachSource
- name: Strangers give way to newcomers
  file: internal/p2p/strangers.go
  never: 'len(s.conns) > maxStrangers'
  test: TestACrowdOfStrangersDoesNotShutOutANewcomer
- name: Strangers share one budget of bytes
  file: internal/p2p/strangers.go
  never: 'total > strangersBytes'
  test: TestStrangersShareOneBudgetOfBytesAndTheQuietOnesStay
- name: A stranger's datagrams are not read
  file: internal/p2p/datagram.go
  old: '!k.conn.closing && !k.conn.peer.Stranger'
  new: '!k.conn.closing'
  test: TestAStrangersDatagramsAreIgnoredAndAPeersNonsenseIsGarbled
- name: History is held no further than its window
  file: internal/net/datagram/history.go
  never: 'index >= 2*maxFragments-h.unread/fragmentBytes || index >= maxFragments'
  test: TestAPeerCanMakeALinkHoldOnlySoMuch
- name: A receiver cannot claim a wider path than it has
  file: internal/net/datagram/recovery.go
  never: 'l.route.claimsSkipped(&a)'
  test: TestAReceiverThatClaimsWhatWasNeverSentGetsNoMoreDatagrams
- name: False reports get a peer five copies at most
  file: internal/net/datagram/send.go
  old: '!l.route.direct() || m.exhausted()'
  new: '!l.route.direct()'
  test: TestFalseReportsGetAPeerFewCopies
- name: A peer that takes nothing pins no old chunks
  file: internal/net/datagram/send.go
  never: 'now-m.since >= MaxAge'
  test: TestAPeerThatTakesNothingPinsNoOldChunks
- name: Nor does one that reports nothing
  file: internal/net/datagram/send.go
  never: 'm.since+MaxAge <= now'
  test: TestNoPushedMessageIsKeptForLong
- name: Reports are read at a bounded rate
  file: internal/net/datagram/recovery.go
  never: '!s.reads.Take(now, readRate)'
  test: TestAFloodOfReportsIsReadAtABoundedRate
- name: One parent cannot make a downlink look full
  file: internal/net/datagram/downlink.go
  always: 'shares >= mostOfLink'
  test: TestOneParentThatCreditHoldsBackDoesNotMakeTheDownlinkLookFull
- name: Polls cannot fill the uplink with reports
  file: internal/net/datagram/receive.go
  never: 'in.unpaid.Available(now, unpaidReports) < 0'
  test: TestReportsTakeFewerBytesThanCausedThem
- name: Reports are sent at a bounded rate
  file: internal/net/datagram/receive.go
  never: '!in.reports.Take(now, reportRate)'
  test: TestPiecesWithGapsCauseABoundedRateOfReports
- name: Datagrams begin messages at a bounded rate
  file: internal/net/datagram/receive.go
  never: '!r.Tunnelled && !in.begun.Take(now, messageRate)'
  test: TestAFloodOfMessagesIsReadAtABoundedRate
- name: Few incomplete messages are kept
  file: internal/net/datagram/receive.go
  never: 'len(in.partials) == maxPartial'
  test: TestAPeerCanMakeALinkHoldOnlySoMuch
- name: Connections that end leave nothing behind (CVE-2023-40583)
  file: internal/p2p/conn.go
  old: 'delete(n.conns, c.peer)'
  test: TestChurnLeavesNothingBehind
- name: 'The transport too dials nothing outside `--allow-net`'
  file: internal/p2p/dial.go
  never: 'len(n.cfg.Allow) > 0'
  test: TestADialFailsUnlessTheAddressIsAllowedAndTheIdentityRight
- name: Nor does it punch a hole there
  file: internal/p2p/punch.go
  never: 'n.mayDial(from) != nil'
  test: TestPunchesSendLittleAndNothingOutsideTheAllowedNetworks
- name: The libp2p host dials nothing that the node has not asked for
  file: internal/p2p/session.go
  old: 'return nil, errUnasked'
  new: 'd = new(dial); d.connected = func(*session) {}'
  test: TestTheHostDialsNothingOfItsOwnAccord
- name: It keeps nothing that a peer says about itself (CVE-2023-40583)
  file: internal/p2p/session.go
  old: 'if !ours {'
  new: 'if !ours && false {'
  test: TestTheHostKeepsNothingThatAPeerSaysAboutItself
- name: It reads little of a stream that is not a lane
  file: internal/p2p/host.go
  old: 'io.LimitReader(s, maxBriefBytes)'
  new: 's'
  test: TestAFloodOfPingsIsCutShort
- name: and of a handshake on TCP
  file: internal/p2p/tcp.go
  never: 's.read >= maxBriefBytes'
  test: TestEndlessProposalsBeforeAHandshakeAreNotAnswered
- name: The port that dials accepts only a node that has been introduced
  file: internal/p2p/conn.go
  always: 's.port == n.quic.listening'
  test: TestTheDiallingPortAcceptsOnlyTheNodeThatIsExpected

# What peers cost.
- name: Connections share one budget of memory
  file: internal/p2p/memory.go
  never: 'bytes > 0 && b.total > b.limit'
  test: TestMessagesThatAreBegunAndNeverFinishedStayWithinTheBudget
- name: What has waited longest goes first, and not what is largest
  file: internal/p2p/memory.go
  old: 'float64(a.held-a.reserve) * waited.Seconds()'
  new: 'float64(a.held-a.reserve) + 0*waited.Seconds()'
  test: TestAFullBudgetEndsThoseThatHoldLongAndNotOneThatHoldsMuchBriefly
- name: A dialled peer keeps room for one answer, however slow it is
  file: internal/p2p/memory.go
  old: 'a.reserve = dialledReserveBytes'
  new: 'a.reserve = 0'
  test: TestAFullBudgetEndsThoseThatHoldLongAndNotOneThatHoldsMuchBriefly
- name: A sudden crowd cannot have quiet peers dropped
  file: internal/p2p/memory.go
  old: 'reserve: leastReserveBytes, '
  new: ''
  test: TestASuddenCrowdCannotHaveQuietPeersEnded
- name: Tables that never shrink stay charged
  file: internal/p2p/memory.go
  never: 's.small > s.places+2*s.mostFull'
  test: TestFramesBehindAGapAreChargedUntilReadAndTheirPlacesForGood
- name: Sent data is charged until it is acknowledged
  file: internal/p2p/memory_quic.go
  never: 'end > u.ends[f.StreamID]'
  test: TestSentDataIsChargedOnceAndUntilItIsAcknowledged
- name: Flooding peers share one rate of control messages
  file: internal/p2p/receive.go
  never: '!own.AllowN(time.Now(), paceBatch)'
  test: TestFloodingPeersShareOneRateOfControlMessages
- name: Small tunnels share that rate
  file: internal/p2p/receive.go
  old: '!isSmallTunnel(m)'
  new: 'true'
  test: TestEmptyTunnelsShareTheRateOfControlMessages
- name: Nothing is decoded for a peer that has been closed
  file: internal/p2p/receive.go
  never: '!wanted'
  test: TestNothingMoreIsDecodedForAPeerThatHasBeenClosed
- name: Tunnels that wait are charged
  file: internal/p2p/send.go
  old: ' && m.Kind() != wire.KindTunnel}'
  new: '}'
  test: TestTunnelsThatWaitAreCharged
- name: Chunks that wait in a lane expire
  file: internal/p2p/send.go
  never: 'o.since <= oldest'
  test: TestPushesDoNotWaitForEverForAPeerThatHardlyReads
- name: Answers that are read and not taken are rate-limited
  file: internal/serve/turns.go
  never: '!s.waste.allows(now, c.peer)'
  test: TestAnswersThatAreReadAndNotTakenAreRateLimitedAndOthersAreNot
- name: A chunk of state is charged for its time
  file: internal/serve/turns.go
  never: 'j.class == ofState'
  test: TestChunksOfStateGetHalfOfTheCoresAndCancelledOnesFarLess
- name: A herd waits for its answers, and is not dropped
  file: internal/serve/turns.go
  never: 'fresh >= herdBytes'
  test: TestAHerdWaitsForItsAnswersButPeersThatNeverReadCannotStopThem
- name: History leaves a reader for the tip
  file: internal/serve/readers.go
  always: 'old < maxReading-1'
  test: TestHistoryNeverTakesTheLastReaderFromTheTip
- name: Chunks of state get half of the cores
  file: internal/serve/readers.go
  never: 'r[ofState] >= max(cores/2, 1)'
  test: TestChunksOfStateGetHalfOfTheCoresAndCancelledOnesFarLess
- name: A source that has flooded with tiny frames waits for its next handshake
  file: internal/p2p/conn.go
  never: 'context.Cause(c.account.ended) == errFragmenting'
  test: TestASourceThatWasDroppedForTinyFramesCannotDialStraightBack
- name: Payloads that nobody asked for are a lie
  file: internal/fetch/payloads.go
  never: 's.answersLeft < 0'
  test: TestPayloadsThatNobodyAskedForAreALie
- name: A want without a hash is refused
  file: wire/sync.go
  never: 'w.Block.Hash == (chain.Hash{})'
  test: TestAWantMustNameItsBlock
- name: An inbound peer is judged when it takes a slot
  file: internal/peerset/handshake.go
  never: '!c.mayDisplace'
  test: TestNeitherAVisitNorAnEarlyHelloGetsRoundAdmission
- name: A starved node tries whoever claims to be ahead
  file: internal/peerset/set.go
  never: 's.feelers.adopt(now, c, m)'
  test: TestAStarvedNodeKeepsAPeerThatIsAheadWhateverItWasDialledFor
- name: A feeler that delivers outranks peers that only used to
  file: internal/peerset/near.go
  never: 'searching && c != feeler'
  test: TestAFeelerThatDeliversOutranksNearPeersThatOnlyUsedTo
- name: A starved node goes back to its former suppliers
  file: internal/peerset/feeler.go
  never: 'c.hasServed() && dialable'
  test: TestAStarvedNodeSoonDialsAPeerThatUsedToSupplyIt
- name: The only peer that delivers keeps its slot, whatever credit others still have
  file: internal/peerset/judge.go
  always: '!delivers'
  test: TestAFeelerThatDeliversOutranksNearPeersThatOnlyUsedTo
- name: A missed key rotation bans nobody
  file: internal/peerset/judge.go
  always: '!p.OtherKeys'
  package: node
  test: TestANodeThatMissedAKeyRotationSaysSoBansNobodyAndRecovers
- name: Claiming other keys only delays a ban
  file: internal/peerset/suspects.go
  never: 'signed.Sub(s.list[count].at) > oldHead'
  test: TestALiarWithOtherKeysIsBannedOnlyOnceTheChainGoesOnUnderOurs
- name: Bans for lying end when the keys change
  file: internal/peerset/saved.go
  always: 'state.Keys == s.cfg.Keys'
  test: TestOnlyTheOperatorsBansOutliveAChangeOfKeys
- name: A certificate of an earlier launch is refused
  file: chain/genesis.go
  old: 'c.Network != g.Network()'
  new: 'c.ChainID != g.ChainID'
  test: TestNothingSignedForAnEarlierLaunchPasses

# Fetching and serving.
- name: A peer that claims and denies is asked ever less
  file: internal/fetch/supplier.go
  old: 's.restUntil = now.Add(min(firstRest<<min(s.strikes, 16), maxRest))'
  test: TestAPeerThatClaimsAndDeniesIsAskedEverLessAndOneThatWithholdsLosesScore
- name: Junk does not pass for progress
  file: internal/fetch/supplier.go
  old: 'max(bytes, -bytes)'
  new: 'max(bytes, 0)'
  test: TestJunkDoesNotPassForProgressBelowTheTipEither
- name: Junk is not taken for the node's own intake
  file: internal/fetch/request.go
  old: ', int64(s.awaited))'
  new: ')'
  test: TestJunkBeyondWhatWasAskedForExcusesNoRequest
- name: What is announced and withheld is asked of another (CVE-2024-52922)
  file: internal/fetch/request.go
  never: '!r.overdue && f.late(r, now, flowing)'
  test: TestOneSlowHonestPeerIsEnough
- name: A late answer is used, and not punished
  file: internal/fetch/request.go
  old: 'r.id == id && !r.answered'
  new: 'r.id == id && !r.answered && !r.overdue'
  test: TestAnAnswerIsUsedHoweverLateItComes
- name: Withholding lowers the one score that a peer has
  file: internal/fetch/request.go
  old: 'f.peers.Failed(s.peer, "did not answer a request in time")'
  test: TestAPeerThatClaimsAndDeniesIsAskedEverLessAndOneThatWithholdsLosesScore
- name: The block that holds up the window is asked of a second peer
  file: internal/fetch/payloads.go
  always: 'remaining < 2*r.inflow.drain(flowing)+hedgeAfter'
  test: TestAStreamOfNewStrangersDoesNotHoldUpTheOnlyHonestPeer
- name: The next block at the tip is soon asked of another, however done it looks
  file: internal/fetch/payloads.go
  never: 'r.holdsUpTip(need, a.latest, flowing)'
  test: TestJunkInPlaceOfABlockDoesNotPassForProgress
- name: Strangers cannot pass the most urgent block among themselves
  file: internal/fetch/payloads.go
  never: 'r.strangersFailed >= strangersDoubted'
  test: TestAStreamOfNewStrangersDoesNotHoldUpTheOnlyHonestPeer
- name: Peers that drip in concert do not hide an honest one
  file: internal/fetch/trial.go
  always: '!r.crawling()'
  test: TestAnHonestPeerIsFoundAmongDrippersThatHaveLongHeldTheBudget
- name: True slivers of state do not make a download endless
  file: internal/fetch/snapshot.go
  never: 'sliver && now.Sub(f.stateAt) < stuckAfter'
  test: TestTrueSliversOfStateDoNotMakeTheDownloadEndless
- name: Groups, and not identities, take turns at a server
  file: internal/serve/serve.go
  never: 'c.peer.Group == p.Group'
  test: TestACappedServerGivesEachGroupOneShare
- name: A peer's requests are bounded
  file: internal/serve/serve.go
  never: 'len(c.queue) > 0'
  test: TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody
- name: Searches for holders are rate-limited
  file: internal/serve/serve.go
  never: 'now.Sub(c.holdersAt) < holdersGap'
  test: TestSearchesForHoldersAreRateLimited
- name: A peer that never reads is read no more answers
  file: internal/serve/turns.go
  never: 'held > 0'
  test: TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody
- name: Each seek is charged for
  file: internal/serve/turns.go
  old: 'jobBytes*seeks(j.request)'
  new: 'jobBytes'
  test: TestScatteredWantsArePaidForThoughTheyYieldNothing
- name: History waits for a new block
  file: internal/serve/turns.go
  never: 'yielding && class != ofTip'
  test: TestHistoryWaitsForANewBlockButNotForLong

# The relay.
- name: An announced header's signature is checked
  file: internal/relay/headers.go
  never: 'hs.config.Genesis.VerifyHeader(h) != nil'
  test: TestAForgedHeaderBansItsSenderAndDoesNotHideTheTrueOne
- name: Old headers are neither checked nor relayed
  file: internal/relay/headers.go
  never: '!recent'
  test: TestReplayedHeadersCostFewSignatureChecksAndHideNoNewOne
- name: A peer causes few signature checks
  file: internal/relay/headers.go
  never: '!hs.mayCheck(p)'
  test: TestOnePeerCausesFewSignatureChecks
- name: A crowd shares one budget of them
  file: internal/relay/relay.go
  never: 'h.signatures.Available(now, tokenbucket.Limit{Rate: sharedSignaturesPerSecond, Burst: sharedSignatureBurst}) < 0'
  test: TestACrowdSharesOneBudgetOfSignatureChecks
- name: A chunk does not keep its padding
  file: wire/relay.go
  never: 'bytes > m.Chunk.ChunkBytes()+chunkSlackBytes'
  test: TestAChunkDoesNotKeepItsPaddingInMemory
- name: Replaying a burst of headers floods nothing
  file: internal/relay/headers.go
  always: 'h.Weight > hs.forgottenWeight'
  test: TestReplayingMoreHeadersThanAreRememberedFloodsNothing
- name: Asking for a header again brings nothing
  file: internal/relay/headers.go
  always: 'p.headers.knows != m.Header'
  test: TestAHeaderGoesOnceToEachPeerThatHasNotDeclinedHeaders
- name: Any peer's offer reveals a header that others withhold
  file: internal/relay/headers.go
  never: 'weight > hs.weight()'
  test: TestOneHonestPeerRevealsTheTipThoughOthersWereAskedForHeaders
- name: Blocks are relayed after the signer's clock steps back
  file: internal/relay/relay.go
  never: 'parent.Hash == best.Hash()'
  test: TestBlocksAreRelayedWhateverOneClockSays
- name: A bad chunk bans its sender, and spoils nothing (CVE-2024-52921)
  file: internal/relay/window.go
  never: 'm.Verify(w.config.Genesis) != nil'
  test: TestABadChunkBansItsSenderAndSpoilsNothing
- name: and a known segment's name vouches for nothing
  file: internal/relay/window.go
  never: '!pt.manifest.Equal(c.Manifest)'
  test: TestABadChunkBansItsSenderAndSpoilsNothing
- name: Old chunks are not relayed
  file: internal/relay/window.go
  never: '!w.isRecent(m.Parent, m.TimeMs)'
  test: TestOldBlocksAreNotRelayed
- name: Replayed chunks are passed on once, and earn nothing
  file: internal/relay/window.go
  always: '!pt.held.Has(c.Stripe())'
  test: TestAChunkIsPassedOnAndCreditedOnceHoweverOftenItIsReplayed
- name: Segments in flight take bounded memory
  file: internal/relay/window.go
  never: 'w.bytes > maxWindowBytes'
  test: TestSegmentsThatAreNeverSealedTakeBoundedMemoryAndAreForgotten
- name: Parents are judged on a block that had to be fetched
  file: internal/relay/window.go
  old: 'w.mesh.judgeParents(a.parts[i])'
  test: TestParentsAreJudgedOnABlockThatHadToBeFetched
- name: Chunks that are no codeword are not coded again and passed on
  file: segment/chunk.go
  never: 's.commit(shards, held) != m.root'
  test: TestChunksThatAreNoCodewordAreInconsistent
- name: Announcing missed blocks does not keep them from being fetched
  file: internal/relay/repair.go
  old: '	r.giveUpStalled(now)'
  test: TestAnnouncingManyMissedBlocksKeepsThemFromBeingFetchedNoLongerThanOne
- name: Nor does dripping chunks, for more than seconds
  file: internal/relay/repair.go
  never: 'now.Sub(pt.repair.startedAt) > keepFor'
  test: TestDrippingChunksKeepsABlockFromBeingFetchedForSecondsAtMost
- name: Repair does not add to a full downlink
  file: internal/relay/repair.go
  old: 'busy := r.env.Link().DownBusy &&'
  new: 'busy := false &&'
  test: TestNothingIsPulledWhileTheDownlinkIsFullOfUsefulChunks
- name: A late chunk of a saved block causes no pulls
  file: internal/relay/repair.go
  never: 'pt.attempt.header == nil && pt.attempt.parent.Height < r.chain.Best().Height'
  test: TestNoChunkOfASavedBlockIsPulled
- name: Parents that have yet to deliver get only the spare stripes
  file: internal/relay/planner.go
  old: 'trials: maxTrials,'
  new: 'trials: slotCount,'
  test: TestFalseOffersWinTooFewStripesToDelayABlock
- name: and lost stripes go to proven parents first
  file: internal/relay/planner.go
  old: "\tp.survey(segment.All)\n\tp.replaceFailed()\n\t// Each"
  new: "\tp.trials += segment.Needed - len(costs)\n\tp.survey(segment.All)\n\tp.replaceFailed()\n\t// Each"
  test: TestLostStripesGoToProvenParentsBeforeAnyBoldStranger
- name: Withholding costs stripes
  file: internal/relay/measure.go
  old: 'p.parent.shrink(came, own.Len(), m.env.Now())'
  test: TestParentsAreJudgedOnABlockThatHadToBeFetched
- name: and lowers the one score that a peer has
  file: internal/relay/measure.go
  old: 'm.judge.Failed(p.Peer, withheld)'
  test: TestFalseOffersWinTooFewStripesToDelayABlock
- name: Grants are kept within the uplink
  file: internal/relay/uplink.go
  old: 'int(min(byRate, maxNeededBytes'
  new: 'int(max(byRate, maxNeededBytes'
  test: TestLeechesCannotBookMoreThanTheUplinkCarries
- name: Peers that supply are served before those that only take
  file: internal/relay/uplink.go
  old: 'earnedPerSupplied * supplied'
  new: '0 * supplied'
  test: TestAPeerThatSuppliesIsServedBeforeLeechesAndGetsMore
- name: Moving between stripes gains no more of a past segment
  file: internal/relay/uplink.go
  never: 'pt.backfilled[p].Len() >= p.child.stripes.Len()'
  test: TestNewStripesBeginWithTheSegmentThatIsNamedButMovingGainsNoMore
- name: Few pulls wait for one neighbour
  file: internal/relay/uplink.go
  never: 'p.child.pulls >= maxWaitingPulls'
  test: TestFewPullsWaitForOneNeighbour
- name: Pulling again gets no chunk twice
  file: internal/relay/uplink.go
  never: 'sent.Has(stripe)'
  test: TestPullingAgainGetsNoChunkTwice
- name: A peer that always pulls gets a trickle
  file: internal/relay/uplink.go
  never: 'p.child.pullCredit <= -maxPullDebt'
  test: TestAStrangerThatPullsEverySegmentGetsATrickle
- name: A crowd's pulls share one budget
  file: internal/relay/uplink.go
  never: 'pt.lent >= maxLentChunks'
  test: TestACrowdThatPretendsToStarveGetsFewCopiesAndLeavesSomeForAChosenPeer
- name: which does not bind a peer that has saved credit
  file: internal/relay/uplink.go
  always: 'p.child.pullCredit < 1'
  test: TestAnOldNeighbourMayPullAWholeBlockThoughNewcomersHaveAskedFirst
- name: Asking for far more than is offered gets a child nothing
  file: internal/relay/uplink.go
  never: '(m.Stripes &^ p.child.stripes).Len() > maxRefused'
  test: TestAPublisherGrantsWhatSubscribersLackThoughLeechesAskedFirst
- name: A long queue does not starve a child that has few honest peers
  file: internal/relay/uplink.go
  never: 'tier <= lastNeededTier'
  test: TestAChildWithFewHonestPeersGetsItsStripesFromAnUplinkWithALongQueue
- name: A publisher's roots are peers of its own choosing
  file: internal/relay/publisher.go
  always: 'chosen < leastChosenRoots'
  test: TestAPublisherDealsEveryStripeToPeersThatItChoseHoweverHardOthersAsk
- name: Roots do not pass to the few peers that claim to follow
  file: internal/relay/publisher.go
  never: 'chosen >= leastChosenRoots'
  test: TestThePeersThatStillFollowDoNotInheritEveryRoot
- name: A parent that skimps is seldom given more
  file: internal/relay/parent.go
  always: 'now.Sub(p.skimpedAt) > skimpingPause'
  test: TestAParentThatSkimpsIsSeldomGivenMore
- name: Turmoil does not keep honest parents out of use
  file: internal/relay/measure.go
  old: 'p.parent.forgive(m.whole)'
  new: '_ = p'
  test: TestParentsThatWereLateWhenAllWereAreSoonUsedAgain
- name: A parent is not blamed for an older segment than it owes
  file: internal/relay/repair.go
  old: 'r.mesh.judgeSilence(pt, '
  new: 'r.mesh.judgeSilence(r.watched[0], '
  test: TestAParentThatOwesOnlyTheNewestBlockIsNotBlamedForAnOlderOne
- name: Silent parents are judged in a backlog
  file: internal/relay/relay.go
  old: '	r.repair.tick()'
  test: TestSilentParentsLoseTheirStripesBeforeABacklogIsComplete
- name: A backlog that nobody supplies does not keep a node from the tip
  file: internal/fetch/follow.go
  never: 'now.Sub(s.neededAt) > backlogTime'
  test: TestABacklogThatNobodySuppliesDoesNotKeepANodeFromTheTip
