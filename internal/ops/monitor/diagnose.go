package monitor

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	// settleTime is how long a node may take to find a peer and a fresh block
	// before the lack of them means something.
	settleTime = 8 * time.Second
	// A proof of freshness usually comes with the first or second block at the tip, so proofBlocks without one mean something.
	proofBlocks = 4
	// With fewer than fewOutbound outbound peers, chance alone could make all of them hostile.
	fewOutbound = 4
	// A clock that is off by wrongClock spoils the figures for lag. One that is off by
	// half of --max-head-age also makes the node misjudge whether its head is stale.
	wrongClock = 2 * time.Second
	// recentDrop is how long the dropping of a peer is worth mentioning.
	recentDrop = 5 * time.Minute
	// lowDiskBytes is about an hour of full blocks.
	lowDiskBytes = 4 << 30
	// fullDiskBytes is a few segments of the logs, and may be gone in moments.
	fullDiskBytes = 256 << 20
	// slowSave is half of the whole lag that the network aims for. Batches are
	// far larger in catch-up.
	slowSave        = 250 * time.Millisecond
	slowSaveSyncing = 2 * time.Second
	// smallBufferBytes cannot hold a full block, since the kernel charges each
	// packet about twice its size.
	smallBufferBytes = 2 << 20
)

// evidence is all that a diagnosis rests on.
type evidence struct {
	Facts
	Sample
	first Sample // at the start
	lag   *api.Lag
	// late is the node's recent waits, and usualSteps the median of recent blocks.
	late, usualSteps stepTimes
	cpu              cpuUse
	rates            rates
	saveTime         time.Duration
	losing           *slowness // nil unless the chain grows faster than the node catches up
	// diskLackingBytes is above zero if the catch-up is forecast not to fit.
	diskLackingBytes float64
	waits
}

// diagnose lists what is wrong, causes before their effects.
func diagnose(e evidence) []api.Finding {
	findings := []api.Finding{}
	for _, check := range []func(evidence) *api.Finding{
		halted, noRoom, diskSpace, shortOfMemory, cpuQuota, busyCores, slowDisk, slowWork, clock, signersClock, wrongKeys, oldGenesis, sharedIdentity, hiddenSources, refusedSends, blockedUDP, poorUDP, lowUploadLimit, overloadedPublisher, fewPeers, unknownCertified, stuck, fallingBehind, noNewBlocks,
		oldFinality, neverFresh, noProof, invalidBlock, lagging, damage, gaps, partialArchive, smallBuffer, unreachable, costlyPeers, notReady,
	} {
		if f := check(e); f != nil {
			findings = append(findings, *f)
		}
	}
	return findings
}

func finding(severity api.Severity, code, summary, advice string) *api.Finding {
	return &api.Finding{Code: code, Severity: severity, Summary: summary, Advice: advice}
}

func (e evidence) settled() bool { return e.At.Sub(e.first.At) >= settleTime }

func (e evidence) clockIsOff() bool { return e.Peers.ClockOffset.Abs() >= wrongClock }

// dateAge is the age of the head's date by the peers' clocks, in case this machine's is wrong.
func (e evidence) dateAge() time.Duration {
	return e.At.Add(-e.Peers.ClockOffset).Sub(time.UnixMilli(int64(e.Chain.Head.TimeMs)))
}

// provedAge is the most that the head's age can be, by a proof and so by no wall clock. It is huge if there is none.
func (e evidence) provedAge() time.Duration { return e.At.Sub(e.Chain.ProvedFrom) }

// headAge is at least the time for which the head has stood still, in case the sequencer's clock is wrong.
func (e evidence) headAge() time.Duration {
	return max(min(e.dateAge(), e.provedAge()), e.At.Sub(e.headSince))
}

// waiting reports that the node has all that it knows of, and is still not live.
func (e evidence) waiting() bool {
	return e.Chain.Mode == stages.Syncing && e.Chain.Target.Height <= e.Chain.Head.Height
}

