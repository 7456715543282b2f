# Each entry takes one defence out of the node. A comment with its name marks the place; see main.go.

# Truth.
- name: Every fetched header's signature is checked
  never: 'genesis.VerifyHeader(h) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A claimed tip's signature is checked
  never: 'h != nil && genesis.VerifyHeader(h) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A claimed height is never a target (CVE-2025-24371)
  old: 'last := uint64(0)'
  new: 'last := uint64(0); g.chain.OfferHeaders(&chain.Header{Fields: chain.Fields{Height: m.Headers.Last, Weight: m.Headers.Last}})'
  test: TestOneSlowHonestPeerIsEnough
- name: A certificate's signature is checked
  never: 'c != nil && genesis.VerifyCertificate(c) != nil'
  test: TestOneSlowHonestPeerIsEnough
- name: A peer's claims cause few signature checks
  old: 'wait := gap -'
  new: 'wait := 0*gap -'
  test: TestAFloodOfClaimsCausesFewSignatureChecks
- name: A crowd's claims share one rate of signature checks
  never: 'g.claims.Available(tokenbucket.At(g.env.Now()), claimRate) < 1'
  test: TestACrowdsClaimsShareOneRateOfSignatureChecks
- name: A crowd round its only honest peer does not keep a node from the certificate that it needs
  never: 'lacks && g.finality.lacked'
  test: TestANodeBesideACrowdedPeerSoonGetsTheCertificateThatItsProofNames
- name: Peers that dial again do not take all polls
  old: 'later(s.joinedAt, s.polledAt)'
  new: 's.polledAt'
  test: TestPeersThatKeepDiallingAnewDoNotTakeAllOfANodesPolls
- name: Bytes that miss their hash are refused, and spoil nothing (CVE-2024-52921)
  never: '(body != nil && body.Hash() != h.BodyHash) || (diff != nil && diff.Hash() != h.DiffHash)'
  test: TestBytesThatWereNotSignedAreRefusedAndSpoilNothing
- name: A node without a checkpoint never passes over a root that it has not checked
  old: '|| s.movesBase():'
  new: '|| true:'
  test: TestANodeWithoutACheckpointReplaysRatherThanPassOverRootsThatItHasNotChecked
- name: Headers that attach to nothing are bounded
  old: 'room := s.roomFor(headers)'
  new: 'room := true'
  test: TestHeadersFarFromFinalityThatAttachToNothingAreFewAndStallNothing
- name: Replayed certificates cannot begin runs without bound
  old: 'return index < maxRuns ||'
  new: 'return true ||'
  test: TestANodeWithAllItsRunsTakenStillLinksTheHighestCertificate
- name: A peer cannot put the base below the checkpoint
  old: 'max(s.finality.Checkpoint().Height, s.saver.FinalRun().First, d.floor)'
  new: 'max(s.saver.FinalRun().First, d.floor)'
  test: TestAPeerCannotPutTheBaseBelowTheCheckpoint
- name: A chunk of state is proved whole by the root (a snapshot field that no root covers)
  never: 'hash != root'
  test: TestAChunkWithAKeyLeftOutAddedOrMovedFails
- name: What replaces a lost bucket has the hash that the node knows for it
  old: '== page(b.node.data).buckets()[b.index].hash'
  new: '!= chain.Hash([32]byte{1})'
  test: TestAPartIsTakenOnlyWithTheKnownHash
- name: An answer is measured by its bytes, so an honest server is never banned
  never: 'a.room < 0 && (i > 0 || carried > chain.MaxPayloadBytes)'
  test: TestHeadersThatUnderstateTheirPayloadsCannotSwellAnAnswer
- name: Withholding headers never makes a node answer from a branch that may be ruled out
  never: 'm.inDoubt() || m.unlinkedBlocks() > 0'
  test: TestTheRefusalForAHeadThatMayContradictFinalityDoesNotLapse
- name: A withheld chain costs 10 s of refusals
  old: 'return b.left > 0 || hung'
  new: 'return true || hung'
  test: TestAWithheldChainCostsTenSecondsAndOnlyItsDataRenewsThem
- name: An answer that never ends prolongs a refusal only for a bounded time
  old: 'maxInTransit-b.inTransit, '
  new: ''
  test: TestAThinDownlinkProlongsARefusalOnlyWhileItIsFullAndForABoundedTime
- name: Junk on a link that has room does not prolong a refusal
  old: 'if !f.inflow.link.DownAmple {'
  new: 'if true {'
  test: TestAnswersThatNeverEndDoNotProlongARefusalOnALinkThatShowsRoom

# The address book.
- name: One source fills at most 128 entries
  never: 'b.sources[source].entries >= MaxPerSource'
  test: TestOneSourceCannotFlood
- name: The book is bounded (CVE-2023-40583)
  never: 'len(b.entries) >= MaxEntries'
  test: TestHostileBootstrapsWinOnlyTheirShare
- name: A subnet fills at most 32 entries
  never: 'end-first >= MaxPerGroup'
  test: TestHearsayDisplacesATriedAddressOnlyOnceItHasFailed
- name: A calling host fills at most two
  never: 'hostEnd-host >= MaxPerHost'
  test: TestCallingFromManyPortsPushesNobodyOutOfABootstrapsBook
- name: Hearsay displaces nothing that works
  never: 'e.failures == 0 && e.standing > newcomer.standing'
  test: TestHearsayDisplacesATriedAddressOnlyOnceItHasFailed
- name: New identities at one endpoint do not multiply it
  never: 'old.At == a.At && old.ID != a.ID'
  test: TestChangingIdentityDoesNotMultiplyANode
- name: A liar cannot bury an address by naming it first
  never: 'e.standing == heard && b.sources[source].trust() > b.sources[e.source].trust()'
  test: TestALiarCannotBuryAddressesByNamingThemFirst
- name: A tried address gives up its place only after it has failed
  old: 'e.standing == tried && e.failures > 0'
  new: 'e.standing == tried'
  test: TestATriedAddressGivesUpItsPlaceOnlyOnceItHasFailed
- name: Each bootstrap's lineage has an equal chance
  old: 'min(n, lineageWeight) / n'
  new: 'n / n'
  test: TestHostileBootstrapsWinOnlyTheirShare
- name: A bootstrap's own word outweighs gossip
  old: 'return directWeight'
  new: 'return 1'
  test: TestABootstrapsOwnWordOutweighsGossipAndInboundPeers
- name: Inbound peers weigh little
  old: 'return inboundWeight'
  new: 'return 1'
  test: TestABootstrapsOwnWordOutweighsGossipAndInboundPeers
- name: A host weighs as one node
  old: 'limitSum(leaves[host:next], weight)'
  test: TestAHostWeighsAsOneHoweverManyPortsItHas
- name: A subnet weighs as eight
  old: 'limitSum(leaves[first:end], GroupWeight*heaviest)'
  test: TestAPackedSubnetWeighsAsEight
- name: A source of dead addresses loses its say
  old: 'min(p, b.sources[e.source].trust())'
  new: 'min(p, 1)'
  test: TestASourceOfDeadAddressesLosesItsSay
- name: Hearsay is not passed on
  never: 'e.standing == heard || e.failures > 0'
  test: TestOnlyFirstHandAddressesAreShared
- name: A subnet has eight lottery tickets
  old: 'hashIP(ip)%GroupWeight'
  new: 'hashIP(ip)'
  test: TestAGroupHoldsOnlyEightTickets
- name: An IPv4 address does not buy an IPv6 group
  never: 'ip.Is6() && b[0] == 0x20 && b[1] == 0x02'
  test: TestGroups
- name: The operator's group file is obeyed
  always: 'g == nil'
  test: TestGroups

# Reputation.
- name: Service cannot be banked
  old: 'r.recent*creditAfterFailure'
  new: 'r.recent'
  test: TestServiceCannotBeBanked
- name: One mishap counts once
  never: 'now.Sub(r.failed) < oneMishap'
  test: TestOneMishapCountsOnceAndFades
- name: Doubt covers an IPv6 /64
  old: 'netip.PrefixFrom(ip, 64)'
  new: 'netip.PrefixFrom(ip, 128)'
  test: TestDoubtCoversAWholeIPv6Host
- name: Bans and records are bounded (CVE-2023-40583)
  never: 'len(t.keys) == maxRemembered'
  test: TestLiarsOverflowNeitherMemoryNorTheOperatorsBans
- name: Doubt outlives the connection and the identity
  never: 'score < -rememberedDoubt'
  test: TestANewIdentityDoesNotWashARecordClean
- name: Three bans shun a host
  never: 'h.strikes >= hostStrikes'
  test: TestANewIdentityDoesNotWashARecordClean
- name: A ban ends
  old: 'Ban{reason, now.Add(BanTime)}'
  new: 'Ban{reason, now.Add(1000 * BanTime)}'
  test: TestALiarIsBannedForABoundedTimeEvenIfItHasLeft

# Outbound slots.
- name: Random peers are in different groups
  never: 'slices.Contains(groups, r.cfg.Groups.Of(a.At.Addr()))'
  test: TestRandomPeersAreInDifferentGroups
- name: Speed wins no random slot
  old: 'r.dialer.taken(now, wire.ForRandom)'
  new: 'r.table.held(wire.ForRandom) - r.dialer.pending(now, wire.ForRandom)/4'
  test: TestFastNodesWinNoMoreRandomSlotsThanTheirShare
- name: Most random peers are drawn for their lottery number
  old: 'q.BestOf = affineDraws'
  test: TestMostRandomPeersAreOnesThatWouldKeepUsUnderSiege
- name: Four random slots ignore the lottery
  always: 'affine*RandomSlots < affineSlots*(len(groups)+1)'
  test: TestAddressesRentedToSuitAVictimLeaveItSomeHonestPeers
- name: Slots that ignore the lottery avoid the addresses that it favours
  always: 'd.affine || !addrbook.Lucky(r.own.ip, a.At.Addr())'
  test: TestAddressesRentedToSuitAVictimLeaveItSomeHonestPeers
- name: Failing peers lose their slots
  never: 'worst != nil'
  test: TestFailingPeersAreReplacedButNotTheTenured
