package statedb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// harmBytes describe one harm to a state's files: its kind, and in two bytes each the file, another file or a byte, and an offset.
const harmBytes, harmKinds = 7, 6

func harm(t *testing.T, fs *vfs.MemFS, how []byte) {
	paths := filesOf(t, fs, "")
	number := func(at, limit int) int { return int(binary.BigEndian.Uint16(how[at:])) % limit }
	contents := func(path string) []byte {
		data, err := fs.UnsafeGetFileDataBuffer(path)
		must(t, err)
		return slices.Clone(data)
	}
	path := paths[number(1, len(paths))]
	data, other := contents(path), contents(paths[number(3, len(paths))])
	at := number(5, len(data)+1)
	switch how[0] % harmKinds {
	case 0:
		copy(data[at:], how[4:5])
	case 1:
		data = data[:at]
	case 2:
		clear(data[at:min(at+int(how[4]), len(data))])
	case 3:
		data = append(data[:at], other...)
	case 4:
		data = other
	default:
		must(t, fs.Remove(path))
		return
	}
	f, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = f.WriteAt(data, 0)
	must(t, errors.Join(err, f.Close()))
}

// Whatever is done to its files, a store answers rightly or with ErrCorrupt, blames no block, and can be repaired.
func FuzzFiles(f *testing.F) {
	const maxHarms = 16
	for random, i := seeded(1), 0; i < 2*harmKinds; i++ {
		harms := randomBytes(random, harmBytes*[]int{2, maxHarms}[i/harmKinds])
		for at := 0; at < len(harms); at += harmBytes {
			harms[at] = byte(i)
		}
		f.Add(harms, uint8(i))
	}
	sound, head := closedState(f)
	var toOneKey []byte
	for i, path := range filesOf(f, sound, "") {
		data, _ := sound.UnsafeGetFileDataBuffer(path)
		if at := bytes.LastIndex(data, keyOf(345)); at >= 0 {
			toOneKey = append(toOneKey, 0, byte(i>>8), byte(i), 0, 0, byte(at>>8), byte(at))
		}
	}
	f.Add(toOneKey, uint8(2))
	next := head.grow(seeded(3), 2, 200, 0.2)
	f.Fuzz(func(t *testing.T, harms []byte, memory uint8) {
		fs := sound.CrashClone(vfs.CrashCloneCfg{})
		for i := 0; i < maxHarms && len(harms) >= harmBytes; i, harms = i+1, harms[harmBytes:] {
			harm(t, fs, harms)
		}
		s, err := open(tinyOptions(fs, tinyMemories[int(memory)%len(tinyMemories)]), tiny)
		if refusedAsCorrupt(t, "opening", err); err != nil {
			return
		}
		refusedAsCorrupt(t, "reading the head", compare(t, s, head.at(s.Head().Height)))
		refusedAsCorrupt(t, "reading the past", compare(t, s, head.at(s.Oldest())))
		refusedAsCorrupt(t, "unwinding", s.Unwind((s.Oldest()+s.Head().Height)/2))
		refusedAsCorrupt(t, "applying", resume(t, s, next))
		if refusedAsCorrupt(t, "scrubbing", s.Scrub(t.Context())); s.Damage() != nil {
			_, err = repair(t, s, next, s.Head().Height, false)
			must(t, err)
		}
		must(t, errors.Join(s.Scrub(t.Context()), compare(t, s, next), s.Close()))
	})
}
