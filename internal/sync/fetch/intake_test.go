package fetch

import (
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/sync/follow"
	"github.com/tessel-network/tessel/wire"
)

// tap is a link from which a megabyte has come for each second.
type tap struct {
	machine.Env
	now time.Time
}

func (t *tap) Now() time.Time { return t.now }

func (t *tap) Arrived(*machine.Peer, wire.Stream) int64 { return t.now.UnixMilli() << 10 }

func TestJunkBeyondWhatWasAskedForExcusesNoRequest(t *testing.T) {
	link := &tap{now: time.UnixMilli(0)}
	f, s := &Fetcher{host: host{env: link}}, &supplier{peer: &machine.Peer{}}
	f.open(&request{supplier: s, bytes: 256 << 10})
	for range 15 {
		link.now = link.now.Add(planTick)
		f.listen(s, link.now)
	}
	if rate, quiet := f.inflow.rate(link.now), link.now.Sub(s.heardAt); rate > 256<<10 || quiet < maxQuiet {
		t.Errorf("the link seems to carry %.0f bytes a second, and the peer to have answered %v ago", rate, quiet)
	}
}

// inBacklog is a fetcher that works off a backlog on a full link, and one of its answers, which has flowed for a minute.
func inBacklog(estimate float64) (*round, *request) {
	const linkBytesPerSec = 125_000
	began := time.Unix(1e9, 0)
	r := &round{Fetcher: &Fetcher{follow: new(follow.Policy)}, now: began}
	for ; r.now.Sub(began) < time.Minute; r.now = r.now.Add(planTick) {
		r.inflow.add(r.now, int(linkBytesPerSec*planTick.Seconds()))
		r.inflow.observe(r.now, machine.Link{Down: estimate})
	}
	r.outrun.at = r.now
	return r, &request{supplier: &supplier{peer: &machine.Peer{}, heardAt: r.now}, bytes: 1 << 20, sentAt: began}
}

func TestAnAnswerInABacklogIsNotOverdueBecauseTheOthersHaveEnded(t *testing.T) {
	r, q := inBacklog(125_000)
	if r.late(q, r.now, 5*q.bytes) || r.late(q, r.now, q.bytes) {
		t.Error("it is overdue")
	}
}

func TestAFullLinkWhoseEstimateHasDoubledCarriesNoCopies(t *testing.T) {
	r, q := inBacklog(260_000)
	need := stages.Need{Header: &chain.Header{}}
	r.asked = map[chain.Hash]asking{need.Header.Hash(): {1, q}}
	if len(r.worthACopy([]stages.Need{need})) > 0 {
		t.Error("a block that is on its way may be asked for again")
	}
}

// quickTap is a link over which each answer comes whole between two plans, to a chain that has its block already.
type quickTap struct {
	tap
	Chain
	arrived int64
}

func (t *quickTap) Arrived(*machine.Peer, wire.Stream) int64  { return t.arrived }
func (t *quickTap) After(time.Duration, func()) machine.Timer { return nil }

func (t *quickTap) OfferPayload(*chain.Header, *chain.Body, *chain.Diff) (int, error) { return 0, nil }

func TestSmallAnswersThatComeWholeWidenTheWindow(t *testing.T) {
	const bytes, gap = 60_000, 100 * time.Millisecond
	link := &quickTap{tap: tap{now: time.UnixMilli(0)}}
	f, s := &Fetcher{host: host{env: link, chain: link}}, &supplier{peer: &machine.Peer{}}
	f.planning.env = link
	for range 20 {
		r := &request{supplier: s, bytes: bytes, needs: []stages.Need{{Header: new(chain.Header), Body: true}}}
		f.open(r)
		link.now, link.arrived = link.now.Add(gap), link.arrived+bytes
		f.takePayloads(s, &wire.Payloads{ID: r.id, Bodies: []*chain.Body{nil}})
		f.pace.sample(link.now)
	}
	if want := bytes * int(time.Second/gap); f.window() < want {
		t.Errorf("%d bytes come in a second, and the window holds %d", want, f.window())
	}
}