- name: The oldest random peers keep theirs whatever their score
  old: 'holders[r.slots.protected:]'
  new: 'holders'
  test: TestFailingPeersAreReplacedButNotTheTenured
- name: A host that has done badly is not drawn again
  never: '-m.doubt(now, ip) < doubtfulScore'
  test: TestAHostThatDidBadlyIsNotDrawnAgainWhileThereAreOthers
- name: Random slots are redrawn now and then
  never: 'now.After(r.rotateAt)'
  test: TestRandomSlotsAreRedrawnSlowlyButNotTheAnchors
- name: A node's main supplier is kept, however slow
  never: 'r.Recent(now) > total*mainShare'
  test: TestAnEclipsedNodeFindsAnHonestPeerAndKeepsIt
- name: Anchors are dialled first after a restart
  never: 'len(r.anchors) > 0'
  test: TestAnchorsAndBansSurviveAPowerCut
- name: Naming an honest node at wrong addresses does not keep it from being dialled
  always: '!d.prompted()'
  test: TestNamingAKnownNodeAtWrongAddressesDoesNotKeepItFromBeingDialled
- name: Dials are rate-limited
  always: 'rate.Allow(now, limit)'
  test: TestDialsAreRateLimitedHoweverOftenPeersHangUp
- name: Few dials are kept up against a dead book
  never: 'dl.unanswered >= deadStreak'
  test: TestADeadBookKeepsFewDialsInFlight
- name: 'Nothing outside `--allow-net` is dialled'
  always: 'len(allowed) == 0'
  test: TestNothingOutsideTheAllowedNetsIsDialled
- name: A peer that is moved to the other transport keeps its age and score
  old: 'c.since, c.record = old.since, old.record'
  test: TestPeersMoveToTCPWhileUDPIsPolicedAndComeBackAfterwards
- name: A peer is moved to TCP only for what its own datagrams show
  always: 'c.Loss > heavyLoss'
  test: TestAPeerThatFeignsLossGetsNoOtherMoved
- name: Where slots are fought over, a supplier is not moved to another transport
  never: 'scarce && t.judge.amongBestSuppliers(c)'
  test: TestASupplierIsNotRiskedWhereListenersAreFull
- name: A crawl ends at its timeout
  never: 'c.env.Now().Sub(c.began) >= c.cfg.Timeout'
  test: TestACrawlFindsEveryNodeThatCanBeDialledAndNoOther
- name: A crawler dials no private or forbidden address on a stranger's word
  always: 'addrbook.MayDial(a, c.cfg.AllowNets) && addrbook.Plausible(a, from)'
  test: TestACrawlDialsNothingOutsideTheAllowedNets
- name: Naming a node at wrong addresses does not keep a crawler from it
  never: 'len(s.named[a.ID]) == maxNamings'
  test: TestLiarsCostACrawlLittleAndHideNobody
- name: A host that invents addresses gets few of them dialled by a crawler
  old: 's.deadEnds++'
  test: TestLiarsCostACrawlLittleAndHideNobody
- name: A host that invents identities gets few of them counted by a crawler
  always: 'f.atHost[reputation.Host(a.At.Addr())] < maxNodesAtHost'
  test: TestOneHostIsCountedForOnlySoManyNodes
- name: Hints cannot win most near slots
  old: 'n.probeDrawn(now)'
  test: TestHintsCannotWinMostNearSlots
- name: One subnet gets two near slots
  never: '!n.hasRoomIn(c.Group)'
  test: TestOneSubnetGetsFewNearSlots
- name: Silent near peers go quickly while suppliers are few
  never: 'suppliers < enoughSuppliers'
  test: TestSilentNearPeersGoQuicklyOnlyWhileSuppliersAreFew
- name: Near peers that fail together go at once
  never: 'c.holds(wire.ForNear) && n.judge.failing(c)'
  test: TestNearPeersThatFailTogetherGoAtOnce
- name: Private addresses are taken only from private peers
  always: 'other.IsPrivate() || other.IsLoopback()'
  test: TestAStrangerCannotAimDialsAtAPrivateNetwork
- name: Requests for addresses are rate-limited
  never: '!c.exchange.answers.Allow(now, answerLimit)'
  test: TestFloodsStayBounded
- name: Addresses that were not asked for are ignored
  always: '!m.Near && c.exchange.asked'
  test: TestFloodsStayBounded
- name: A node that starts into an eclipse tries its bootstraps
  never: 'bs.tip.stale(now) && !bs.tip.everFresh'
  test: TestANodeThatStartsIntoAnEclipseTriesItsBootstraps
- name: A node visits its bootstraps however fresh its tip looks
  old: 'routineGap'
  new: '1000 * routineGap'
  test: TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart
- name: A node stays with a bootstrap that is far ahead or far behind
  always: '!c.dial.patrols'
  test: TestAContentNodeStaysWithABootstrapOnlyIfTheirChainsAreFarApart
- name: Peers cannot keep a node ten seconds behind one that it dials
  old: 'g.gained()/leadShare'
  new: 'g.gained()'
  test: TestAFeelerThatIsSecondsAheadOfAContentNodeGetsATrial
- name: A bootstrap or pin that is named at wrong addresses is still dialled
  always: '!d.configured'
  test: TestDialsToItsIdAtWrongAddressesDoNotHoldUpAVisitToABootstrap
- name: Lonely nodes do not knock the bootstraps to death
  old: 'lasted/'
  new: '0*lasted/'
  test: TestANodeWithNoPeersDoesNotHammerItsBootstraps
- name: Bootstraps outvote peers about a node's own address
  old: 'bootstrapVotes/len(byBootstrap)'
  new: '0'
  test: TestAMajorityOfPeersCannotMisleadUsAboutOurAddress
- name: Dial-backs are rate-limited
  always: 'r.dialBacks.Allow(r.env.Now(), dialBackLimit)'
  test: TestInboundPeersCannotMakeANodeDialWithoutBound
- name: Only an admitted peer that has dialled a node is dialled back
  never: 'c.phase != joined || c.Outbound || c.Punched || r.cfg.Hidden'
  test: TestOnlyAnAdmittedInboundPeerIsDialledBack
- name: No private or forbidden address is dialled back
  never: '!r.cfg.allowed(a) || !addrbook.Plausible(a, c.Origin())'
  test: TestNoPrivateOrForbiddenAddressIsDialledBack
- name: Peers that deny a dial-back do not keep the others from being asked
  old: 'a.askedToDialBack.Compare(b.askedToDialBack)'
  new: '0'
  test: TestOneHonestPeerShowsANodeThatItIsReachable
- name: An inbound peer cannot advertise a private or forbidden address
  always: 'r.cfg.allowed(a) && addrbook.Plausible(a, c.Origin())'
  test: TestAnInboundPeerCannotAdvertiseAPrivateOrForbiddenAddress
- name: An advertised address is hearsay until it answers
  old: 'r.book.Heard(a, from, addrbook.Inbound)'
  new: 'r.book.Met(a); _ = addrbook.Inbound'
  test: TestAnAdvertisedAddressIsPassedOnOnlyOnceItHasAnswered
- name: A hidden node's port is not passed on
  never: 'r.cfg.Hidden'
  test: TestAHiddenNodeTalksOnlyToItsPins
- name: Anchors and bans are saved while running
  never: 'routine || urgent'
  test: TestAnchorsAndBansSurviveAPowerCut
- name: An eclipse does not replace the anchors
  never: 's.feelers.searching && len(s.anchors) > 0'
  test: TestAnEclipseDoesNotReplaceTheAnchors
- name: Peers cannot wear the disk
  old: 'since >= saveGap && s.urgent'
  new: 's.urgent'
  test: TestBansAreSavedOnlyEveryFewSeconds

# Hole punching.
- name: An introduction counts only as the answer to a request
  never: '!*unused'
  test: TestAnIntroductionCountsOnlyOnceAndOnlyIfItWasAskedFor
- name: 'No hole is opened outside `--allow-net`'
  never: '!p.dialer.acceptable(now, m.Peer)'
  test: TestIntroductionsAimNothingAtForbiddenAddresses
- name: No hole is opened towards a private network for a stranger
  never: '!addrbook.Plausible(m.Peer, from.Origin())'
  test: TestIntroductionsAimNothingAtForbiddenAddresses
- name: Only peers that have supplied a node introduce it
  never: 'slices.ContainsFunc(p.table.peers, (*conn).hasServed)'
  test: TestOnlyChosenPeersThatHaveSuppliedAreAskedToIntroduce
- name: A failure at one port does not stop dials to another
  old: 'avoid(d.to,'
  new: 'avoid(wire.Address{ID: d.to.ID},'
  test: TestAnIntroducerCannotKeepAnHonestNodeFromBeingDialled
- name: One introducer chooses few peers
  never: 'len(brought) >= perIntroducer'
  test: TestOneIntroducerChoosesFewPeers
- name: One introducer's peers come one at a time unless they deliver
  never: 'slices.ContainsFunc(brought, onProbation)'
  test: TestOneIntroducerChoosesFewPeers
- name: Punched peers that fail are replaced
  never: 'p.judge.failing(c)'
  test: TestPunchedPeersThatFailOrIdleAreReplaced
- name: A node is introduced only if it has asked
  never: '!c.applicant.listens'
  test: TestAnIntroducerPairsOnlyThoseWhoAskAndPrefersNeighbours
- name: Introductions are rate-limited
  never: '!c.applicant.requests.Allow(now, introductionLimit)'
  test: TestOnePeerCannotUseUpEveryonesRequestsToListen
- name: Peers that ask for many introductions are paired with each other
  old: 'unlike(a)-unlike(b)'
  new: '0*(unlike(a)-unlike(b))'
  test: TestPeersThatAskOftenOrComeAnewDoNotCrowdOutThoseThatAskLittle
- name: A new connection does not pass for one that asks little
  never: 'now.Sub(c.since) < settledAfter'
  test: TestPeersThatAskOftenOrComeAnewDoNotCrowdOutThoseThatAskLittle

# Inbound slots.
- name: A full node evicts for a newcomer
  always: '!in.displacing.Allow(now, limit)'
  test: TestAFullNodeAdmitsANewcomer
