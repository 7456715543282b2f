package blockstore

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"
	"unicode"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/durable"
)

// Format is the version of everything in a store's directory.
const Format = 2

const (
	lockName       = "LOCK"
	identityName   = "FORMAT"
	identityLine   = "tessel-blocks %d chain %s salt %08x"
	identityCopies = 4
	tempSuffix     = ".tmp"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// dir is a directory whose small files are replaced whole.
type dir struct {
	fs   vfs.FS
	path string
}

func (d dir) join(name string) string { return d.fs.PathJoin(d.path, name) }

func (d dir) sync() error { return durable.SyncDir(d.fs, d.path) }

// create makes the directory, and makes that survive a power cut.
func (d dir) create() error {
	if err := d.fs.MkdirAll(d.path, 0o755); err != nil {
		return err
	}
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
	f, err := d.fs.Create(d.join(name+tempSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.SyncData()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return d.fs.Rename(d.join(name+tempSuffix), d.join(name))
}

func (d dir) read(name string) ([]byte, error) {
	f, err := d.fs.Open(d.join(name))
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

// replaceChecked is replace with a checksum at the end.
func (d dir) replaceChecked(name string, data []byte) error {
	return d.replace(name, binary.BigEndian.AppendUint32(data, checksum(data)))
}

// readChecked reads what replaceChecked wrote, or fails with ErrDamaged.
func (d dir) readChecked(name string) ([]byte, error) {
	data, err := d.read(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || checksum(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s: %w", d.join(name), ErrDamaged)
	}
	return data[:end], nil
}

// identify checks that the directory is of this format and chain, or makes it
// so if it is new, and returns the salt of its records' checksums.
//
// Nothing can be read without that salt, so the line is written several times.
func (d dir) identify(genesis chain.Hash, names []string) (salt uint32, err error) {
	data, err := d.read(identityName)
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(names, func(name string) bool { _, ok := parseSegment(name); return ok }) {
		var random [4]byte
		_, _ = rand.Read(random[:]) // never fails
		salt = binary.BigEndian.Uint32(random[:])
		line := fmt.Appendf(nil, identityLine, Format, genesis, salt)
		line = fmt.Appendf(line, " sum %08x\n", checksum(line))
		if err := d.replace(identityName, bytes.Repeat(line, identityCopies)); err != nil {
			return 0, err
		}
		return salt, d.sync()
	} else if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(data) + "\n" + vote(data)) {
		text, sum, _ := strings.Cut(strings.TrimSpace(line), " sum ")
		if sum != fmt.Sprintf("%08x", checksum([]byte(text))) {
			continue
		}
		var format int
		var chainHash string
		if _, err := fmt.Sscanf(text, identityLine, &format, &chainHash, &salt); err != nil || format != Format {
			return 0, fmt.Errorf("it has format %d, and this version of Tessel reads format %d", format, Format)
		}
		if chainHash != genesis.String() {
			return 0, fmt.Errorf("it belongs to another chain, whose block 0 is %s and not %s; check --genesis and --datadir", chainHash, genesis)
		}
		return salt, nil
	}
	return 0, fmt.Errorf("%s is %w; move the data directory away and sync again", identityName, ErrDamaged)
}

// vote rebuilds a line of which every copy is damaged, from the bytes on which
// copies agree. One that is not text has no vote.
func vote(copies []byte) string {
	line := make([]byte, len(copies)/identityCopies)
	for i := range line {
		var count [256]int
		for at := i; at < len(copies); at += len(line) {
			b := copies[at]
			if count[b]++; b <= unicode.MaxASCII && count[b] > count[line[i]] {
				line[i] = b
			}
		}
	}
	return string(line)
}
