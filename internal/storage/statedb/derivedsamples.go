package statedb

import (
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/tessel-network/tessel/proof"
)

// An earlier release lists no samples. But the tree and the history have a checksum or a hash of all that they point to,
// so a sample can be worked out for any file that is still needed.

// clue is some bytes that a file must have.
type clue struct {
	at   uint64
	size int
	fits func([]byte) bool
}

// cluesPerFile lets a file be known though some of it is damaged.
const cluesPerFile = 16

// deriveSamples fills in the missing samples of the listed files whose lengths leave a doubt, as far as it can. It only reads.
func (d directory) deriveSamples(m *manifest, listed map[string]span, names []string) {
	doubtful := d.inDoubt(listed)
	if len(doubtful) == 0 || len(m.tree) == 0 {
		return
	}
	strays := slices.DeleteFunc(slices.Clone(names), func(file string) bool {
		_, isListed := listed[file]
		return isListed && !slices.Contains(doubtful, file) || !IsOwnFile(strings.TrimSuffix(file, foundSuffix))
	})
	clues := d.findClues(m, doubtful)
	for _, name := range m.fileNames() {
		s, files := listed[name], []string{name}
		if slices.Contains(doubtful, name) {
			files = append(files, strays...)
		}
		for i := 0; i < len(files) && s.Sample == nil && len(clues[name]) > 0; i++ {
			s.Sample = d.sampleThatFits(files[i], s, clues[name])
		}
		listed[name] = s
	}
}

// inDoubt lists the files that have neither a sample, nor a length that is theirs alone.
func (d directory) inDoubt(listed map[string]span) (names []string) {
	ofLength := map[uint64]int{}
	for name, s := range listed {
		if filepath.Ext(name) != suffixes[mirrorLog] {
			ofLength[s.End-s.Start]++
		}
		if s.Sample == nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		s := listed[name]
		_, err := d.fs.Stat(d.path(name))
		return s.End == s.Start || err == nil && ofLength[s.End-s.Start] <= 1 && d.ownLikeness(name, s) > 0
	})
}

func (d directory) sampleThatFits(file string, s span, clues []clue) *pointer {
	f, err := d.fs.Open(d.path(file))
	if err != nil {
		return nil
	}
	defer f.Close()
	for _, c := range slices.Backward(clues) { // two files may begin with the same bucket
		data := make([]byte, c.size)
		if n, _ := f.ReadAt(data, int64(c.at-s.Start)); n == c.size && c.fits(data) {
			return &pointer{c.at, uint32(c.size), checksum(data)}
		}
	}
	return nil
}

// clueSearch reads a state under the names that its files have now, and passes over what it cannot read.
type clueSearch struct {
	*disk
	wanted []string // the names that have no clue yet
	clues  map[string][]clue
}

// findClues goes through the tree and then the history, until it has a clue for each wanted name.
func (d directory) findClues(m *manifest, wanted []string) map[string][]clue {
	s := &clueSearch{newDisk(d, defaultLimits, slog.New(slog.DiscardHandler)), slices.Clone(wanted), map[string][]clue{}}
	s.cache, s.onRecord = make(recordCache, 1), s.noteRecord
	defer s.close()
	for i, l := range s.logs {
		if _, err := l.open(m.Files[i], m.Ends[i]); err != nil {
			return nil // opening the state reports that
		}
	}
	s.noteRecord(undoLog, m.History.Links[0])
	root, _ := s.aside().decode(m.tree, 0)
	s.searchTree(root, 0)
	s.searchHistory(m.position)
	return s.clues
}

func (s *clueSearch) wants(kinds ...int) bool {
	return slices.ContainsFunc(s.wanted, func(name string) bool {
		return slices.Contains(kinds, slices.Index(suffixes[:], filepath.Ext(name)))
	})
}

func (s *clueSearch) searchTree(n *node, depth uint8) {
	if !s.wants(extentLog, valueLog, pageLog, mirrorLog) {
		return
	}
	n, err := s.aside().load(n, depth)
	if err != nil {
		return
	}
	if n.isInner() {
		s.searchTree(n.child[0], depth+1)
		s.searchTree(n.child[1], depth+1)
		return
	}
	pg := page(n.data)
	for i := range pg.bucketCount() {
		w := pg.wantBucket(i)
		s.note(extentLog, clue{w.at, w.size, func(data []byte) bool {
			_, err := s.openBucket(pg, i, data)
			return err == nil
		}})
	}
	for _, l := range pg.waiting() {
		s.noteValue(l)
	}
}

func (s *clueSearch) searchHistory(head position) {
	for height, p := head.Block.Height, head.History.Links[0]; height > head.History.Oldest && s.wants(valueLog, undoLog); height-- {
		data, err := s.record(undoLog, p)
		if err != nil {
			return
		}
		u := blockRecord(data).undo(height - 1)
		for _, t := range []table{u.Leaves, u.Marks} {
			for l, err := range s.merge([]table{t}, 0, math.MaxUint64) {
				if err == nil && t == u.Leaves {
					s.noteValue(*l)
				}
			}
		}
		p = blockRecord(data).links()[0]
	}
}

func (s *clueSearch) noteValue(l leaf) {
	s.note(valueLog, clue{l.address(s.logs[valueLog].end.Load()), l.size(), func(data []byte) bool {
		if !isEntry(data) {
			return false
		}
		key, value, _ := splitEntry(data)
		return proof.LeafOf(key, value).Hash == l.hash
	}})
}

func (s *clueSearch) noteRecord(kind int, p pointer) {
	c := clue{p.At, int(p.Size), func(data []byte) bool { return checksum(data) == p.Sum }}
	if s.note(kind, c); kind == pageLog {
		s.note(mirrorLog, c)
	}
}

func (s *clueSearch) note(kind int, c clue) {
	files := *s.logs[kind].segments.Load()
	i := sort.Search(len(files), func(i int) bool { return files[i].start > c.at }) - 1
	if i < 0 || c.size == 0 {
		return
	}
	if name := s.logs[kind].fs.PathBase(files[i].name); len(s.clues[name]) < cluesPerFile {
		s.clues[name] = append(s.clues[name], c)
		s.wanted = slices.DeleteFunc(s.wanted, func(other string) bool { return other == name })
	}
}
