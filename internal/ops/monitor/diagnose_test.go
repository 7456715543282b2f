package monitor

import (
	"bytes"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/peerset"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func healthy() evidence {
	e := evidence{Facts: Facts{Genesis: headerAt(0, epoch), Contacts: 3, MaxHeadAge: time.Minute}, saveTime: 3 * time.Millisecond}
	e.At, e.Disk = epoch.Add(time.Hour), Disk{FreeBytes: 100 << 30, TotalBytes: 1 << 40}
	e.Chain = stages.Status{Mode: stages.Live, Head: headerAt(10_000, e.At.Add(-time.Second))}
	e.Chain.Target.Height, e.headSince = 10_000, e.At
	e.Peers.Counters = peerset.Counters{Inbound: 20, Outbound: 16, NewAddresses: 900, Dials: 40, DialFailures: 20, Joins: 36}
	e.first = Sample{At: epoch, Disk: e.Disk, Chain: stages.Status{Head: headerAt(0, epoch)}}
	return e
}

func (e *evidence) alone(c peerset.Counters) { e.Peers.Counters, e.Chain.Mode = c, stages.Syncing }

func (e *evidence) headIs(age time.Duration) { e.Chain.Head = headerAt(10_000, e.At.Add(-age)) }

func (e *evidence) stale(why view.Staleness) {
	e.Chain.Stale, e.Chain.Staleness, e.Chain.DatedFinal.Header = true, why, e.Genesis
}

func (e *evidence) disowns(first, last uint64) {
	e.Chain.Gaps, e.Chain.Rekeyed = blockstore.Spans{}.With(first, last), blockstore.Spans{}.With(first, last)
}

func (e *evidence) dialledFrom(ip string, peers int) {
	e.Peers.Peers = slices.Repeat([]peerset.PeerStatus{{Remote: netip.AddrPortFrom(netip.MustParseAddr(ip), 7340)}}, peers)
}

var overTCP = peerset.PeerStatus{Outbound: true, TCP: true}

