package faultfs

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type disk struct {
	*FS
	t    *testing.T
	root string
}

func newDisk(t *testing.T) disk {
	root := filepath.Join(t.TempDir(), "data")
	f, err := New(Options{Root: root})
	d := disk{f, t, root}
	d.must(err, os.Mkdir(root, 0o755))
	return d
}

func (d disk) must(errs ...error) {
	d.t.Helper()
	if err := errors.Join(errs...); err != nil {
		d.t.Fatal(err)
	}
}

func (d disk) path(name string) string { return filepath.Join(d.root, name) }

func (d disk) write(name, text string) vfs.File {
	f, err := d.Create(d.path(name), vfs.WriteCategoryUnspecified)
	d.must(err)
	d.t.Cleanup(func() { f.Close() })
	_, err = f.Write([]byte(text))
	d.must(err, f.Sync())
	return f
}

func (d disk) syncDir() {
	dir, err := d.OpenDir(d.root)
	d.must(err)
	d.must(dir.Sync(), dir.Close())
}

func (d disk) holds(name, want string) {
	d.t.Helper()
	got, err := os.ReadFile(d.path(name))
	if err != nil {
		got = []byte("nothing")
	}
	if string(got) != want {
		d.t.Errorf("%s holds %q, not %q", name, got, want)
	}
}

func TestAPowerCutKeepsExactlyWhatWasSynced(t *testing.T) {
	d := newDisk(t)
	log := d.write("log", "synced")
	d.write("config", "old")
	d.write("removed", "back again")
	d.syncDir()

	log.Write([]byte(" and more"))
	log.WriteAt([]byte("XX"), 1)
	log.WriteAt([]byte("YY"), 2)
	d.write("config.new", "new")
	d.write("unlisted", "synced, but its name is not")
	d.must(d.Rename(d.path("config.new"), d.path("config")), d.Remove(d.path("removed")))
	d.holds("log", "sXYYed and more")

	d.must(d.CutPower(rand.New(rand.NewPCG(1, 1))))
	d.holds("log", "synced")
	d.holds("config", "old")
	d.holds("removed", "back again")
	d.holds("unlisted", "nothing")
}

func TestAFullDiskAndAFailedSyncGiveTheSystemsErrors(t *testing.T) {
	d := newDisk(t)
	f := d.write("log", "synced")
	d.syncDir()
	f.Write([]byte(" lost"))
	d.Full.Store(true)
	d.FailSync.Store(true)
	if _, err := f.Write([]byte("x")); !errors.Is(err, syscall.ENOSPC) || !errors.Is(f.Sync(), syscall.EIO) {
		t.Fatalf("got %v and %v", err, f.Sync())
	}
	d.must(d.CutPower(rand.New(rand.NewPCG(1, 1))))
	d.holds("log", "synced")
}

func TestWritingToASharedFileLeavesTheOtherCopiesAlone(t *testing.T) {
	template, d := newDisk(t), newDisk(t)
	template.write("log", "history")
	template.write("flipped", "\x00")
	d.must(Share(template.root), Copy(d.root, template.root), FlipBytes(d.path("flipped"), 1, rand.New(rand.NewPCG(1, 1))))
	f, err := d.OpenReadWrite(d.path("log"), vfs.WriteCategoryUnspecified)
	d.must(err)
	f.WriteAt([]byte("H"), 0)
	d.must(f.Close())
	d.holds("log", "History")
	d.holds("flipped", "\xff")
	template.holds("log", "history")
	template.holds("flipped", "\x00")
}
