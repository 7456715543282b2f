package blockstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// The manifest has no length for the active segment, so losing the end of that would look
// like a crash in mid-write. The tail file has it, and those parts of the progress that
// no loss may take back: the Tip, the certificates, a halt and a verdict. It lies beside the store's directory,
// so that it also outlives the loss of all that, or its return from an older copy.
//
// It is overwritten and synced after each commit's own fsync and before the commit returns.
// So it never says more than is durable, nor less than was reported as saved.
// Whether it is itself an older copy is for its stamp to show: see stamps.go.

// TailPath is where the store in a directory has its tail file.
func TailPath(dir string) string { return beside(dir, ".tail") }

func beside(dir, suffix string) string { return filepath.Clean(dir) + suffix }

// tail is what the file says.
type tail struct {
	place                 // where the last commit ended
	salt                  uint32
	doubt                 Doubt
	stamp                 Stamp
	clockWasMs            int64
	tip                   *chain.Header
	left                  *chain.Ref // the last of Progress.Left
	certificate, conflict *chain.Certificate
	haltedUnder           *chain.Ref // see Progress.haltedUnder
	invalidInGap          chain.Ref
}

// tailNumberBytes is the length of the first field. Another format has another.
const tailNumberBytes = 29

// tailFile is two sectors, so that a power cut tears neither. Each is a list of fields that
// begin with their lengths, and ends in a checksum that covers the chain's identity.
type tailFile struct {
	dir            // the one above the store's
	name    string // in that
	genesis chain.Hash
	file    vfs.File // nil until it is first written
	// spoilt says that load found a file which fails its checksum. No crash leaves such a one.
	spoilt bool
}

func newTailFile(o Options) tailFile {
	path := TailPath(o.Dir)
	return tailFile{dir: dir{fs: o.FS, path: o.FS.PathDir(path)}, name: o.FS.PathBase(path), genesis: o.Genesis}
}

func (f *tailFile) sum(data []byte) uint32 {
	return crc32.Update(checksum(f.genesis[:]), castagnoli, data)
}

func (f *tailFile) encodeSector(fields ...[]byte) []byte {
	data := make([]byte, 0, sectorBytes)
	for _, field := range fields {
		data = append(binary.BigEndian.AppendUint16(data, uint16(len(field))), field...)
	}
	data = data[:sectorBytes-crc32.Size]
	return binary.BigEndian.AppendUint32(data, f.sum(data))
}

// decodeSector returns the fields of a sector, if it is sound. Those that were not written are empty.
func (f *tailFile) decodeSector(sector []byte) (fields [4][]byte, ok bool) {
	data := sector[:sectorBytes-crc32.Size]
	if f.sum(data) != binary.BigEndian.Uint32(sector[len(data):]) {
		return fields, false
	}
	for i := range fields {
		end := 2 + binary.BigEndian.Uint16(data)
		fields[i], data = data[2:end], data[end:]
	}
	return fields, true
}

func (f *tailFile) encode(t tail) []byte {
	be := binary.BigEndian
	numbers := be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, t.salt), uint32(t.segment)), t.offset)
	numbers = be.AppendUint64(be.AppendUint64(append(numbers, byte(t.doubt)), uint64(t.stamp)), uint64(t.clockWasMs))
	return slices.Concat(
		f.encodeSector(numbers, encodeTip(t.tip), encodeRef(t.left)),
		f.encodeSector(encodeCertificate(t.certificate), encodeCertificate(t.conflict), encodeRef(t.haltedUnder), encodeRef(&t.invalidInGap)))
}

func encodeRef(block *chain.Ref) []byte {
	if block == nil {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(nil, block.Height), block.Hash[:]...)
}

func decodeRef(b []byte) *chain.Ref {
	if len(b) == 0 {
		return nil
	}
	return &chain.Ref{Height: binary.BigEndian.Uint64(b), Hash: chain.Hash(b[8:])}
}

