// Package sim carries out a scenario in virtual time, with every node running
// the production policies on a simulated network.
//
// Hosts run in parallel between the moments at which the scenario acts. What
// they share (the chain, the rules of the network) changes
// only at those moments, so a seed always gives the same record.
package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sort"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/lab/adversary"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/lab/simnet"
	"github.com/tessel-network/tessel/wire"
)

// Options are what a plan leaves open. The zero value is fine.
type Options struct {
	Network simnet.Options
	// Log, if set, gives the handler for a node's log, or nil. Records carry
	// the scenario's time as the attribute "t".
	Log func(node int) slog.Handler
	// Adjust, if set, has the last word on each honest node's policies.
	Adjust func(node int, cfg *core.Config)
	// Watch, if set, is called before each signing, while all nodes stand still.
	// The core of a node that is down is nil.
	Watch func(at time.Duration, cores []*core.Core)
	// MaxEvents, unless zero, cuts the run short once the network has handled so
	// many events. The record then has CutShort set.
	MaxEvents int64
}

type simulation struct {
	plan    *scenario.Plan
	options Options
	net     *simnet.Network
	nodes   []*node
	roster  *adversary.Roster
	checker *check.Checker
	run     *record.Run
	agenda  []action

	signer    *signer.Signer
	publisher *node             // to which the signer hands its blocks
	keys      refchain.Workload // at the tip, for queries
	history   []*chain.Block
	blocks    *model.Chain
	handOver  *handOver
	group     *group // nil for a lone signer

	blocked []*simnet.Rule
	copies  map[*scenario.Step]map[*node]disk // kept for old-disk steps
}

// action is something that the scenario does.
type action struct {
	at time.Duration
	do func()
}

// Run carries out a plan. A node that panics ends the run with an error.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (run *record.Run, err error) {
	needsRealGroup := func(e scenario.Event) bool { return e.Do == scenario.Reorg || e.Do == scenario.Rotate }
	if plan.Signers() != nil && (len(plan.Chain.History) > 0 || slices.ContainsFunc(plan.Events, needsRealGroup)) {
		return nil, errors.New("the simulator's group has no history, reorg or rotation: use --backend local")
	}
	s := &simulation{plan: plan, options: options, net: simnet.New(plan, options.Network)}
	defer func() {
		if cause := recover(); cause != nil {
			run, err = nil, fmt.Errorf("panic after %v: %v\n%s", s.net.Now(), cause, debug.Stack())
		}
	}()
	if err := s.prepare(); err != nil {
		return nil, err
	}
	end := plan.Duration() + plan.Settle
	for len(s.agenda) > 0 && s.agenda[0].at <= end {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if options.MaxEvents > 0 && s.net.Events() > options.MaxEvents {
			end = s.net.Now()
			s.run.CutShort = true
			s.run.To = min(s.run.To, s.now())
			s.run.End = s.now()
			break
		}
		next := s.agenda[0]
		s.agenda = s.agenda[1:]
		s.net.RunUntil(next.at)
		next.do()
	}
	s.net.RunUntil(end)
	s.finish()
	return s.run, nil
}

// at schedules an action, after any others of the same time.
func (s *simulation) at(at time.Duration, do func()) {
	i := sort.Search(len(s.agenda), func(i int) bool { return s.agenda[i].at > at })
	s.agenda = slices.Insert(s.agenda, i, action{at, do})
}

// now is the time as records give it: since the run began.
func (s *simulation) now() time.Duration { return s.net.Now() + s.plan.Warmup }

func (s *simulation) prepare() error {
	p := s.plan
	s.run = &record.Run{
		Scenario: p.Name, Backend: "sim", Seed: p.Seed, BytesByKind: make(map[string]int64),
		From: p.Warmup, To: p.Warmup + p.Duration(), End: p.Warmup + p.Duration() + p.Settle,
	}
	s.signHistory()
	s.roster = adversary.NewRoster(p, func(n *scenario.Node) wire.Address { return s.net.Hosts[n.Index].Address() })
	for i := range p.Nodes {
		n, err := s.newNode(&p.Nodes[i])
		if err != nil {
			return fmt.Errorf("node %d: %w", i, err)
		}
		s.nodes, s.run.Nodes = append(s.nodes, n), append(s.run.Nodes, n.record)
		if !n.Group.Offline {
			s.at(n.StartAt, n.start)
		}
	}
	s.publisher = s.nodes[p.Sequencer]
	s.publisher.record.Sequencer = true
	s.group = newGroup(s)
	s.scheduleSigning(p.FirstBlockFrom(-p.Warmup))
	s.at(0, func() { s.addTraffic(-1) })
	s.at(p.Duration(), func() { s.addTraffic(+1) })
	s.scheduleSteps()
	return nil
}

func (s *simulation) signHistory() {
	var roots signer.Roots = new(signer.Tree)
	if s.plan.Storage == scenario.Modelled {
		roots = new(anyRoots)
	}
	s.signer = signer.New(s.plan, roots, simnet.Epoch)
	s.blocks = model.NewChain(s.signer.Genesis)
	s.checker = check.New(check.Config{Genesis: s.signer.Genesis, NoReplay: s.plan.Storage == scenario.Modelled})
	s.history = []*chain.Block{s.signer.Genesis.Block()}
	for b := range s.signer.History() {
		s.history = append(s.history, b)
		s.blocks.Add(b)
		s.checker.History(b)
		s.run.HistoryBytes += int64(b.Header.PayloadBytes())
	}
	s.keys = s.signer.Workload()
	if certificate := s.signer.Certificate(); certificate != nil {
		s.checker.Certified(certificate)
	}
	c := s.plan.Chain
	s.run.History = s.signer.Tip().Ref()
	s.run.StateBytes = int64(s.keys.Keys) * int64(refchain.KeyBytes+(c.MinValue+c.MaxValue)/2)
}

