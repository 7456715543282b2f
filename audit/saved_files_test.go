package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/internal/storage/blockstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// leaveStore makes a store whose latest record is from its last commit. A killed one writes nothing more.
func leaveStore(t *testing.T, dir string, commits int, killed bool) {
	var dead errorfs.Toggle
	dead.Injector = errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileClose {
			return nil
		}
		return errorfs.ErrInjected
	})
	store, err := blockstore.Open(blockstore.Options{FS: errorfs.Wrap(vfs.Default, &dead), Dir: filepath.Join(dir, "blocks")})
	must(t, err)
	for i := range commits {
		must(t, store.Commit(&blockstore.Batch{Progress: &blockstore.Progress{Scrubbed: uint64(1 + i)}}))
	}
	if killed {
		dead.On()
	}
	if err := store.Close(); errors.Is(err, errorfs.ErrInjected) != killed {
		t.Fatalf("closing gave %v", err)
	}
}

func TestTheAuditAgreesWithTheStoreOnWhetherTheProofIsLost(t *testing.T) {
	files := []string{"blocks.stamp0", "blocks.stamp1", "blocks.tail", "blocks/00000001.log", "blocks/MANIFEST"}
	for _, killed := range []bool{false, true} {
		for commits := 1; commits <= 2; commits++ { // so that each stamp is the named one
			for set := range 1 << len(files) {
				var lost []string
				for i, name := range files {
					if set&(1<<i) != 0 {
						lost = append(lost, name)
					}
				}
				t.Run(fmt.Sprintf("killed %t after %d commits without %v", killed, commits, lost), func(t *testing.T) {
					t.Parallel()
					dir := t.TempDir()
					leaveStore(t, dir, commits, killed)
					was, err := readSavedFiles(dir)
					must(t, err)
					for _, name := range lost {
						must(t, os.Remove(filepath.Join(dir, name)))
					}
					is, err := readSavedFiles(dir)
					must(t, err)
					store, err := blockstore.Open(blockstore.Options{FS: vfs.Default, Dir: filepath.Join(dir, "blocks")})
					must(t, err)
					defer store.Close()
					if unproven := store.Progress().HighWater.Unknown; was.lostProof(is) != unproven {
						t.Errorf("that the proof is lost is %t for the store, and not for the audit", unproven)
					}
					if want := slices.ContainsFunc(lost, func(name string) bool { return !slices.Contains(stampFiles, name) }); was.lostData(is) != want {
						t.Errorf("that data is lost should be %t", want)
					}
				})
			}
		}
	}
}

func TestANodeThatKeptNoProofIsNotExcusedAsIfItHadLostOne(t *testing.T) {
	dir := t.TempDir()
	leaveStore(t, dir, 1, false)
	for _, stamp := range stampFiles { // so that no record names either
		must(t, os.WriteFile(filepath.Join(dir, stamp), make([]byte, 8), 0o600))
	}
	was, err := readSavedFiles(dir)
	must(t, err)
	must(t, os.Remove(filepath.Join(dir, "blocks/MANIFEST")))
	is, err := readSavedFiles(dir)
	must(t, err)
	if was.lostProof(is) {
		t.Error("the harm has touched no stamp, and is said to have taken the proof")
	}
}
