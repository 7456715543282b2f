package peerset

import (
	"slices"
	"time"

	"github.com/tessel-network/tessel/wire"
)

const (
	// maxFormerSuppliers keeps their redialling under one dial a second.
	maxFormerSuppliers = 4
	formerSupplierGap  = 5 * time.Second
)

// formerSuppliers are the latest peers that left after delivering, and had not
// failed since. A starved node dials them again and again, while any other address
// waits for the whole book to have had its turn. An attacker can get on the list
// only by delivering, and is taken off by its first failure.
type formerSuppliers struct{ list []formerSupplier }

type formerSupplier struct {
	wire.Address
	triedAt time.Time
}

func (f *formerSuppliers) add(a wire.Address, now time.Time) {
	f.remove(a.ID)
	f.list = appendRecent(f.list, formerSupplier{a, now}, maxFormerSuppliers)
}

func (f *formerSuppliers) remove(id wire.PeerID) {
	f.list = slices.DeleteFunc(f.list, func(s formerSupplier) bool { return s.ID == id })
}

// due returns those whose turn has come, and starts their next wait.
func (f *formerSuppliers) due(now time.Time, gap time.Duration) (due []wire.Address) {
	for i, s := range f.list {
		if now.Sub(s.triedAt) >= gap {
			f.list[i].triedAt = now
			due = append(due, s.Address)
		}
	}
	return due
}