// load returns nil if the file is missing or damaged.
func (f *tailFile) load() (*tail, error) {
	data, err := f.read(f.name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if err != nil || len(data) < 2*sectorBytes {
		f.spoilt = !errors.Is(err, fs.ErrNotExist)
		return nil, nil
	}
	first, firstSound := f.decodeSector(data)
	second, secondSound := f.decodeSector(data[sectorBytes:])
	f.spoilt = !firstSound || !secondSound
	if f.spoilt || len(first[0]) != tailNumberBytes {
		return nil, nil
	}
	be, numbers := binary.BigEndian, first[0]
	t := &tail{salt: be.Uint32(numbers), doubt: Doubt(numbers[12])}
	t.segment, t.offset = segment(be.Uint32(numbers[4:])), be.Uint32(numbers[8:])
	t.stamp, t.clockWasMs = Stamp(be.Uint64(numbers[13:])), int64(be.Uint64(numbers[21:]))
	t.left, t.haltedUnder = decodeRef(first[2]), decodeRef(second[2])
	if block := decodeRef(second[3]); block != nil {
		t.invalidInGap = *block
	}
	var errs [3]error
	t.tip, errs[0] = decodeTip(first[1])
	t.certificate, errs[1] = decodeCertificate(second[0])
	t.conflict, errs[2] = decodeCertificate(second[1])
	return t, errors.Join(errs[:]...)
}

// save makes a tail durable. An fsync also succeeds on a file that has been deleted or
// replaced, so it then reads the file by its name, and makes a new one if that differs.
func (f *tailFile) save(t tail) error {
	data := f.encode(t)
	if f.file != nil {
		if _, err := f.file.WriteAt(slices.Clone(data), 0); err != nil {
			return err
		}
		if err := f.file.SyncData(); err != nil {
			return err
		}
		if found, err := f.read(f.name); err == nil && bytes.Equal(found, data) {
			return nil
		}
	}
	file, err := durable.Restore(f.fs, f.join(f.name), bytes.NewReader(data), int64(len(data)))
	if err == nil {
		f.close()
		f.file = file
	}
	return err
}

func (f *tailFile) close() {
	if f.file != nil {
		f.file.Close() // already synced
	}
}

// writeTail is called after each commit, and whenever there is a new active segment.
func (s *Store) writeTail() error {
	p := s.Progress()
	var end place
	if s.active != nil {
		end = place{segment: s.active.segment, offset: s.active.size}
	}
	t := tail{place: end, salt: s.logs.salt, doubt: p.Doubt, stamp: p.Stamp, clockWasMs: p.ClockWasMs, tip: p.Tip, certificate: p.Certificate, conflict: p.Conflict}
	t.haltedUnder, t.invalidInGap = p.haltedUnder(), p.InvalidInGap
	if len(p.Left) > 0 {
		t.left = &p.Left[len(p.Left)-1]
	}
	return inOrder(func() error { return s.tail.save(t) }, s.stamps.retire)
}

// beginTail gives a store its tail file before its first segment, or a crash between the two would look
// like the loss of the file. That tail has no place, so while it is the latest record, the store is still new.
func (s *Store) beginTail(t *tail) error {
	if t == nil && s.isNew {
		return s.writeTail()
	}
	return nil
}

// neverOpened reports whether the store is as a first start leaves it if that is cut short.
// A loss can leave it so too, and what has shown that stays in the doubt.
func (s *Store) neverOpened(t *tail, m manifest, segments []segment) bool {
	if t == nil {
		return len(segments) == 0 && m.Next == 0
	}
	return t.salt == s.logs.salt && t.segment == 0 && s.stamps.holds(t.stamp)
}

// compareStamps looks for a stamp file that has outlived the tail file, as that may be all that is left of a store.
// A first start saves FORMAT, the second stamp file, the tail file and the first stamp file, in that order.
func (s *Store) compareStamps(names []string) error {
	exists := func(path string) bool {
		_, err := s.logs.fs.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	}
	tailPath := s.tail.join(s.tail.name)
	hadTail := exists(s.stamps.paths[0]) || (exists(s.stamps.paths[1]) && !slices.Contains(names, identityName))
	if !hadTail || exists(tailPath) {
		return nil
	}
	return s.reportAndNote(fmt.Errorf("%s is missing, though a stamp file shows that it was written, so the store is %w", tailPath, ErrDamaged))
}

// compareWitness looks for what every Open leaves, if Options.Witness shows that there was one. It comes
// before anything is written again, since the store could not then be told from one that is merely young.
func (s *Store) compareWitness(witness string, names []string) error {
	if witness == "" {
		return nil
	}
	lost := s.logs.path
	if slices.Contains(names, manifestName) || len(segmentsIn(names)) > 0 {
		lost = s.tail.join(s.tail.name)
		if _, err := s.logs.fs.Stat(lost); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	return s.reportAndNote(fmt.Errorf("%s is missing or empty, though %s shows that it was written, so the store is %w", lost, witness, ErrDamaged))
}

// ownEnd is where the tail says that the last commit to this store ended, or zero.
func (s *Store) ownEnd(t *tail) place {
	if t == nil || t.salt != s.logs.salt {
		return place{}
	}
	return t.place
}

// compareTail ends a recovery that has found sound batches up to a place. It reports what
// the log lacks, and takes into the progress what the tail knows better.
func (s *Store) compareTail(t *tail, m manifest, segments []segment, sound place) {
	p, end := s.Progress(), s.ownEnd(t)
	wasClosed := m.Next > 0 && !m.Active && sound.segment == 0
	missing := t == nil && (m.Next > 0 || len(segments) > 0) // see beginTail
	older := end.segment > 0 && end.before(sound, m) && refOf(t.tip) != refOf(p.Tip) && refOf(t.tip) != p.PriorTip
	if missing || older {
		s.report(fmt.Errorf("%s is missing, an older copy or %w, and is being written again", s.tail.join(s.tail.name), ErrDamaged))
	}
	switch {
	case t != nil && end.segment == 0:
		if t.tip != nil && t.tip.Height > 0 {
			s.report(fmt.Errorf("%s is not the directory in which block %s was saved, and that one is lost or %w", s.logs.path, t.tip.Ref(), ErrDamaged))
		}
		if s.stamps.holds(t.stamp) {
			p.takeTail(t)
		} else {
			p.mergeTail(t)
		}
	case t != nil && !older && end.segment >= max(m.Next, sound.segment):
		if sound.segment != end.segment {
			sound.offset = 0
		}
		if sound.offset < end.offset || !slices.Contains(segments, end.segment) {
			s.report(fmt.Errorf("%s is missing, cut short or %w: %d bytes were saved, and %d are sound", s.logs.join(end.segment.name()), ErrDamaged, end.offset, sound.offset))
		}
		if sound.offset <= end.offset {
			p.takeTail(t)
		}
	case len(segments) == 0 && m.Next == 0 && s.tail.spoilt: // there was a store, and nothing says how far it had come
		s.report(fmt.Errorf("%s is missing, and %s is %w, or is another chain's", s.logs.path, s.tail.join(s.tail.name), ErrDamaged))
		p.Doubt |= TipLost
	case len(segments) == 0 && m.Next == 0: // the store is new
	case wasClosed && t != nil: // the manifest is the last word
	default:
		p.Doubt |= TailLost
	}
	if logged := s.Progress(); s.stamps.holds(logged.Stamp) && !s.stamps.holds(p.Stamp) {
		p = logged // the tail only seemed the newer
	}
	if missing || older || s.damaged.Load() > 0 {
		p.Doubt |= Damaged
	}
	s.progress.Store(&p)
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
			if end := (place{segment: at.segment, offset: at.end()}); at.segment&keptBit == 0 && last.before(end, manifest{}) {
				last = end
			}
		}
	}
	return last, nil
}

