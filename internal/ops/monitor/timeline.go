package monitor

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/stages"
)

const (
	keptBlocks = 150 // five minutes of them
	keptReorgs = 8
	keptSaves  = 9
	// maxStepAge leaves catching up after an outage out of the figures for the tip.
	maxStepAge = 30 * time.Second
	// lagWindow is how far back the reported lag looks.
	lagWindow = 2 * time.Minute
)

var stepBuckets = []float64{.005, .01, .02, .035, .05, .075, .1, .15, .2, .25, .3, .4, .5, .65, .8, 1, 1.5, 2, 4, 8}

// Timeline records what happens between samples. Its methods never wait for
// the policies, so the policies may call them.
type Timeline struct {
	stepSeconds *prometheus.HistogramVec
	saveSeconds prometheus.Histogram

	mu         sync.Mutex
	liveFromMs uint64 // the time of the first head that the node answered from, or of the last reorg's
	blocks     []api.BlockSteps
	reorgs     []api.Reorg
	saves      []time.Duration
}

// NewTimeline registers the timeline's metrics.
func NewTimeline(metrics prometheus.Registerer) *Timeline {
	t := &Timeline{
		stepSeconds: promauto.With(metrics).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "tessel_block_step_seconds",
			Help:    "Time from a new block's signing, by the signer's clock, until this node had taken the step.",
			Buckets: stepBuckets,
		}, []string{"step"}),
		saveSeconds: promauto.With(metrics).NewHistogram(prometheus.HistogramOpts{
			Name:    "tessel_save_seconds",
			Help:    "Time to make a batch of block data durable.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
	for _, step := range []core.Step{core.HeaderSeen, core.Complete, core.Saved, core.Answerable} {
		t.stepSeconds.WithLabelValues(string(step))
	}
	return t
}

// Passed records the first time that a new block takes a step.
func (t *Timeline) Passed(step core.Step, h *chain.Header) {
	age := time.Since(time.UnixMilli(int64(h.TimeMs)))
	if age > maxStepAge {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.liveFromMs == 0 || h.TimeMs <= t.liveFromMs {
		return
	}
	at := slices.IndexFunc(t.blocks, func(b api.BlockSteps) bool { return b.Hash == h.Hash() })
	if at < 0 {
		t.blocks = keepLast(t.blocks, keptBlocks, api.BlockSteps{Ref: h.Ref(), TimeMs: h.TimeMs, Bytes: h.PayloadBytes(), Steps: map[string]float64{}})
		at = len(t.blocks) - 1
	}
	if _, passed := t.blocks[at].Steps[string(step)]; !passed {
		t.blocks[at].Steps[string(step)] = milliseconds(max(age, 0))
		t.stepSeconds.WithLabelValues(string(step)).Observe(max(age, 0).Seconds())
	}
}

// HeadChanged records reorgs, and starts the timing of blocks once the node is live.
func (t *Timeline) HeadChanged(change stages.HeadChange, mode stages.Mode) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if mode == stages.Live && t.liveFromMs == 0 {
		t.liveFromMs = change.Head.TimeMs
	}
	if depth := len(change.Removed); depth > 0 {
		// A branch comes all at once, and would pass for so many slow blocks.
		if t.liveFromMs > 0 {
			t.liveFromMs = max(t.liveFromMs, change.Head.TimeMs)
		}
		t.blocks = slices.DeleteFunc(t.blocks, func(b api.BlockSteps) bool {
			return slices.ContainsFunc(change.Added, func(h *chain.Header) bool { return h.Hash() == b.Hash })
		})
		t.reorgs = keepLast(t.reorgs, keptReorgs,
			api.Reorg{TimeMs: unixMs(time.Now()), Depth: depth, OldHead: change.Removed[depth-1].Ref(), NewHead: change.Head.Ref()})
	}
}

// Saved records how long a write to the block store took.
func (t *Timeline) Saved(took time.Duration) {
	t.saveSeconds.Observe(took.Seconds())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.saves = keepLast(t.saves, keptSaves, took)
}

// usualSaveTime is the recent median, once there are enough for one to mean something.
func (t *Timeline) usualSaveTime() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.saves) <= keptSaves/2 {
		return 0
	}
	return slices.Sorted(slices.Values(t.saves))[len(t.saves)/2]
}

// lag is the time from the dates of the blocks since a time until they took a step, or nil if none has.
func (t *Timeline) lag(step core.Step, since time.Time) *api.Lag {
	t.mu.Lock()
	defer t.mu.Unlock()
	var lags []float64
	for _, b := range t.blocks {
		if lag, ok := b.Steps[string(step)]; ok && b.TimeMs >= unixMs(since) {
			lags = append(lags, lag)
		}
	}
	if len(lags) == 0 {
		return nil
	}
	slices.Sort(lags)
	return &api.Lag{Median: lags[len(lags)/2], Max: lags[len(lags)-1], Blocks: len(lags)}
}

// usualSteps adds up each block's own steps, since medians of blocks that came in different ways do not subtract.
// A fetched block shows no end of its download, which then counts until it is saved.
func (t *Timeline) usualSteps(since time.Time) (took stepTimes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range t.blocks {
		if b.TimeMs < unixMs(since) {
			continue
		}
		var beforeMs float64
		for i, end := range []core.Step{core.HeaderSeen, core.Complete, core.Saved, core.Answerable} {
			endMs, passed := b.Steps[string(end)]
			if !passed {
				endMs = b.Steps[string(core.Saved)]
			}
			endMs = max(endMs, beforeMs)
			took[i] += time.Duration((endMs - beforeMs) * float64(time.Millisecond))
			beforeMs = endMs
		}
	}
	return took
}

func (t *Timeline) recentBlocks() []api.BlockSteps {
	t.mu.Lock()
	defer t.mu.Unlock()
	blocks := slices.Clone(t.blocks)
	for i := range blocks {
		blocks[i].Steps = maps.Clone(blocks[i].Steps)
	}
	return blocks
}

func (t *Timeline) recentReorgs() []api.Reorg {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.reorgs)
}
