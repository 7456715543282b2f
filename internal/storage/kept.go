package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// No state is deleted before its replacement's root is checked. One that cannot go on is kept where it is, at the
// top of the state's directory, and its replacement is built in a directory inside that: a download in incomingDir,
// or a replay in replayDir. Only one of the three is in use at a time. A start opens the kept one, so that it goes
// back into use if it can. Only promote deletes it.

const (
	topDir = ""
	// replayDir is apart from incomingDir, since a start takes any head there for finished. A rename to that ends it.
	replayDir = "replay"
	// unfitName is an empty file beside a state whose fault a start would not find again, and has the start pass over it.
	unfitName = "unfit"
)

// kept describes the state at the top while a replacement is in use.
type kept struct {
	block    chain.Ref // without a hash if it is incomplete or unread, and zero if not even its height is known
	imported *statedb.Progress
	unread   bool // a read error, which may pass, hides its height
}

func (d *OnDisk) path(dir string) string { return d.options.FS.PathJoin(d.options.Dir, dir) }

// holdsState reports whether the store in use has more than the chunks of a download, which peers have just sent.
func (d *OnDisk) holdsState() bool {
	imported, _ := d.Importing()
	return d.Head().Height > 0 || imported.Salvaged || imported.Refilling
}

// Kept implements State.
func (d *OnDisk) Kept() (chain.Ref, bool) {
	if k := d.kept.Load(); k != nil {
		return k.block, true
	}
	return chain.Ref{}, false
}

// Replace implements State.
func (d *OnDisk) Replace() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if old := d.kept.Load(); d.using == replayDir && !old.unread && d.Head().Height >= max(old.block.Height, 1) { // it has come further, and so is the one to keep
		if err := d.takeOver(); err != nil {
			return err
		}
	}
	if d.using == topDir && d.holdsState() {
		return d.use(replayDir)
	}
	if err := d.reset(); err != nil || d.using != incomingDir {
		return err
	}
	return d.useReplay()
}

// useReplay goes over to a replay. That needs no directory of its own if the state at the top is empty.
func (d *OnDisk) useReplay() error {
	if k := d.kept.Load(); k != nil && !d.unfit && k.block.Height == 0 && k.imported == nil {
		return d.use(topDir)
	}
	return d.use(replayDir)
}

// MarkUnfit implements State.
func (d *OnDisk) MarkUnfit() error {
	if d.damage == nil {
		wasKept := d.using != topDir
		if err := d.Replace(); err != nil || wasKept || d.using == topDir {
			return err
		}
	}
	d.damage, d.unfit = nil, true
	return d.writeUnfit()
}

func (d *OnDisk) writeUnfit() error {
	f, err := d.options.FS.Create(d.path(unfitName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return cmp.Or(f.Sync(), f.Close(), durable.SyncDir(d.options.FS, d.options.Dir))
}

// passOver opens the replay in place of a state that cannot be opened, or is marked unfit.
func (d *OnDisk) passOver() error {
	_, height, unread := statedb.HeightOf(d.options.FS, d.options.Dir) // or else it is not known
	d.kept.Store(&kept{block: chain.Ref{Height: height}, unread: unread != nil})
	d.unfit = true
	return d.openIn(replayDir)
}

// SetAside implements State.
func (d *OnDisk) SetAside() error {
	if err := d.CommitSalvage(); err != nil {
		return err
	}
	if d.using == replayDir || (!d.holdsState() && d.lackingBytes(0) > 0) {
		return d.Replace()
	}
	d.swap.Lock()
	defer d.swap.Unlock()
	return d.useReplay()
}

// KeepAside implements State. An empty state is not worth keeping, and stays in use unless a download has begun beside it.
func (d *OnDisk) KeepAside() error {
	_, importing := d.Importing()
	if importing || (d.using == topDir && d.Head().Height == 0 && d.aside.Load() == nil) {
		return nil
	}
	return d.FetchBeside()
}

// FetchBeside implements State.
func (d *OnDisk) FetchBeside() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	return d.use(incomingDir)
}

// TakeBack implements State.
func (d *OnDisk) TakeBack() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if d.unfit {
		return d.use(replayDir)
	}
	return d.use(topDir)
}

// TakeOver implements State.
func (d *OnDisk) TakeOver() error {
	d.swap.Lock()
	defer d.swap.Unlock()
	if d.using != replayDir || d.Head().Height == 0 {
		return nil
	}
	return d.takeOver()
}

