package liveness

import (
	"fmt"

	"github.com/tessel-network/tessel/internal/stages/stage"
	"github.com/tessel-network/tessel/internal/stages/view"
	"github.com/tessel-network/tessel/internal/util/units"
)

// refusals are all the reasons not to answer, in order. Each says why it applies, or returns
// an empty string. The first that applies gives the mode, and the later ones are not asked.
var refusals = [...]struct {
	mode view.Mode
	why  func(*Monitor, *view.Picture) string
}{
	{view.Halted, (*Monitor).halted},
	{view.Syncing, (*Monitor).doubtsKeys},
	{view.Syncing, (*Monitor).lacksState},
	{view.Unwinding, (*Monitor).unwinding},
	{view.Syncing, (*Monitor).behind},
	{view.Syncing, (*Monitor).mayContradictFinality},
	{view.Syncing, (*Monitor).retired},
	{view.Syncing, (*Monitor).starting},
	{view.Syncing, (*Monitor).unrecorded},
}

func (m *Monitor) decide(p *view.Picture) (view.Mode, string) {
	for _, refusal := range refusals {
		if why := refusal.why(m, p); why != "" {
			return refusal.mode, why
		}
	}
	return view.Live, ""
}

func (m *Monitor) halted(*view.Picture) string {
	switch {
	case m.loop.Err() != nil:
		return m.loop.Err().Error()
	case m.finality.HaltIsSaved():
		return m.finality.HaltReason()
	}
	return ""
}

// lacksState applies while there is no state that can be trusted, or only one that is older than the node has had.
func (m *Monitor) lacksState(p *view.Picture) string {
	switch head := m.head.Node(); {
	case m.finality.Halted():
		return "saving the evidence that finality is contradicted, and will then halt"
	case p.Doing.Snapshot != "":
		return p.Doing.Snapshot
	case !p.HasState && m.finality.Lost() != nil && m.saver.Durable().Rekeyed.Has(m.finality.Lost().Last):
		return fmt.Sprintf("waiting for a peer that has the final block %s under the key that the genesis now lists for it; if none does, check --genesis", m.finality.Lost().Tip)
	case !p.HasState && m.finality.Lost() != nil:
		return fmt.Sprintf("waiting for a peer that has the header of block %s; if none does, check --checkpoint", m.finality.Lost().Tip)
	case p.Doing.Repair != "":
		return p.Doing.Repair
	case p.HasState && m.head.Recovered() && head.Height+1 < p.Kept.From:
		return "building its state again from old blocks, which it must fetch; with a --checkpoint it would fetch the state instead"
	case !p.HasState || !m.head.Recovered() || m.head.Rebuilding() || head.Height < p.Applied:
		return "replaying saved blocks"
	case p.BaseUnjudged && head.Height == p.Base.Height:
		return fmt.Sprintf("it has the state at block %s, and waits for that block's payload or for the next block; a --checkpoint there would vouch for it", head.Ref())
	}
	return ""
}

func (m *Monitor) unwinding(*view.Picture) string {
	if head := m.head.Node(); head.Dead() || !m.head.HasApplied(head) {
		return "leaving a branch that finality has ruled out"
	}
	return ""
}

// behind applies while a heavier chain that is far ahead keeps coming; see behind.go and budget.go.
func (m *Monitor) behind(p *view.Picture) string {
	if !m.awaitsHeavierChain() {
		return ""
	}
	why, plan := "fetching and applying blocks", p.Window.Plan
	switch whole, top := m.saver.WholeHeight(), m.headers.Heaviest().Height; {
	case !m.tree.OnBest(m.head.Node()):
		why = "fetching a heavier chain"
	case p.Doing.Spilling:
		why = "applying a large window of blocks; the head moves when it is done"
	case whole <= m.head.Height() && m.headers.CountMissing(top) > stage.TipBlocks:
		why = "fetching headers; the blocks come next"
	case whole+stage.TipBlocks >= top:
		why = "applying the blocks that it has fetched"
	}
	switch {
	case plan.LackingBytes > 0:
		why += fmt.Sprintf(", but the disk is about %s too small for the state; free some space", units.Bytes(plan.LackingBytes))
	case plan.CrampedBytes > 0:
		why += fmt.Sprintf(", slowly for want of disk; %s more would allow full speed", units.Bytes(plan.CrampedBytes))
	}
	return why
}

const readingCertified = "checking that the latest certificate is on its chain"

// mayContradictFinality applies, for however long, while the head is not known to agree with a final block.
func (m *Monitor) mayContradictFinality(*view.Picture) string {
	switch {
	// Defence: withholding headers never makes a node answer from a branch that may be ruled out.
	case m.inDoubt() || m.unlinkedBlocks() > 0:
		return "linking the head to the latest certificate"
	case m.certificateIsFolded():
		return readingCertified
	}
	return m.finality.Unchecked()
}

// starting applies until the node's first answer; see proof.go and highwater.go.
func (m *Monitor) starting(*view.Picture) string {
	if m.wasLive {
		return ""
	}
	proved, _ := m.proved()
	switch below := m.belowMark(proved); {
	case !proved && m.tree.BestReady().Beats(m.head.Node().Header) && m.config.AllowStaleStart:
		return "replaying saved blocks"
	case below != "":
		return below
	case !proved && !m.config.AllowStaleStart:
		return m.missingProof() + "; if the chain has stopped, use --allow-stale-start"
	case m.head.Final().Height < m.finality.Checkpoint().Height:
		return "reaching the checkpoint"
	}
	return ""
}

// unrecorded applies until the high-water mark on disk covers the head, and sees to it that it will.
func (m *Monitor) unrecorded(*view.Picture) string {
	if m.isRecorded(m.head.Node().Header) {
		return ""
	}
	if !m.saver.Committing() {
		m.loop.After(0, m.saveMark) // this turn is past its commit
	}
	return "saving how far it has come"
}
