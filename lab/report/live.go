package report

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/lab/record"
	"github.com/tessel-network/tessel/lab/steady"
)

// timeToGoLive is how long a node is given to go live once it could: to dial its
// peers, and to fetch what was signed while it was away.
const timeToGoLive = 10 * time.Second

// lastLife is the node's steps since its last start, or none if it ended down.
func (l *life) lastLife() []record.Step {
	first := len(l.Steps)
	for first > 0 && l.Steps[first-1].State != record.Down {
		first--
	}
	return l.Steps[first:]
}

// unhinderedSince returns when the scenario last kept a node from following the
// chain, by stopping it, pausing it or cutting it off. It is forever if it still does.
func (l *life) unhinderedSince() time.Duration {
	steps := l.lastLife()
	if len(steps) == 0 || l.CutOff || steps[len(steps)-1].State == record.Paused {
		return forever
	}
	since := steps[0].At
	for i, s := range steps {
		if s.State == record.Paused {
			since = steps[i+1].At
		}
	}
	if l.RejoinedAt != nil {
		since = max(since, *l.RejoinedAt)
	}
	return since
}

// couldBeLive reports whether a block was signed after the node was last hindered,
// and in good time before the end. Only such a block makes a node live.
func (t *timeline) couldBeLive(l *life) bool {
	since := l.unhinderedSince()
	return slices.ContainsFunc(t.canonical, func(b *record.Block) bool {
		return since < b.SignedAt && b.SignedAt <= t.run.End-timeToGoLive
	})
}

// endsInReorg reports whether nodes may still be fetching a branch at the end,
// and so be right to refuse queries.
func (t *timeline) endsInReorg() bool {
	return slices.ContainsFunc(t.run.Blocks, func(b record.Block) bool { return b.Bulk && b.SignedAt > t.run.End-timeToGoLive })
}

// notLive counts the nodes that could be live at the end and are not, and those of
// them that have not been at any time since their last start.
func (v view) notLive() (never, atEnd int) {
	excused := v.endsInReorg()
	for _, l := range v.nodes {
		if !v.couldBeLive(l) {
			continue
		}
		steps := l.lastLife()
		switch {
		case !slices.ContainsFunc(steps, func(s record.Step) bool { return s.State == record.Live }):
			never++
			atEnd++
		case steps[len(steps)-1].State != record.Live && !excused:
			atEnd++
		}
	}
	return never, atEnd
}

// atTipLag is the most that a node at the tip may be missing. It is half of what a node may lag
// at its worst, since this is asked only of its best moment.
const atTipLag = steady.MaxLag / 2

// neverAtTip counts the nodes that end live, but that nothing hindered in the last minute and were behind
// throughout it. They keep the chain's pace, so no other figure holds them to be stuck.
func (v view) neverAtTip() (count int) {
	from := v.run.End - steady.Window
	if from < 0 {
		return 0
	}
	judged := new(record.Run)
	for _, b := range v.canonical {
		judged.Blocks = append(judged.Blocks, *b)
	}
	for _, l := range v.nodes {
		if l.unhinderedSince() <= from && l.Steps[len(l.Steps)-1].State == record.Live {
			judged.Nodes = append(judged.Nodes, l.Node)
		}
	}
	for _, n := range steady.Judge(judged, from, v.run.End) {
		if n.LeastLag > atTipLag {
			count++
		}
	}
	return count
}