func halted(e evidence) *api.Finding {
	if e.Chain.Mode != stages.Halted || e.Chain.Failed { // a failure ends in an error of its own
		return nil
	}
	return finding(api.Problem, "halted", "The node has halted: "+e.Chain.Reason+".",
		"If you gave a --checkpoint, check it against a source that you trust. "+
			"Otherwise the chain's own signers disagree: keep the data directory as evidence, and tell them.")
}

// DiskSpace judges free space alone, which needs no running node.
func DiskSpace(d Disk) *api.Finding {
	const advice = "Free some space, or keep fewer blocks with --history. On a full disk the node stops cleanly and loses nothing."
	switch {
	case d.TotalBytes == 0 || d.FreeBytes >= lowDiskBytes:
		return nil
	case d.FreeBytes < fullDiskBytes:
		return finding(api.Problem, "disk-full", fmt.Sprintf("%s is all but full: %s is free.", d.name(), units.Bytes(d.FreeBytes)), advice)
	}
	return finding(api.Warning, "disk-low", fmt.Sprintf("%s is filling up: %s is free.", d.name(), units.Bytes(d.FreeBytes)), advice)
}

func noRoom(e evidence) *api.Finding {
	if e.Chain.LacksRoomBytes == 0 {
		return nil
	}
	return finding(api.Problem, "no-room-for-state",
		fmt.Sprintf("The node must replace its state, and waits for %s more free disk, since it keeps the old one until the new one is checked.", units.Bytes(e.Chain.LacksRoomBytes)),
		"Free that much, and the node goes on by itself. Or stop it and run `tessel db reset`, which says what it costs to give up the old state.")
}

func diskSpace(e evidence) *api.Finding {
	lacking := max(float64(e.Chain.Window.Plan.LackingBytes), e.diskLackingBytes)
	if lacking <= 0 || e.Disk.FreeBytes < fullDiskBytes {
		return DiskSpace(e.Disk)
	}
	free := e.Disk.freeFor(e.Chain.Snapshot || lacking > e.diskLackingBytes)
	return finding(api.Warning, "disk-too-small",
		fmt.Sprintf("At this rate the disk will fill before the node has caught up. It needs about %s more than the %s that is free.", units.Bytes(lacking), units.Bytes(free)),
		"Move the data directory to a larger disk, or keep fewer blocks with --history.")
}

func clock(e evidence) *api.Finding {
	const advice = "Set the clock, and keep it right with NTP (timedatectl set-ntp true). The node needs it to tell a fresh head from a stale one."
	offset, than := e.Peers.ClockOffset, "its peers'"
	if future := time.UnixMilli(int64(e.Chain.Head.TimeMs)).Sub(e.At); e.peers() == 0 && future >= wrongClock {
		offset, than = -future, "the sequencer's"
	}
	if offset.Abs() < wrongClock {
		return nil
	}
	severity, direction := api.Warning, "ahead of"
	if offset.Abs() >= e.MaxHeadAge/2 {
		severity = api.Problem
	}
	if offset < 0 {
		direction = "behind"
	}
	return finding(severity, "wrong-clock", fmt.Sprintf("This machine's clock is %s %s %s.", units.Duration(offset.Abs()), direction, than), advice)
}

// signersClock needs peers to say that this machine's clock is not the wrong one. A date in the past
// may be a delay, unless a proof shows that the head was signed later.
func signersClock(e evidence) *api.Finding {
	off, direction := -e.dateAge(), "ahead"
	if e.Chain.Mode == stages.Live && e.dateAge() > e.provedAge() { // a node without a state shows block 0 as its head
		off, direction = e.dateAge()-e.provedAge(), "behind"
	}
	if off < wrongClock || e.peers() == 0 {
		return nil
	}
	return finding(api.Warning, "signer-clock", fmt.Sprintf("The sequencer's clock is at least %s %s, by those of this node's peers.", units.Duration(off), direction),
		"Tell the sequencer's operator. The node goes by proofs of freshness meanwhile, but its figures for lag and age are wrong, and maxFinalAge goes by dates alone.")
}

// sharedIdentity rests on peers' word, so one among many is not enough.
func sharedIdentity(e evidence) *api.Finding {
	const enoughPeers = 3
	if s := e.Supplanted; s.Connections < 2 || (s.Peers < enoughPeers && 2*s.Peers < e.peers()) {
		return nil
	}
	return finding(api.Warning, "shared-identity",
		fmt.Sprintf("Another node seems to have this one's identity: peers have lately closed %d connections for a newer one with the same id.", e.Supplanted.Connections),
		"If a data directory was copied, stop the copy, remove node.key and peers from it, and start it again.")
}

