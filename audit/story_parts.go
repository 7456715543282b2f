package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A node begins on a block before it is whole, and applies a backlog as one. These
// steps strike in the middle of both, through peers that hold data back.

// accomplices joins every node. The peers must be made to leave, even after an error.
func (s *story) accomplices(ctx context.Context) (peers []*peer, err error) {
	for _, node := range s.net.Nodes {
		_, st := statusOf(node.RPC)
		if len(st.Addresses) == 0 {
			return peers, fmt.Errorf("%s gave no address", node.RPC)
		}
		p, err := visit(ctx, st.Addresses[0], s.head.at(0).Hash)
		if err != nil {
			return peers, err
		}
		peers = append(peers, p)
	}
	return peers, nil
}

// stepAmid takes one such step, and then reads every height that it left.
func (s *story) stepAmid(ctx context.Context) (string, error) {
	peers, err := s.accomplices(ctx)
	defer func() {
		s.busy, s.padding, s.lie = 0, 0, ""
		for _, p := range peers {
			p.leave()
		}
	}()
	if err != nil {
		return "joining", err
	}
	what, err := pick(s.signer.rng, s.inParts, s.inParts, s.inParts, s.backlog)(ctx, peers)
	if err == nil {
		err = s.sweep(ctx)
	}
	return what, err
}

// inParts trickles most of a large block's chunks, and then does something else before the rest.
func (s *story) inParts(ctx context.Context, peers []*peer) (string, error) {
	rng, head := s.signer.rng, s.head.link
	s.busy, s.padding, s.lie = pick(rng, 600, 3000), pick(rng, 200, 400), pick(rng, "", "", wildCuts, hiddenWrite, hiddenWrite, otherDiff, extraWrite, badParity, superseded)
	lie, defect := s.lie, pick(rng, "", "", "", "", "wrong root", "key twice", "wrong count")
	if slices.Contains([]string{hiddenWrite, otherDiff, extraWrite, superseded}, lie) && rng.IntN(2) == 0 {
		defect = rootOfLie
	}
	then := pick(rng, "the rest", "the rest", "the rest", "by hand", "nothing", "a sibling", "a reorg", "finality", "a crash")
	what := fmt.Sprintf("in parts, then %s: with %q and %q on %v", then, lie, defect, head.ref)
	s.withheld = then == "nothing"
	d := s.grow(head, 2, defect)[0]
	s.withheld, s.lie = false, ""

	order := chunksOf(rng, d)
	told, first, gap := peers[rng.IntN(len(peers)):], len(order)-1-rng.IntN(1+len(order)/3), pick(rng, 0, time.Millisecond)
	trickle := func(chunks []blob) {
		for _, chunk := range chunks {
			for _, p := range told {
				p.send(p.live, kindChunk, chunk)
			}
			sleep(ctx, gap)
		}
	}
	announce := func() {
		for _, p := range told {
			p.announce(d)
		}
	}
	sleep(ctx, 300*time.Millisecond) // a node does not begin early on a block that crowds the last
	// The header of a streamed block comes last.
	if rng.IntN(2) == 0 {
		announce()
	}
	trickle(order[:first])
	sleep(ctx, pick(rng, 0, between(rng, 0, 0.03), between(rng, 0, 0.3)))
	if err := s.interrupt(ctx, then, head); err != nil || then == "nothing" {
		return what, err
	}
	if then != "by hand" {
		trickle(order[first:])
		announce()
	}
	// The chunks alone must do, if they make the block. No segments make one that writes a key twice.
	if then != "the rest" || defect == "key twice" || slices.Contains([]string{otherDiff, extraWrite, badParity}, lie) {
		sleep(ctx, between(rng, 0, 0.05))
		return what, s.submit([]*draft{d})
	}
	return what, nil
}

// chunksOf picks just enough chunks to rebuild each of a block's segments. They are
// all data or a mixture with parity, and come segment by segment or in no order.
func chunksOf(rng *rand.Rand, d *draft) (chunks []blob) {
	dataOnly := rng.IntN(2) == 0
	for _, s := range d.segments {
		stripes := rng.Perm(total)
		if dataOnly {
			stripes = rng.Perm(needed)
		}
		for _, stripe := range stripes[:needed] {
			chunks = append(chunks, s.chunk(stripe))
		}
	}
	if rng.IntN(4) == 0 {
		rng.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
	}
	return chunks
}