- name: An uplink that is made to look thin still has inbound slots
  old: 'minInboundSlots'
  new: '1'
  test: TestAThinUplinkShedsInboundPeersButKeepsItsSupplierAndSomeRoom
- name: Without a better claim, newcomers displace one peer a second
  always: 'better && !in.crowded(c.Group)'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: The lottery decides who is evicted
  old: 'return cmp.Compare(in.own.affinity(a), in.own.affinity(b))'
  new: 'return 0'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: The oldest inbound peers are protected
  old: 'candidates[oldest :'
  new: 'candidates[0*oldest :'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: A starved node is admitted when its turn has come
  never: 'in.expects(now, c)'
  test: TestAGuestIsAdmittedWhenAttackersHaveUsedEveryTurn
- name: A guest's stay is not cut short
  old: '(guestStay + bookingGrace)'
  new: '(guestStay / 4)'
  test: TestTheLoserOfTheLotteryGetsAWholeStayUnderSiege
- name: Besiegers cannot tell when a starved node is to come back
  old: '/ spreadPart'
  new: '* 0'
  test: TestBesiegersCannotTellWhenAStarvedNodeIsToComeBack
- name: A starved node is told when to come back
  never: 'b != nil'
  test: TestTheLoserOfTheLotteryGetsAWholeStayUnderSiege
- name: A group has one place in the queue for a guest's seat
  never: 'last != nil'
  test: TestOneSubnetHasOneSeatAndOnePlaceInTheQueue
- name: The hosts of a group draw lots for its place in the queue
  never: 'lot > last.lot'
  test: TestAttackersInANodesOwnSubnetDoNotTakeAllItsStays
- name: A group has one guest's seat
  never: 'i >= 0'
  test: TestOneSubnetHasOneSeatAndOnePlaceInTheQueue
- name: The queue for a guest's seat is bounded
  never: 'len(q.order) >= maxBookings'
  test: TestTheQueueForSeatsIsBounded
- name: A guest whose booking has lapsed displaces nobody
  always: '!h.inbound.expects(now, c)'
  test: TestGuestsThatStayTooLateDisplaceNobody
- name: A starved node comes back when it is told to
  old: 's.dialer.keepAppointments(now)'
  new: '_ = now'
  test: TestAStarvedNodeComesBackWhenItIsTold
- name: Liars' reservations do not push out a bootstrap's
  old: 'a.credence()-b.credence()'
  new: '0'
  test: TestABootstrapsReservationStaysInAFullList
- name: A listener that breaks a reservation is not given another
  never: 'broken'
  test: TestAListenerThatAlwaysSaysToComeBackIsNotDialledWithoutEnd
- name: Naming a listener at wrong addresses does not make a node miss its reservation
  never: 'dl.reservations.elsewhere(a)'
  test: TestAnExpectingListenerIsNotDialledAtOtherAddresses
- name: The nodes at one address draw lots too
  old: ' | draw(c.ID[:])'
  new: ''
  test: TestEachNodeAtOneAddressGetsStays
- name: The last place in a full queue is drawn for
  always: 'b.used'
  test: TestAFullQueueDoesNotGoToWhoeverAsksFirst
- name: Guests do not take a node past its limit on peers
  never: 'in.table.count(in.isInbound) >= in.mostPeers()'
  test: TestGuestsDoNotTakeANodePastMaxPeers
- name: A node queues for the holder of its history
  never: 'd.purpose == wire.ForHistory'
  test: TestANodeQueuesForTheHolderOfItsHistory
- name: A node whose head has grown old gently queues too
  never: 'dl.tip.old(now)'
  test: TestANodeWithAnOldHeadQueuesWhereItsFeelersAreRefused
- name: A bootstrap cannot have itself dialled at every tick
  never: 'broken'
  test: TestABootstrapThatAlwaysSaysToComeBackAtOnceIsDialledSeldom
- name: Liars that name the same time as a friend have no better chance than it
  never: 'float64(len(due)) > as.rate.Available(tokenbucket.At(now), reservationLimit)'
  test: TestLiarsReservationsDoNotMakeANodeMissItsFriends
- name: Liars that answer together do not end a bootstrap's trial
  old: 'a.dial.credence() - b.dial.credence()'
  new: '0'
  test: TestLiarsThatAnswerTogetherDoNotEndABootstrapsTrial
- name: Liars that have delivered nothing do not keep a node from its main supplier
  never: 'supplier'
  test: TestLiarsReservationsDoNotMakeANodeMissItsMainSuppliers
- name: The oldest reservations have dials of their own
  old: 'keep(&as.seniorRate, seniorLimit)'
  new: '_ = seniorLimit'
  test: TestTheOldestReservationIsKeptAndHasAWholeTrial
- name: A listener that the node has missed keeps its seniority
  never: 'c.dial.late'
  test: TestAFriendBehindThousandsOfLiarsHasAWholeTrialInTheEnd
- name: A listener whose trial is cut short keeps its seniority
  never: 'loser.dial.hasOnlyTicket()'
  test: TestAReservationWhoseTrialGivesWayIsDialledAgain
- name: Liars that answer together do not end the trials of the oldest reservations
  never: 'onSeniority(c)'
  test: TestTheOldestReservationIsKeptAndHasAWholeTrial
- name: Attackers that free a slot do not move a guest out of its seat
  always: '!in.queue.next.After(now)'
  test: TestAGuestKeepsItsSeatThoughAttackersFreeASlot
- name: Peers cannot tell when a node will visit its bootstraps
  old: 's.env.Rand().Float64()'
  new: '0'
  test: TestPeersThatAreOnTimeOnlyWhenAVisitIsDueDoNotKeepANodeFromItsBootstrap
- name: Peers cannot keep a node two blocks behind one that it dials
  never: 't.tip.weight < m.Weight'
  test: TestANodeThatIsKeptTwoBlocksBehindStaysWithItsBootstrap
- name: Peers cannot keep a publisher's bootstrap two blocks behind
  never: 'weight < g.recent[0]'
  test: TestAPublisherStaysWithABootstrapThatIsSecondsBehind
- name: Peers that outstay a churning crowd are senior
  never: 'now.Sub(c.since) > least'
  test: TestOnlyAPeerThatOutstaysAChurningCrowdIsSenior
- name: A churning crowd does not cost a node the peer that has supplied it
  never: 'j.hasSuppliedMost(c)'
  test: TestThePeerThatHasSuppliedMostIsNotDroppedAmongAChurningCrowd
- name: New identities do not take a senior child's stripes
  never: 'p.Senior'
  test: TestSeniorPeersMayPullEverySegmentWithinAShareOfTheUplink
- name: Requests for headers and old blocks do not keep recent ones from a peer
  never: 'c.arrears.due()'
  test: TestPeersThatKeepAnUplinkFullWithOldBlocksLeaveOthersAShare
- name: Reads of old blocks do not make an idle uplink look full
  always: 'j.recent'
  test: TestPeersThatKeepOldBlocksBeingReadDoNotKeepARecentOneFromAnother
- name: New identities do not keep blocks from a senior peer
  never: 'c.peer.Senior'
  test: TestASeniorPeerIsNotRationedUntilItHasHadItsShare
- name: Senior peers do not take a whole uplink
  old: '>= 0'
  new: '>= -1e18'
  test: TestASeniorPeerIsNotRationedUntilItHasHadItsShare
- name: What new identities are sent does not hold up a senior peer's answers
  never: 'n.seniorGoesFirst(now)'
  test: TestASeniorPeersHistoryGoesBeforeOthersChunks
- name: History does not yield to what other peers are sent
  always: 'r.Downlink >= r.Queue/3'
  test: TestHistoryDoesNotYieldToTheSendersQueue
- name: Strangers cannot pass the most urgent headers among themselves
  never: 'r.strangersFailed >= strangersDoubted'
  test: TestAPeerThatHasAnsweredIsAskedForHeadersThatStrangersWithhold
- name: The newest inbound peers are protected
  old: 'len(candidates)-newest]'
  new: 'len(candidates)-0*newest]'
  test: TestANewcomerHasTimeToProveUseful
- name: The most useful inbound peers are protected
  never: 'n < useful'
  test: TestChurnDoesNotEvictTheOldTheUsefulOrTheLucky
- name: After a betrayal, whoever delivers is kept
  never: 'in.judge.wary(now)'
  test: TestAfterABetrayalEveryPeerThatDeliversIsKept
- name: A crowded subnet evicts only itself
  never: 'len(crowd) > crowdedGroup'
  test: TestACrowdedSubnetEvictsOnlyItself
- name: A host that has just failed displaces nobody
  never: 'in.judge.doubtful(c)'
  test: TestAHostThatHasJustFailedDisplacesNobody
- name: Idlers cannot use up the room for near inbound peers
  always: 'now.Sub(c.since) < probation || in.judge.score(c) > 0'
  test: TestIdlersCannotKeepOutThoseWhoComeForNearness
- name: A pin is never evicted
  old: '!c.dialled() && !in.pins.has(c.ID)'
  new: '!c.dialled()'
  test: TestAPinIsNeverEvicted
- name: A hidden node admits only its pins
  never: 'h.cfg.Hidden'
  test: TestAHiddenNodeTalksOnlyToItsPins
- name: A banned identity is refused
  never: 'h.judge.banned(now, c.ID)'
  test: TestALiarIsBannedForABoundedTimeEvenIfItHasLeft
- name: Unfinished hellos are bounded
  never: 'len(h.table.opening) > maxOpening'
  test: TestUnfinishedHellosStayBoundedAndExpire
- name: One host's unfinished hellos are bounded
  never: 'sameHost > maxOpeningPerHost'
  test: TestUnfinishedHellosStayBoundedAndExpire
- name: A round trip cannot be shortened by answering early
  never: 'echo != p.nonce'
  test: TestARoundTripCannotBeShortenedByAnsweringEarly
- name: Being full does not count against an address
  old: 'm.Reason == wire.ByeFull {'
  new: 'false {'
  test: TestBeingFullDoesNotCountAgainstAnAddress
- name: A dead peer is dropped
  never: 'p.nonce != 0 && silent > quiet'
  test: TestADeadPeerIsNoticedWithoutPingingTheLiving
