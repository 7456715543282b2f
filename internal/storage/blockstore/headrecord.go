package blockstore

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/chain"
)

// headRecord is the part of the progress that no loss may take back. It lies beside the store's
// directory, in two copies, and so outlives the loss of that, or its return from a backup. It also has
// the length of the active segment, whose truncation would otherwise look like a crash in mid-write.
//
// It is saved after each commit's own fsync and before the commit returns. So it never says more than
// is durable, nor less than was reported as saved. If it is put back together with the blocks, nothing
// can tell: that is an old disk, and is for the proof of freshness to deal with.
type headRecord struct {
	Salt    uint32  // of the store
	Segment segment // where its last commit ended
	Offset  uint32

	HighWater             HighWater
	Certificate, Conflict []byte      `json:",omitempty"`
	Finding               Finding     `json:",omitzero"` // if it has halted the node
	Verdict               chain.Ref   `json:",omitzero"` // the highest
	History, StateHistory *uint64     `json:",omitempty"`
	Rules                 RulesMark   `json:",omitzero"`
	FinalityKey           chain.Bytes `json:",omitempty"`

	sequence uint64 // of the copy that it was read from; zero if it was not
}

func (s *Store) saveRecord(r *headRecord) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return s.copies.save(data)
}

// writeRecord is called after each commit, and whenever there is a new active segment.
func (s *Store) writeRecord() error {
	return s.saveRecord(s.Progress().record(s.logs.salt, place{segment: s.active.segment, offset: s.active.size}))
}

func (p Progress) record(salt uint32, end place) *headRecord {
	r := &headRecord{
		Salt: salt, Segment: end.segment, Offset: end.offset, HighWater: p.HighWater,
		Certificate: encodeCertificate(p.Certificate), Conflict: encodeCertificate(p.Conflict), Verdict: p.Verdicts.Highest(),
		History: p.History, StateHistory: p.StateHistory, Rules: p.Rules, FinalityKey: p.FinalityKey,
	}
	if p.Finding.HoldsUnder(p.Terms) {
		r.Finding = p.Finding
	}
	return r
}

// loadRecord returns nil if neither copy is whole.
func (s *Store) loadRecord() (*headRecord, error) {
	data, err := s.copies.load()
	if err != nil || data == nil {
		return nil, err
	}
	r := &headRecord{sequence: s.copies.files[1].sequence}
	return r, json.Unmarshal(data, r)
}

// ownEnd is where a record says that the last commit to this store ended, or zero.
func (s *Store) ownEnd(r *headRecord) place {
	if r == nil || r.Salt != s.logs.salt {
		return place{}
	}
	return place{segment: r.Segment, offset: r.Offset}
}

// survey is what a recovery has found of the log.
type survey struct {
	manifest manifest
	segments []segment
	sound    place  // where the last sound batch that was replayed ends
	indexed  place  // see lastIndexed
	witness  string // see Options.Witness
}

func (v survey) hasLog() bool { return v.manifest.Next > 0 || len(v.segments) > 0 }

// goesBeyond reports whether the manifest or the sound batches go on after a place.
func (v survey) goesBeyond(at place) bool { return at.segment < v.manifest.Next || at.before(v.sound) }

func (at place) before(other place) bool {
	return at.segment < other.segment || (at.segment == other.segment && at.offset < other.offset)
}

// reportLostLog reports what the record, which may be nil, or the index or the witness shows the log to lack.
// It returns whether the index knows of a commit that the record does not, as a page is written after both.
func (s *Store) reportLostLog(r *headRecord, v survey) (recordIsOlder bool) {
	end := s.ownEnd(r)
	switch {
	case r != nil && r.Salt != s.logs.salt && refOf(r.HighWater.Best()).Height > 0:
		s.report(fmt.Errorf("%s is not the directory in which block %s was saved, and that one is lost or %w", s.logs.path, r.HighWater.Best().Ref(), ErrDamaged))
	case end.segment > 0 && !v.goesBeyond(end) && (!slices.Contains(v.segments, end.segment) || (end.offset > 0 && v.sound.before(end))):
		s.report(fmt.Errorf("%s is missing, cut short or %w: it lacks some of the %d bytes that were saved", s.logs.join(end.segment.name()), ErrDamaged, end.offset))
	case !v.hasLog() && v.witness != "":
		s.report(fmt.Errorf("%s is missing or empty, though %s shows that it was written, so the store is %w", s.logs.path, v.witness, ErrDamaged))
	}
	if v.indexed.segment < v.manifest.Next || !v.sound.before(v.indexed) || !end.before(v.indexed) {
		return false
	}
	s.report(fmt.Errorf("%s is missing, cut short or %w: the index lists %d bytes of it", s.logs.join(v.indexed.segment.name()), ErrDamaged, v.indexed.offset))
	return true
}

// reportCopies reports each copy that is not as a power cut may leave it. Recorded is Progress.Recorded of the log.
func (s *Store) reportCopies(mustExist bool, recorded uint64) {
	for _, f := range s.copies.files {
		if f.damaged || (f.missing && mustExist) || (0 < f.sequence && f.sequence < recorded) {
			s.report(fmt.Errorf("%s is missing, an older copy, another chain's or %w, and is being written again", f.path, ErrDamaged))
		}
	}
}