var ailments = []struct {
	code  string // empty if nothing is wrong
	cause func(*evidence)
}{
	{"", func(*evidence) {}},
	{"", func(e *evidence) { e.alone(peerset.Counters{Dials: 3}); e.first.At = e.At }},
	{"", func(e *evidence) { e.Peers.Counters = peerset.Counters{Inbound: 8, TriedAddresses: 8} }},
	{"", func(e *evidence) { e.Peers.OtherNetwork = 5 }},
	{"", func(e *evidence) { e.Chain.Mode, e.Chain.Target.Height = stages.Syncing, 90_000; e.headIs(time.Hour) }},
	{"", func(e *evidence) { e.Hidden, e.Peers.Outbound, e.Peers.Reachability = true, 1, peerset.Unreachable }},
	{"halted", func(e *evidence) { e.Chain.Mode = stages.Halted; e.headIs(time.Hour) }},
	{"disk-full", func(e *evidence) { e.Disk.FreeBytes = 1 << 20 }},
	{"no-room-for-state", func(e *evidence) { e.Chain.LacksRoomBytes = 1 << 30 }},
	{"disk-low", func(e *evidence) { e.Disk.FreeBytes = 1 << 30 }},
	{"", func(e *evidence) { e.diskLackingBytes = -1 << 30 }},
	{"disk-too-small", func(e *evidence) { e.Disk.FreeBytes, e.diskLackingBytes = 1<<30, 1<<30 }},
	{"disk-too-small", func(e *evidence) { e.diskLackingBytes = 1 << 30 }},
	{"disk-too-small", func(e *evidence) { e.Chain.Window.Plan.LackingBytes = 1 << 30 }},
	{"falling-behind", func(e *evidence) { e.losing = &slowness{stage: 300_000, tip: 500_000} }},
	{"wrong-clock", func(e *evidence) { e.Peers.ClockOffset = time.Hour; e.headIs(time.Hour) }},
	{"signer-clock", func(e *evidence) { e.headIs(-time.Hour) }},
	{"signer-clock", func(e *evidence) { e.headIs(time.Hour); e.Chain.ProvedFrom = e.At.Add(-20 * time.Second) }},
	{"wrong-clock", func(e *evidence) { e.alone(peerset.Counters{Dials: 3}); e.first.At = e.At; e.headIs(-time.Hour) }},
	{"wrong-clock", func(e *evidence) {
		e.Peers.ClockOffset, e.Chain.ProvedFrom = time.Hour, e.At.Add(-20*time.Second)
		e.headIs(time.Hour)
	}},
	{"", func(e *evidence) { // it is replacing its state, and shows block 0 meanwhile
		e.Chain.Mode, e.Chain.Head, e.Chain.ProvedFrom = stages.Syncing, e.Genesis, e.At.Add(-20*time.Second)
	}},
	{"old-finality", func(e *evidence) { e.stale(view.OldFinality) }},
	{"", func(e *evidence) { e.Chain.Underway[machine.Save] = e.At.Add(-time.Second) }},
	{"slow-disk", func(e *evidence) { e.Chain.Underway[machine.Save] = e.At.Add(-hungDisk) }},
	{"slow-disk", func(e *evidence) { e.Chain.Underway[machine.Read] = e.At.Add(-hungDisk) }},
	{"slow-work", func(e *evidence) { e.Chain.Underway[machine.Apply] = e.At.Add(-longWork) }},
	{"slow-work", func(e *evidence) { e.Chain.Underway[machine.Compute] = e.At.Add(-longWork) }},
	{"", func(e *evidence) { e.Chain.Underway[machine.Apply], e.workedAt = e.At.Add(-time.Hour), e.At }},
	{"old-genesis", func(e *evidence) { e.Peers.Differing = 1 }},
	{"wrong-keys", func(e *evidence) { e.disowns(20, 39); e.Fetch.Stuck = "no peer's chain reaches height 39" }},
	{"wrong-keys", func(e *evidence) {
		e.disowns(20, 39)
		e.Fetch.Stuck, e.Chain.UnseenCertified.Height = "no peer", 10_001
	}},
	{"history-gap", func(e *evidence) { e.disowns(20, 39) }},
	{"history-gap", func(e *evidence) {
		e.disowns(20, 39)
		e.Chain.Rekeyed[0].Last, e.Chain.Gaps[0].First, e.Fetch.Stuck = 29, 30, "no peer"
	}},
	{"wrong-keys unknown-certified-block", func(e *evidence) { e.Peers.LateSuspects, e.Chain.UnseenCertified.Height = 1, 10_001 }},
	{"", func(e *evidence) { e.Peers.LateSuspects = 30 }},
	{"partial-archive", func(e *evidence) { e.Archive, e.Chain.PrunedBelow = true, 500 }},
	{"", func(e *evidence) { e.Chain.PrunedBelow = 500 }},
	{"shared-identity", func(e *evidence) { e.Supplanted.Connections, e.Supplanted.Peers = 3, 3 }},
	{"", func(e *evidence) { e.Supplanted.Connections, e.Supplanted.Peers = 50, 1 }},
	{"few-peers", func(e *evidence) { e.Peers.Outbound = 1 }},
	{"wrong-genesis", func(e *evidence) { e.alone(peerset.Counters{Dials: 3, OtherNetwork: 3}) }},
	{"no-bootstrap", func(e *evidence) { e.alone(peerset.Counters{}); e.Contacts = 0 }},
	{"nothing-to-dial", func(e *evidence) { e.alone(peerset.Counters{}) }},
	{"no-peers", func(e *evidence) { e.alone(peerset.Counters{Dials: 9, DialFailures: 9}); e.Fetch.Stuck = "no peer" }},
	{"old-genesis", func(e *evidence) { e.alone(peerset.Counters{Dials: 9}); e.Peers.Suspects = 3 }},
	{"old-genesis", func(e *evidence) { e.headIs(2 * time.Minute); e.Peers.Suspects = 3 }},
	{"old-genesis", func(e *evidence) { e.Peers.Suspects = 3 }},
	{"peers-banned", func(e *evidence) { e.alone(peerset.Counters{Dials: 9}); e.Peers.Bans = make([]peerset.Ban, 3) }},
	{"low-memory", func(e *evidence) { e.Shortage = Shortage{Budget: 1 << 30, Needed: 2 << 30} }},
	{"costly-peers", func(e *evidence) { e.Peers.LastDrop.At = e.At.Add(-time.Minute) }},
	{"no-holder", func(e *evidence) { e.Fetch.Stuck = "no peer supplies the blocks at height 7" }},
	{"", func(e *evidence) { e.Chain.UnseenCertified.Height, e.unseenSince = 10_001, e.At.Add(-time.Second) }},
	{"unknown-certified-block", func(e *evidence) {
		e.Chain.UnseenCertified.Height, e.Fetch.Stuck = 10_001, "no peer supplies the blocks at height 10001"
	}},
	{"history-gap", func(e *evidence) {
		e.Chain.Gaps, e.Fetch.Stuck = e.Chain.Gaps.With(7, 9), "no peer supplies the blocks at height 7"
	}},
	{"no-new-blocks", func(e *evidence) { e.headIs(2 * time.Minute) }},
	{"no-new-blocks", func(e *evidence) { e.Chain.Mode = stages.Syncing; e.headIs(20 * time.Second) }},
	{"no-new-blocks", func(e *evidence) { e.Chain.Unproved, e.tipFrom = true, 10_000; e.headIs(20 * time.Second) }},
	{"no-new-blocks", func(e *evidence) { e.headSince = e.At.Add(-2 * time.Minute) }},
	{"never-fresh", func(e *evidence) { e.Chain.Unproved, e.MaxHeadAge = true, time.Millisecond }},
	{"no-proof", func(e *evidence) { e.Chain.Unproved = true }},
	{"no-proof", func(e *evidence) { e.Chain.Mode, e.Chain.Unproved = stages.Syncing, true }},
	{"", func(e *evidence) { e.Chain.Mode, e.Chain.Unproved, e.tipFrom = stages.Syncing, true, 9_998 }},
	{"", func(e *evidence) {
		e.Chain.Mode, e.Chain.Unproved, e.tipSince = stages.Syncing, true, e.At.Add(-time.Second)
	}},
	{"invalid-block", func(e *evidence) { e.Chain.Mode, e.Chain.Counters.BlocksInvalid = stages.Syncing, 1 }},
	{"invalid-block", func(e *evidence) { e.Chain.Mode, e.Chain.Counters.InvalidAtStart = stages.Syncing, 1 }},
	{"slow-disk", func(e *evidence) { e.saveTime = time.Second }},
	{"lagging", func(e *evidence) { e.lag = &api.Lag{Median: 5000, Blocks: 60} }},
	{"overloaded-publisher", func(e *evidence) { e.Relay.NeededUplink = 700_000 }},
	{"overloaded-publisher", func(e *evidence) { e.Relay.Idle = true }},
	{"low-upload-limit", func(e *evidence) { e.UploadLimit, e.rates = 100_000, rates{upload: 95_000, chain: 60_000} }},
	{"", func(e *evidence) { e.UploadLimit, e.rates = 100_000, rates{upload: 30_000, chain: 100_000} }},
	{"", func(e *evidence) { e.UploadLimit, e.rates = 100_000, rates{upload: 98_000, chain: 10_000} }},
	{"low-upload-limit", func(e *evidence) {
		e.UploadLimit, e.rates, e.Peers.Peers = 100_000, rates{upload: 98_000, chain: 20_000}, make([]peerset.PeerStatus, 6)
	}},
	{"lagging", func(e *evidence) { e.late[applyStep] = leastLate }},
	{"cpu-quota", func(e *evidence) { e.cpu.over, e.cpu.QuotaCores, e.cpu.Throttled = lateWindow, 0.5, 4*time.Second }},
	{"", func(e *evidence) { e.cpu.over, e.cpu.QuotaCores, e.cpu.Throttled = lateWindow, 4, time.Second }},
	{"", func(e *evidence) { e.cpu.Busy, e.cpu.Stolen = 60, 40 }},
	{"busy-cores lagging", func(e *evidence) { e.cpu.Busy, e.cpu.Stolen, e.late[applyStep] = 60, 40, leastLate }},
	{"busy-cores lagging", func(e *evidence) {
		e.cpu.over, e.cpu.Ran, e.cpu.Queued, e.late[downloadStep] = lateWindow, time.Second, time.Minute, leastLate
	}},
	{"hidden-sources", func(e *evidence) { e.dialledFrom("10.0.0.1", 20); e.Advertised = netip.MustParseAddr("203.0.113.7") }},
	{"", func(e *evidence) { e.dialledFrom("10.0.0.1", 5); e.Advertised = netip.MustParseAddr("203.0.113.7") }},
	{"", func(e *evidence) { e.dialledFrom("10.0.0.1", 20); e.Peers.Observed = netip.MustParseAddr("10.0.0.2") }},
	{"", func(e *evidence) {
		e.dialledFrom("198.51.100.1", 20)
		e.Advertised = netip.MustParseAddr("203.0.113.7")
	}},
	{"udp-blocked", func(e *evidence) { e.UDP.Misses, e.Peers.Peers = 2, []peerset.PeerStatus{overTCP, overTCP} }},
	{"", func(e *evidence) { e.UDP.Misses, e.Peers.Peers = 9, []peerset.PeerStatus{overTCP} }},
	{"", func(e *evidence) {
		e.UDP.Misses, e.Peers.Peers = 2, []peerset.PeerStatus{overTCP, overTCP, {Outbound: true}}
	}},
	{"udp-poor", func(e *evidence) { e.Peers.DistrustsUDP, e.Peers.Peers = true, []peerset.PeerStatus{overTCP, overTCP} }},
	{"sends-refused", func(e *evidence) { e.UDP.Refused.Last, e.refusingSince = syscall.EPERM, e.At.Add(-time.Minute) }},
	{"", func(e *evidence) { // for one second, a while ago
		e.UDP.Refused.Last, e.UDP.Refused.Ago, e.refusingSince = syscall.EPERM, settleTime, e.At.Add(-settleTime-time.Second)
	}},
	{"damaged-data", func(e *evidence) { e.Chain.Counters.Damaged = 1 }},
	{"small-buffer", func(e *evidence) { e.BufferBytes = 2 * 212_992 }},
	{"unreachable", func(e *evidence) { e.Peers.Reachability = peerset.Unreachable }},
}