- name: Pings and the like are rate-limited (CVE-2023-40591)
  old: '!c.ownMessages.Allow(s.ticked, ownMessageLimit)'
  new: 'false'
  test: TestFloodsStayBounded
- name: All messages are rate-limited
  old: '!c.messages.Allow(s.ticked, messageLimit)'
  new: 'false'
  test: TestFloodsStayBounded
- name: What overtakes a hello is bounded
  never: 'c.earlyBytes > maxEarlyBytes || len(c.early) > maxEarly'
  test: TestRequestsThatOvertakeAHelloAreBounded
- name: An answer before any request is not held
  never: 'm.Kind().Stream() == wire.Bulk'
  test: TestAnswersBeforeAnyRequestAreNotHeld
- name: Log lines are rate-limited (CVE-2025-54605)
  always: 'b.lines.Allow(b.ticked, lineLimit)'
  test: TestLiarsCannotFillTheLog
- name: A real node's log stays small under a flood
  always: 'b.lines.Allow(b.ticked, lineLimit)'
  test: TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded
- name: A real node's memory comes back after a flood
  old: 't.part.Left(c.Peer)'
  test: TestAFloodOfVandalsLeavesLogMemoryAndGoroutinesBounded

# Escape.
- name: A stale tip starts a search
  never: 's.tip.stale(now) || s.judge.fewSuppliersLeft(now)'
  test: TestAnEclipsedNodeFindsAnHonestPeerAndKeepsIt
- name: Heads that come ever later are stale
  always: 'age < t.usualAge+t.staleAfter()'
  test: TestHeadsThatComeEverLaterAreStale
- name: A halted chain causes no storm
  old: 's.tip.staleFor(now)/searchPace'
  new: '0'
  test: TestAHaltedChainCausesNoStorm
- name: A feeler stays only if it claims more
  old: 'behind && weight > t.tip.weight'
  new: 'behind'
  test: TestAHaltedChainCausesNoStorm
- name: A node with one supplier keeps looking
  never: 'n > 0 && n < enoughSuppliers/2'
  test: TestANodeThatOnePeerSuppliesKeepsLookingOnlyIfOthersFail
- name: A node with one supplier follows that supplier's leads
  old: 's.askForLeads(now)'
  test: TestASoleSupplierLeadsToOthersThatThePoisonedBookWouldHide
- name: A feeler is not dropped in the middle of its first block
  never: '!c.hasServed() && arrived > 0'
  test: TestAFeelerIsNotDroppedInTheMiddleOfItsFirstBlock
- name: An absurd signed time does not leave a node searching
  never: 'signed.Add(t.staleAfter()).Before(t.signed)'
  test: TestABlockWithAnAbsurdTimeDoesNotLeaveANodeSearching
- name: A head that waits for replay starts no search
  never: 's.cfg.Replaying != nil'
  test: TestAHeadThatWaitsForReplayIsNotStale
- name: Feelers test the book while the tip is fresh
  old: 'feelEvery = 45 * time.Second'
  new: 'feelEvery = 45 * time.Hour'
  test: TestFeelersTestTheBookAndDisturbNoPeer

# The transport.
- name: A frame's length allocates nothing above its kind's limit (CVE-2024-32972)
  never: 'size > spec.MaxBytes'
  test: TestBytesThatAreNoMessageEndTheConnectionAndAllocateLittle
- name: Tiny messages are read at a bounded rate, with no goroutine each (CVE-2023-40591)
  never: 'count%paceBatch == 0'
  test: TestAFloodOfTinyMessagesIsReadAtABoundedRateWithoutGoroutines
- name: A stream is opened once
  always: '!l.reading.Swap(true)'
  test: TestAStreamCannotBeOpenedTwice
- name: A stranger cannot begin an answer
  old: '!c.mayAnswer()'
  new: 'false'
  test: TestAStrangerCannotBeginAnAnswer
- name: A count allocates nothing above its field's limit (CVE-2024-32972)
  never: 'len(*list) == limit'
  test: TestMalformedMessagesAreRejected
- name: Streams are bounded
  old: 'maxStreams       = 8'
  new: 'maxStreams = 800'
  test: TestAFloodOfStreamsHoldsFewGoroutines
- name: Replies do not pile up for a peer that never reads
  never: 'l.bytes+size+queueEntryBytes*len(l.waiting) > maxQueuedBytes[l.id]'
  test: TestRepliesDoNotPileUpForAPeerThatNeverReads
- name: One source holds few handshakes and descriptors
  never: 's.handshakes >= maxSourceHandshakes'
  test: TestOneSourceOfSilentSocketsHoldsFewDescriptorsAndShutsNobodyOut
- name: Places for handshakes are reserved for newcomers
  always: 'taken.reserved+g.providers[provider] >= reservedHandshakes'
  test: TestHundredsOfAddressesThatStallHandshakesDoNotShutOutANewcomer
- name: A source that has held one must rest
  always: 's.hold.Available(tokenbucket.At(now), holdLimit) > 0'
  test: TestASiegeOfTheGateLeavesNewcomersNearlyAllTheTime
- name: One IPv6 provider cannot take the reserve
  never: 'g.providers[providerOf(from)] >= maxProviderHandshakes'
  test: TestOneIPv6ProviderCannotTakeTheReserve
- name: Forged addresses cannot take the reserve
  never: '!verified'
  test: TestForgedAddressesCannotTakeTheReserve
- name: Sources that keep calling share one rate limit
  never: '!g.heavy.Allow(1)'
  test: TestSourcesThatKeepCallingShareOneRateLimit
- name: The gate's memory is bounded
  always: 'len(g.sources) < maxSources'
  test: TestTheGateRemembersBoundedlyAndForgets
- name: One source's handshakes are rate-limited
  old: '!s.rate.Allow(1)'
  new: 'false'
  test: TestHandshakesAreRateLimitedForEachSource
- name: Strangers give way to newcomers
  never: 'len(s.conns) > maxStrangers'
  test: TestACrowdOfStrangersDoesNotShutOutANewcomer
- name: Strangers share one budget of bytes
  never: 'total > strangersBytes'
  test: TestStrangersShareOneBudgetOfBytesAndTheQuietOnesStay
- name: A stranger's datagrams are not read
  old: '!k.conn.closing && !k.conn.peer.Stranger'
  new: '!k.conn.closing'
  test: TestAStrangersDatagramsAreIgnoredAndAPeersNonsenseIsGarbled
- name: History is held no further than its window
  never: 'index >= 2*maxFragments-h.unread/fragmentBytes || index >= maxFragments'
  test: TestAPeerCanMakeALinkHoldOnlySoMuch
- name: A receiver cannot claim a wider path than it has
  never: 'l.route.claimsSkipped(&a)'
  test: TestAReceiverThatClaimsWhatWasNeverSentGetsNoMoreDatagrams
- name: False reports get a peer five copies at most
  old: '!l.route.direct() || m.exhausted()'
  new: '!l.route.direct()'
  test: TestFalseReportsGetAPeerFewCopies
- name: A peer that takes nothing pins no old chunks
  never: 'now-m.since >= MaxAge'
  test: TestAPeerThatTakesNothingPinsNoOldChunks
- name: A peer that reports nothing pins no old chunks
  never: 'm.since+MaxAge <= now'
  test: TestNoPushedMessageIsKeptForLong
- name: Reports are read at a bounded rate
  never: '!s.reads.Take(now, readRate)'
  test: TestAFloodOfReportsIsReadAtABoundedRate
- name: One parent cannot make a downlink look full
  always: 'shares >= mostOfLink'
  test: TestOneParentThatCreditHoldsBackDoesNotMakeTheDownlinkLookFull
- name: Peers that dialled a node cannot by themselves lower its estimates
  always: 'w.chosen.Len() >= int(float64(b.ChosenVoters)*witnessShare)'
  test: TestPeersThatDialledANodeCannotLowerItsUplink
- name: Peers that dialled a node cannot by themselves shrink its upkeep
  never: 'len(dialled) > 0'
  test: TestPeersThatDialledANodeCannotShrinkItsUpkeep
- name: One peer whose pieces come promptly shows that the uplink is not crowded
  old: 'now-s.activeAt < 2*activeFor'
  new: 'p.loss > 0'
  test: TestOnePeerWhosePiecesComePromptlyKeepsTheUpkeepWhole
- name: The uplink's queue is no longer than any peer's round trip
  old: 'l.peer.RTT+p.queue'
  new: 'never'
  test: TestOneIdlePeerWithAShortRoundTripKeepsTheUpkeepWhole
- name: A node that has dialled few of its peers believes no queue that one of them does not meet
  always: '!b.Vouched'
  test: TestANodeThatHasDialledNobodyBelievesNoQueueThatOnePeerDoesNotMeet
- name: Peers that feign a full link slow a starved node's search only for a while
  old: 'dl.tip.staleFor(now).Seconds()/crowdingPatience.Seconds()'
  new: '0'
  test: TestAFullLinkSlowsTheSearchOnlyForAWhileAndTakesNoPeer
- name: Peers that deliver nothing cannot slow the search by feigning a full link
  always: '!dl.judge.unsupplied(now)'
  test: TestPeersThatDeliverNothingCannotStopTheSearchByReportingAQueue
- name: History that nobody asked for says nothing of the downlink
  always: '!l.peer.Unasked'
  test: TestHistoryThatNobodyAskedForSaysNothingOfTheDownlink
- name: A replayed datagram does not count against its first sender
  always: 'k.replays.Admit(seq)'
  test: TestReplayingAPeersDatagramCostsThatPeerNothing
- name: Short datagrams count as tiny frames
  never: 'len(packet) < paidFrameBytes'
  test: TestAFloodOfShortDatagramsEndsTheConnection
- name: A liar cannot hold back the reports to another peer
  old: 'l.out.claimed'
  new: 'never'
  test: TestALiarCannotHoldBackTheReportsToAnotherPeer
- name: Answers that a liar denies take little of the uplink
  never: 's.bundled.Available(now, bundleRate) < 0'
  test: TestAnswersThatALiarDeniesTakeLittleOfTheUplink
- name: Chunks that liars deny do not keep their place in the queue
  never: 'm.class == Tip'
  test: TestChunksThatLiarsDenyDoNotKeepTheirPlaceInTheQueue
