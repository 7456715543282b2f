package blockstore

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// Progress is what a node has learnt that the blocks themselves do not show.
// The store only keeps it, and adds to Gaps what it finds lost when it opens.
// The zero Progress is that of a new node. Each group of fields has one owner among the stages.
type Progress struct {
	// Package finality's:

	// Final is the runs of saved headers that are known to be final, lowest
	// first. A node in step with its peers has one, from block 0.
	Final []Run
	// Earlier is runs below the first of Final, lowest first. A node that skips
	// ahead to a snapshot has them until the headers between have come.
	Earlier     []Run
	Certificate *chain.Certificate // the highest; may be nil
	Evidence
	Terms           // that the node was last run with
	Rules RulesMark `json:",omitzero"`
	// FinalityKey is the one whose certificates the runs rest on. It is nil for the founding one.
	FinalityKey chain.Bytes `json:",omitempty"`
	// FormerFinalityKeys lists the last of those that it has replaced, oldest first.
	FormerFinalityKeys []chain.Bytes `json:",omitempty"`
	// Doubted says that some of Final rests only on a former key, until the headers from a certificate of this one have reached it.
	Doubted bool `json:",omitempty"`
	// Unruled is the heights at which a block may have been applied, or have filled a gap, without Terms.Rule.
	Unruled Spans `json:",omitempty"`
	// RetiredUpTo is the highest block that was ever dropped since its key had been retired.
	// Damage to the log can undo a deletion, so Terms.Keys vouch for no header up to there.
	RetiredUpTo uint64 `json:",omitempty"`
	// Rekeyed is the heights at which headers were saved under other keys than Terms.Keys. Damage can bring
	// back a header that has been replaced, so it never shrinks, and a signature there is checked at every read.
	Rekeyed Spans `json:",omitempty"`
	// Pardoned says that a repair has withdrawn verdicts which may have been the rule's, and that the node has yet
	// to replay its saved blocks. A tool would apply them without the rule.
	Pardoned bool `json:",omitempty"`

	// Package history's:

	Base chain.Ref // the block at which a state that was fetched was complete
	// FetchedUnder is the checkpoint of that time, or Base if that had yet to be checked. It stands if none is configured.
	FetchedUnder chain.Ref
	// Applied is the highest block that has been both final and applied.
	Applied uint64
	// Checked is the last head that was above Applied. Its root, and those of its
	// ancestors down to the base, stay checked even if the state is lost.
	Checked chain.Ref
	// Payloads are promised to peers if they are above Start, named by Kept, and
	// not in Gaps. Start is the first snapshot's base, if the node began with one.
	Start uint64
	Kept  Retention
	// History is the last number of blocks that the node was told to keep: MaxUint64 for all, and zero if it never was.
	// It is nil if no node has run here, or an earlier version ran last.
	History *uint64 `json:",omitempty"`
	// Gaps is the heights at which something may be missing or damaged, until they
	// have been checked and fetched again.
	Gaps Spans
	// Lost is those of Gaps that were once saved. The others have been skipped, or wait to be judged by a new rule.
	Lost Spans `json:",omitempty"`
	// Scrubbed is the height that the background check has reached.
	Scrubbed uint64

	// Package liveness's, the applier's, and the store's own:

	// HighWater, like the certificate and a halt, is also in the head record, and so outlives the blocks that it names.
	HighWater HighWater
	// FinalSeen dates the highest final block, on a chain with a maxFinalAge.
	FinalSeen Sighting `json:",omitzero"`
	// Ceiling, unless it is zero, is a final height that the head has not passed. A start that
	// finds the state there need not replay the saved blocks to regain its former head.
	Ceiling uint64 `json:",omitempty"`
	// StateHistory is the setting that the node was last run with, which the tools go by. It is nil if an earlier version ran last.
	StateHistory *uint64 `json:",omitempty"`
	// LeftDamage has a start read the state's history and this part of its keys. A tool has found damage in either, and left it.
	LeftDamage *proof.Prefix `json:",omitempty"`
	// Recorded is the sequence number that the head record had before this was saved.
	Recorded uint64 `json:",omitempty"`

	released releasedProgress // read, and never written
}

// Sighting says for how long a node had known the block at a height, when its own clock showed some time.
type Sighting struct {
	Height    uint64
	Age       time.Duration
	SavedAtMs int64
}

// DefaultHistory is the least number of blocks that a node keeps while Progress.History is zero.
const DefaultHistory = 43_200

// NoteLost makes gaps of heights at which saved blocks are damaged or missing.
func (p *Progress) NoteLost(heights Spans) {
	for _, span := range heights {
		p.Gaps, p.Lost = p.Gaps.With(span.First, span.Last), p.Lost.With(span.First, span.Last)
	}
}

// Run is a stretch of final headers, each the parent of the next. A final block
// whose header has not arrived is a run of none, with First one above Last.
type Run struct {
	First, Last uint64
	Parent      chain.Hash // of the block at First-1; zero may stand for it in a node's lowest run
	Hash        chain.Hash // of the block at Last
	// Certified is the highest height at which a certificate has named a block of the run's chain, or zero.
	// Above that only a checkpoint, of this start or an earlier one, makes the run final.
	Certified uint64 `json:",omitempty"`
}

// Empty reports whether the run has no header yet.
func (r Run) Empty() bool { return r.First > r.Last }

// Has reports whether the run has a header at a height.
func (r Run) Has(height uint64) bool { return r.First <= height && height <= r.Last }

// End is the block at Last.
func (r Run) End() chain.Ref { return chain.Ref{Height: r.Last, Hash: r.Hash} }

// Below is the block at First-1.
func (r Run) Below() chain.Ref { return chain.Ref{Height: r.First - 1, Hash: r.Parent} }

// progressVersion is that of the saved form. Release d759740e wrote none.
const progressVersion = 2

// plainProgress is Progress without its methods.
type plainProgress Progress

// savedProgress is Progress with its signed parts as bytes.
type savedProgress struct {
	Version int
	plainProgress
	Certificate, Conflict chain.Bytes
	Overtaken             []chain.Bytes `json:",omitempty"`
}

// MarshalJSON writes the form that is saved.
func (p Progress) MarshalJSON() ([]byte, error) {
	saved := savedProgress{Version: progressVersion, plainProgress: plainProgress(p), Certificate: encodeCertificate(p.Certificate), Conflict: encodeCertificate(p.Conflict)}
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
	if saved.Version == 0 {
		errs[2] = p.takeReleased(data)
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