// compareIndex looks for a commit that only the index knows of. A page is written after the
// commits that it lists, so both the log and the tail are then older copies, or are lost.
func (s *Store) compareIndex(indexed place, t *tail, m manifest, sound place) {
	if indexed.segment < m.Next || !sound.before(indexed, manifest{}) || !s.ownEnd(t).before(indexed, manifest{}) {
		return
	}
	s.report(fmt.Errorf("%s is missing, cut short or %w: the index lists %d bytes of it", s.logs.join(indexed.segment.name()), ErrDamaged, indexed.offset))
	p := s.Progress()
	p.Doubt |= Damaged | TipLost
	s.progress.Store(&p)
}

// before reports whether the manifest, or the sound batches that end at a place, go on after this one.
func (at place) before(sound place, m manifest) bool {
	return at.segment < max(m.Next, sound.segment) || (at.segment == sound.segment && at.offset < sound.offset)
}

// mergeTail takes in the tail of another store. Either of the two may be the older.
func (p *Progress) mergeTail(t *tail) {
	merged := *t
	if p.Tip != nil && (t.tip == nil || p.Tip.Beats(t.tip)) {
		merged.tip = p.Tip
	}
	merged.doubt = p.Doubt | t.doubt
	p.takeTail(&merged)
}

// takeTail takes in a tail that is at least as new as the progress.
func (p *Progress) takeTail(t *tail) {
	if p.Stamp != t.stamp { // these may be from an earlier unwind than the tail's mark
		p.Accepted, p.AcceptedWeight = 0, 0
	}
	p.Tip, p.Doubt, p.Conflict = t.tip, t.doubt, cmp.Or(p.Conflict, t.conflict)
	p.Stamp, p.ClockWasMs = t.stamp, max(p.ClockWasMs, t.clockWasMs)
	if t.left != nil && !slices.Contains(p.Left, *t.left) {
		p.Left = append(slices.Clip(p.Left), *t.left)
	}
	if c := t.certificate; c != nil && (p.Certificate == nil || c.Block.Height > p.Certificate.Block.Height) {
		p.Certificate = c
	}
	if t.haltedUnder != nil && (p.haltedUnder() == nil || *p.haltedUnder() != *t.haltedUnder) {
		p.LostHalt = t.haltedUnder
	}
	if t.invalidInGap.Height > p.InvalidInGap.Height {
		p.InvalidInGap, p.InvalidBelow = AddVerdict(p.InvalidInGap, p.InvalidBelow, t.invalidInGap)
	}
}
