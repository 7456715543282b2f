package blockstore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFileThatLosesItsNameWhileItIsWrittenLosesNoRecord(t *testing.T) {
	everything := func(height uint64) Retention { return Retention{From: height, Slice: Slice{Blocks: 1, Every: 1}} }
	for name, harm := range map[string]func(s *Store) error{
		"the log is deleted":  func(s *Store) error { return s.logs.fs.Remove(s.logs.join(s.active.segment.name())) },
		"the log is replaced": func(s *Store) error { return s.logs.replace(s.active.segment.name(), []byte("other")) },
		"the kept file is deleted": func(s *Store) error {
			s.segmentBytes *= 4 // so that it is not full
			return s.logs.fs.Remove(s.logs.join(s.kept.segment.name()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s := open(t, fs)
			puts := fill(t, s, 40, 1, everything)
			must(t, harm(s))
			for height := uint64(41); height <= 160; height++ {
				puts = append(puts, put(height, 0, 2000))
				must(t, s.Commit(&Batch{Puts: puts[height-1:]}), s.Compact(everything(height)))
			}
			if stats, _ := s.Stats(); stats.Damaged != 1 {
				t.Errorf("it was reported %d times", stats.Damaged)
			}
			if log := wantAll(t, fs.CrashClone(vfs.CrashCloneCfg{}), puts, 0); log != "" {
				t.Fatal(log)
			}
		})
	}
}

func TestTheTipOutlivesTheLogThatHeldIt(t *testing.T) {
	for name, harm := range map[string]func(d dir, log string) error{
		"deleted":   func(d dir, log string) error { return d.fs.Remove(d.join(log)) },
		"cut short": func(d dir, log string) error { data, _ := d.read(log); return d.replace(log, data[:len(data)/2]) },
	} {
		fs := vfs.NewCrashableMem()
		s := open(t, fs)
		var last Put
		for height := range uint64(6) {
			last = put(height+1, 0, 100)
			must(t, s.Commit(&Batch{Puts: []Put{last}, Progress: &Progress{HighWater: HighWater{Head: last.Header}}}))
		}
		d, log := dir{fs: fs.CrashClone(vfs.CrashCloneCfg{}), path: s.logs.path}, s.active.segment.name()
		must(t, harm(d, log))
		if said := wantAll(t, d.fs, nil, 0); !strings.Contains(said, log) {
			t.Errorf("%s: the log is %q", name, said)
		}
		if tip := open(t, d.fs).Progress().HighWater.Head; tip == nil || tip.Ref() != last.Header.Ref() {
			t.Errorf("%s: the tip is %v", name, tip)
		}
	}
}
