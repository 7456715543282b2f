package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/bench/rig"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/seal"
)

// Pace is how a chain goes on.
type Pace struct {
	Interval time.Duration `default:"100ms" help:"Between blocks."`
	Lag      uint64        `default:"18000" help:"Of finality, in blocks."`
}

type cloneCommand struct {
	Dir     string `arg:"" help:"What make made."`
	DataDir string `arg:"" help:"A new directory."`
	Blocks  int    `help:"To save, but not to apply. The last is dated now."`
	Pace
}

func (c *cloneCommand) Run() error {
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	return p.clone(c.DataDir, c.Blocks, c.Pace)
}

// clone copies the seed, and saves the chain's first blocks in the copy.
func (p *plan) clone(dataDir string, blocks int, pace Pace) error {
	const batchBytes = 64 << 20
	if blocks > len(p.Roots) {
		return fmt.Errorf("the roots of only %d blocks are known", len(p.Roots))
	}
	if err := rig.CopyDir(dataDir, p.seed()); err != nil {
		return err
	}
	rest := rig.Plan{Workload: *p.after(uint64(blocks)), Roots: p.Roots[blocks:]}
	if err := errors.Join(writeJSON(filepath.Join(dataDir, rig.PlanFile), rest), writeJSON(filepath.Join(dataDir, rig.GenesisFile), p.genesis)); err != nil {
		return err
	}
	return p.withBlocks(dataDir, func(s *blockstore.Store) error {
		parent, w, progress := p.genesis.Block().Header, p.after(0), s.Progress()
		start := time.Now().Add(-time.Duration(blocks) * pace.Interval)
		for done := 0; done < blocks; {
			batch := blockstore.Batch{Progress: &progress}
			bodies, diffs := rig.Generate(w, p.shape(), min(blocks-done, batchBytes/p.BlockBytes))
			for i := range diffs {
				fields := seal.Draft{Parent: parent, Body: bodies[i], Diff: diffs[i], StateRoot: p.Roots[done], Uncoded: true}.Fields()
				done++
				fields.TimeMs = uint64(start.Add(time.Duration(done) * pace.Interval).UnixMilli())
				parent = fields.Sign(network.SequencerKey)
				put := blockstore.Put{Header: parent, Parts: blockstore.Whole, Body: bodies[i], Diff: diffs[i]}
				if uint64(blocks-done) >= pace.Lag {
					put.Parts |= blockstore.Final
					progress.Certificate = p.certify(parent)
					progress.Final = []blockstore.Run{{First: firstHeight, Last: parent.Height, Hash: parent.Hash()}}
				}
				batch.Puts = append(batch.Puts, put)
			}
			if err := errors.Join(s.Commit(&batch), s.Compact(blockstore.Retention{})); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *plan) certify(h *chain.Header) *chain.Certificate {
	return chain.SignCertificate(p.genesis.Network(), h.Ref(), network.FinalityKey)
}

type signCommand struct {
	Dir    string        `arg:"" help:"What make made."`
	Submit string        `arg:"" help:"The node's --submit address."`
	For    time.Duration `default:"1m" help:"It stops sooner if it runs out of roots."`
	Pace
}

func (c *signCommand) Run() error {
	p, err := readPlan(c.Dir)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), c.For)
	defer cancel()
	return p.sign(ctx, client.New(c.Submit), c.Pace)
}

// sign carries on from a node's best header until the context ends, and outlasts the node's restarts.
func (p *plan) sign(ctx context.Context, to *client.Client, pace Pace) error {
	const blocksPerCertificate = 10
	status, err := to.Status(ctx)
	parent := p.genesis.Block().Header
	if err == nil && status.Best.Height > firstHeight {
		parent, err = to.Header(ctx, api.AtHeight(status.Best.Height))
	}
	if err != nil {
		return err
	}
	w := p.after(parent.Height - firstHeight)
	for next := time.Now(); ctx.Err() == nil; next = next.Add(pace.Interval) {
		made := int(parent.Height - firstHeight)
		if made == len(p.Roots) {
			return fmt.Errorf("the roots of only %d blocks are known", made)
		}
		body, diff := w.Next(p.shape())
		fields := seal.Draft{Parent: parent, Body: body, Diff: diff, StateRoot: p.Roots[made]}.Fields()
		time.Sleep(time.Until(next))
		status, _ = to.Status(ctx) // a block needs no challenge
		fields.TimeMs, fields.Challenge = max(parent.TimeMs+1, uint64(time.Now().UnixMilli())), status.Challenge
		parent = fields.Sign(network.SequencerKey)
		submit(ctx, to, &chain.Block{Header: parent, Body: body, Diff: diff})
		if parent.Height%blocksPerCertificate == 0 && parent.Height > firstHeight+pace.Lag {
			if h, err := to.Header(ctx, api.AtHeight(parent.Height-pace.Lag)); err == nil {
				_ = to.ForceCertificate(ctx, p.certify(h)) // the next makes up for it
			}
		}
	}
	return nil
}

func submit(ctx context.Context, to *client.Client, b *chain.Block) {
	for err := to.SubmitBlock(ctx, b); err != nil && ctx.Err() == nil; err = to.SubmitBlock(ctx, b) {
		log.Print(err)
		time.Sleep(500 * time.Millisecond)
	}
}
