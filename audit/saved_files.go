package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// savedFiles is a stopped node's blocks and state, by their paths in its data directory. Comparing
// them before and after a harm shows whether it may wait for a new block: see "The former head" in docs/storage.md.
type savedFiles map[string]savedFile

type savedFile struct {
	data []byte
	info fs.FileInfo
}

var stampFiles = []string{"blocks.stamp0", "blocks.stamp1"}

func readSavedFiles(datadir string) (savedFiles, error) {
	files := savedFiles{}
	return files, fs.WalkDir(os.DirFS(datadir), ".", func(name string, entry fs.DirEntry, err error) error {
		isSaved := strings.HasPrefix(name, "blocks") || strings.HasPrefix(name, "state")
		if err != nil || entry.IsDir() || !isSaved {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		data, err := os.ReadFile(filepath.Join(datadir, name))
		files[name] = savedFile{data, info}
		return err
	})
}

// lostData reports whether any file but a stamp has since come, gone or been given other bytes.
func (was savedFiles) lostData(is savedFiles) bool {
	names := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(is))
	return slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(stampFiles, name) && !was.sameBytes(is, name) })
}

func (was savedFiles) sameBytes(is savedFiles, name string) bool {
	before, existed := was[name]
	after, exists := is[name]
	return existed == exists && bytes.Equal(before.data, after.data)
}

// lostProof reports whether a harm has since touched the stamp file that the latest record names, or every file with that record.
// A kill amid a commit leaves both stamps named, and the loss of either proof then counts.
// A node that has answered must have had a proof, so one that had none has lost nothing that would excuse it.
func (was savedFiles) lostProof(is savedFiles) bool {
	for _, stamp := range stampFiles {
		records := was.naming(stamp)
		if len(records) == 0 {
			continue
		}
		before, after := was[stamp].info, is[stamp].info
		untouched := was.sameBytes(is, stamp) && os.SameFile(before, after) && before.ModTime().Equal(after.ModTime())
		if !untouched || !slices.ContainsFunc(records, func(name string) bool { return was.sameBytes(is, name) }) {
			return true
		}
	}
	return false
}

// naming lists the files with a record that names a stamp file as it is. The
// node's own write was the last change to that, so its two times are the same.
func (was savedFiles) naming(stampFile string) (records []string) {
	file := was[stampFile]
	if len(file.data) != 8 {
		return nil
	}
	stamp := binary.BigEndian.Uint64(file.data) ^ uint64(file.info.ModTime().UnixNano())
	inTail, inProgress := binary.BigEndian.AppendUint64(nil, stamp), fmt.Appendf(nil, `"Stamp":%d`, stamp)
	for name, f := range was {
		if bytes.Contains(f.data, inProgress) || (name == "blocks.tail" && bytes.Contains(f.data, inTail)) {
			records = append(records, name)
		}
	}
	return records
}

// hasNamedDamage reports whether the running process has said that some file of its own is damaged.
func (v *victim) hasNamedDamage() bool {
	text, err := os.ReadFile(v.logPath())
	return err == nil && slices.ContainsFunc(alarm.FindAll(text[v.logged:], -1), namesDamage.Match)
}