- name: A compressed answer that waits does not keep its parts
  old: '; ok'
  new: '; ok && false'
  test: TestACompressedAnswerThatWaitsDoesNotKeepItsParts
- name: Polls cannot fill the uplink with reports
  never: 'in.unpaid.Available(now, unpaidReports) < 0'
  test: TestReportsTakeFewerBytesThanCausedThem
- name: Reports are sent at a bounded rate
  never: '!in.reports.Take(now, reportRate)'
  test: TestPiecesWithGapsCauseABoundedRateOfReports
- name: Datagrams begin messages at a bounded rate
  never: '!r.Tunnelled && !in.begun.Take(now, messageRate)'
  test: TestAFloodOfMessagesIsReadAtABoundedRate
- name: Few incomplete messages are kept
  never: 'len(in.partials) == maxPartial'
  test: TestAPeerCanMakeALinkHoldOnlySoMuch
- name: Connections that end leave nothing behind (CVE-2023-40583)
  old: 'delete(n.conns, c.peer)'
  test: TestChurnLeavesNothingBehind
- name: 'The transport too dials nothing outside `--allow-net`'
  never: 'len(n.cfg.Allow) > 0'
  test: TestADialFailsUnlessTheAddressIsAllowedAndTheIdentityRight
- name: 'The transport punches no hole outside `--allow-net`'
  never: 'n.mayDial(from) != nil'
  test: TestPunchesSendLittleAndNothingOutsideTheAllowedNetworks
- name: One introducer cannot hold up the circuits of the others
  never: '!s.begun.Swap(true)'
  test: TestAnIntroducerThatStopsReadingKeepsNoOtherCircuitOut
- name: A reservation ends with its connection, whichever the relay hears of first
  never: 'told != nil'
  test: TestAReservationThatRacesTheEndOfItsConnectionIsNotKept
- name: A dial-back counts only on a connection that came to the listening port
  never: '!provesReachable(sessionOf(s.Conn()))'
  test: TestAServerCannotFakeADialBack
- name: Strangers cannot use up the requests for dial-backs
  never: '!h.network.admitted(sessionOf(s.Conn()))'
  test: TestADialBackNeedsAdmissionAGrantAndAnAllowedAddress
- name: The transport dials back nothing outside `--allow-net`
  never: 'n.maySendTo(at) != nil'
  test: TestADialBackNeedsAdmissionAGrantAndAnAllowedAddress
- name: The transport dials back only what the peer set grants
  always: 'policy.MayDialBack(c.peer, at)'
  test: TestADialBackNeedsAdmissionAGrantAndAnAllowedAddress
- name: A dial-back is brief
  old: 'dialBackLifetime'
  new: 'time.Hour'
  test: TestADialBackThatIsHeldOpenEnds
- name: The libp2p host dials nothing that the node has not asked for
  old: 'return nil, errUnasked'
  new: 'd = new(dial); d.connected = func(*session) {}'
  test: TestTheHostDialsNothingOfItsOwnAccord
- name: It keeps nothing that a peer says about itself (CVE-2023-40583)
  never: '!ours && !fromService(ctx)'
  test: TestTheHostKeepsNothingThatAPeerSaysAboutItself
- name: The transport reads little of a stream of another protocol
  old: 'io.LimitReader(s, maxNegotiationBytes)'
  new: 's'
  test: TestAFloodOfPingsIsCutShort
- name: The transport reads little of a handshake on TCP
  never: 's.read >= maxNegotiationBytes'
  test: TestEndlessProposalsBeforeAHandshakeAreNotAnswered
- name: The port that dials accepts only a node that has been introduced
  always: 's.port == n.quic.listening'
  test: TestTheDiallingPortAcceptsOnlyTheNodeThatIsExpected
- name: An introducer relays little, and briefly
  old: '&relay.RelayLimit{Duration: machine.PunchWindow, Data: maxCircuitBytes}'
  new: 'nil'
  test: TestAnIntroducerRelaysLittle
- name: A connection gets one signed reservation
  always: '!state.reserved.Swap(true)'
  test: TestAConnectionGetsOneReservation
- name: One introduction permits one circuit
  never: '!introduced'
  test: TestEachCircuitNeedsAnIntroductionAndARequestToListen
- name: A circuit is accepted only as the answer to a request to listen
  never: '!from.circuit.invited.Swap(false)'
  test: TestEachCircuitNeedsAnIntroductionAndARequestToListen
- name: A node reads little of a circuit, whatever the relay permits
  old: 'io.LimitReader(secured, maxCircuitBytes)'
  new: 'io.LimitReader(secured, 1<<40)'
  test: TestACircuitThroughAHostileRelayCarriesLittleAndNothingOfOurs
- name: An introduction draws one handshake
  never: 'p.dialled.Swap(true)'
  test: TestAnIntroductionDrawsOneHandshakeHoweverOftenTheLibraryDials
- name: An introduction draws few packets
  always: 'p.openings.Add(1) <= openingPackets'
  test: TestPunchesSendLittleAndNothingOutsideTheAllowedNetworks

# What peers cost.
- name: Connections share one budget of memory
  never: 'held+answers > 0 && b.total > b.limit'
  test: TestMessagesThatAreBegunAndNeverFinishedStayWithinTheBudget
- name: What has waited longest goes first, and not what is largest
  old: 'float64(bytes) * waited.Seconds()'
  new: 'float64(bytes) + 0*waited.Seconds()'
  test: TestAFullBudgetEndsThoseThatHoldLongAndNotOneThatHoldsMuchBriefly
- name: A dialled peer keeps room for one answer, however slow it is
  never: 'a.dialled'
  test: TestAFullBudgetEndsThoseThatHoldLongAndNotOneThatHoldsMuchBriefly
- name: A sudden crowd cannot have quiet peers dropped
  old: 'return strangerReserveBytes'
  new: 'return 0'
  test: TestASuddenCrowdCannotHaveQuietPeersEnded
- name: So does a peer that was asked
  never: 'a.standing == asked'
  test: TestAPeerThatWasAskedKeepsRoomForAnAnswer
- name: Peers that were asked cannot take the share of the others
  never: 'held[s] <= shares[s]'
  test: TestHoardersThatWereAskedDoNotEndOtherPeers
- name: Reserves do not take a whole share
  never: 's != stranger'
  test: TestHoardersThatWereAskedDoNotEndOtherPeers
- name: Room for a message is made as it arrives
  old: 'min(size, max(2*filled, firstFrameBytes))'
  new: 'size'
  test: TestTheLengthOfAMessageTakesLittleMemory
- name: The header of a frame cannot take more than a little memory
  never: 'm.remaining > maxYamuxPartBytes'
  test: TestTheHeaderOfALongFrameOfYamuxTakesLittleMemory
- name: Every peer has a reserve for its answers
  old: '!s.reserveIsFree(c, room)'
  new: 'true'
  test: TestACrowdThatTakesAnswersSlowlyDoesNotKeepAQuickPeerFromTheTip
- name: Answers that are read again get half of the cores
  never: '!mayResume'
  test: TestAnswersThatAreReadAgainGetHalfOfTheCores
- name: An answer is held whole only if there is room for it
  always: 'r.pool >= wholeBytes'
  test: TestAnswersStayWithinTheRoomThatTheEnvHas
- name: A slow herd leaves room for quick peers
  never: 'slow && r.pool < quickBytes'
  test: TestASlowHerdLeavesAQuickPeerRoomForWholeAnswers
- name: Peers that never read leave room for those that do
  never: '!proven'
  test: TestPeersThatNeverReadDoNotHoldADistantOneBelowTheChainsRate
- name: A crowd of peers cannot have quiet ones dropped
  old: 'reserve = strangerReserveBytes'
  new: 'reserve = 0'
  test: TestACrowdOfPeersWithinTheirReservesCannotHaveQuietOnesEnded
- name: A peer that was asked is not ended for an unfinished answer
  never: 'worst.standing == asked'
  test: TestAnAnswerThatIsGivenUpIsRefusedAndItsPeerStays
- name: In a crowd, peers take turns at keeping their reserves
  never: 'a.turn.on()'
  test: TestACrowdThatWasAskedDoesNotEndASlowInboundPeer
- name: A peer that has had its turn goes to the back
  old: 't.needs(now), now'
  new: 't.needs(now), t.queuedAt'
  test: TestAPeerWaitsInProportionToTheTimeThatItNeeds
- name: Peers with long turns leave room for those with short ones
  old: 'levels[c.turn.level]'
  new: '0'
  test: TestAQuickPeerWaitsAboutASecondForEachOfACrowdThatFillsItsPlaces
- name: A peer whose answers are verified keeps its place in a crowd
  never: 't.savings >= turnPrice'
  test: TestAPeerWaitsInProportionToTheTimeThatItNeeds
- name: A peer that has lost an answer queues for a turn that would have held it
  never: 'level > t.level'
  test: TestAPeerThatHasLostAnAnswerGetsItsTurnThoughItHoldsNothing
- name: Tables that never shrink stay charged
  never: 's.small > s.places+2*s.mostFull'
  test: TestFramesBehindAGapAreChargedUntilReadAndTheirPlacesForGood
- name: Sent data is charged until it is acknowledged
  never: 'end > u.ends[f.StreamID]'
  test: TestSentDataIsChargedOnceAndUntilItIsAcknowledged
- name: Flooding peers share one rate of control messages
  never: '!own.Allow(paceBatch)'
  test: TestFloodingPeersShareOneRateOfControlMessages
- name: Small tunnels share that rate
  old: '!isSmallTunnel(m)'
  new: 'true'
  test: TestEmptyTunnelsShareTheRateOfControlMessages
- name: Nothing is decoded for a peer that has been closed
  never: '!wanted'
  test: TestNothingMoreIsDecodedForAPeerThatHasBeenClosed
- name: Tunnels that wait are charged
  old: '&& m.Kind() != wire.KindTunnel}'
  new: '}'
  test: TestTunnelsThatWaitAreCharged
- name: Chunks that wait in a stream expire
  never: 'o.since <= oldest'
  test: TestPushesDoNotWaitForEverForAPeerThatHardlyReads
