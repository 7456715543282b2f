package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
)

const (
	// recentBlocks is how many blocks' steps are remembered, so that each step
	// counts once. It covers a reorg's burst.
	recentBlocks = 64
	// maxStepAge leaves catching up out of the figures for the tip.
	maxStepAge = 30 * time.Second
)

var stepBuckets = []float64{.005, .01, .02, .035, .05, .075, .1, .15, .2, .25, .3, .4, .5, .65, .8, 1, 1.5, 2, 4, 8}

// stepTimes measures how long after its signing a block takes each step.
type stepTimes struct {
	seconds *prometheus.HistogramVec
	recent  map[core.Step]*[recentBlocks]chain.Hash // by height
}

func newStepTimes(registry prometheus.Registerer) *stepTimes {
	s := &stepTimes{
		seconds: promauto.With(registry).NewHistogramVec(prometheus.HistogramOpts{
			Name:    "tessel_block_step_seconds",
			Help:    "Time from a new block's signing, by the signer's clock, until this node had taken the step.",
			Buckets: stepBuckets,
		}, []string{"step"}),
		recent: map[core.Step]*[recentBlocks]chain.Hash{},
	}
	for _, step := range []core.Step{core.HeaderSeen, core.Complete, core.Saved, core.Answerable} {
		s.recent[step] = new([recentBlocks]chain.Hash)
		s.seconds.WithLabelValues(string(step))
	}
	return s
}

func (s *stepTimes) observe(step core.Step, h *chain.Header) {
	age := time.Since(time.UnixMilli(int64(h.TimeMs)))
	if slot := &s.recent[step][h.Height%recentBlocks]; age < maxStepAge && *slot != h.Hash() {
		*slot = h.Hash()
		s.seconds.WithLabelValues(string(step)).Observe(max(age, 0).Seconds())
	}
}
