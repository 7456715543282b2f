package monitor

import (
	"fmt"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	// hungDisk is far longer than a sound disk takes for one commit or read, in catch-up too.
	hungDisk = 5 * time.Second
	// longWork is far longer than the blocks at the tip take. A window in catch-up, or a repair, may rightly take longer.
	longWork = 10 * time.Second

	notReadyCode = "not-ready"
)

// notReady goes by the same rule as /readyz, so a node that fails that always has a finding.
// It is only a warning while the node is on its way, as the other findings say if it is stuck.
func notReady(e evidence) *api.Finding {
	why := e.Chain.Unready()
	if e.Draining {
		why = "draining: the node is about to stop"
	}
	switch {
	case why == "":
		return nil
	case e.Chain.Frozen:
		return finding(api.Problem, notReadyCode, "The node is not ready: "+why+".",
			"The rest of this report is from before that. Check the disk and the memory. If they are sound, report the stacks that SIGQUIT prints, and start the node again.")
	case e.Chain.Mode == stages.Halted, e.Chain.Mode == stages.Live && e.Chain.Stale && e.settled():
		return finding(api.Problem, notReadyCode, "The node is not ready: "+why+".", "It fails /readyz, so send its clients elsewhere. Any other finding names the cause.")
	}
	return finding(api.Warning, notReadyCode, "The node is not ready: "+why+".", "It fails /readyz meanwhile. With no other finding, it needs only time.")
}

// slowDisk judges the work that is under way first, since one that hangs is never timed.
func slowDisk(e evidence) *api.Finding {
	const advice = "Every block is saved before it is answered from. Use a local SSD, and see what else is writing to it."
	saving, reading := e.Chain.Underway.For(machine.Save, e.At), e.Chain.Underway.For(machine.Read, e.At)
	work := "a save"
	if reading > saving {
		work = "a read"
	}
	switch hung := max(saving, reading); {
	case hung >= hungDisk:
		return finding(api.Problem, "slow-disk", fmt.Sprintf("The disk does not answer: %s has been waiting for %s.", work, units.Duration(hung)),
			"Check the disk, or the network to it, and the system's log. The node carries on by itself once the disk answers.")
	case e.saveTime < slowSave || (e.Chain.Mode != stages.Live && e.saveTime < slowSaveSyncing):
		return nil
	}
	return finding(api.Warning, "slow-disk", fmt.Sprintf("The disk is slow: saving takes %s.", units.Duration(e.saveTime)), advice)
}

func slowWork(e evidence) *api.Finding {
	work, took := "work on the state", e.Chain.Underway.For(machine.Apply, e.At)
	if checking := e.Chain.Underway.For(machine.Compute, e.At); checking > took {
		work, took = "checking blocks", checking
	}
	if took < longWork || e.At.Sub(e.workedAt) < longWork {
		return nil
	}
	return finding(api.Warning, "slow-work", fmt.Sprintf("The node waits for its own disk or processor: one step of %s has taken %s so far.", work, units.Duration(took)),
		"A repair or a large state can take that long. Otherwise check the disk that holds state/, and what else uses the cores.")
}

func oldFinality(e evidence) *api.Finding {
	if e.Chain.Mode != stages.Live || e.Chain.Staleness != stages.OldFinality {
		return nil
	}
	return finding(api.Problem, "old-finality",
		fmt.Sprintf("The highest final block, %d, is %s old. That is more than the genesis file's maxFinalAge, so answers are stale.", e.Chain.DatedFinal.Header.Height, units.Duration(e.Chain.FinalAge)),
		"If other nodes say so too, the chain's operator must check the sequencer's clock, and certify a recent block. If not, check this machine's clock, and get the current genesis file: "+
			"the node may be following the holder of a retired key.")
}