- name: Answers that are read and not taken are rate-limited
  never: '!s.waste.allows(now, c.peer)'
  test: TestAnswersThatAreReadAndNotTakenAreRateLimitedAndOthersAreNot
- name: A chunk of state is charged for its time
  never: 'j.class == ofState'
  test: TestChunksOfStateGetHalfOfTheCoresAndCancelledOnesFarLess
- name: A herd waits for its answers, and is not dropped
  never: 'fresh >= herdBytes'
  test: TestAHerdWaitsForItsAnswersButPeersThatNeverReadCannotStopThem
- name: History leaves a reader for the tip
  always: 'old < maxReading-1'
  test: TestHistoryNeverTakesTheLastReaderFromTheTip
- name: Chunks of state get half of the cores
  never: 'r[ofState] >= max(cores/2, 1)'
  test: TestChunksOfStateGetHalfOfTheCoresAndCancelledOnesFarLess
- name: A source that has flooded with tiny frames waits for its next handshake
  never: 'context.Cause(c.account.ended) == errFragmenting'
  test: TestASourceThatWasDroppedForTinyFramesCannotDialStraightBack
- name: Payloads that nobody asked for are a lie
  never: 's.answersLeft < 0'
  test: TestPayloadsThatNobodyAskedForAreALie
- name: A want without a hash is refused
  never: 'w.Block.Hash == (chain.Hash{})'
  test: TestAWantMustNameItsBlock
- name: An inbound peer is judged when it takes a slot
  never: '!c.mayDisplace'
  test: TestNeitherAVisitNorAnEarlyHelloGetsRoundAdmission
- name: A starved node tries whoever claims to be ahead
  never: '!c.Punched'
  test: TestAStarvedNodeKeepsAPeerThatIsAheadWhateverItWasDialledFor
- name: A feeler that delivers outranks peers that only used to
  never: 'searching && c != feeler'
  test: TestAFeelerThatDeliversOutranksNearPeersThatOnlyUsedTo
- name: A starved node goes back to its former suppliers
  never: 'c.hasServed() && dialable'
  test: TestAStarvedNodeSoonDialsAPeerThatUsedToSupplyIt
- name: The only peer that delivers keeps its slot, whatever credit others still have
  always: '!delivers'
  test: TestAFeelerThatDeliversOutranksNearPeersThatOnlyUsedTo
- name: A missed key rotation bans nobody
  always: '!p.OtherKeys'
  test: TestANodeThatMissedAKeyRotationSaysSoBansNobodyAndRecovers
- name: A peer with other keys is heard only for certificates after a bad signature
  never: 'c.Muted'
  test: TestAPeerWithOtherKeysIsMutedButNeverBannedForASignature
- name: A muted peer keeps no slot that another could have
  never: 'overstayed'
  test: TestAMutedPeerGivesUpItsOutboundSlot
- name: Bans for lying end when the keys change
  always: 'state.Keys == s.cfg.Keys'
  test: TestOnlyTheOperatorsBansOutliveAChangeOfKeys
- name: A certificate of an earlier launch is refused
  old: 'c.Network != g.Network()'
  new: 'c.ChainID != g.ChainID'
  test: TestNothingSignedForAnEarlierLaunchPasses

# Fetching and serving.
- name: A peer that claims and denies is asked ever less
  old: 's.restUntil = now.Add(min(firstRest<<min(s.strikes, 16), maxRest))'
  test: TestAPeerThatClaimsAndDeniesIsAskedEverLessAndOneThatWithholdsLosesScore
- name: While a download is not gaining, every peer gets a turn
  never: 't.holder == nil'
  test: TestPeersThatRefuseSlowlyAndDialAgainHideNoKindOfData
- name: A peer cannot sit on its turn
  never: 't.asked || !s.freeFor(w, now)'
  test: TestAPeerThatRestsCannotSitOnItsTurn
- name: A peer that is made to refuse what nobody has still gets its turn
  old: '(s.restsForLack || !now.Before(s.restUntil))'
  new: 's.ready(now)'
  test: TestAPeerThatIsKeptRestingByALostBranchStillGetsItsTurn
- name: A turn is not spent on headers that nobody has
  never: 'r.rotas[headerWork].ownChain'
  test: TestAHeavyHeaderThatNobodyCanLinkDoesNotWasteTheHonestPeersTurns
- name: A turn is not spent on blocks that nobody has
  never: 'r.rotas[blockWork].ownChain'
  test: TestLostBranchesWhoseBlocksNobodyHasDoNotWasteTheHonestPeersTurns
- name: A block that no peer is free to be asked for is late
  never: 'r.frontier.since.IsZero()'
  test: TestAHeavyHeaderThatNobodyCanLinkDoesNotWasteTheHonestPeersTurns
- name: Every other turn goes to a peer that the node has just dialled
  never: 'r.rotas[w].turns%2 == 0'
  test: TestAPeerThatTheNodeHasJustDialledNeedNotWaitForTheWholeQueue
- name: Later blocks do not hide that the next is withheld
  never: 'stuck'
  test: TestLaterBlocksDoNotHideThatTheNextIsWithheld
- name: A rival at the tip does not hide that the download is late
  never: 'r.bestChainIsLate()'
  test: TestARivalAtTheTipDoesNotHideThatTheDownloadIsLate
- name: Dialling again wins no turn
  old: 's.places[w].since = f.env.Now()'
  new: '_ = w'
  test: TestAPeerThatHasMissedItsTurnGetsAnotherAmongPeersThatKeepDiallingAgain
- name: Replayed headers of a lost branch are not probed
  always: 'q.mayWin(bottom)'
  test: TestAReplayedHeaderThatIsLighterThanTheHeadCausesNoRequest
- name: Gaps that nobody can fill share one rate of tries
  old: 'time.Duration(len(s.misses))*maxRest'
  new: 'maxRest'
  test: TestHeavyHeadersThatNobodyCanLinkCostLittle
- name: A probe for a branch that is not held is refused
  never: 'asksForTip'
  test: TestHeavyHeadersThatNobodyCanLinkCostLittle
- name: A block that is dripped along is fetched as well
  never: 'a.state == collecting'
  test: TestOneDripperDoesNotKeepANodeOffTheTip
- name: A relay that keeps failing is waited for less
  never: 'a.state == collecting'
  test: TestARelayThatHasFailedIsWaitedForLessUntilItDeliversAgain
- name: A node that has had to fetch its last block does not offer to rebuild the next
  never: 'o.mesh.missed'
  test: TestANodeThatHasHadToFetchABlockDoesNotOfferToRebuildTheNext
- name: A node keeps its best few suppliers, though they fail at times
  never: 'j.amongBestSuppliers(c)'
  test: TestOnlyTheBestFewSuppliersAreKeptThoughTheyFail
- name: A peer that nobody else supplies is seldom rationed
  always: '!now.Before(r.exemptUntil)'
  test: TestRequestsForOnePartKeepNoBlocksFromAnotherPeer
- name: Junk does not pass for progress
  old: 'max(bytes, -bytes)'
  new: 'max(bytes, 0)'
  test: TestJunkDoesNotPassForProgressBelowTheTipEither
- name: Junk does not pass for a backlog for long
  always: 'r.outrun.unproved < maxUnproved'
  test: TestJunkDoesNotPassForABacklogForLong
- name: Junk is not taken for the node's own intake
  old: ', int64(s.awaited))'
  new: ')'
  test: TestJunkBeyondWhatWasAskedForExcusesNoRequest
- name: What is announced and withheld is asked of another (CVE-2024-52922)
  never: '!r.overdue && f.late(r, now, flowing)'
  test: TestOneSlowHonestPeerIsEnough
- name: A late answer is used, and not punished
  old: 'r.id == id && !r.answered'
  new: 'r.id == id && !r.answered && !r.overdue'
  test: TestAnAnswerIsUsedHoweverLateItComes
- name: Withholding lowers the one score that a peer has
  old: 'f.peers.Failed(s.peer, "did not answer a request in time")'
  test: TestAPeerThatClaimsAndDeniesIsAskedEverLessAndOneThatWithholdsLosesScore
- name: The block that holds up the window is asked of a second peer
  always: 'remaining < 2*r.inflow.drain(flowing)+hedgeAfter'
  test: TestABlockThatDripsIsAskedOfAnUntriedPeerBeforeItTimesOut
- name: The next block at the tip is soon asked of another, however done it looks
  never: 'r.holdsUpTip(need, a.latest, flowing)'
  test: TestJunkInPlaceOfABlockDoesNotPassForProgress
- name: Strangers cannot pass the most urgent block among themselves
  never: 'r.strangersFailed >= strangersDoubted'
  test: TestTheHeadKeepsUpWithTheDownloadWhileStrangersTakeTurnsAtWithholding
- name: Peers that drip in concert do not hide an honest one
  always: '!r.crawling()'
  test: TestAnHonestPeerIsFoundAmongDrippersThatHaveLongHeldTheBudget
- name: True slivers of state do not make a download endless
  never: 'overBudget && now.Sub(f.stateAt) < stuckAfter'
  test: TestTrueSliversOfStateDoNotMakeTheDownloadEndless
- name: Groups, and not identities, take turns at a server
  never: 'c.peer.Group == p.Group'
  test: TestACappedServerGivesEachGroupOneShare
- name: A peer's requests are bounded
  never: 'len(c.queue) > 0'
  test: TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody
- name: A stranger cannot name a holder in a private network
  never: '!addrbook.Plausible(h.Address, s.peer.Origin())'
  test: TestHoldersInAPrivateNetworkAreNeitherTakenFromAStrangerNorNamedToOne
- name: Referrals are rate-limited
  old: 'c.peer, jobBytes'
  new: 'c.peer, 0'
  test: TestReferralsAreRateLimited
- name: Searches for holders are rate-limited
  never: 'now.Sub(c.holdersAt) < holdersGap'
  test: TestSearchesForHoldersAreRateLimited
- name: A peer that never reads is read no more answers
  never: 'held > 0'
  test: TestAPeerThatNeverReadsHoldsLittleAndDelaysNobody
- name: Each seek is charged for
  old: 'jobBytes*seeks(j.request)'
  new: 'jobBytes'
  test: TestScatteredWantsArePaidForThoughTheyYieldNothing
