package local

import (
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/lab/record"
)

// journal lets a host take up its share again after the whole machine has lost
// power. It keeps the record so far, and every status as it is heard, so that
// the checker can still hold each node to what it said before the cut.
//
// It is not synced, which would also save the nodes' writes. It must lie on a
// disk that the cut spares.
type journal struct {
	dir string

	mu      sync.Mutex
	file    *os.File
	entries *gob.Encoder
}

type entry struct {
	Node   int
	At     time.Duration
	Status check.Status
}

func (j *journal) recordPath() string   { return filepath.Join(j.dir, "record") }
func (j *journal) statusesPath() string { return filepath.Join(j.dir, "statuses") }

// openJournal returns what an earlier process left: the record, or nil, and
// each node's last status.
func openJournal(dir string) (j *journal, earlier *record.Run, last map[int]entry, err error) {
	j, last = &journal{dir: dir}, make(map[int]entry)
	earlier, err = record.Read(j.recordPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil, err
	}
	if f, err := os.Open(j.statusesPath()); err == nil {
		for in, e := gob.NewDecoder(f), (entry{}); in.Decode(&e) == nil; e = (entry{}) {
			last[e.Node] = e
		}
		f.Close()
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, nil, nil, err
	}
	j.file, err = os.Create(j.statusesPath())
	if err != nil {
		return nil, nil, nil, err
	}
	j.entries = gob.NewEncoder(j.file)
	for _, e := range last {
		j.note(e)
	}
	return j, earlier, last, nil
}

func (j *journal) note(e entry) {
	if j != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		_ = j.entries.Encode(e) // what is missing only makes the checker milder
	}
}

// keepJournal saves the record once in each interval, between blocks.
func (r *run) keepJournal(ctx context.Context) {
	if r.journal == nil {
		return
	}
	defer r.journal.file.Close()
	path, interval := r.journal.recordPath(), r.plan.Chain.Interval
	for r.sleepUntil(ctx, r.now().Round(interval)+interval*3/4) {
		if err := errors.Join(r.snapshot().Write(path+".new"), os.Rename(path+".new", path)); err != nil {
			r.warn("host %d cannot keep its journal: %v", r.Index, err)
		}
	}
}

// snapshot shares the record's lists, which are only ever appended to.
func (r *run) snapshot() *record.Run {
	r.mu.Lock()
	s := *r.record
	s.BytesByKind, s.Checked, s.Nodes = maps.Clone(s.BytesByKind), maps.Clone(s.Checked), nil
	s.Violations, s.Hosts = slices.Clone(s.Violations), []record.Host{r.host}
	r.mu.Unlock()
	for _, m := range r.members {
		m.mu.Lock()
		s.Nodes = append(s.Nodes, new(*m.record))
		m.mu.Unlock()
	}
	r.checker.Findings(&s)
	return &s
}

// resume must follow the signing of all that is in the past.
func (r *run) resume(earlier *record.Run, last map[int]entry) {
	var cut time.Duration
	for _, e := range last {
		cut = max(cut, e.At)
	}
	for i, m := range r.members {
		*m.record = *earlier.Nodes[i]
		if counts := m.record.Counts; len(counts) > 0 {
			m.total = counts[len(counts)-1]
		}
		if e, ok := last[m.Index]; ok {
			m.checker.Started(m.StartAt, check.DiskKept)
			m.checker.Status(e.At, e.Status)
			m.checker.Stopped(cut)
			m.observe(e.At, e.Status.State, e.Status.Head)
		}
		m.observe(cut, record.Down, m.head)
	}
	now := r.record
	now.Bans = earlier.Bans
	now.Violations = earlier.Violations
	now.Warnings = earlier.Warnings
	now.Checked = earlier.Checked
	now.SavedBytesRequested, r.host = earlier.SavedBytesRequested, earlier.Hosts[0]
	maps.Copy(now.BytesByKind, earlier.BytesByKind)
	now.Marks = append(earlier.Marks, record.Mark{At: cut, Name: "host-down", What: "a host lost power"})
}

// watchFreezes notices that the whole machine was paused, from the gap in its
// own ticks, and notes that its nodes were.
func (r *run) watchFreezes(ctx context.Context) {
	const tick, frozen = 100 * time.Millisecond, 3 * time.Second
	for last := r.now(); r.journal != nil && r.sleepUntil(ctx, last+tick); last = r.now() {
		if now := r.now(); now-last > frozen {
			for _, m := range r.members {
				m.wasFrozen(last, now)
			}
			r.mu.Lock()
			r.record.Marks = append(r.record.Marks, record.Mark{At: last, Name: "host-paused", What: "a host was paused"})
			r.mu.Unlock()
		}
	}
}

func (m *member) wasFrozen(from, to time.Duration) {
	if m.checker != nil {
		m.checker.Paused(from, true)
		m.checker.Paused(to, false)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	steps := m.record.Steps
	i := len(steps)
	for i > 0 && steps[i-1].At > from {
		i--
	}
	if i > 0 && steps[i-1].State != record.Down {
		paused, woken := steps[i-1], steps[i-1]
		paused.At, paused.State, woken.At = from, record.Paused, to
		if i < len(steps) {
			woken.At = steps[i].At
		}
		m.record.Steps = slices.Concat(steps[:i], []record.Step{paused, woken}, steps[i:])
	}
}