// anyRoots serves modelled states, which hold no keys and are told which roots
// are wrong.
type anyRoots struct{}

func (anyRoots) Push(d *chain.Diff) chain.Hash { return d.Hash() }
func (anyRoots) Pop()                          {}
func (anyRoots) Forget(int)                    {}

// scheduleSigning schedules a block, and through it each later one.
func (s *simulation) scheduleSigning(block int) {
	at := s.plan.SigningTime(block)
	if at >= s.plan.Duration()+s.plan.Settle {
		return
	}
	s.at(at, func() {
		s.scheduleSigning(block + 1)
		s.tick()
	})
}

// tick reads every node's counters, and signs a block.
func (s *simulation) tick() {
	at := s.net.Now()
	s.survey()
	if s.options.Watch != nil {
		cores := make([]*core.Core, len(s.nodes))
		for i, n := range s.nodes {
			cores[i] = n.core
		}
		s.options.Watch(at, cores)
	}
	if s.canSign() {
		s.readChallenge()
		s.publish(s.signer.Next(at), "")
	}
}

func (s *simulation) canSign() bool {
	if s.group == nil {
		return true
	}
	s.group.review()
	return s.group.leads
}

func (s *simulation) survey() {
	for _, n := range s.nodes {
		if n.Honest() {
			n.count()
			n.observe()
		}
	}
}

// addTraffic adds or subtracts what honest nodes have received so far, which
// leaves the record with that of the measured time.
func (s *simulation) addTraffic(sign int64) {
	for _, n := range s.nodes {
		if !n.Honest() {
			continue
		}
		s.run.BytesByKind["transport"] += sign * n.host.Traffic.Transport()
		for kind, bytes := range n.host.Traffic.ReceivedByKind {
			if bytes > 0 {
				s.run.BytesByKind[wire.Kind(kind).String()] += sign * bytes
			}
		}
	}
}

// publish hands new blocks to the publisher, or proposes them to the group.
func (s *simulation) publish(out signer.Output, defect scenario.Defect) {
	s.keys = s.signer.Workload()
	if s.group != nil {
		for _, b := range out.Blocks {
			s.group.propose(b, defect)
		}
		for _, e := range out.Early {
			s.group.inTerm(e.At, func() { s.handEarly(e.Segment) })
		}
		return
	}
	for _, b := range out.Blocks {
		s.release(b, defect, s.now())
	}
	if out.Certificate != nil {
		s.checker.Certified(out.Certificate)
	}
	s.hand(out.Blocks)
	for _, e := range out.Early {
		s.at(e.At, func() { s.handEarly(e.Segment) })
	}
}

// release makes a block known to the lab. A node that has it any earlier breaks a promise.
func (s *simulation) release(b signer.Signed, defect scenario.Defect, signedAt time.Duration) {
	s.blocks.Add(b.Block)
	signed := record.BlockOf(b.Header, signedAt)
	signed.Bulk = b.Bulk
	s.run.Blocks = append(s.run.Blocks, signed)
	if !b.Defective {
		_ = s.checker.Signed(signedAt, b.Block) // the descendants of a defective block fail too
		return
	}
	s.checker.Defective(signedAt, b.Block)
	if defect == scenario.WrongRoot {
		s.blocks.MarkWrongRoot(b.Header)
	}
}

// hand gives the publisher what is new, after whatever else it lacks of the
// signer's chain: it may have been down, or not the publisher, at the time.
func (s *simulation) hand(fresh []signer.Signed) {
	n := s.publisher
	c := s.publisher.core
	certificate := s.signer.Certificate()
	if c == nil || n.host.Paused() {
		return
	}
	missed := s.signer.Unheld(func(b chain.Ref) bool {
		applied, err := c.Stages.View().Header(stages.Selector{Height: &b.Height})
		return err == nil && applied.Hash() == b.Hash
	})
	var calls []call
	for i, b := range missed {
		isFresh := slices.ContainsFunc(fresh, func(signed signer.Signed) bool { return signed.Block == b })
		switch {
		case isFresh || c.Stages.Holds(b.Header.Ref()):
		case s.plan.Chain.SignsAgain && i >= len(missed)-republishedBlocks:
			calls = append(calls, s.signAgain(b)...)
		default:
			calls = append(calls, blockCalls(signer.Signed{Block: b})...)
		}
	}
	for _, b := range fresh {
		calls = append(calls, blockCalls(b)...)
	}
	if certificate != nil {
		calls = append(calls, certificateCall(certificate))
	}
	s.submit(calls...)
}

// certificateCall forces a certificate, since a scenario's finality binds whichever branch the publisher is on.
func certificateCall(certificate *chain.Certificate) call {
	return call{do: func(c *core.Core) {
		if err := c.SubmitCertificate(certificate); err != nil {
			panic(err) // only a bad signature is refused
		}
	}}
}

func (s *simulation) finish() {
	s.run.Events = s.net.Events()
	s.survey()
	s.findCutOff()
	byID := make(map[wire.PeerID]int)
	for _, n := range s.nodes {
		byID[n.ID()] = n.Index
	}
	for _, n := range s.nodes {
		n.finish(byID)
	}
	s.checker.Finish(s.run)
	slices.SortFunc(s.run.Violations, func(a, b record.Violation) int {
		return cmp.Or(cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Node, b.Node), cmp.Compare(a.What, b.What))
	})
}