- name: Seeks that yield nothing are rate-limited
  old: 'jobBytes*int(seeks(j.request))'
  new: 'jobBytes'
  test: TestOneHostCausesFewSeeksThatYieldNothing
- name: History waits for a new block
  never: 'yielding && class != ofTip'
  test: TestHistoryWaitsForANewBlockButNotForLong

# The relay.
- name: An announced header's signature is checked
  never: 'hs.config.Genesis.VerifyHeader(h) != nil'
  test: TestAForgedHeaderBansItsSenderAndDoesNotHideTheTrueOne
- name: Old headers are neither checked nor relayed
  never: '!recent'
  test: TestReplayedHeadersCostFewSignatureChecksAndHideNoNewOne
- name: A peer causes few signature checks
  never: '!hs.mayCheck(p)'
  test: TestOnePeerCausesFewSignatureChecks
- name: A crowd shares one budget of them
  never: 'h.signatures.Available(now, tokenbucket.Limit{Rate: sharedSignaturesPerSecond, Burst: sharedSignatureBurst}) < 0'
  test: TestACrowdSharesOneBudgetOfSignatureChecks
- name: A chunk does not keep its padding
  never: 'bytes > m.Chunk.ChunkBytes()+chunkSlackBytes'
  test: TestAChunkDoesNotKeepItsPaddingInMemory
- name: Replaying a burst of headers floods nothing
  always: 'h.Weight > hs.forgottenWeight'
  test: TestReplayingMoreHeadersThanAreRememberedFloodsNothing
- name: Asking for a header again brings nothing
  always: 'p.headers.knows != m.Header'
  test: TestAHeaderGoesOnceToEachPeerThatHasNotDeclinedHeaders
- name: Any peer's offer reveals a header that others withhold
  never: 'weight > hs.weight()'
  test: TestOneHonestPeerRevealsTheTipThoughOthersWereAskedForHeaders
- name: Blocks are relayed after the signer's clock steps back
  never: 'parent.Hash == best.Hash()'
  test: TestBlocksAreRelayedWhateverOneClockSays
- name: A bad chunk bans its sender, and spoils nothing (CVE-2024-52921)
  never: 'm.Verify(w.config.Genesis) != nil'
  test: TestABadChunkBansItsSenderAndSpoilsNothing
- name: A known segment's name vouches for nothing
  never: '!pt.manifest.Equal(c.Manifest)'
  test: TestABadChunkBansItsSenderAndSpoilsNothing
- name: Old chunks are not relayed
  never: 'w.byID[m.Attempt] == nil'
  test: TestOldBlocksAreNotRelayed
- name: A replayed chunk does not make a node wait for its block
  old: 'uint64(keepFor.Milliseconds())'
  new: 'recentMs'
  test: TestAReplayedChunkDoesNotMakeANodeWaitForABlockThatItsParentsHaveDropped
- name: A node that is far behind passes on no replayed history
  never: 'h.best != nil'
  test: TestANodeThatIsFarBehindPassesOnNoReplayedHistory
- name: A quicker stranger gets no parent blamed
  old: 'm.headStart(pt)'
  new: '0'
  test: TestParentsThatKeepToTheirOffersAreNotBlamedBecauseAStrangerIsQuicker
- name: Parents are not blamed for segments from before their time
  never: 's.since.Before(pt.noticedAt)'
  test: TestParentsAreNotBlamedForSegmentsFromBeforeTheirTime
- name: Replayed chunks are passed on once, and earn nothing
  always: '!pt.held.Has(c.Stripe())'
  test: TestAChunkIsPassedOnAndCreditedOnceHoweverOftenItIsReplayed
- name: Segments in flight take bounded memory
  never: 'w.bytes > maxWindowBytes'
  test: TestSegmentsThatAreNeverSealedTakeBoundedMemoryAndAreForgotten
- name: Parents are judged on a block that had to be fetched
  old: 'w.mesh.judgeParents(a.parts[i])'
  test: TestParentsAreJudgedOnABlockThatHadToBeFetched
- name: Chunks that are no codeword are not coded again and passed on
  never: 's.commit(shards, held) != m.root'
  test: TestChunksThatAreNoCodewordAreInconsistent
- name: A segment that is not padded with zeros is not passed on whole
  never: 'bytes.Count(padding, []byte{0}) != len(padding)'
  test: TestASegmentThatIsNotPaddedWithZerosIsInconsistent
- name: Announcing missed blocks does not keep them from being fetched
  old: 'r.giveUpStalled(now)'
  test: TestABlockIsNotGivenUpForHavingQueuedBehindAnother
- name: Dripping chunks keeps a block from being fetched for seconds at most
  never: 'now.Sub(pt.repair.startedAt) > keepFor'
  test: TestABlockThatIsDrippedOverAFullDownlinkIsGivenUpInTheEnd
- name: Repair does not add to a full downlink
  old: 'busy := r.env.Link().DownBusy &&'
  new: 'busy := false &&'
  test: TestNothingIsPulledWhileTheDownlinkIsFullOfUsefulChunks
- name: A late chunk of a saved block causes no pulls
  never: 'pt.attempt.header == nil && r.mayHaveChildOf(pt.attempt.parent)'
  test: TestNoChunkOfASavedBlockIsPulled
- name: Parents that have yet to deliver get only the spare stripes
  old: 'trials: maxTrials,'
  new: 'trials: slotCount,'
  test: TestFalseOffersWinTooFewStripesToDelayABlock
- name: Lost stripes go to proven parents first
  old: "p.survey(segment.All)\n\tp.replaceFailed()\n\t// Each"
  new: "\tp.trials += segment.Needed - len(costs)\n\tp.survey(segment.All)\n\tp.replaceFailed()\n\t// Each"
  test: TestLostStripesGoToProvenParentsBeforeAnyBoldStranger
- name: Withholding costs stripes
  old: 'p.parent.shrink(came, own.Len(), m.env.Now())'
  test: TestParentsAreJudgedOnABlockThatHadToBeFetched
- name: Withholding chunks lowers the one score that a peer has
  old: 'm.judge.Failed(p.Peer, withheld)'
  test: TestFalseOffersWinTooFewStripesToDelayABlock
- name: Grants are kept within the uplink
  old: 'int(min(byRate, maxNeededBytes'
  new: 'int(max(byRate, maxNeededBytes'
  test: TestLeechesCannotBookMoreThanTheUplinkCarries
- name: Peers that supply are served before those that only take
  old: 'earnedPerSupplied * supplied'
  new: '0 * supplied'
  test: TestAPeerThatSuppliesIsServedBeforeLeechesAndGetsMore
- name: Moving between stripes gains no more of a past segment
  never: 'pt.backfilled[p].Len() >= p.child.stripes.Len()'
  test: TestNewStripesBeginWithTheSegmentThatIsNamedButMovingGainsNoMore
- name: Few pulls wait for one neighbour
  never: 'p.child.pulls >= maxWaitingPulls'
  test: TestFewPullsWaitForOneNeighbour
- name: Pulling again gets no chunk twice
  never: 'sent.Has(stripe)'
  test: TestPullingAgainGetsNoChunkTwice
- name: A peer that always pulls gets a trickle
  never: 'p.child.pullCredit <= -maxPullDebt'
  test: TestAStrangerThatPullsEverySegmentGetsATrickle
- name: A crowd's pulls share one budget
  never: 'pt.lent >= maxLentChunks'
  test: TestACrowdThatPretendsToStarveGetsFewCopiesAndLeavesSomeForAChosenPeer
- name: Peers that spend their saved credit together do not fill the uplink
  never: 'u.env.Link().UpBacklog > longestPullQueue'
  test: TestPullsAreDeclinedWhileTheUplinkHasALongQueueUnlessTheirPeerIsSenior
- name: Parents that only claim to fill the downlink can be left
  always: 'r.inflow.within(r.env.Now(), tickEvery) > saturatedShare*link.Down'
  test: TestANodeGivesUpSpareStripesOnlyWhileABacklogReallyFillsItsDownlink
- name: A crowd's pulls do not bind a peer that has saved credit
  always: 'p.child.pullCredit < 1'
  test: TestAnOldNeighbourMayPullAWholeBlockThoughNewcomersHaveAskedFirst
- name: Asking for far more than is offered gets a child nothing
  never: '(m.Stripes &^ p.child.stripes).Len() > maxRefused'
  test: TestAPublisherGrantsWhatSubscribersLackThoughLeechesAskedFirst
- name: A long queue does not starve a child that has few honest peers
  never: 'tier <= lastNeededTier'
  test: TestAChildWithFewHonestPeersGetsItsStripesFromAnUplinkWithALongQueue
- name: A publisher's roots are peers of its own choosing
  always: 'chosen < leastChosenRoots'
  test: TestAPublisherDealsEveryStripeToPeersThatItChoseHoweverHardOthersAsk
- name: Roots do not pass to the few peers that claim to follow
  never: 'chosen >= leastChosenRoots'
  test: TestThePeersThatStillFollowDoNotInheritEveryRoot
- name: The few roots of a thin publisher cannot keep a small segment from the network
  never: 'len(others) > 0'
  test: TestAThinPublisherSendsASmallBlockInThreeMessagesAndToEveryPeerInTime
- name: A wild offer is not passed on before it has been measured
  old: 'return min(max(m.claimed(r)+m.correction(r.parent), m.firstArrival())'
  new: 'return min(m.claimed(r)+m.correction(r.parent)'
  test: TestANodeDoesNotRepeatAWildOfferForARouteThatItHasYetToMeasure
- name: Wild offers cost a parent its stripes
  old: 'misled :='
  new: 'misled := 0 *'
  test: TestAParentWhoseOffersAreWildLosesItsStripesThoughItDelivers
- name: Revoked stripes are not grafted again at once
  old: 'p.parent.lateness = max(p.parent.lateness, 0) + revocationPenalty'
  new: ''
  test: TestAParentThatTakesItsStripesBackIsNotGivenThemAgainAtOnce
- name: A parent that skimps is seldom given more
  always: 'now.Sub(p.skimpedAt) > skimpingPause'
  test: TestAParentThatSkimpsIsSeldomGivenMore
