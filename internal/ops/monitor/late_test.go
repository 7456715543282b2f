package monitor

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
)

func TestALateNodeNamesTheStepThatHoldsItUp(t *testing.T) {
	// Each case has ten blocks a second, and says how many the node has yet to save and to apply at a second.
	for name, c := range map[string]struct {
		behind  func(second int) (unsaved, unapplied uint64)
		saveFor time.Duration
		mode    stages.Mode
		want    string
	}{
		"a few blocks in flight":       {behind: func(int) (uint64, uint64) { return 3, 5 }},
		"a hiccup":                     {behind: func(s int) (uint64, uint64) { return 0, map[int]uint64{25: 15, 26: 25}[s] }},
		"a stall that is long over":    {behind: func(s int) (uint64, uint64) { return 0, uint64(s*10) * uint64(max(0, min(1, 9-s))) }},
		"a first catch-up":             {behind: func(int) (uint64, uint64) { return 500, 500 }, mode: stages.Syncing},
		"a slow link":                  {behind: func(int) (uint64, uint64) { return 25, 26 }, want: "downloading"},
		"a download that never ends":   {behind: func(s int) (uint64, uint64) { return uint64(s * 10), uint64(s * 10) }, want: "downloading"},
		"slow saves":                   {behind: func(int) (uint64, uint64) { return 25, 26 }, saveFor: time.Second, want: "saving"},
		"a slow state":                 {behind: func(int) (uint64, uint64) { return 1, 30 }, want: "applying"},
		"one that holds back the rest": {behind: func(int) (uint64, uint64) { return 200, 300 }, want: "applying"},
	} {
		var l lateness
		e := healthy()
		for second := range 30 {
			s := Sample{At: epoch.Add(time.Duration(second) * time.Second)}
			top := uint64(1000 + 10*second)
			unsaved, unapplied := c.behind(second)
			s.Chain = stages.Status{Mode: stages.Live, Head: headerAt(top-unapplied, epoch)}
			s.Chain.Target.Height, s.Chain.Saved.Bodies, s.Chain.Saved.Diffs = top, top-unsaved, top-unsaved
			s.Chain.Underway[machine.Save] = s.At.Add(-c.saveFor)
			if c.mode != "" {
				s.Chain.Mode = c.mode
			}
			l.follow(s)
		}
		e.late = l.byStep()
		if f := lagging(e); (f == nil) != (c.want == "") || f != nil && !strings.Contains(f.Summary, "step is "+c.want) {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestBlocksThatAreLateByTheirDatesAreBlamedOnTheLongestStep(t *testing.T) {
	for want, ms := range map[string]map[string]float64{
		"waiting for their headers": {"header_seen": 2500, "complete": 2600, "saved": 2610, "answerable": 2620},
		"downloading":               {"header_seen": 900, "saved": 2100, "answerable": 2120}, // it was fetched
		"saving":                    {"header_seen": 900, "complete": 1000, "saved": 2100, "answerable": 2120},
		"applying":                  {"header_seen": 900, "complete": 1000, "saved": 1010, "answerable": 2120},
	} {
		e := healthy()
		timeline := Timeline{blocks: slices.Repeat([]api.BlockSteps{{TimeMs: unixMs(e.At), Steps: ms}}, leastLagBlocks)}
		e.lag, e.usualSteps = timeline.lag(core.Answerable, e.At), timeline.usualSteps(e.At)
		if f := lagging(e); f == nil || !strings.Contains(f.Summary, "step is "+want) {
			t.Errorf("%s: %+v", want, f)
		}
	}
}

func TestAPauseIsNotBlamedOnTheSequencerOrTheLink(t *testing.T) {
	var l lateness
	var timeline Timeline
	e := healthy()
	at := func(second int) time.Time { return epoch.Add(time.Duration(second) * time.Second) }
	const stop, resume = 3, 15
	for second := range 60 {
		late := float64(max(0, resume-second) * 1000)
		if second < stop {
			late = 0
		}
		for range 10 {
			timeline.blocks = append(timeline.blocks, api.BlockSteps{TimeMs: unixMs(at(second)), Steps: map[string]float64{"header_seen": late, "answerable": late + 10}})
		}
		if second >= stop && second < resume {
			continue
		}
		s := Sample{At: at(second), Chain: stages.Status{Mode: stages.Live, Head: headerAt(uint64(second), epoch)}, Peers: e.Peers}
		s.Chain.Target.Height = uint64(second)
		l.follow(s)
		dated := l.datedFrom(s.At)
		e.late, e.lag, e.usualSteps = l.byStep(), timeline.lag(core.Answerable, dated), timeline.usualSteps(dated)
		lately := second >= resume && s.At.Sub(at(resume)) < lateWindow
		if f := lagging(e); (f != nil) != lately || lately && !strings.Contains(f.Summary, "stood still") {
			t.Fatalf("after %d s: %+v", second, f)
		}
	}
}

func TestBlocksThatWereFetchedAfterAnOutageAreNotBlamedOnTheDisk(t *testing.T) {
	e := healthy()
	fetched := api.BlockSteps{TimeMs: unixMs(e.At), Steps: map[string]float64{"saved": 11_000, "answerable": 11_020}}
	relayed := api.BlockSteps{TimeMs: unixMs(e.At), Steps: map[string]float64{"header_seen": 50, "complete": 90, "saved": 100, "answerable": 110}}
	timeline := Timeline{blocks: append(slices.Repeat([]api.BlockSteps{fetched}, 20), slices.Repeat([]api.BlockSteps{relayed}, 10)...)}
	e.lag, e.usualSteps = timeline.lag(core.Answerable, e.At), timeline.usualSteps(e.At)
	if f := lagging(e); f == nil || !strings.Contains(f.Summary, "step is waiting for their headers") {
		t.Errorf("%+v", f)
	}
}

func TestABlockThatNobodySuppliesIsNotBlamedOnTheLink(t *testing.T) {
	e := healthy()
	e.late[downloadStep], e.Fetch.Stuck = leastLate, "no peer supplies the blocks at height 7"
	if f := lagging(e); f == nil || !strings.HasPrefix(f.Advice, "No peer supplies") {
		t.Errorf("%+v", f)
	}
}
