package main

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/sequencer"
)

const releasesSuffix = ".releases"

// release is one member's part in a block's way from the call of Propose to the nodes.
type release struct {
	Proposed, Signed time.Time // zero at a standby
	Segments         time.Time // when its node had taken the last
	Header           time.Time // when it began to hand that to its node
}

// releases are by height.
type releases struct {
	mu  sync.Mutex
	all map[uint64]release
}

func (r *releases) note(height uint64, edit func(*release)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all == nil {
		r.all = map[uint64]release{}
	}
	one := r.all[height]
	edit(&one)
	r.all[height] = one
}

// save writes those whose headers were released after a time.
func (r *releases) save(path string, after time.Time) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	later := map[uint64]release{}
	for height, one := range r.all {
		if one.Header.After(after) {
			later[height] = one
		}
	}
	data, _ := json.Marshal(later) // it holds only times
	return os.WriteFile(path, data, 0o600)
}

// printReleases joins what the members have saved. A block is released by whichever is first.
func printReleases(dir string) error {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+releasesSuffix)) // the pattern is sound
	members := make([]map[uint64]release, len(paths))
	for i, path := range paths {
		data, err := os.ReadFile(path)
		if err = cmp.Or(err, json.Unmarshal(data, &members[i])); err != nil {
			return err
		}
	}
	took := map[string][]int64{}
	note := func(what string, from, to time.Time) { took[what] = append(took[what], to.Sub(from).Milliseconds()) }
	for _, own := range members {
		for height, r := range own {
			if r.Signed.IsZero() || r.Segments.IsZero() {
				continue
			}
			note("signing to the leader's release", r.Signed, r.Header)
			for _, other := range members {
				if at := other[height].Header; !at.IsZero() && at.Before(r.Header) {
					r.Header = at
				}
			}
			note("signing to the first release", r.Signed, r.Header)
			note("signing to the last segment", r.Signed, r.Segments)
			note("Propose to the first release", r.Proposed, r.Header)
		}
	}
	printTimes(took)
	return nil
}

// timedNode notes when a member hands its node each block.
type timedNode struct {
	sequencer.Node
	releases *releases
}

func (n timedNode) SubmitSegment(ctx context.Context, s *segment.Segment) error {
	defer n.releases.note(s.Parent.Height+1, func(r *release) { r.Segments = time.Now() })
	return n.Node.SubmitSegment(ctx, s)
}

func (n timedNode) SubmitHeader(ctx context.Context, h *chain.Header) error {
	n.noteHeader(h)
	return n.Node.SubmitHeader(ctx, h)
}

func (n timedNode) SubmitBlock(ctx context.Context, b *chain.Block) error {
	n.noteHeader(b.Header)
	return n.Node.SubmitBlock(ctx, b)
}

func (n timedNode) noteHeader(h *chain.Header) {
	n.releases.note(h.Height, func(r *release) { r.Header = cmp.Or(r.Header, time.Now()) })
}