func fewPeers(e evidence) (f *api.Finding) {
	known := e.Peers.NewAddresses + e.Peers.TriedAddresses
	switch {
	case e.missedRotation():
		return nil
	case e.peers() > 0:
		if e.Hidden || !e.settled() || e.Peers.Outbound >= fewOutbound || known <= 2*e.peers()+fewOutbound {
			return nil
		}
		f = finding(api.Warning, "few-peers",
			fmt.Sprintf("The node knows %d addresses, but has connected to only %d of its own choosing.", known, e.Peers.Outbound),
			"Let it make outbound UDP and TCP connections to any port. With few, it is easier to surround.")
	case e.Peers.OtherNetwork > 0 && e.Peers.Joins == 0:
		f = finding(api.Problem, "wrong-genesis",
			fmt.Sprintf("Every node that answered is on another chain. This node's first block is %s.", e.Genesis.Hash().Short()),
			"Check that --genesis and --bootstrap are for the same network.")
	case e.Contacts == 0 && known == 0:
		f = finding(api.Problem, "no-bootstrap", "The node has no peers, and knows of nobody to ask.",
			"Give it --bootstrap with the address of any node of the network. The first node of a new network need only wait for others.")
	case !e.settled():
		return nil
	case len(e.Peers.Bans) > 0:
		f = finding(api.Problem, "peers-banned", fmt.Sprintf("The node has no peers, and has banned %d.", len(e.Peers.Bans)),
			"`tessel peers` says why, and `tessel peers unban` lifts a ban. If all were banned for bad signatures, check that --genesis is the current file.")
	case e.Peers.Dials == 0:
		f = finding(api.Problem, "nothing-to-dial", "The node has no peers, and may not dial any address that it knows.",
			"Check that the addresses in --bootstrap and --pin resolve, lie inside --allow-net, and are not this node's own.")
	default:
		f = finding(api.Problem, "no-peers", fmt.Sprintf("The node has no peers: %d of %d dials have failed.", e.Peers.DialFailures, e.Peers.Dials),
			"Check that the --bootstrap nodes are up, that their addresses and ids are right, and that a firewall lets UDP or TCP out.")
	}
	if e.Peers.LastFailure != "" {
		f.Detail = "The last failure: " + e.Peers.LastFailure
	}
	return f
}

// certifiedIsUnknown reports that a certificate names a block of which no peer has had even the header.
func (e evidence) certifiedIsUnknown() bool {
	return e.Chain.UnseenCertified != chain.Ref{} && e.At.Sub(e.unseenSince) >= settleTime && e.Chain.Mode != stages.Halted && !e.missedRotation()
}

func unknownCertified(e evidence) *api.Finding {
	if !e.certifiedIsUnknown() || len(e.disowned()) > 0 {
		return nil
	}
	block := e.Chain.UnseenCertified
	return finding(api.Problem, "unknown-certified-block",
		fmt.Sprintf("A certificate makes block %d:%s final, but in %s none of %d peers has supplied even its header. The node can follow no chain that lacks it.",
			block.Height, block.Hash, units.Duration(e.At.Sub(e.unseenSince)), e.peers()),
		"Ask the chain's operator whether that is the hash of a Tessel block. If it is, `tessel peers add` a node that has it. "+
			"If not, the finality key has signed a mistake: stop the watcher, since its next right certificate would halt every node.")
}

func stuck(e evidence) *api.Finding {
	onlyGaps := (len(e.Chain.Gaps) > 0 || e.Chain.BaseUnjudged) && e.Chain.Mode == stages.Live && e.Chain.Head.Height >= e.Chain.Certified.Height
	if e.Fetch.Stuck == "" || onlyGaps || e.certifiedIsUnknown() || len(e.disowned()) > 0 || e.peers() == 0 || e.Chain.Mode == stages.Halted {
		return nil
	}
	return finding(api.Problem, "no-holder", "Sync is stuck: "+e.Fetch.Stuck+".",
		"The node keeps searching. Point it at an archive with `tessel peers add`, or start from a recent --checkpoint. "+
			"If you gave a checkpoint, check that it is this chain's.")
}

