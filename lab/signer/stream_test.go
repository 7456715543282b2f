package signer_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/lab/signer"
	"github.com/tessel-network/tessel/segment"
)

// streamed is a block with all that was handed over since the one before.
type streamed struct {
	signer.Signed
	at    time.Duration
	early []signer.Early
}

func stream(t *testing.T, keys string, blocks int) (all []streamed) {
	s, err := scenario.Parse([]byte("nodes: [{count: 3}]\nchain: {stream: true, " + keys + "}"))
	if err != nil {
		t.Fatal(err)
	}
	plan := s.Plan(1)
	sequencer := signer.New(plan, new(signer.Tree), time.UnixMilli(1e12))
	early := sequencer.Next(plan.SigningTime(-1)).Early
	for i := range blocks {
		out := sequencer.Next(plan.SigningTime(i))
		if err := out.Blocks[0].Check(); err != nil {
			t.Fatal(err)
		}
		all = append(all, streamed{out.Blocks[0], plan.SigningTime(i), early})
		early = out.Early
	}
	return all
}

// own lists the segments of the attempt that the header names, as they were handed over.
func (b streamed) own() (segments []*segment.Segment) {
	for _, e := range b.early {
		if e.Segment.Attempt == b.Header.Attempt {
			segments = append(segments, e.Segment)
		}
	}
	return append(segments, b.Segments...)
}

func TestAStreamedBlockIsFullAndItsLateShareComesOnlyAtSigning(t *testing.T) {
	for i, b := range stream(t, "late_share: 0.25, abandon_every: 4", 4) {
		own := b.own()
		if _, err := segment.Assemble(b.Header, own); err != nil || len(own) != int(b.Header.Segments) {
			t.Fatalf("block %d has %d of %d segments: %v", i, len(own), b.Header.Segments, err)
		}
		late, total := 0, 0
		for _, s := range b.Segments {
			late += s.Len()
		}
		for _, s := range own {
			total += s.Len()
		}
		if b.Header.PayloadBytes() != chain.MaxPayloadBytes || total <= chain.MaxPayloadBytes || late < total*24/100 || late > total/3 {
			t.Errorf("block %d has %d bytes, streamed as %d, of which %d were late", i, b.Header.PayloadBytes(), total, late)
		}
		abandoned := slices.ContainsFunc(b.early, func(e signer.Early) bool { return e.Segment.Attempt != b.Header.Attempt })
		if abandoned != (i == 2) || b.early[len(b.early)-1].At >= b.at {
			t.Errorf("block %d: abandoned is %v, and its last early segment is at %v", i, abandoned, b.early[len(b.early)-1].At)
		}
	}
}

func TestStreamFaultsSpoilSegmentsButNeverTheBlock(t *testing.T) {
	spoilt, whole := 0, 0
	for _, b := range stream(t, "stream_faults: 1, segment_min_bytes: 8KB, eras: [{bytes: 64KB}]", 60) {
		if _, err := segment.Assemble(b.Header, b.own()); err != nil {
			spoilt++
		} else if !b.Streamed {
			whole++
		}
	}
	if spoilt < 15 || whole == 0 {
		t.Fatalf("%d blocks cannot be assembled, and %d came whole after a crash", spoilt, whole)
	}
}
