package blockstore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tessel-network/tessel/chain"
)

// Progress is what a node has learnt that the blocks themselves do not show.
// The store only keeps it, and adds to Gaps what it finds lost when it opens.
// The zero Progress is that of a new node.
type Progress struct {
	// Final is the runs of saved headers that are known to be final, lowest
	// first. A node in step with its peers has one, from block 0.
	Final       []Run
	Certificate *chain.Certificate // the highest; may be nil
	Conflict    *chain.Certificate // one that contradicts the rest; may be nil
	Checkpoint  chain.Ref          // the one that the node was last run with
	Base        chain.Ref          // the block at which a state that was fetched was complete
	// Overtaken is the former values of Certificate and Conflict that may have yet to reach their files; see uncompared.go.
	Overtaken []*chain.Certificate
	// Halt says why the node has halted, if it has. It stands until the checkpoint, the rule or the keys change.
	Halt string `json:",omitempty"`
	// LostHalt is the checkpoint, or zero, under which the node had halted, if only the head record knew of that. The
	// evidence cannot be judged again, so the halt stands under any terms.
	LostHalt *chain.Ref `json:",omitempty"`
	// CertifiedTwice is a height at which two blocks are final, neither by the Checkpoint alone, or zero.
	// The evidence may be lost, so this halts the node under any terms.
	CertifiedTwice uint64 `json:",omitempty"`
	// Backed is a height up to which the Checkpoint's chain would be final without it, or zero.
	Backed uint64 `json:",omitempty"`
	// InvalidInGap is the highest block up to the base that is known to be invalid, whatever the checkpoint was, or zero.
	// It outlasts the block and, in the head record, the store. It halts the node under any checkpoint below it.
	InvalidInGap chain.Ref `json:",omitzero"`
	// InvalidBelow is the next highest such blocks, highest first, in case another rule passes that one. At MaxInvalidBelow it may lack more.
	InvalidBelow []chain.Ref `json:",omitempty"`
	// FetchedUnder is the checkpoint of that time, or Base if that had yet to be checked. It stands if none is configured.
	FetchedUnder chain.Ref
	// Earlier is runs below the first of Final, lowest first. A node that skips
	// ahead to a snapshot has them until the headers between have come.
	Earlier []Run
	// Unbacked is heights that the node had built on, and that only a checkpoint which has since been replaced made final.
	// A span counts only while some run ends in it, as whatever extends that run makes all of it final.
	// A certificate for a block of the run takes out the heights up to its own.
	Unbacked Spans `json:",omitempty"`
	// Applied is the highest block that has been both final and applied.
	Applied uint64
	// Checked is the last head that was above Applied. Its root, and those of its
	// ancestors down to the base, stay checked even if the state is lost.
	Checked chain.Ref
	// HighWater, like the certificates and a halt, is also in the head record, and so outlives the blocks that it names.
	HighWater HighWater
	// Recorded is the sequence number that the head record had before this was saved. The store fills it in.
	Recorded uint64 `json:",omitempty"`
	// Ceiling, unless it is zero, is a final height that the head has not passed. A start that
	// finds the state there need not replay the saved blocks to regain its former head.
	Ceiling uint64 `json:",omitempty"`
	// Payloads are promised to peers if they are above Start, named by Kept, and
	// not in Gaps. Start is the first snapshot's base, if the node began with one.
	Start uint64
	Kept  Retention
	// Gaps is the heights at which something may be missing or damaged, until they
	// have been checked and fetched again.
	Gaps Spans
	// Scrubbed is the height that the background check has reached.
	Scrubbed uint64
	// Keys are the sequencer keys under which every saved header was verified, or none if
	// that is not known.
	Keys []chain.Sequencer `json:",omitempty"`
	// RetiredUpTo is the highest block that was ever dropped since its key had been retired.
	// Damage to the log can undo a deletion, so Keys vouch for no header up to there.
	RetiredUpTo uint64 `json:",omitempty"`
	// UnruledFrom is the lowest height at which a block may have been applied without an
	// embedder's rule. It is the highest number if none has been.
	UnruledFrom uint64 `json:",omitempty"`
	// UnruledGaps is the gaps that were open at a start without the rule, and may have been filled since.
	UnruledGaps Spans `json:",omitempty"`
	// Pardoned says that a repair has withdrawn verdicts which may have been the rule's, and that the node has yet
	// to replay its saved blocks. A tool would apply them without the rule.
	Pardoned bool `json:",omitempty"`
	// Rule names the rule that the blocks below UnruledFrom have met.
	Rule string `json:",omitempty"`

	released releasedProgress // read, and never written
}