func fallingBehind(e evidence) *api.Finding {
	v := e.losing
	if v == nil || e.Fetch.Stuck != "" || e.peers() == 0 || e.Chain.Mode == stages.Halted {
		return nil
	}
	verb, advice := "downloads", "Give it a faster link, or see what else uses it. If the link has room, its peers are slow: add a good one with `tessel peers add`."
	if v.applying {
		verb, advice = "applies", "Give it more cores, more --memory or a faster disk, or see what else uses them."
	}
	return finding(api.Problem, "falling-behind", fmt.Sprintf("At this pace the node will never catch up: it %s %s/s of blocks, and the chain grows by %s/s.",
		verb, units.Bytes(v.stage), units.Bytes(v.tip)), advice)
}

func noNewBlocks(e evidence) *api.Finding {
	if e.missedRotation() {
		return nil
	}
	if !e.settled() || e.peers() == 0 || e.Chain.Mode == stages.Halted || !e.atTip() {
		return nil
	}
	age, waiting := e.headAge(), e.waiting()
	if age < settleTime || (!waiting && !e.Chain.Unproved && age < e.MaxHeadAge) {
		return nil
	}
	advice := "The sequencer has probably stopped. If it has not, this node is cut off, and is searching for better peers."
	switch {
	case e.Chain.HeldByLoss:
		advice += " The node has lost data and may have been further than this, so --allow-stale-start does not let it answer queries. If the chain will not go on, see `tessel db unwind`."
	case waiting:
		advice += " Only a new block can prove that the node has caught up. To answer queries on a chain that has stopped, start with --allow-stale-start."
	}
	return finding(api.Problem, "no-new-blocks",
		fmt.Sprintf("The newest block that any of %d peers has shown is %s old.", e.peers(), units.Duration(age)), advice)
}

func neverFresh(e evidence) *api.Finding {
	if age := e.headAge(); !e.settled() || !e.atTip() || e.Chain.Mode != stages.Live || e.clockIsOff() || age >= settleTime || age <= e.MaxHeadAge {
		return nil
	}
	return finding(api.Problem, "never-fresh",
		fmt.Sprintf("New blocks arrive, but the head is older than --max-head-age, which is %s, so answers are stale.", e.MaxHeadAge),
		"Raise it to several times the interval between blocks.")
}

func noProof(e evidence) *api.Finding {
	blocks, waited := minus(e.Chain.Head.Height, e.tipFrom), e.At.Sub(e.tipSince)
	if !e.Chain.Unproved || e.Chain.Mode == stages.Halted || blocks < proofBlocks || waited < settleTime || neverFresh(e) != nil {
		return nil
	}
	effect := "refuses queries"
	if e.Chain.Mode == stages.Live {
		effect = "marks its answers as stale"
	}
	advice := "Its nonce must reach the signer through upgraded, honest peers. It is searching for such; `tessel peers add` can point it at one."
	if e.Chain.Head.Challenge == (chain.Challenge{}) {
		advice += " The last block carries no challenge, so if other nodes wait too, tell the sequencer's operator: each header needs the `challenge` from its own node's status."
	}
	return finding(api.Problem, "no-proof",
		fmt.Sprintf("%s new blocks have arrived in %s, but none proves that the node has caught up, so it %s.", units.Count(blocks), units.Duration(waited), effect), advice)
}

func invalidBlock(e evidence) *api.Finding {
	if c := e.Chain.Counters; c.BlocksInvalid+c.InvalidAtStart == 0 || (e.Chain.Mode == stages.Live && !e.Chain.Stale) {
		return nil
	}
	return finding(api.Warning, "invalid-block", "The sequencer has signed an invalid block, which the node has refused.",
		"The log names the block and the rule. The node carries on when a valid branch appears; tell the sequencer's operator. "+
			"If other nodes accept the block, suspect this machine: `tessel db check --repair` has it judged afresh.")
}