- name: Turmoil does not keep honest parents out of use
  old: 'p.parent.forgive(m.whole)'
  new: '_ = p'
  test: TestParentsThatWereLateWhenAllWereAreSoonUsedAgain
- name: A parent is not blamed for an older segment than it owes
  old: 'r.mesh.judgeSilence(pt,'
  new: 'r.mesh.judgeSilence(r.watched[0], '
  test: TestAParentThatOwesOnlyTheNewestBlockIsNotBlamedForAnOlderOne
- name: Silent parents are judged in a backlog
  old: 'r.repair.tick()'
  test: TestSilentParentsLoseTheirStripesBeforeABacklogIsComplete
- name: A backlog that nobody supplies does not keep a node from the tip
  never: 'now.Sub(p.neededAt) > backlogTime'
  test: TestABacklogThatNobodySuppliesDoesNotKeepANodeFromTheTip
- name: Chunks that are dripped do not pass for other suppliers
  old: 'most > soleShare*all'
  new: 'most > 0 && most == all'
  test: TestOneHonestPeerOnALongNarrowPathIsEnoughAmongSybils
- name: A peer that refuses slowly pays for the time that it took
  old: 'float64(s.strikes) *'
  new: '0 *'
  test: TestSlowRefusalsDoNotKeepANodeFromAClumpOfBlocks
- name: A short queue on an honest peer's path does not pass for the long one that liars feign
  old: 'min(toll, longToll)'
  new: '0*toll'
  test: TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWhosePathQueues
- name: Being busy excuses only a peer that also supplies
  always: 'now.Sub(s.suppliedAt) < busyExcuse'
  test: TestAPeerThatIsAlwaysBusyIsAskedEverLessHoweverThinItsUplink
- name: A slow disk excuses only a peer that also supplies
  always: '!s.suppliedAt.Before(s.withdrawnAt)'
  test: TestASlowDiskDoesNotExcuseAPeerThatWithholdsForEver

# Thin and shared links.
- name: Peers that only take get nothing of a thin uplink
  never: 'u.judge.Score(p.Peer) < shunnedScore'
  test: TestAPeerThatOnlyTakesGetsNothingOfAThinUplink
- name: Chunks from below are passed up only by an uplink that has room
  never: 'link.UpBacklog > tickEvery'
  test: TestAChunkFromAChildGoesUpToTheParentForAWhile
- name: A child gets whole segments only in proportion to its stripes
  never: 'place >= turnsPerStripe*c.stripes.Len()'
  test: TestAChildGetsWholeSegmentsOnlyInProportionToItsStripes
- name: A node that is kept behind looks for other peers, however thin its links
  old: 'kept := now.Sub(r.repair.progressAt) > keepFor ||'
  new: 'kept := false &&'
  test: TestAThinNodeMakesDoWithItsPeersOnlyWhileTheySupplyItOnTime
- name: A node whose headers come late looks for other peers, however thin its links
  never: 'now.Sub(time.UnixMilli(int64(r.tip().TimeMs))) > keepFor'
  test: TestAThinNodeMakesDoWithItsPeersOnlyWhileTheySupplyItOnTime
- name: Chunks that nobody asked for do not use up the budget for pulls
  never: '!owed'
  test: TestChunksThatNobodyAskedForDoNotKeepANodeFromPulling
- name: An answer that was asked for in a turn is not withdrawn, whatever peers feign
  old: '|| q.inTurn'
  new: '|| false'
  test: TestAnAnswerThatCrawlsInItsTurnIsNotWithdrawn
- name: A full link keeps no peer from its turn for long
  always: 'r.now.Sub(r.rotas[w].lateSince) < tollPatience'
  test: TestATollKeepsNoPeerFromItsTurnForLong
- name: A peer with a clear path pays no toll, whatever others feign
  never: 's.clearance.time > clearTime'
  test: TestPeersThatFeignAFullLinkDoNotKeepANodeFromOneWithAClearPath
- name: Subscribers do not take all of a thin publisher from those that fetch
  old: 'u.shareForChunks()'
  new: '1'
  test: TestAThinPublisherLeavesRoomForThePeersThatFetch
- name: A block that a peer once lacked is not taken to be lacking for good
  never: 's.following && i > 0'
  test: TestAPeerAtTheTipIsAskedForABlockThatItOnceLacked
- name: Peers that dialled a node cannot make it spare a shared link
  always: 'l.peer.Outbound'
  test: TestPeersThatDialledANodeCannotInventASharedLink
- name: One peer that sees no queue keeps liars from holding up a node's answers
  always: 's.clear.Len() == 0'
  test: TestOneDialledPeerThatSeesNoQueueOutweighsLiarsThatWouldHoldUpAnswers
- name: The word of others does not hold up the answers to a peer
  always: 'p.Delayed'
  test: TestOnlyAFarPeerThatSeesTheQueueItselfWaitsForASharedLink
- name: A peer on a bad path waits for a shared link for a bounded share of the time
  old: 'sparedBurst.Seconds()}) <= 0'
  new: 'sparedBurst.Seconds()}) <= -1e9'
  test: TestAPeerOnABadPathWaitsForASharedLinkOnlyAtFirst
- name: A few liars cannot invent a shared link between blocks, when only they report
  old: 's.far | s.wereClear[0] | s.wereClear[1]'
  new: 's.far'
  test: TestAFewDialledLiarsCannotInventASharedLinkBetweenBlocks
- name: A witness cannot claim less delay than its round trip shows
  old: 'arrival-sent-l.peer.RTT'
  new: '0'
  test: TestDialledPeersThatDenyAQueueDoNotDiscreditTheOthers

# Freshness.
- name: A digest travels no further than an honest one
  old: 'min(m.Hops, maxHops)'
  new: 'm.Hops'
  test: TestAnEchoDiesOutAlthoughNoBlockComes
- name: A digest with too few hops to reach the signer starts no search
  always: 't.hops > maxHops/2'
  test: TestADigestThatCannotReachTheSignerStarvesNobody
- name: Digests that keep changing do not push out a tree whose answer is slow
  old: '(len(p.trees) / treesPerDoubling)'
  new: '0'
  test: TestDigestsThatKeepChangingLoseNoSlowAnswerAndTakeBoundedRoom
- name: Unanswered trees are bounded
  old: 'appendBounded(p.trees, t, maxTrees)'
  new: 'append(p.trees, t)'
  test: TestDigestsThatKeepChangingLoseNoSlowAnswerAndTakeBoundedRoom
- name: A peer that has answered is asked again, although liars announce sooner
  never: 'u.answerer != nil'
  test: TestARelayRemembersWhoAnswered
- name: Every peer is asked in turn for what the fastest do not answer
  old: 'p.askOthers(now)'
  new: 'if len(p.upstream.fastest) == 0 { p.askOthers(now) }'
  test: TestLiarsThatDeliverHeadersFirstDoNotKeepAProofAway
- name: Reading the status often pushes out no challenge
  always: 'len(*list) == 0'
  test: TestALoneNodeIsProvedByTheFirstBlockThatCarriesItsChallenge
- name: A path that is no news costs no signature check
  never: 'len(m.Path) >= t.shortest'
  test: TestAPathThatIsNoNewsIsNotChecked
- name: A rules record that is no news, or follows a bad one, costs no signature check
  never: 'now.Sub(c.rules.failedAt) < recordGap'
  test: TestForgedRecordsBanNobodyAndAreSeldomChecked
- name: A retired key takes no head away from a later one
  never: 's.undercutsHead(h)'
  test: TestARetiredKeyTakesNoHeadFromALaterOneThoughTheCertificatesAreHidden
- name: A retired key proves nothing
  never: 'p.cfg.Genesis.KeyRetired(m.Header.Height, p.cfg.Final().Height)'
  test: TestAKeyThatFinalityHasRetiredProvesNothing
- name: A path must lead to its header's challenge
  never: 'ChallengeOf(RootOf(m.Digest, m.Path), m.Final) != m.Header.Challenge'
  test: TestAFalsePathProvesNothingAndIsBlamed
- name: The header of a path has its signature checked
  never: 'p.cfg.Genesis.VerifyHeader(m.Header) != nil'
  test: TestAFalsePathProvesNothingAndIsBlamed
- name: A long path settles nothing, so a shorter one is still sought and passed on
  always: 't.shortest <= shortPath'
  test: TestLiarsThatDeliverHeadersFirstDoNotKeepAProofAway
- name: A peer that keeps asking is sent paths at a bounded rate
  never: 'l.answers.Available(tokenbucket.At(p.env.Now()), limit) < 2*size'
  test: TestAPeerThatKeepsAskingIsSentLittleAndDelaysNobody
- name: A path is not extended beyond what its receiver accepts
  never: 'len(m.Path) > wire.MaxNoncePath'
  test: TestLiarsThatDeliverHeadersFirstDoNotKeepAProofAway
- name: A node that gets blocks and no proof starts a search
  never: 's.cfg.Unproved != nil'
  test: TestANodeThatGetsBlocksAndNoProofTriesOtherPeers
- name: A node that has no proof queues too
  never: 'dl.unproved()'
  test: TestANodeThatGetsBlocksAndNoProofTriesOtherPeers
- name: A node that has no proof always gives a bootstrap a trial
  never: 'd.configured'
  test: TestANodeWithNoProofComesBackToAFullBootstrapThoughOthersHoldEveryTrial
- name: A feeler stays while it is the way to the signer
  always: '!c.Proves'
  test: TestANodeThatGetsBlocksAndNoProofTriesOtherPeers
- name: Peers that withhold blocks cause ever fewer downloads of the state
  always: 'left <= 0'
  test: TestAPeerThatWithholdsBlocksGetsEverFewerStatesOutOfANode
- name: A subscriber that does not read keeps no segment beyond the window
  never: 'w.env.Now().Sub(p.child.drainedAt) > longestUndrained'
  test: TestNoChunkWaitsForASubscriberOnceItsSegmentHasLeftTheWindow
- name: Answers on plain streams wait for the uplink
  never: 'l.id == wire.Bulk && !l.awaitTurn(s, len(part))'
  test: TestAnswersOnPlainStreamsWaitForTheCap
