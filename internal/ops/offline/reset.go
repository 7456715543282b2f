package offline

import (
	"errors"
	"fmt"

	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/units"
)

// Reset deletes a node's state, and changes nothing else. It first tells agree what that costs, and
// ends with any error of that. It does not open the state, which may be of any format or be beyond reading.
func Reset(o Options, agree func(cost string) error) (err error) {
	genesis := o.Genesis.Origin().Header.Hash()
	if err := blockstore.CheckCompatible(o.FS, genesis, o.BlocksDir); err != nil {
		return err
	}
	store, err := storage.OpenStore(blockstore.Options{FS: storage.Overlay(o.FS, o.BlocksDir, o.StateDir), Dir: o.BlocksDir, Genesis: genesis}, o.StateDir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }() // which releases the lock
	if !blockstore.NamesItsChain(o.FS, o.BlocksDir) {        // so only the state can show that the genesis is wrong
		if err := storage.CheckChain(o.FS, o.BlocksDir, o.StateDir, genesis); err != nil {
			return err
		}
	}
	if err := checkKeys(store, o.Genesis); err != nil {
		return err
	}
	bytes, _ := storage.StateBytes(o.FS, o.StateDir) // a file that cannot be measured may be the reason for the reset
	p := (&Data{Options: o, store: store}).progress()
	cost := fmt.Sprintf("This deletes the state, %s, with any unfinished replacement. The blocks, finality and the head record stay.\n%s\n"+
		"The node refuses queries until then.", units.Bytes(bytes), wayBack(p))
	if err := agree(cost); err != nil {
		return err
	}
	return storage.ResetState(o.FS, o.StateDir)
}

// wayBack says how a node without a state gets one.
func wayBack(p blockstore.Progress) string {
	const onlyCopy = " If no other node has them, this is the only copy, and it is lost for good."
	run := p.Final[0]
	switch {
	case p.Base.Height == 0 && run.First == 0 && p.Kept.From <= 1 && len(p.Gaps) == 0 && reached(p) > 0 && p.Applied > 0:
		return fmt.Sprintf("The node must then replay its %s saved blocks. It needs a peer only for any that are damaged, which `tessel db check` would show.", units.Count(reached(p)))
	case p.Checkpoint.Height > 0 || p.Base.Height > 0 || run.First > 0:
		return "The node must then fetch all keys and values from peers, or from a --snapshot." + onlyCopy
	}
	way := "The node may then have to fetch all old blocks from peers, and replay them."
	if run.Last > 0 {
		way += fmt.Sprintf(" With --checkpoint %d:%s it would fetch the keys and values instead.", run.Last, run.Hash)
	}
	return way + onlyCopy
}