// MaxInvalidBelow bounds Progress.InvalidBelow.
const MaxInvalidBelow = 64

// AddVerdict is InvalidInGap and InvalidBelow with one more invalid block.
func AddVerdict(highest chain.Ref, below []chain.Ref, block chain.Ref) (chain.Ref, []chain.Ref) {
	all := slices.Concat([]chain.Ref{highest}, below, []chain.Ref{block})
	all = slices.DeleteFunc(all, func(b chain.Ref) bool { return b.Height == 0 })
	slices.SortStableFunc(all, func(a, b chain.Ref) int { return cmp.Compare(b.Height, a.Height) })
	switch all = slices.Compact(all); len(all) {
	case 0:
		return chain.Ref{}, nil
	case 1:
		return all[0], nil
	}
	return all[0], all[1:min(len(all), 1+MaxInvalidBelow)]
}

// haltedUnder is nil unless the node has halted, and then its checkpoint at that time, or zero.
func (p Progress) haltedUnder() *chain.Ref {
	if p.LostHalt == nil && (p.Halt != "" || p.CertifiedTwice > 0) {
		return &p.Checkpoint
	}
	return p.LostHalt
}

// HasKeysOf reports whether Keys are a genesis's.
func (p Progress) HasKeysOf(g *chain.Genesis) bool {
	return slices.EqualFunc(p.Keys, g.Sequencers, func(a, b chain.Sequencer) bool {
		return a.FromHeight == b.FromHeight && bytes.Equal(a.PublicKey, b.PublicKey)
	})
}

// Run is a stretch of final headers, each the parent of the next. A final block
// whose header has not arrived is a run of none, with First one above Last.
type Run struct {
	First, Last uint64
	Parent      chain.Hash // of the block at First-1; zero may stand for it in a node's lowest run
	Hash        chain.Hash // of the block at Last
}

// Empty reports whether the run has no header yet.
func (r Run) Empty() bool { return r.First > r.Last }

// plainProgress is Progress without its methods.
type plainProgress Progress

// savedProgress is Progress with its signed parts as bytes.
type savedProgress struct {
	plainProgress
	releasedProgress
	Certificate, Conflict chain.Bytes
	Overtaken             []chain.Bytes `json:",omitempty"`
}

// MarshalJSON writes the form that is saved.
func (p Progress) MarshalJSON() ([]byte, error) {
	saved := savedProgress{plainProgress: plainProgress(p), Certificate: encodeCertificate(p.Certificate), Conflict: encodeCertificate(p.Conflict)}
	for _, c := range p.Overtaken {
		saved.Overtaken = append(saved.Overtaken, c.Encode())
	}
	return json.Marshal(saved)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (p *Progress) UnmarshalJSON(data []byte) error {
	var saved savedProgress
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	*p = Progress(saved.plainProgress)
	for _, encoded := range saved.Overtaken {
		c, err := chain.DecodeCertificate(encoded)
		if err != nil {
			return err
		}
		p.Overtaken = append(p.Overtaken, c)
	}
	var errs [3]error
	p.Certificate, errs[0] = decodeCertificate(saved.Certificate)
	p.Conflict, errs[1] = decodeCertificate(saved.Conflict)
	if p.released = saved.releasedProgress; len(saved.Tip) > 0 || saved.Accepted > 0 {
		p.HighWater = HighWater{MinHeight: saved.Accepted, MaxWeight: saved.AcceptedWeight}
		p.HighWater.Head, errs[2] = decodeHeader(saved.Tip)
	}
	return errors.Join(errs[:]...)
}

func encodeCertificate(c *chain.Certificate) []byte {
	if c == nil {
		return nil
	}
	return c.Encode()
}

func decodeCertificate(b []byte) (*chain.Certificate, error) {
	if len(b) == 0 {
		return nil, nil
	}
	return chain.DecodeCertificate(b)
}
