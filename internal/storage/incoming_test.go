package storage

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

var errKilled = errors.New("killed")

// killedAmidRemoval deletes only one file of the first directory that it is to remove.
type killedAmidRemoval struct {
	vfs.FS
	file   int
	killed bool
}

func (k *killedAmidRemoval) RemoveAll(path string) error {
	names, _ := k.List(path)
	if !isDir(k.FS, path) || k.file >= len(names) {
		return k.FS.RemoveAll(path)
	}
	slices.Sort(names)
	k.killed = true
	return errors.Join(errKilled, k.FS.RemoveAll(k.PathJoin(path, names[k.file])))
}

func refAt(height uint64) chain.Ref { return chain.Ref{Height: height, Hash: chain.Hash{byte(height)}} }

// fetchAt imports a state of one key.
func fetchAt(t *testing.T, d *OnDisk, height uint64) error {
	chunk := &proof.Chunk{Height: height, Entries: proof.AppendEntry(nil, []byte("key"), []byte("value"))}
	root := proof.Root(map[string][]byte{"key": []byte("value")})
	return errors.Join(d.Import(&statedb.Verified{Chunk: chunk}), d.FinishImport(t.Context(), statedb.Each(), refAt(height), root, refAt(height)))
}

func TestAKillAmidTheRemovalOfAPromotedSnapshotIsNotTakenForDamage(t *testing.T) {
	for file := 0; ; file++ {
		disk := &killedAmidRemoval{FS: vfs.NewMem(), file: file}
		d, err := OpenState(statedb.Options{FS: disk, Dir: "state", Inline: true})
		if err := errors.Join(err, fetchAt(t, d, 1), d.KeepAside()); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(fetchAt(t, d, 9), d.Close()); !disk.killed {
			if err != nil || file == 0 {
				t.Fatalf("after %d kills: %v", file, err)
			}
			return
		}
		var log bytes.Buffer
		d, err = OpenState(statedb.Options{FS: disk.FS, Dir: "state", Inline: true, Log: slog.New(slog.NewTextHandler(&log, nil))})
		if err != nil || d.Head() != refAt(9) || log.Len() > 0 {
			t.Fatalf("without file %d: %v, %s", file, err, &log)
		}
		names, err := disk.List("state")
		if errors.Join(err, d.Close()) != nil || slices.ContainsFunc(names, func(name string) bool { return isDir(disk, "state/"+name) }) {
			t.Fatalf("left behind: %v, %v", names, err)
		}
	}
}

func TestNothingThatEndsAStateDeletesAnOperatorsFiles(t *testing.T) {
	disk, others := vfs.NewMem(), []string{"first.state", "aquota.user", "notes.history", "volume.tree", "1.values"}
	err := disk.MkdirAll("state", 0o755)
	for _, name := range others {
		f, createErr := disk.Create("state/"+name, vfs.WriteCategoryUnspecified)
		err = errors.Join(err, createErr, f.Close())
	}
	check := func(step string, err error) {
		t.Helper()
		names, _ := disk.List("state")
		if err != nil || slices.ContainsFunc(others, func(name string) bool { return !slices.Contains(names, name) }) {
			t.Fatalf("%s leaves %v: %v", step, names, err)
		}
	}
	d, openErr := OpenState(statedb.Options{FS: disk, Dir: "state", Inline: true})
	check("a start", errors.Join(err, openErr))
	check("a skip", errors.Join(fetchAt(t, d, 1), d.KeepAside(), fetchAt(t, d, 9), d.Close()))
	check("a reset", ResetState(disk, "state"))
}

// withoutLinks fails as Linux does on a file system that has no hard links.
type withoutLinks struct{ vfs.FS }

func (withoutLinks) Link(string, string) error { return syscall.EPERM }

func TestASnapshotIsPromotedOnADiskWithoutHardLinks(t *testing.T) {
	d, err := OpenState(statedb.Options{FS: withoutLinks{vfs.NewMem()}, Dir: "state", Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	at := chain.Ref{Height: 9, Hash: chain.Hash{9}}
	chunk := &proof.Chunk{Height: at.Height, Entries: proof.AppendEntry(nil, []byte("key"), []byte("value"))}
	root := proof.Root(map[string][]byte{"key": []byte("value")})
	first := chain.Ref{Height: 1, Hash: chain.Hash{1}}
	old := &proof.Chunk{Height: first.Height, Entries: chunk.Entries}
	err = errors.Join(d.Import(&statedb.Verified{Chunk: old}), d.FinishImport(t.Context(), statedb.Each(), first, root, first), d.KeepAside(),
		d.Import(&statedb.Verified{Chunk: chunk}), d.FinishImport(t.Context(), statedb.Each(), at, root, at))
	if err != nil || d.Head() != at {
		t.Fatal(err)
	}
	if err := d.Close(); err != nil {
		t.Error(err)
	}
}

func TestNoBlockIsAppliedWhereAStartWouldTakeItForAFinishedDownload(t *testing.T) {
	d, err := OpenState(statedb.Options{FS: vfs.NewMem(), Dir: "state", Inline: true})
	if err := errors.Join(err, d.FetchBeside()); err != nil {
		t.Fatal(err)
	}
	if err := d.Apply(t.Context(), statedb.Each()); !errors.Is(err, ErrUnfit) {
		t.Fatal(err)
	}
}

func TestAReplayThatIsAheadOfTheOldStateOutlastsThatOnesReturn(t *testing.T) {
	d, err := OpenState(statedb.Options{FS: vfs.NewMem(), Dir: "state", Inline: true})
	applyUpTo := func(last uint64) (err error) {
		for height := d.Head().Height + 1; height <= last && err == nil; height++ {
			block := statedb.Block{Ref: chain.Ref{Height: height, Hash: chain.Hash{byte(height)}}, Diff: chain.NewDiff(nil)}
			err = d.Apply(t.Context(), statedb.Each(block))
		}
		return err
	}
	if err := errors.Join(err, applyUpTo(2), d.Replace(), applyUpTo(3), d.TakeBack(), d.DropIncoming()); err != nil || !d.ReplayBegun() {
		t.Fatal("the replay is gone:", err)
	}
	if err := errors.Join(applyUpTo(3), d.DropIncoming()); err != nil || d.ReplayBegun() {
		t.Fatal("the replay still takes up the disk:", err)
	}
}
