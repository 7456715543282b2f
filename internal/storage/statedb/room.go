package statedb

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ampleBytes stand for the room on a disk that does not tell.
const ampleBytes = 1 << 60

func (d directory) freeBytes() int64 {
	usage, err := d.fs.GetDiskUsage(d.dir)
	if err != nil {
		return ampleBytes
	}
	return int64(min(usage.AvailBytes, ampleBytes))
}

func (w *writer) measureRoom() { w.freeBytes.Store(w.directory.freeBytes()) }

// sweptPerDiffByte is about the most that a byte of ordinary diffs makes the sweep write, with room to spare.
const sweptPerDiffByte = 64

// roomForDiffs is how many bytes of diffs a window may have, for the disk's sake. Either there is
// room to write the whole state again, or the window is so small that it writes only a part.
func (w *writer) roomForDiffs(root totals) int64 {
	free := w.freeBytes.Load()
	return max((free-root.extentBytes)/diskPerDiffByte, free/sweptPerDiffByte, w.limits.taskBytes)
}

// reclaimExtents removes the files of the extent log that no manifest lists, and no version needs.
func (s *Store) reclaimExtents() error {
	s.checkpointer.mu.Lock()
	defer s.checkpointer.mu.Unlock()
	w, extents, listed := s.writer, s.disk.logs[extentLog], s.checkpointer.last.Load().listed[extentLog]
	return w.locked(func(*version, uint64) error {
		w.reclaims++
		needed := map[*segment]bool{}
		var mark func(n *node, depth uint8) error
		mark = func(n *node, depth uint8) error {
			n, _, _ = n.patch()
			n, err := w.aside().load(n, depth)
			switch {
			case err != nil:
				return err
			case n.isInner():
				return cmp.Or(mark(n.child[0], depth+1), mark(n.child[1], depth+1))
			case n.extentBytes == 0 || page(n.data).extent() < listed:
				return nil
			}
			file, err := extents.find(page(n.data).extent())
			needed[file] = true
			return err
		}
		for _, root := range w.roots() {
			if err := mark(root, 0); err != nil {
				return err
			}
		}
		return extents.drop(func(file *segment) bool { return file.start >= listed && !needed[file] })
	})
}

// RemoveUnlisted removes the files of a closed state that were written after its last checkpoint, as Open would.
// It needs no room on the disk, so it can come before all that does. Unless both manifests are sound it does nothing.
func RemoveUnlisted(fs vfs.FS, dir string) error {
	d := directory{fs, dir}
	manifests := d.soundManifests()
	if len(manifests) < len(manifestNames) {
		return nil
	}
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var misnamed []string
	for _, m := range slices.CompactFunc(slices.Clone(manifests), func(a, b *manifest) bool { return bytes.Equal(a.file, b.file) }) {
		misnamed = slices.AppendSeq(misnamed, maps.Values(d.findMisnamed(m, names)))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(misnamed, name) })
	return d.removeUnlisted(names, manifests...)
}

func (d directory) removeUnlisted(names []string, manifests ...*manifest) error {
	listed := slices.Clone(manifestNames[:])
	for _, m := range manifests {
		listed = append(listed, m.fileNames()...)
	}
	for _, name := range names {
		if IsOwnFile(name) && !slices.Contains(listed, name) {
			if err := d.fs.Remove(d.path(name)); err != nil {
				return err
			}
		}
	}
	return nil
}