// takeOver makes the replacement that is in use the state. The caller holds swap.
func (d *OnDisk) takeOver() error {
	d.closed = true
	if err := unlessCorrupt(d.Store().Close()); err != nil {
		return err
	}
	if d.using == replayDir {
		if err := d.removeIncoming(); err != nil {
			return err
		}
		if err := durable.Rename(d.options.FS, d.path(replayDir), d.path(incomingDir)); err != nil {
			return err
		}
	}
	if err := d.promote(); err != nil {
		return err
	}
	d.unfit, d.damage = false, nil
	d.kept.Store(nil)
	return d.openIn(topDir)
}

// use closes the store in use, and goes over to the one in another directory. The caller holds swap.
func (d *OnDisk) use(dir string) error {
	if err := d.closeEarly(); err != nil {
		return err
	}
	switch d.using {
	case dir:
		return nil
	case incomingDir:
		d.aside.Store(asideOf(d.Store()))
	case topDir:
		k := &kept{block: d.Head()}
		if p, importing := d.Importing(); importing {
			k.block, k.imported = chain.Ref{Height: p.Highest}, &p
		}
		d.kept.Store(k)
	}
	d.closed = true
	if err := unlessCorrupt(d.Store().Close()); err != nil {
		return err
	}
	return d.openIn(dir)
}

func (d *OnDisk) openIn(dir string) error {
	d.using = dir
	switch dir {
	case topDir:
		d.kept.Store(nil)
	case incomingDir:
		d.aside.Store(nil)
	case replayDir:
		d.replaying.Store(true)
	}
	err := d.open()
	switch {
	case !errors.Is(err, statedb.ErrCorrupt):
		return err
	case dir != topDir:
		d.report(incomingDamaged, err)
		return d.reset()
	}
	return fmt.Errorf("the state that was kept no longer opens, and has been left as it is: %v; start the node again", err)
}

// ReplayBegun implements State.
func (d *OnDisk) ReplayBegun() bool { return d.replaying.Load() }

// MakeRoom implements State.
func (d *OnDisk) MakeRoom() (lackingBytes int64, _ error) {
	d.swap.RLock()
	defer d.swap.RUnlock()
	if a := d.aside.Load(); d.using != topDir && (a == nil || !a.Salvaged) && d.lackingBytes(0) > 0 {
		if err := d.dropUnused(); err != nil {
			return 0, err
		}
	}
	return d.lackingBytes(0), nil
}

// Spares implements State.
func (d *OnDisk) Spares(bytes int64) bool {
	d.swap.RLock()
	defer d.swap.RUnlock()
	return d.lackingBytes(bytes) == 0
}

// lackingBytes is for a replacement and some other bytes. It is zero if the disk does not say what is free.
func (d *OnDisk) lackingBytes(otherBytes int64) int64 {
	usage, err := d.options.FS.GetDiskUsage(d.options.Dir)
	if err != nil {
		return 0
	}
	needed := max(d.bytesIn(topDir)-d.bytesIn(cmp.Or(d.using, incomingDir)), 0) + 2*reserveBytes(usage) + otherBytes
	return max(needed-int64(min(usage.AvailBytes, 1<<62)), 0)
}

// ErrNoRoom means that a replacement has done nothing, since the disk has little more room than the blocks need. See MakeRoom.
var ErrNoRoom = errors.New("the new state has outgrown the room beside the old one")

// reserveBytes is what a replacement leaves free, for the blocks and for the work that it has under way. It goes on once twice that is.
func reserveBytes(usage vfs.DiskUsage) int64 {
	return int64(min(max(usage.TotalBytes/128, 2<<20), 1<<30))
}

// checkRoom fails before a replacement can fill the disk. Its size was only estimated, from files that may have been lost.
func (d *OnDisk) checkRoom() error {
	if d.using == topDir {
		return nil
	}
	if usage, err := d.options.FS.GetDiskUsage(d.options.Dir); err == nil && usage.AvailBytes < uint64(reserveBytes(usage)) {
		return ErrNoRoom
	}
	return nil
}

// bytesIn is the size of the state in a directory. It leaves out any file that cannot be measured.
func (d *OnDisk) bytesIn(dir string) int64 {
	bytes, _ := bytesOf(d.options.FS, d.path(dir), statedb.IsOwnFile)
	return bytes
}

func (d *OnDisk) has(name string) (bool, error) { return durable.Exists(d.options.FS, d.path(name)) }
