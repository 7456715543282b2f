package labnode

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/netem"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/lab/steps"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/sequencer/group"
)

// SignerDir, in the data directory, has a member's own state.
const SignerDir = "signer"

// sign runs this node's member of the group of signers, until ctx ends. The member shares the
// node's process and disk, so that a fault hits both, as the loss of their machine would.
func (p *process) sign(ctx context.Context, submitURL string) error {
	keys, rotation := signer.NetworkOf(p.plan), signer.RotationOf(p.plan)
	cfg := group.Config{Genesis: keys.Genesis, Dir: filepath.Join(p.DataDir, "group"), Key: p.memberKey(p.Index), FS: p.disk}
	for place, node := range p.plan.Signers() {
		cfg.Members = append(cfg.Members, p.member(place, node))
	}
	if len(p.Layout.Hosts) == 1 && p.Layout.Bare == "" {
		at := p.Layout.signer(slices.Index(p.plan.Signers(), p.Index), p.Index)
		inside := netip.AddrPortFrom(at.Addr(), at.Port()-uint16(len(cfg.Members)))
		cfg.Listen = inside.String()
		if err := (netem.Door{Outside: at, Inside: inside, Delay: p.majorityTrip() / 2, Loss: p.plan.Network.Loss}).Open(ctx); err != nil {
			return err
		}
	}
	g, err := group.Open(cfg)
	if err != nil {
		return err
	}
	defer g.Close()
	go p.found(ctx, g)
	go logSteps(ctx, g)

	node := client.New(submitURL)
	defer node.Close()
	signing := sequencer.Config{
		Genesis: keys.Genesis, Key: keys.SequencerKey, Node: node, Group: g, Log: slog.Default(),
		Dir: filepath.Join(p.DataDir, SignerDir), FS: p.disk, Stream: p.plan.Chain.Stream,
	}
	if rotation != nil {
		signing.NextKey = rotation.Key
	}
	s, err := sequencer.Open(ctx, signing)
	if err != nil {
		return err
	}
	defer s.Close()
	if rotation != nil {
		go p.rotate(ctx, s, rotation)
	}

	var term uint64
	var leadsFrom time.Duration
	for slot := range signer.Slots(p.plan) {
		if err := s.Lead(ctx); err != nil {
			return err
		}
		if lead, _ := g.Lead(); lead.Term != term {
			term, leadsFrom = lead.Term, p.now()
		}
		if slot.At+p.plan.Chain.Interval < leadsFrom {
			continue
		}
		if err := errors.Join(p.reorg(ctx, s, node, slot), p.fill(ctx, s, slot)); err != nil {
			slog.Warn("no block", "due", slot.At, "error", err)
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// rotate does an operator's part. Every member submits the record, since any may be down.
func (p *process) rotate(ctx context.Context, s *sequencer.Sequencer, r *signer.Rotation) {
	const retry = 200 * time.Millisecond
	for time.Sleep(r.At - p.now()); ctx.Err() == nil; time.Sleep(retry) {
		err := s.SubmitRules(ctx, r.Genesis.Record(), false)
		if slog.Info("submitted the rules record", "error", err); err == nil {
			return
		}
	}
}

// reorg unwinds the chain if the plan has one in the interval before a slot. The new branch grows at the usual pace.
func (p *process) reorg(ctx context.Context, s *sequencer.Sequencer, node *client.Client, slot signer.Slot) error {
	for _, step := range p.plan.Steps {
		if step.Event.Do != scenario.Reorg || step.At > slot.At || step.At+p.plan.Chain.Interval <= slot.At {
			continue
		}
		height := s.Head().Height
		fork, err := node.Header(ctx, api.AtHeight(height-min(height, uint64(step.Event.Depth))))
		if err == nil {
			err = s.Unwind(fork)
		}
		if err != nil {
			return fmt.Errorf("the reorg: %w", err)
		}
		p.note(Note{Unwound: true})
		return s.Lead(ctx)
	}
	return nil
}

// logSteps says once a second where the time of commits has gone.
func logSteps(ctx context.Context, g *group.Group) {
	for means := steps.Of(g); ctx.Err() == nil; time.Sleep(time.Second) {
		if line := means.Since(); line != "" {
			slog.Info("steps of a commit", "mean ms", line)
		}
	}
}

// majorityTrip is the round trip from the first leader to a majority. On one host, all members are so far apart.
func (p *process) majorityTrip() time.Duration {
	var trips []time.Duration
	for _, node := range p.plan.Signers() {
		if node != p.plan.Sequencer {
			trips = append(trips, p.plan.Network.RTT(p.plan.Nodes[p.plan.Sequencer].Region, p.plan.Nodes[node].Region))
		}
	}
	slices.Sort(trips)
	return trips[len(trips)/2-1]
}

func (p *process) memberKey(node int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, "member ", p.Seed, node))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (p *process) member(place, node int) group.Member {
	return group.Member{Key: p.memberKey(node).Public().(ed25519.PublicKey), Address: p.Layout.signer(place, node).String()}
}

// found does an operator's part during the warm-up: it starts the group, and has the member
// at the plan's sequencer lead it.
func (p *process) found(ctx context.Context, g *group.Group) {
	const retry = 500 * time.Millisecond
	first := p.member(0, p.plan.Sequencer).ID()
	for ; ctx.Err() == nil && p.now() < 0; time.Sleep(retry) {
		var err error
		if lead, _ := g.Lead(); p.Index == p.plan.Sequencer && lead.Leader == "" {
			err = g.Init(ctx)
		} else if p.Index != p.plan.Sequencer && lead.Mine {
			err = g.Handover(ctx, first)
		}
		if err != nil {
			slog.Info("the group is not ready", "error", err)
		}
	}
}

// build appends a payload at once, or if the chain is streamed, evenly until it is due.
func (p *process) build(block *sequencer.Block, payload refchain.Payload, due time.Time) error {
	if !p.plan.Chain.Stream {
		err := block.Append(nil, payload.Writes...)
		for _, transaction := range payload.Transactions {
			err = errors.Join(err, block.Append(transaction))
		}
		return err
	}
	steps, from := payload.Steps(), time.Now()
	for i, step := range steps {
		known := min(float64(i+1)/float64(len(steps))/(1-p.plan.Chain.LateShare), 1)
		time.Sleep(time.Until(from.Add(time.Duration(known * float64(due.Sub(from))))))
		if err := block.Append(step.Transaction, step.Writes...); err != nil {
			return err
		}
	}
	return nil
}

// fill builds a slot's block, and seals it on time. It does not wait for the commit.
func (p *process) fill(ctx context.Context, s *sequencer.Sequencer, slot signer.Slot) error {
	due, payload := p.Zero.Add(slot.At), slot.Payload()
	block := s.Begin(ctx, due)
	if err := p.build(block, payload, due); err != nil {
		return err
	}
	time.Sleep(time.Until(due))
	called := time.Now()
	proposal, err := block.Propose(ctx)
	if err != nil {
		return err
	}
	signed := time.Now()
	p.note(Note{Signed: s.Head().Encode()})
	go func() {
		_, err := proposal.Wait(ctx)
		slog.Info("sealed", "block", proposal.Block(), "due", slot.At, "late", called.Sub(due),
			"signing", signed.Sub(called), "confirming", time.Since(signed), "error", err)
	}()
	return nil
}
