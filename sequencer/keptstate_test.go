package sequencer_test

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/node"
)

func TestASignerKeepsAStateThatItCannotOpenUntilAnotherIsChecked(t *testing.T) {
	testmark.Slow(t)
	r := newTwoSites(t)
	s := r.statelessSigner(node.Config{})
	s.dir = "state"
	s.restart()
	s.node.gap = s.write(5).Height // so that it fetches the state
	s.write(1)
	tip := s.forget()
	r.must(s.Close())
	names, err := s.fs.List(s.dir)
	r.must(err)
	var sound []string
	for _, name := range names {
		if strings.HasSuffix(name, ".values") || strings.HasSuffix(name, ".extents") {
			sound = append(sound, name)
		} else if statedb.IsOwnFile(name) {
			r.must(s.fs.Remove(s.dir + "/" + name))
		}
	}
	chunks := 0
	s.node.onChunk = func() {
		chunks++
		for _, name := range sound {
			if _, err := s.fs.Stat("state/kept/" + name); err != nil {
				t.Error("before the new root was checked:", err)
			}
		}
	}
	s.Sequencer = nil
	if s.restart(); s.Head().Ref() != tip || chunks == 0 || len(sound) == 0 {
		t.Fatalf("it has opened at block %s, after %d chunks", s.Head().Ref(), chunks)
	}
	if _, err := s.fs.Stat("state/kept"); err == nil {
		t.Error("the old state still takes up the disk")
	}
}
