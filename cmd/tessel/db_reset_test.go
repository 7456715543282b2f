package main

import (
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/e2e/releases"
	"github.com/tessel-network/tessel/internal/ops/offline"
)

func TestAResetSaysWhatItCostsAndTakesOnlyTheState(t *testing.T) {
	s := newShell(t)
	f, err := releases.Unpack(releases.Stopped, vfs.Default, ".")
	s.check(err)
	text, err := json.Marshal(f.Genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	const flags = " --datadir archive --genesis genesis.json"

	before := s.contents()
	s.expect("db reset"+flags, "This deletes the state", "replay its", "nothing was changed", "--yes")
	s.expect("db reset --datadir pruned --genesis genesis.json", "lost for good", "nothing was changed")
	s.expect("db reset --yes --datadir nowhere --genesis genesis.json", "holds no node's data")
	if !maps.Equal(before, s.contents()) {
		t.Fatal("a file was made, changed or removed")
	}

	dir, err := filepath.Abs("archive") // within one process, a lock goes by its path
	s.check(err)
	running, err := offline.Open(offline.Options{FS: vfs.Default, BlocksDir: dir + "/blocks", StateDir: dir + "/state", Genesis: f.Genesis})
	s.check(err)
	held, err := running.Stats()
	s.check(err)
	s.expect("db reset --yes"+flags, "is locked")
	s.check(running.Close())
	s.expect("db stats"+flags, "at block "+held.State.String())

	before = s.contents()
	s.expect("db reset --yes"+flags, "The state is deleted")
	after := s.contents()
	isState := func(path, _ string) bool { return strings.HasPrefix(path, filepath.Join("archive", "state")) }
	maps.DeleteFunc(before, isState)
	if maps.DeleteFunc(after, isState); !maps.Equal(before, after) {
		t.Error("a file outside the state was made, changed or removed")
	}
	s.expect("db stats"+flags, "at block 0")
	s.expect("db export out"+flags, "Wrote blocks 1 to") // which replays them
	s.expect("db stats"+flags, "at block "+held.State.String())
}

// The holder is in this process, so only a lock on the directories themselves can show it under another name.
func TestNoToolPassesARunningNodeByALostLockFileOrALinkToItsState(t *testing.T) {
	s := newShell(t)
	f, err := releases.Unpack(releases.Stopped, vfs.Default, ".")
	s.check(err)
	text, err := json.Marshal(f.Genesis)
	s.check(err)
	s.write("genesis.json", string(text))
	running, err := offline.Open(offline.Options{FS: vfs.Default, BlocksDir: "archive/blocks", StateDir: "archive/state", Genesis: f.Genesis})
	s.check(err)
	defer running.Close()
	s.check(errors.Join(os.Remove("archive/blocks/LOCK"), os.RemoveAll("pruned/state"), os.Symlink("../archive/state", "pruned/state")))
	for _, datadir := range []string{"archive", "pruned"} {
		for _, command := range []string{"stats", "check", "check --repair", "export out", "reset --yes"} {
			s.expect("db "+command+" --genesis genesis.json --datadir "+datadir, "is locked")
		}
	}
	s.check(os.RemoveAll("pruned/blocks"))
	s.expect("db reset --yes --genesis genesis.json --datadir pruned", "is locked")
}

// contents reads every file below the working directory.
func (s shell) contents() map[string]string {
	all := map[string]string{}
	s.check(filepath.WalkDir(".", func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(path)
			all[path] = string(content)
		}
		return err
	}))
	return all
}
