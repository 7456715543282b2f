package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// foundSuffix marks a file that is on its way back to its name.
const foundSuffix = ".found"

// renameMisnamed gives back their names to files of the logs that have been swapped, and reports that as damage. It goes by the lengths
// in a manifest. A wrong guess costs nothing: it moves only files that are out of place, and every read has its checksum.
// If a crash comes between the renamings, the next call goes on from there.
func (d directory) renameMisnamed(m *manifest, names []string) (damage, _ error) {
	wanted, sizes := map[string]int64{}, map[string]int64{}
	for i, spans := range m.Files {
		for _, s := range spans {
			wanted[fileName(s.Start, suffixes[i])] = int64(s.End - s.Start)
		}
	}
	for _, i := range []int{pageLog, mirrorLog} { // the manifest's copy may have begun a file
		wanted[fileName(m.Ends[i], suffixes[i])] = 0
	}
	fits := func(file string, size int64, name string) bool {
		ofPages := strings.HasSuffix(name, suffixes[pageLog]) || strings.HasSuffix(name, suffixes[mirrorLog])
		return size > 0 && size == wanted[name] || ofPages && d.endsInManifest(file, wanted[name], size)
	}
	for _, name := range names {
		if _, listed := wanted[name]; !listed && !strings.HasSuffix(name, foundSuffix) {
			continue
		}
		info, err := d.fs.Stat(d.path(name))
		if err != nil || fits(name, info.Size(), name) { // opening the log reports an error
			delete(wanted, name)
		} else {
			sizes[name] = info.Size()
		}
	}
	sourceOf := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		for _, other := range slices.Sorted(maps.Keys(sizes)) {
			if fits(other, sizes[other], name) {
				sourceOf[name] = other
				delete(sizes, other)
				break
			}
		}
	}
	for name, source := range sourceOf {
		// A file may be longer than its manifest says, and a short one still has its start. So none is replaced, or taken for good.
		if _, stays := sizes[name]; stays || (sourceOf[source] == "" && !strings.HasSuffix(source, foundSuffix)) {
			return nil, nil
		}
	}
	misnamed := slices.Sorted(maps.Keys(sourceOf))
	for _, rename := range []func(name string) (from, to string){
		func(name string) (string, string) { return sourceOf[name], name + foundSuffix },
		func(name string) (string, string) { return name + foundSuffix, name },
	} {
		for _, name := range misnamed {
			damage = fmt.Errorf("%w: %s was found as %s", ErrCorrupt, d.path(name), sourceOf[name])
			if from, to := rename(name); from != to {
				if err := cmp.Or(d.fs.Rename(d.path(from), d.path(to)), durable.SyncDir(d.fs, d.dir)); err != nil {
					return nil, err
				}
			}
		}
	}
	return damage, nil
}

// endsInManifest reports whether all of a file from an offset on is one manifest. A checkpoint
// appends its manifest to the pages, so the last file of each run is longer by that than it is listed.
func (d directory) endsInManifest(name string, offset, size int64) bool {
	if size <= offset {
		return false
	}
	file, err := d.fs.Open(d.path(name))
	if err != nil {
		return false
	}
	defer file.Close()
	want := binary.BigEndian.AppendUint32([]byte(magic), uint32(size-offset))
	got := make([]byte, len(want))
	_, err = file.ReadAt(got, offset)
	return err == nil && bytes.Equal(got, want)
}
