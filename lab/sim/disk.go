package sim

import (
	"syscall"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/core"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/lab/model"
	"github.com/tessel-network/tessel/lab/scenario"
)

// disk is what a node keeps from one life to the next.
type disk interface {
	// open fills in the stores.
	open(*core.Config) error
	// crash ends the process, which may have got part of the way through some jobs.
	crash(how ending, working []func())
	// clone is a backup, taken at an instant.
	clone() disk
	// fail makes writes or syncs fail from now on, or with "" work again.
	fail(scenario.Action)
	flip()
	// remember takes copies of the files, which harm may bring back.
	remember()
	harm()
	close()
}

// newDisk makes a disk with a chain on it, which begins with block 0.
func (n *node) newDisk(held []*chain.Block) (disk, error) {
	var certificate *chain.Certificate
	if height, lag := uint64(len(held)-1), n.sim.plan.Chain.FinalityLag; height > lag {
		signer := n.sim.signer
		certificate = chain.SignCertificate(signer.Genesis.Network(), held[height-lag].Header.Ref(), signer.FinalityKey)
	}
	if n.sim.plan.Storage == scenario.Real {
		return newRealDisk(n, held, certificate)
	}
	d := new(modelDisk)
	d.Store, d.state = n.sim.blocks.NewDisk(model.Start{
		Head: held[len(held)-1].Header, Certificate: certificate, History: n.settings.History, Slice: n.settings.Slice,
	})
	return d, nil
}

// book is a peerset.Store.
type book struct{ saved []byte }

func (b *book) Load() ([]byte, error) { return b.saved, nil }

func (b *book) Save(data []byte) error {
	b.saved = data
	return nil
}

// modelDisk holds pointers into a chain that all nodes share.
type modelDisk struct {
	*model.Store
	state   *model.State
	book    book
	failing bool
}

func (d *modelDisk) open(cfg *core.Config) error {
	cfg.Store, cfg.State, cfg.Peers.Store = d, d.state, &d.book
	return nil
}

// Commit fails if the disk has been made to.
func (d *modelDisk) Commit(b *blockstore.Batch) error {
	if d.failing {
		return syscall.ENOSPC
	}
	return d.Store.Commit(b)
}

// crash loses as much in a kill as in a power cut, since the state flushes from memory.
func (d *modelDisk) crash(ending, []func()) { d.state.PowerCut() }

func (d *modelDisk) clone() disk {
	return &modelDisk{Store: d.Store.Clone(), state: d.state.Clone(), book: d.book}
}

func (d *modelDisk) fail(how scenario.Action) { d.failing = how != "" }
func (d *modelDisk) flip()                    {} // it has no bytes
func (d *modelDisk) remember()                {}
func (d *modelDisk) harm()                    {}
func (d *modelDisk) close()                   {}
