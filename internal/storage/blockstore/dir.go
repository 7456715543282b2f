package blockstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	lockName   = "LOCK"
	tempSuffix = ".tmp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// dir is a directory whose small files are replaced whole.
type dir struct {
	fs   vfs.FS
	path string
	salt uint32 // zero until the store is identified
}

func (d dir) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d dir) sync() error { return durable.SyncDir(d.fs, d.path) }

// syncParents has the directory survive a power cut, if it is new.
func (d dir) syncParents() error {
	for path := d.path; d.fs.PathDir(path) != path; {
		path = d.fs.PathDir(path)
		if err := durable.SyncDir(d.fs, path); errors.Is(err, fs.ErrPermission) {
			break // so this process did not make it
		} else if err != nil {
			return err
		}
	}
	return nil
}

// replace swaps in a file's contents in one step, which is durable after the
// next sync. It may overwrite data.
func (d dir) replace(name string, data []byte) error {
	return durable.Replace(d.fs, d.join(name+tempSuffix), d.join(name), func(f vfs.File) error {
		if _, err := f.Write(data); err != nil {
			return err
		}
		return f.SyncData()
	})
}

func (d dir) read(name string) ([]byte, error) { return readFile(d.fs, d.join(name)) }

func readFile(files vfs.FS, path string) ([]byte, error) {
	f, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(f, data)
	return data, err
}

// fileSum covers a file's name and store too, so that no file can pass for another.
func (d dir) fileSum(name string, data []byte) uint32 {
	return crc32.Update(d.salt^checksum([]byte(name)), castagnoli, data)
}

// replaceChecked is replace with a checksum at the end.
func (d dir) replaceChecked(name string, data []byte) error {
	return d.replace(name, binary.BigEndian.AppendUint32(data, d.fileSum(name, data)))
}

// readChecked reads what replaceChecked wrote, or fails with ErrDamaged. So does a bad sector, and the error is then EIO too.
func (d dir) readChecked(name string) ([]byte, error) {
	data, err := d.read(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if isUnreadable(err) {
		return nil, fmt.Errorf("%s: %w: %w", d.join(name), ErrDamaged, syscall.EIO)
	}
	end := len(data) - crc32.Size
	if end < 0 || d.fileSum(name, data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s: %w", d.join(name), ErrDamaged)
	}
	return data[:end], nil
}
