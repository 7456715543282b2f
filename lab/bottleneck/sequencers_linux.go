package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/sequencer"
	"github.com/tessel-network/tessel/wire"
)

// startSequencer gives a member a state and a node, which pins the others' across the same links. They run until it stops.
func (s *signers) startSequencer(o options, i int, dir string, keys []ed25519.PrivateKey) error {
	cfg := node.Config{
		Genesis: s.network.Genesis, DataDir: fmt.Sprint(dir, "/node", i), Key: keys[i], History: finalityLag, Submit: "127.0.0.1:0",
		Listen: fmt.Sprintf("/ip4/%s/udp/7340/quic-v1", s.all[i].near), Hidden: true, Log: slog.New(slog.DiscardHandler),
	}
	for j := range s.all {
		if other := s.all[j].far; j != i {
			pin, _ := p2p.Multiaddrs(wire.Address{ID: p2p.IDOf(keys[j]), At: netip.AddrPortFrom(other, 7340)})
			cfg.Pinned, cfg.AllowNet = append(cfg.Pinned, pin), append(cfg.AllowNet, netip.PrefixFrom(other, 32))
		}
	}
	own, err := node.Start(cfg)
	if err != nil {
		return err
	}
	submit := client.New(own.SubmitURL())
	signer, err := sequencer.Open(context.Background(), sequencer.Config{
		Genesis: s.network.Genesis, Key: s.network.SequencerKey, Node: timedNode{submit, &s.releases}, Group: s.all[i].Group,
		Dir: fmt.Sprint(dir, "/state", i), Log: slog.With("signer", i),
	})
	if err != nil {
		return err
	}
	go s.certify(i, submit)
	s.running.Go(func() {
		defer own.Close()
		defer signer.Close()
		s.build(o, i, signer)
	})
	return nil
}

// build is an embedder's loop. It seals a block at each interval while the member leads, and at once when it comes to.
func (s *signers) build(o options, i int, signer *sequencer.Sequencer) {
	ctx, workload := context.Background(), refchain.New(o.Seed, refchain.Reference)
	for due := time.Now(); signer.Lead(ctx) == nil; due = due.Add(peakInterval) {
		if time.Since(due) > peakInterval {
			due = time.Now()
		}
		workload.Height = signer.Head().Height
		workload.Keys = uint64(float64(workload.Height) * float64(o.Writes) * workload.CreateShare)
		block := signer.Begin(ctx, due)
		for _, step := range workload.NextPayload(refchain.Shape{Writes: o.Writes, Bytes: chain.MaxPayloadBytes}).Steps() {
			if err := block.Append(step.Transaction, step.Writes...); err != nil {
				panic(err) // the shape fits
			}
		}
		time.Sleep(time.Until(due))
		complete := time.Now()
		if proposal, err := block.Propose(ctx); err == nil {
			s.releases.note(signer.Head().Height, func(r *release) { r.Proposed, r.Signed = complete, time.UnixMilli(int64(signer.Head().TimeMs)) })
			go func() {
				if sealed, err := proposal.Wait(ctx); err == nil {
					s.confirm(i, sealed.Header, complete)
				}
			}()
		}
	}
}

// certify keeps a node's finality a little behind its head.
func (s *signers) certify(i int, own *client.Client) {
	for ctx := context.Background(); s.all[i].Err() == nil; time.Sleep(finalityLag * peakInterval) {
		status, _ := own.Status(ctx)
		if h, err := own.Header(ctx, api.AtHeight(max(status.Head.Height, finalityLag+1)-finalityLag)); err == nil {
			_ = own.SubmitCertificate(ctx, chain.SignCertificate(s.network.Genesis.Network(), h.Ref(), s.network.FinalityKey)) // a later one will do
		}
	}
}
