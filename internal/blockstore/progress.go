package blockstore

import (
	"encoding/json"

	"github.com/tessel-network/tessel/chain"
)

// Progress is what a node has learnt that the blocks themselves do not show.
// The store only keeps it. The zero Progress is that of a new node.
type Progress struct {
	// Final is the runs of saved headers that are known to be final, lowest
	// first. A node in step with its peers has one, from block 0.
	Final       []Run
	Certificate *chain.Certificate // the highest; may be nil
	Conflict    *chain.Certificate // one that contradicts the rest; may be nil
	Checkpoint  chain.Ref          // the one from which the state was, or is being, fetched
	Base        chain.Ref          // the block at which it was complete
	// Kept is the payloads that may be promised to peers.
	Kept Retention
	// Damaged is final heights that an offline check has left to be fetched again.
	Damaged []uint64
}

// Run is a stretch of final headers, each the parent of the next. A final block
// whose header has not arrived is a run of none, with First one above Last.
type Run struct {
	First, Last uint64
	Parent      chain.Hash // of the block at First-1
	Hash        chain.Hash // of the block at Last
}

// savedProgress is Progress with its certificates as bytes.
type savedProgress struct {
	Final                 []Run
	Certificate, Conflict chain.Bytes
	Checkpoint, Base      chain.Ref
	Kept                  Retention
	Damaged               []uint64 `json:",omitempty"`
}

// MarshalJSON writes the form that is saved.
func (p Progress) MarshalJSON() ([]byte, error) {
	encode := func(c *chain.Certificate) []byte {
		if c == nil {
			return nil
		}
		return c.Encode()
	}
	return json.Marshal(savedProgress{p.Final, encode(p.Certificate), encode(p.Conflict), p.Checkpoint, p.Base, p.Kept, p.Damaged})
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *Progress) UnmarshalJSON(data []byte) error {
	var saved savedProgress
	err := json.Unmarshal(data, &saved)
	decode := func(b []byte) (c *chain.Certificate) {
		if len(b) > 0 && err == nil {
			c, err = chain.DecodeCertificate(b)
		}
		return c
	}
	*p = Progress{saved.Final, decode(saved.Certificate), decode(saved.Conflict), saved.Checkpoint, saved.Base, saved.Kept, saved.Damaged}
	return err
}
