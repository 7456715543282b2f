package blockstore

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// The rules record lies beside the store's directory, in two copies that are each replaced whole. Its signatures show any damage.

// RulesMark names the best rules record that a node has had. It is in the head record too, so that
// a node which has lost the record itself, or is given an older genesis file, knows that.
type RulesMark struct {
	Keys   chain.Hash // the chain.Rules.ID under which it was verified
	Record chain.RecordID
}

// MarkOf names the record of a genesis. It is zero if there is none.
func MarkOf(g *chain.Genesis) RulesMark {
	if g.Record() == nil {
		return RulesMark{}
	}
	return RulesMark{g.Rules.ID(), g.Record().ID()}
}

// Beats reports whether a node with this mark must not answer under another.
func (m RulesMark) Beats(other RulesMark) bool {
	if m.Keys == other.Keys || other == (RulesMark{}) {
		return m.Record.Beats(other.Record)
	}
	return m.Record.Outlasts(other.Record)
}

// RulesPaths are where the store in a directory has the two copies of its rules record.
func RulesPaths(dir string) [2]string {
	return [2]string{beside(dir, ".rules0"), beside(dir, ".rules1")}
}

// ReadRules returns what each copy of the store in a directory holds. One that cannot be read is nil, since the mark shows any loss.
func ReadRules(fs vfs.FS, dir string) (copies [2][]byte) {
	for i, path := range RulesPaths(dir) {
		if data, err := readFile(fs, path); err == nil {
			copies[i] = data
		}
	}
	return copies
}

// Rules is ReadRules for an open store.
func (s *Store) Rules() [2][]byte { return ReadRules(s.logs.fs, s.logs.path) }

// ReportRules counts one of the copies as damaged, and names it in the log.
func (s *Store) ReportRules(index int) {
	s.report(fmt.Errorf("%s is missing or %w", RulesPaths(s.logs.path)[index], ErrDamaged))
}

// SaveRules returns once both copies durably hold an encoded record.
func (s *Store) SaveRules(record []byte) error {
	fs := s.logs.fs
	for _, path := range RulesPaths(s.logs.path) {
		d := dir{fs: fs, path: fs.PathDir(path)}
		if err := errors.Join(d.replace(fs.PathBase(path), bytes.Clone(record)), d.sync()); err != nil {
			return fmt.Errorf("saving the rules record: %w", err)
		}
	}
	return nil
}

// takeRules takes in a head record's mark, if that is the later one. It reports whether the
// record's certificates and halts count: those of a finality key that has since been replaced do not.
func (p *Progress) takeRules(r *headRecord, newer bool) (counts bool) {
	sameKey := bytes.Equal(p.FinalityKey, r.FinalityKey)
	if p.Rules.Beats(r.Rules) || (!r.Rules.Beats(p.Rules) && !newer) {
		return sameKey
	}
	if p.Rules = r.Rules; !sameKey {
		p.Certificate, p.Conflict, p.Finding = nil, nil, Finding{} // the runs go when package finality finds that FinalityKey is not the record's
	}
	return true
}
