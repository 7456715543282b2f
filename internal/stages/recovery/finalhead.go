package recovery

import (
	"time"

	"github.com/tessel-network/tessel/internal/machine"
)

// A state that has lost its history can be read only at its head, and a repair needs a final block. So the node waits
// for that head to become final, for about as long as a download would take. It then goes on waiting until it has seen what
// can replace the state: its own blocks, a file, a peer's state, or a download that has begun. See replaceUntilFinal for the rest.

// A chain and a state within these are replayed in moments, and so not worth any wait.
const (
	quickReplayBlocks = 1000
	quickReplayBytes  = 1 << 20
)

func (s *search) replaysInMoments() bool {
	head := s.state.Head()
	_, bytes := s.state.Work()
	return s.isArchive() && head.Height <= quickReplayBlocks && bytes <= quickReplayBytes && CheckAppliedBlocks(s.ctx, s.store, s.progress, head) == nil
}

// awaitOrReplace is for a state that can be read only at a height above finality.
func (s *search) awaitOrReplace(height uint64) (outcome, error) {
	if s.waited {
		return s.replaceUntilFinal(height)
	}
	return &unfinalHead{height, s.isArchive()}, nil
}

// headWait is that wait. It holds up the next search.
type headWait struct {
	*node
	unfinalHead // zero unless it is under way
	timer       machine.Timer
	period      time.Duration
	spent       bool // there has been one since the node last had a state

	unread                     bool // its own blocks, of which one may be bad though the scrub has not found it yet
	probing                    bool // peers are being asked to show that they have a state
	replayBegun, downloadBegun bool // before a restart, which carries on with those
}

func (w *headWait) start(head unfinalHead) {
	w.unfinalHead, w.period, w.spent, w.next.first = head, w.repairWait(), true, repairState
	w.replayBegun = w.State.ReplayBegun()
	_, w.downloadBegun = w.State.Aside()
	w.unread = w.replayable && !w.offline && !w.replayBegun
	first := w.period
	if w.replayBegun || (w.downloadBegun && !w.replayable) || w.headIsVoid() {
		first = 0
	}
	w.timer = w.Loop.After(first, w.expire)
	w.Loop.Log.Warn("the damaged state can be read only at its head, and will be repaired once that is final", "height", w.height, "wait_at_most", w.period)
}

// headIsVoid reports that a change of keys has dropped the state's block, so that finality is not likely to reach it.
func (w *headWait) headIsVoid() bool {
	head := w.State.Head()
	return w.Saver.Durable().Rekeyed.Has(head.Height) && w.Tree.Get(head) == nil
}

// expire ends the wait if something can replace the state, and otherwise looks again a period later.
func (w *headWait) expire() {
	switch {
	case w.unread && w.Loop.StateBusy():
		w.timer = w.Loop.After(w.period, w.expire)
	case w.unread:
		var err error
		d := w.disk()
		d.progress.Applied = d.applied
		w.Loop.DoState(machine.Cost{}, func() { err = CheckAppliedBlocks(d.ctx, d.store, d.progress, d.state.Head()) }, func() {
			w.unread, w.replayable = false, err == nil
			w.expire()
		})
	case w.replayable || w.offline || (w.replayBegun && !w.downloadBegun):
		w.stop()
	case w.downloadBegun || w.snapshot.SeedReplacesState():
		w.turnToDownload()
	default:
		if !w.probing {
			w.probing = true
			w.snapshot.BeginProbe()
		}
		w.timer = w.Loop.After(w.period, w.expire)
	}
}

// watch ends the wait once a peer has shown that it has a state.
func (w *headWait) watch() {
	if w.probing && w.snapshot.ProbeIsAnswered() {
		w.turnToDownload()
	}
	if w.lacksSource() {
		w.snapshot.SeedReplacesState() // so that the answer is known when the wait runs out
	}
}

// turnToDownload ends the wait, and leaves the next search no option of a replay.
func (w *headWait) turnToDownload() {
	w.stop()
	w.snapshot.GiveUpRefill()
}

func (w *headWait) stop() {
	if w.timer != nil {
		w.timer.Stop()
	}
	if w.probing {
		w.snapshot.EndSample()
	}
	w.height, w.timer, w.probing = 0, nil, false
}

func (w *headWait) underWay() bool { return w.height > 0 && !w.Loop.Stopped() }

func (w *headWait) lacksSource() bool {
	return w.underWay() && !w.replayable && !w.offline && (w.cutOff() || w.probing)
}

// AwaitsFinalHead reports that a damaged state waits for its head to become final.
func (r *Recovery) AwaitsFinalHead() bool { return r.headWait.underWay() }

// AwaitsSource reports that this wait may well go on, unless a seed can replace the state.
func (r *Recovery) AwaitsSource() bool { return r.headWait.lacksSource() }
