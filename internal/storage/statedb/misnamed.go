package statedb

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// A file's name is its address in its log, and nothing in the file says what that is. So the manifest lists a sample
// of each, and a start gives back their names to those that have been swapped or renamed, before it deletes anything.

// foundSuffix marks a file that is on its way back to its name.
const foundSuffix = ".found"

// renameMisnamed does that, and reports it as damage. If a crash comes between the renamings, the next call goes on from there.
func (d directory) renameMisnamed(m *manifest, names []string) (damage, _ error) {
	sourceOf := d.findMisnamed(m, names)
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

// likeness is what speaks for a file being one that a manifest lists. More is stronger.
type likeness uint8

const (
	sameLength likeness = 1 << iota // a crash leaves a file longer than it is listed
	sameSample
)

// match is a file that may belong under a name.
type match struct {
	file, name string
	likeness
}

// rank puts the likeliest first, and of equals one that stays where it is.
func (m match) rank() int {
	if strings.TrimSuffix(m.file, foundSuffix) == m.name {
		return -2*int(m.likeness) - 1
	}
	return -2 * int(m.likeness)
}

// findMisnamed says which file belongs under each name that lacks its own. It only reads.
func (d directory) findMisnamed(m *manifest, names []string) (sourceOf map[string]string) {
	listed := map[string]span{}
	for i, spans := range m.Files {
		for _, s := range spans {
			listed[fileName(s.Start, suffixes[i])] = s
		}
	}
	d.deriveSamples(m, listed, names)
	if d.allSeemInPlace(listed, names) {
		return nil
	}
	// Those that are beyond doubt are left out, on both sides.
	names = slices.DeleteFunc(slices.Clone(names), func(file string) bool {
		own, isListed := listed[file]
		if isListed && d.ownLikeness(file, own) == sameLength|sameSample {
			delete(listed, file)
			return true
		}
		return !IsOwnFile(strings.TrimSuffix(file, foundSuffix))
	})
	for _, i := range []int{pageLog, mirrorLog} { // the manifest's copy may have begun a file
		if name := fileName(m.Ends[i], suffixes[i]); slices.Contains(names, name) || slices.Contains(names, name+foundSuffix) {
			listed[name] = span{Start: m.Ends[i], End: m.Ends[i]}
		}
	}
	var matches []match
	for i := 0; i < len(names) && len(listed) > 0; i++ {
		matches = append(matches, d.matchesOf(names[i], listed)...)
	}
	slices.SortFunc(matches, func(a, b match) int {
		return cmp.Or(a.rank()-b.rank(), cmp.Compare(a.name, b.name), cmp.Compare(a.file, b.file))
	})
	sourceOf, placed, guessed := map[string]string{}, map[string]bool{}, false
	for _, m := range matches {
		if sourceOf[m.name] == "" && !placed[m.file] {
			sourceOf[m.name], placed[m.file] = m.file, true
			guessed = guessed || m.likeness < sameSample && strings.TrimSuffix(m.file, foundSuffix) != m.name
		}
	}

	// A file that is in the way and is not recognised may have been cut short. It gets a name that is left over, if there is one.
	displaced := slices.DeleteFunc(slices.Clone(names), func(file string) bool {
		_, wasOnItsWay := listed[strings.TrimSuffix(file, foundSuffix)]
		return placed[file] || sourceOf[file] == "" && !(wasOnItsWay && strings.HasSuffix(file, foundSuffix))
	})
	vacant := slices.DeleteFunc(slices.Sorted(maps.Keys(listed)), func(name string) bool {
		return sourceOf[name] != "" || slices.Contains(names, name) && !placed[name]
	})
	if guessed && (len(displaced) > 0 || slices.ContainsFunc(vacant, func(name string) bool { return placed[name] })) {
		return nil // a length alone is no ground to replace a file, or to take one for good
	}
	for i := range min(len(displaced), len(vacant)) {
		sourceOf[vacant[i]] = displaced[i]
	}
	maps.DeleteFunc(sourceOf, func(name, file string) bool { return name == file })
	return sourceOf
}

// allSeemInPlace reads a file's sample only if its length leaves a doubt. One that is not listed may be as long.
func (d directory) allSeemInPlace(listed map[string]span, names []string) bool {
	ofLength := map[int64]int{}
	for _, s := range listed {
		ofLength[int64(s.End-s.Start)]++
	}
	for _, name := range names {
		if _, isListed := listed[name]; !isListed {
			if info, err := d.fs.Stat(d.path(name)); err == nil {
				ofLength[info.Size()]++
			}
		}
	}
	return !slices.ContainsFunc(slices.Sorted(maps.Keys(listed)), func(name string) bool {
		s := listed[name]
		info, err := d.fs.Stat(d.path(name))
		if err != nil {
			return true
		}
		hasOwnLength := info.Size() == int64(s.End-s.Start) && ofLength[info.Size()] == 1
		return !hasOwnLength && d.ownLikeness(name, s) < sameSample
	})
}

func (d directory) ownLikeness(name string, s span) likeness {
	if own := d.matchesOf(name, map[string]span{name: s}); len(own) > 0 {
		return own[0].likeness
	}
	return 0
}

// matchesOf lists the names that a file may belong under. One that cannot be opened stays, and opening its log reports that.
func (d directory) matchesOf(file string, listed map[string]span) (matches []match) {
	stays := []match{{file, file, sameLength | sameSample}}
	f, err := d.fs.Open(d.path(file))
	if err != nil {
		return stays
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return stays
	}
	_, isListed := listed[strings.TrimSuffix(file, foundSuffix)]
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if l := likenessOf(f, info.Size(), name, listed[name]); l >= sameSample || l > 0 && isListed {
			matches = append(matches, match{file, name, l})
		}
	}
	return matches
}

func likenessOf(f vfs.File, size int64, name string, s span) (l likeness) {
	ofPages := strings.HasSuffix(name, suffixes[pageLog]) || strings.HasSuffix(name, suffixes[mirrorLog])
	if length := int64(s.End - s.Start); size > 0 && size == length || ofPages && endsInManifest(f, length, size) {
		l |= sameLength
	}
	if want := s.Sample; want != nil {
		if got := readSample(f, s.Start, want.At, want.Size); got != nil && *got == *want {
			l |= sameSample
		}
	}
	return l
}

// endsInManifest reports whether all of a file from an offset on is one manifest. A checkpoint
// appends its manifest to the pages, so the last file of each run is longer by that than it is listed.
func endsInManifest(f vfs.File, offset, size int64) bool {
	if size <= offset {
		return false
	}
	want := binary.BigEndian.AppendUint32([]byte(magic), uint32(size-offset))
	got := make([]byte, len(want))
	_, err := f.ReadAt(got, offset)
	return err == nil && bytes.Equal(got, want)
}