func TestEachAilmentGetsItsOwnFindingAndNoOther(t *testing.T) {
	for i, a := range ailments {
		e := healthy()
		a.cause(&e)
		var codes []string
		for _, f := range diagnose(e) {
			if f.Code != notReadyCode { // which has a test of its own
				codes = append(codes, f.Code)
			}
		}
		if got := strings.Join(codes, " "); got != a.code {
			t.Errorf("case %d: found %q, want %q", i, got, a.code)
		}
	}
}

func TestTheGuideExplainsEveryFinding(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, a := range ailments {
		for code := range strings.FieldsSeq(a.code) {
			if !bytes.Contains(guide, []byte("`"+code+"`")) {
				t.Errorf("the guide lacks %s", code)
			}
		}
	}
}

func TestAFailedDiskIsNotBlamedOnTheChainsSigners(t *testing.T) {
	var e evidence
	e.Chain.Mode, e.Chain.Failed = stages.Halted, true
	if found := halted(e); found != nil {
		t.Error(found.Advice)
	}
}

func TestAFindingThatComesAndGoesCannotFillTheLog(t *testing.T) {
	var log bytes.Buffer
	n := newStatusLog(slog.New(slog.NewTextHandler(&log, nil)), epoch)
	for second := range 3600 {
		var r api.Report
		if second%2 == 0 {
			r.Findings = []api.Finding{{Code: "no-peers"}}
		}
		n.tell(epoch.Add(time.Duration(second)*time.Second), r)
	}
	if lines := strings.Count(log.String(), "\n"); lines != 2*int(time.Hour/remindEvery) {
		t.Errorf("%d lines in an hour", lines)
	}
}

