package blockstore

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// Release d759740e had no head record. It kept one copy of the like in a tail file, and
// vouched for that with two stamp files. The first start on its directory reads the tail, saves
// both copies of the record, and only then deletes those files and replaces the progress.
// If an operator has gone back to that release meanwhile, there is a record already, and it is the older.

func releasedPaths(dir string) []string {
	return []string{beside(dir, ".tail"), beside(dir, ".stamp0"), beside(dir, ".stamp1")}
}

// releasedProgress is the fields of that release's progress that have been replaced.
type releasedProgress struct {
	present bool // the progress is that release's

	Tip                      chain.Bytes // the best block whose chain was saved
	PriorTip                 chain.Ref   // what a crash may have left in the tail
	Doubt                    uint8
	Accepted, AcceptedWeight uint64
	LostStates               []chain.Ref // blocks that may have beaten the Tip before a loss

	Halt           string     // a message, which stood until the terms changed
	LostHalt       *chain.Ref // set if only the tail knew of a halt
	CertifiedTwice uint64     // a height at which two certificates conflict
	InvalidInGap   chain.Ref  // the highest verdict
	InvalidBelow   []chain.Ref
	Backed         uint64 // a height up to which the checkpoint's chain is final without it
	Unbacked       Spans  // where a run ends in one, only a former checkpoint made it final
	UnruledFrom    uint64 // the highest number if no block was spared the rule
	UnruledGaps    Spans
}

// takeReleased fills in what that release's progress says in other ways.
func (p *Progress) takeReleased(data []byte) (err error) {
	if err := json.Unmarshal(data, &p.released); err != nil {
		return err
	}
	p.released.present = true
	old := p.released
	p.Finding, p.Verdicts = old.finding(p.Terms), Verdicts(old.InvalidBelow).With(old.InvalidInGap)
	if p.Unruled = old.UnruledGaps; p.Rule != "" && old.UnruledFrom < math.MaxUint64 {
		p.Unruled = p.Unruled.With(old.UnruledFrom, math.MaxUint64)
	}
	for _, runs := range [][]Run{p.Earlier, p.Final} {
		for i, run := range runs {
			runs[i].Certified = p.releasedCertified(run)
		}
	}
	if len(old.Tip) > 0 || old.Accepted > 0 {
		p.HighWater = HighWater{MinHeight: old.Accepted, MaxWeight: old.AcceptedWeight}
		p.HighWater.Head, err = decodeHeader(old.Tip)
	}
	return err
}

func (old releasedProgress) finding(terms Terms) Finding {
	switch {
	case old.LostHalt != nil:
		return Finding{Cause: EvidenceLost}
	case old.CertifiedTwice > 0:
		text := fmt.Sprintf("two certificates make different blocks final at height %d; check --genesis, and the parent chain", old.CertifiedTwice)
		return Finding{Cause: ChainsConflict, Text: cmp.Or(old.Halt, text)}
	case strings.Contains(old.Halt, "is final, but is invalid"):
		return Finding{Cause: InvalidBlock, Under: terms.ID(), Text: old.Halt}
	case old.Halt != "":
		return Finding{Cause: ChainsConflict, Under: terms.ID(), Text: old.Halt}
	}
	return Finding{}
}

// releasedCertified is Run.Certified. The release took the end of a run to be certified unless it was, or had been, the checkpoint.
func (p *Progress) releasedCertified(run Run) uint64 {
	old, height := p.released, run.Last
	if p.Certificate != nil && p.Certificate.Block == run.End() {
		return height
	}
	if run.End() == p.Checkpoint {
		height = min(height, old.Backed)
	}
	if old.Unbacked.Has(height) {
		height = old.Unbacked[old.Unbacked.from(height)].First - 1
	}
	return height
}

// The bits of releasedProgress.Doubt that still matter.
const (
	doubtTipLost   = 2 << iota
	doubtDamaged   // a loss was found, and the node had not answered since
	doubtUnproven  // the directory may have been an older copy
	doubtContested // the head may have been on another branch than the Tip
	doubtLowered   // the Tip is below Accepted
)

// releasedTail is what a tail file says.
type releasedTail struct {
	headRecord
	doubt       uint8
	haltedUnder *chain.Ref // nil unless the node had halted, and then its checkpoint
}

