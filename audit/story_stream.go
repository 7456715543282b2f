package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// What can go wrong with one of a streamed block's segments.
const (
	lost        = "lost"
	late        = "late"
	replayed    = "replayed"
	signedTwice = "signed twice"
	amidARival  = "amid a rival's"
)

// A handing is a segment, and the node whose --submit port takes it.
type handing struct {
	*segment
	node int
}

// stepStreamed hands over a block's segments before its header, as a sequencer that
// streams does, and lets something happen while the block is open. Until the header
// comes, every node must answer as if there were no segments.
func (s *story) stepStreamed(ctx context.Context) (string, error) {
	defer func() { s.busy, s.padding, s.lie, s.withheld = 0, 0, "", false }()
	rng, head := s.signer.rng, s.head.link
	mishap := pick(rng, "", "", lost, late, replayed, signedTwice, amidARival)
	then := pick(rng, "the header", "the header", "the header", "nothing", "a sibling", "a reorg", "finality", "a crash")
	lie, defect := pick(rng, "", superseded, superseded, otherDiff, extraWrite), pick(rng, "", "", "", "wrong root")
	if lie != "" && rng.IntN(3) == 0 {
		defect = rootOfLie
	}
	what := fmt.Sprintf("streamed, then %s: with %q, %q and a segment %q on %v", then, lie, defect, mishap, head.ref)

	s.busy, s.padding, s.withheld = pick(rng, 600, 2000), pick(rng, 200, 400), true
	rival := s.grow(head, 2, "")[0]
	s.lie, s.withheld = lie, then == "nothing"
	d := s.grow(head, 2, defect)[0]
	s.busy, s.padding, s.lie, s.withheld = 0, 0, "", false

	early, afterwards := s.handings(d, rival, mishap)
	open := 1 + rng.IntN(len(early))
	if err := s.handOver(ctx, early[:open]); err != nil {
		return what, err
	}
	if err := s.readOpen(ctx); err != nil {
		return what, err
	}
	if err := s.interrupt(ctx, then, head); err != nil {
		return what, err
	}
	if then != "nothing" {
		if err := s.handOver(ctx, early[open:]); err != nil {
			return what, err
		}
		if err := s.submit([]*draft{d}); err != nil {
			return what, err
		}
	}
	if err := s.handOver(ctx, afterwards); err != nil {
		return what, err
	}
	return what, s.sweep(ctx)
}

// handings lists what goes before a block's header, and what after it.
func (s *story) handings(d, rival *draft, mishap string) (early, afterwards []handing) {
	rng := s.signer.rng
	for _, part := range d.segments {
		early = append(early, handing{part, 0})
	}
	i := rng.IntN(len(early))
	switch mishap {
	case lost:
		early = slices.Delete(early, i, i+1)
	case late:
		afterwards = []handing{early[i]}
		early = slices.Delete(early, i, i+1)
	case replayed:
		afterwards = slices.Clone(early)
		early = append(early, early[i])
	case signedTwice: // through another node, so that the nodes may disagree on which came first
		const nameBytes = 8 + 2 + 8 + 32 + 8
		twin := cut(encodeWrite(hiddenKey, "x"), "")
		twin.seal(s.keys[min(d.Height/rotation, 1)], s.genesis.network(), early[i].manifest[:nameBytes])
		early = slices.Insert(early, i+rng.IntN(2), handing{twin, len(s.nodes) - 1})
	case amidARival:
		for k, part := range rival.segments {
			early = slices.Insert(early, min(2*k+i%2, len(early)), handing{part, 0})
		}
	}
	return early, afterwards
}

func (s *story) handOver(ctx context.Context, handings []handing) error {
	for _, h := range handings {
		c := send(s.net.Nodes[h.node].Submit, call{Method: "tessel_submitSegment", Params: params{Segment: h.encoded()}})
		if !c.ok() {
			return fmt.Errorf("submitting a segment to node %d: %d %s%s", h.node, c.Code, c.Message, c.Failure)
		}
		sleep(ctx, pick(s.signer.rng, 0, 20*time.Millisecond))
	}
	return nil
}

// encoded is what tessel_submitSegment takes: the manifest, and the packed content.
func (s *segment) encoded() blob {
	var packed blob
	for _, data := range s.data[:needed] {
		packed += data
	}
	return s.manifest + packed[:s.length]
}

// readOpen asks every node for keys that an open block may have written.
func (s *story) readOpen(ctx context.Context) error {
	sleep(ctx, 100*time.Millisecond) // for the segments to be applied
	for i, node := range s.net.Nodes {
		ask := call{Method: "tessel_getState", Params: params{Proof: true, Keys: []blob{hiddenKey, carrierKey}}}
		for range 16 {
			ask.Params.Keys = append(ask.Params.Keys, busyKey(s.signer.rng))
		}
		if err := s.read(ctx, i, ask); err != nil {
			return fmt.Errorf("%s under an open block: %w", node.RPC, err)
		}
	}
	return nil
}