func damage(e evidence) *api.Finding {
	if e.Chain.Counters.Damaged == 0 {
		return nil
	}
	return finding(api.Warning, "damaged-data", fmt.Sprintf("%d pieces of saved data have been found damaged or lost.", e.Chain.Counters.Damaged),
		"The node fetches them again and never serves them, but the disk may be failing. It looks for more in the background; with the node stopped, `tessel db check --repair` finds all at once.")
}

func gaps(e evidence) *api.Finding {
	missing := e.Chain.Gaps
	if len(missing) == 0 || len(e.disowned()) > 0 {
		return nil
	}
	return finding(api.Warning, "history-gap",
		fmt.Sprintf("Up to %s old blocks are missing, between heights %d and %d.", units.Count(int(missing.Count())), missing[0].First, missing[len(missing)-1].Last),
		"They were skipped or damaged, and the head does not need them. The node fetches them from any peer that has them; `tessel peers add` can point it at an archive.")
}

func partialArchive(e evidence) *api.Finding {
	if !e.Archive || e.Chain.PrunedBelow == 0 {
		return nil
	}
	return finding(api.Warning, "partial-archive", fmt.Sprintf("This archive lacks blocks below height %d, which were pruned before it became one.", e.Chain.PrunedBelow),
		"It does not fetch them again. For a whole archive, start on an empty directory.")
}

func shortOfMemory(e evidence) *api.Finding {
	s := e.Shortage
	if s.Needed == 0 {
		return nil
	}
	const mib = 1 << 20
	advice := fmt.Sprintf("Give it a machine or a container with %s that no other program uses.", units.Bytes(s.Machine))
	if s.Fixed {
		advice = fmt.Sprintf("Leave out --memory, or raise it to at least %dMiB. That takes a machine or a container of %s.", s.Needed/mib, units.Bytes(s.Machine))
	} else if s.HeapLimit > 0 {
		advice = fmt.Sprintf("Leave out GOMEMLIMIT, or raise it to at least %dMiB. That takes a machine or a container of %s.", s.HeapLimit/mib+1, units.Bytes(s.Machine))
	}
	f := finding(api.Warning, "low-memory",
		fmt.Sprintf("The state's tree does not fit in memory, so a block takes up to three times the work of the disk. The node needs %s, and has %s.",
			units.Bytes(s.Needed), units.Bytes(s.Budget)), advice)
	f.Detail = fmt.Sprintf("It would write least with %s.", units.Bytes(s.Wanted))
	return f
}

func smallBuffer(e evidence) *api.Finding {
	if e.BufferBytes == 0 || e.BufferBytes >= smallBufferBytes {
		return nil
	}
	return finding(api.Warning, "small-buffer",
		fmt.Sprintf("The system allows a UDP buffer of only %s, so packets are lost whenever the node is busy for a moment.", units.Bytes(e.BufferBytes)),
		"As root, run `sysctl -w net.core.rmem_max=7500000 net.core.wmem_max=7500000` (on macOS, kern.ipc.maxsockbuf=8441037), and restart the node.")
}

func costlyPeers(e evidence) *api.Finding {
	drop := e.Peers.LastDrop
	if e.At.Sub(drop.At) > recentDrop {
		return nil
	}
	f := finding(api.Warning, "costly-peers",
		fmt.Sprintf("The node has dropped %d peers for what they cost. The latest %s.", e.Peers.Dropped, drop.Reason),
		"This is the node defending itself, and needs nothing from you unless it goes on. If honest peers are dropped for memory, give it more --memory.")
	f.Detail = fmt.Sprintf("It was at %s.", drop.Remote)
	return f
}

func unreachable(e evidence) *api.Finding {
	if e.Peers.Reachability != peerset.Unreachable || e.Hidden {
		return nil
	}
	f := finding(api.Warning, "unreachable", "Other nodes cannot connect to this one. It takes full part over its own connections.",
		fmt.Sprintf("To help the network, open UDP and TCP port %d in the firewall and the router, or try --port-mapping.", e.Port))
	if e.Peers.Observed.IsValid() {
		f.Detail = fmt.Sprintf("Peers see this node at %s.", e.Peers.Observed)
	}
	return f
}