// loadTail returns nil if the file is missing or damaged. It is two sectors, each a list
// of four fields that begin with their lengths, and a checksum.
func (s *Store) loadTail() (*releasedTail, error) {
	const numberBytes = 29
	data, err := readFile(s.logs.fs, releasedPaths(s.logs.path)[0])
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !isUnreadable(err) {
		return nil, err
	}
	if err != nil || len(data) < 2*sectorBytes {
		return nil, nil
	}
	be := binary.BigEndian
	var fields [][]byte
	for sector := range slices.Chunk(data[:2*sectorBytes], sectorBytes) {
		rest := sector[:sectorBytes-crc32.Size]
		if crc32.Update(checksum(s.copies.genesis[:]), castagnoli, rest) != be.Uint32(sector[len(rest):]) {
			return nil, nil
		}
		for range 4 {
			end := 2 + be.Uint16(rest)
			fields, rest = append(fields, rest[2:end]), rest[end:]
		}
	}
	numbers := fields[0]
	if len(numbers) != numberBytes {
		return nil, nil
	}
	t := &releasedTail{doubt: numbers[12], haltedUnder: decodeRef(fields[6]), headRecord: headRecord{
		Salt: be.Uint32(numbers), Segment: segment(be.Uint32(numbers[4:])), Offset: be.Uint32(numbers[8:]),
		Certificate: fields[4], Conflict: fields[5],
	}}
	if block := decodeRef(fields[7]); block != nil {
		t.Verdict = *block
	}
	t.HighWater.Head, err = decodeHeader(fields[1])
	return t, err
}

func decodeRef(b []byte) *chain.Ref {
	if len(b) == 0 {
		return nil
	}
	return &chain.Ref{Height: binary.BigEndian.Uint64(b), Hash: chain.Hash(b[8:])}
}

// releaseRanSince reports that the release wrote the latest progress, and that the record was not made from this tail.
func (s *Store) releaseRanSince(r *headRecord, t *releasedTail) bool {
	return s.Progress().released.present && (r.Salt != t.Salt || r.Segment != t.Segment || r.Offset != t.Offset)
}

// migrate is reconcile for a tail. Wherever the release was unsure of its former head, the mark is Unknown.
// The record of an earlier upgrade, which may be nil, still binds.
func (s *Store) migrate(t *releasedTail, earlier *headRecord, v survey) (Progress, error) {
	p, r := s.Progress(), &t.headRecord
	old, tailTip := p.released, refOf(r.HighWater.Head)
	sameTip := tailTip == refOf(p.HighWater.Head)
	older := s.reportLostLog(r, v)
	own := r.Salt == s.logs.salt
	newer := isBetter(r.HighWater, p.HighWater)
	if own {
		newer = !v.goesBeyond(s.ownEnd(r))
		older = older || (!newer && !sameTip && tailTip != old.PriorTip)
	}
	if under := t.haltedUnder; under != nil && !p.Finding.Permanent() && (p.Finding.Cause == "" || *under != p.Checkpoint) {
		r.Finding = Finding{Cause: EvidenceLost}
	}
	err := p.takeRecord(r, newer && (!sameTip || s.FoundDamage()), newer || !own)
	if earlier != nil {
		err = errors.Join(err, p.takeRecord(earlier, !isBetter(p.HighWater, earlier.HighWater), true))
	}

	doubt := old.Doubt | t.doubt
	if newer {
		doubt = t.doubt
	}
	damaged := doubt&doubtDamaged != 0 || s.FoundDamage()
	p.HighWater.Unknown = older || doubt&doubtTipLost != 0 || (doubt&doubtLowered != 0 && p.HighWater.MinHeight == 0) ||
		(damaged && (doubt&(doubtUnproven|doubtContested) != 0 || slices.ContainsFunc(old.LostStates, func(at chain.Ref) bool {
			return at.Height > refOf(p.HighWater.Head).Height
		})))
	return p, err
}

// hasReleasedFiles reports whether that release has saved a tail here. It wrote the second stamp file before that.
func (s *Store) hasReleasedFiles() bool {
	return slices.ContainsFunc(releasedPaths(s.logs.path)[:2], s.exists)
}

func (s *Store) exists(path string) bool {
	_, err := s.logs.fs.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func (s *Store) removeReleasedFiles() error {
	for _, path := range append(releasedPaths(s.logs.path), s.logs.join("damage-found")) {
		if !s.exists(path) {
			continue
		}
		if err := errors.Join(s.logs.fs.RemoveAll(path), durable.SyncDir(s.logs.fs, s.logs.fs.PathDir(path))); err != nil {
			return err
		}
	}
	return nil
}