// interrupt is what happens while a child of the head, heavier by 2, is incomplete.
func (s *story) interrupt(ctx context.Context, with string, head *link) error {
	rng := s.signer.rng
	fork := head.at(head.Height - rng.Int64N(min(head.Height-s.final.Height, 8)+1))
	switch with {
	case "nothing":
		return s.submit(s.grow(head, 1, "", "", ""))
	case "a sibling":
		return s.submit(s.grow(head, 1+rng.Int64N(3), ""))
	case "a reorg":
		return s.submit(s.grow(fork, head.Weight-fork.Weight+1+rng.Int64N(3), ""))
	case "finality":
		s.final = s.draftOf(pick(rng, fork, head))
		return s.certify(s.final.ref)
	case "a crash":
		return s.crash(ctx, rng.IntN(len(s.nodes)))
	}
	return nil
}

// backlog hands over a run of blocks with the first one last, so that all can be
// applied at once. One may be invalid. A reorg or finality then lands inside the run.
func (s *story) backlog(ctx context.Context, peers []*peer) (string, error) {
	rng, head := s.signer.rng, s.head.link
	s.busy, s.padding = pick(rng, 5, 300, 1500), pick(rng, 0, 100)
	sound := make([]string, 5+rng.IntN(60))
	bad, defect := rng.IntN(len(sound)), pick(rng, "", "", "", "wrong root", "wrong root", "key twice")
	sound[bad] = defect
	what := fmt.Sprintf("backlog: %d blocks on %v, with %q at %d", len(sound), head.ref, defect, bad+1)
	branch := s.grow(head, 1, sound...)
	for _, p := range peers {
		p.announce(branch[0])
	}
	sleep(ctx, 50*time.Millisecond)
	err := s.submit(branch[1:])
	sleep(ctx, pick(rng, 0, time.Second)) // for the other nodes to get them
	if err = errors.Join(err, s.submit(branch[:1])); err == nil && rng.IntN(2) == 0 {
		sleep(ctx, pick(rng, between(rng, 0, 0.03), between(rng, 0, 0.3)))
		err = s.crash(ctx, 1+rng.IntN(len(s.nodes)-1)) // not the first node, since what it is handed is not yet saved
	}
	if err == nil {
		err = s.sweep(ctx)
	}
	if err != nil {
		return what, err
	}
	inside := s.head.at(head.Height + rng.Int64N(s.head.Height-head.Height+1))
	if rng.IntN(2) == 0 {
		s.final = s.draftOf(inside.at(head.Height + rng.Int64N(inside.Height-head.Height+1)))
		err = s.certify(s.final.ref)
	}
	rival := s.grow(inside, branch[len(branch)-1].Weight-inside.Weight+1, make([]string, 1+rng.IntN(8))...)
	return what + fmt.Sprint(", and a reorg from ", inside.ref), errors.Join(err, s.submit(rival))
}

// crash restarts a node, which must come back with no worse a head than it had shown.
func (s *story) crash(ctx context.Context, node int) error {
	_, was := statusOf(s.net.Nodes[node].RPC)
	if err := s.restart(node); err != nil {
		return err
	}
	var is status
	if err := s.await(ctx, node, func(st status) bool { is = st; return st.State != "" }); err != nil {
		return err
	}
	old, back := s.validDraft(was.Head.Hash), s.validDraft(is.Head.Hash)
	if old == nil || back == nil || (old.contains(s.final.link) && old.beats(back.link)) || is.Finalized.Height < was.Finalized.Height {
		return fmt.Errorf("node %d had shown %v with %v final, and came back at %v with %v", node, was.Head, was.Finalized, is.Head, is.Finalized)
	}
	return nil
}

// sweep settles, and then reads each node at every height from the finalized block to the head.
func (s *story) sweep(ctx context.Context) error {
	if err := s.settle(ctx); err != nil {
		return err
	}
	for i, node := range s.net.Nodes {
		for height := s.final.Height; height <= s.head.Height; height++ {
			ask := call{Method: "tessel_getState", Params: params{Block: encode(height), Proof: height > s.head.Height-32, Keys: []blob{hiddenKey}}}
			for range 8 {
				ask.Params.Keys = append(ask.Params.Keys, busyKey(s.signer.rng))
			}
			if err := s.read(ctx, i, ask); err != nil {
				return fmt.Errorf("%s at height %d: %w", node.RPC, height, err)
			}
		}
	}
	return nil
}

// read asks until it is answered, since a node that hears of an invalid branch may refuse for a while.
func (s *story) read(ctx context.Context, node int, ask call) error {
	url := s.net.Nodes[node].RPC
	for began := time.Now(); ; sleep(ctx, 10*time.Millisecond) {
		_, before := statusOf(url)
		got := send(url, ask)
		_, after := statusOf(url)
		if err := cmp.Or(s.judge(before, got, after), context.Cause(ctx)); err != nil || got.ok() {
			s.answers.Add(1)
			return err
		} else if time.Since(began).Milliseconds() > catchUpMs {
			return fmt.Errorf("it still gives %d %s%s", got.Code, got.Message, got.Failure)
		}
	}
}
