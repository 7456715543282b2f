package blockstore

import (
	"encoding/json"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// MaxPending bounds HighWater.Pending.
const MaxPending = 4

// HighWater says how far a node has come, so that a loss on disk takes no answer back.
// The store only keeps it. The zero value is that of a new node.
type HighWater struct {
	// Head is the head at the last commit, or a better one that the node has yet to regain. It may be nil.
	Head *chain.Header
	// Final is a height up to which finality is known to allow Head.
	Final uint64 `json:",omitempty"`
	// Pending is the saved blocks that may have become the head since. They are named before their
	// roots are checked, so that the head waits for no further fsync. Any of them may be invalid.
	Pending []*chain.Header
	// Unknown says that the node has had data, and that no current record of it was left.
	Unknown bool `json:",omitempty"`
	// MinHeight stands in for a head whose header is not known, as after `tessel db unwind`.
	// A head that is heavier than MaxWeight need not be so high, unless MaxWeight is zero.
	MinHeight, MaxWeight uint64 `json:",omitempty"`
}

// Best is the best block that may have been the head, or nil.
func (w HighWater) Best() *chain.Header {
	best := w.Head
	for _, h := range w.Pending {
		if best == nil || h.Beats(best) {
			best = h
		}
	}
	return best
}

// Names reports whether a block is Head or is pending.
func (w HighWater) Names(block chain.Ref) bool {
	return refOf(w.Head) == block || slices.ContainsFunc(w.Pending, func(h *chain.Header) bool { return h.Ref() == block })
}

// Equal reports whether two marks say the same.
func (w HighWater) Equal(other HighWater) bool {
	same := func(a, b *chain.Header) bool { return refOf(a) == refOf(b) }
	return same(w.Head, other.Head) && slices.EqualFunc(w.Pending, other.Pending, same) &&
		w.Final == other.Final && w.Unknown == other.Unknown && w.MinHeight == other.MinHeight && w.MaxWeight == other.MaxWeight
}

func refOf(h *chain.Header) chain.Ref {
	if h == nil {
		return chain.Ref{}
	}
	return h.Ref()
}

// plainHighWater is HighWater without its methods.
type plainHighWater HighWater

// savedHighWater is HighWater with its headers as bytes.
type savedHighWater struct {
	plainHighWater
	Head    []byte   `json:",omitempty"`
	Pending [][]byte `json:",omitempty"`
}

// MarshalJSON writes the form that is saved.
func (w HighWater) MarshalJSON() ([]byte, error) {
	saved := savedHighWater{plainHighWater: plainHighWater(w), Head: encodeHeader(w.Head)}
	for _, h := range w.Pending {
		saved.Pending = append(saved.Pending, h.Encode())
	}
	return json.Marshal(saved)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (w *HighWater) UnmarshalJSON(data []byte) (err error) {
	var saved savedHighWater
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	*w = HighWater(saved.plainHighWater)
	for _, encoded := range saved.Pending {
		h, err := chain.DecodeHeader(encoded)
		if err != nil {
			return err
		}
		w.Pending = append(w.Pending, h)
	}
	w.Head, err = decodeHeader(saved.Head)
	return err
}

func encodeHeader(h *chain.Header) []byte {
	if h == nil {
		return nil
	}
	return h.Encode()
}

func decodeHeader(b []byte) (*chain.Header, error) {
	if len(b) == 0 {
		return nil, nil
	}
	return chain.DecodeHeader(b)
}