func TestANodeThatALossHoldsBackIsNotAdvisedToStartStale(t *testing.T) {
	e := healthy()
	e.Chain.Mode, e.Chain.HeldByLoss = stages.Syncing, true
	e.headIs(2 * time.Minute)
	if f := noNewBlocks(e); strings.Contains(f.Advice, "start with") || !strings.Contains(f.Advice, "db unwind") {
		t.Errorf("the advice is %q", f.Advice)
	}
}

func TestANodeThatIsNotReadyAlwaysHasAFindingThatSaysWhy(t *testing.T) {
	causes := []func(*evidence){func(e *evidence) { e.Draining = true }}
	for _, mode := range []stages.Mode{stages.Syncing, stages.Unwinding, stages.Halted} {
		causes = append(causes, func(e *evidence) { e.Chain.Mode, e.Chain.Reason = mode, "a reason that no check knows" })
	}
	for why := view.NotStale + 1; why < view.Stalenesses; why++ {
		causes = append(causes, func(e *evidence) { e.stale(why) })
	}
	said := map[string]bool{}
	for i, cause := range causes {
		for _, other := range ailments { // none hides it
			e := healthy()
			other.cause(&e)
			cause(&e)
			findings := diagnose(e)
			last := findings[len(findings)-1]
			if last.Code != notReadyCode || !(e.Draining || strings.Contains(last.Summary, e.Chain.Unready())) {
				t.Errorf("cause %d, beside %q: %v", i, other.code, findings)
			}
		}
		e := healthy()
		cause(&e)
		said[notReady(e).Summary] = true
	}
	if len(said) != len(causes) || notReady(healthy()) != nil {
		t.Errorf("%d causes are told as %v", len(causes), said)
	}
}

func TestOtherKeysAreAProblemUnlessOnlyAFewStrangersListThem(t *testing.T) {
	for i, c := range []struct {
		want  api.Severity
		cause func(*evidence)
	}{
		{api.Warning, func(e *evidence) { e.Peers.Differing, e.Peers.Suspects = 3, 3 }},
		{api.Problem, func(e *evidence) { e.Peers.Differing, e.Peers.DifferingDialled = 1, 1 }},
		{api.Problem, func(e *evidence) { e.Peers.Differing = 18 }},
		{api.Problem, func(e *evidence) { e.Peers.Suspects, e.Peers.SuspectsDialled = 1, 1 }},
		{api.Warning, func(e *evidence) { e.Peers.Suspects = 512 }}, // one caller that comes and goes, under ever new names
		{api.Warning, func(e *evidence) { e.Peers.Suspects, e.Chain.UnseenCertified.Height, e.unseenSince = 1, 9_000, e.At }},
		{api.Problem, func(e *evidence) { e.Peers.Suspects, e.Chain.UnseenCertified.Height = 1, 9_000 }},
	} {
		e := healthy()
		c.cause(&e)
		if f := oldGenesis(e); f == nil || f.Severity != c.want {
			t.Errorf("case %d: %+v", i, f)
		}
	}
}