// reconcile joins the log's progress with the record, which may be nil, and reports what either lacks.
func (s *Store) reconcile(r *headRecord, v survey) (Progress, error) {
	p := s.Progress()
	older := s.reportLostLog(r, v)
	if r == nil {
		// A first start saves the record before any of these.
		used := v.hasLog() || v.witness != "" || !s.copies.files[0].missing || !s.copies.files[1].missing || s.hasReleasedFiles()
		s.reportCopies(used, 0)
		p.HighWater.Unknown = used
		return p, nil
	}
	s.reportCopies(r.sequence > 1, p.Recorded)
	if r.Salt != s.logs.salt { // the two were not counted together, so either may be the older
		unknown := older || p.HighWater.Unknown || r.HighWater.Unknown
		err := p.takeRecord(r, isBetter(r.HighWater, p.HighWater), true)
		p.HighWater.Unknown = unknown || r.sequence < p.Recorded
		return p, err
	}
	newer := r.sequence > p.Recorded // if they are equal, a crash came between the log's fsync and the record's
	err := p.takeRecord(r, newer, newer)
	p.HighWater.Unknown = p.HighWater.Unknown || older || r.sequence < p.Recorded
	return p, err
}

// isBetter reports whether a mark is at least as high as another.
func isBetter(w, other HighWater) bool {
	return other.Best() == nil || (w.Best() != nil && !other.Best().Beats(w.Best()))
}

// takeRecord takes in a record's certificate, the greater of its settings and the log's and, if told to, its high-water mark and its reasons to halt.
// Those two can be taken back by a later commit.
func (p *Progress) takeRecord(r *headRecord, highWater, halts bool) error {
	certificate, err := decodeCertificate(r.Certificate)
	conflict, conflictErr := decodeCertificate(r.Conflict)
	counts := p.takeRules(r, halts)
	if counts && certificate != nil && (p.Certificate == nil || certificate.Block.Height > p.Certificate.Block.Height) {
		p.Certificate = certificate
	}
	if p.History != nil || p.Applied == 0 { // blocks of an earlier version may be an archive's, whatever the record says
		p.History = greater(p.History, r.History, DefaultHistory)
	}
	p.StateHistory = greater(p.StateHistory, r.StateHistory, 0)
	if highWater {
		p.HighWater = r.HighWater
	}
	if halts && counts {
		p.Conflict, p.Verdicts = cmp.Or(p.Conflict, conflict), p.Verdicts.With(r.Verdict)
		switch {
		case r.Finding.Cause == "" || r.Finding == p.Finding || p.Finding.Permanent():
		case r.Finding.Permanent(), r.Finding.Cause == CheckpointConflicts: // the second goes with its checkpoint, whatever the blocks showed
			p.Finding = r.Finding
		default: // other terms would need the blocks that led to it
			p.Finding = Finding{Cause: EvidenceLost, Key: r.Finding.Key}
		}
	}
	return errors.Join(err, conflictErr)
}

// greater picks the setting that keeps more. Nil is none, and zero stands for a default.
func greater(a, b *uint64, byDefault uint64) *uint64 {
	if a == nil || b != nil && cmp.Or(*b, byDefault) > cmp.Or(*a, byDefault) {
		return b
	}
	return a
}

// adoptRecord ends a recovery's reading. Unless it has found a record it saves one, before anything else is written:
// a new segment would make a first start look like a loss, and a new progress would lack what a migration reads.
func (s *Store) adoptRecord(r *headRecord, tail *releasedTail, v survey) (err error) {
	var p Progress
	migrates := tail != nil && (r == nil || s.releaseRanSince(r, tail))
	if migrates {
		p, err = s.migrate(tail, r, v)
	} else {
		p, err = s.reconcile(r, v)
	}
	if err != nil {
		return err
	}
	s.progress.Store(&p)
	s.copies.sequence = max(s.copies.sequence, p.Recorded)
	switch {
	case migrates:
		err = s.saveRecord(p.record(tail.Salt, place{segment: tail.Segment, offset: tail.Offset}))
	case r == nil || p.HighWater.Unknown:
		err = s.saveRecord(p.record(s.logs.salt, s.ownEnd(r)))
	}
	if err != nil {
		return err
	}
	return s.removeReleasedFiles()
}

// lastIndexed is where the last record ends that the highest page on disk lists, or zero.
func (s *Store) lastIndexed(names []string) (last place, _ error) {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasSuffix(name, ".page") })
	if len(names) == 0 {
		return last, nil
	}
	data, err := s.index.readChecked(slices.Max(names))
	if errors.Is(err, ErrDamaged) { // which is reported when the page is needed
		return last, nil
	} else if err != nil {
		return last, err
	}
	for _, slot := range decodePage(data[generationBytes:]).slots {
		for _, at := range slot.places {
			if end := (place{segment: at.segment, offset: at.end()}); at.segment&keptBit == 0 && last.before(end) {
				last = end
			}
		}
	}
	return last, nil
}
