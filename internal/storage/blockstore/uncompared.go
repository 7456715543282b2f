package blockstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// Certificates that the node cannot yet compare with a header wait in a directory beside the
// store's, which is made when the first comes. Each stretch of heights has a file, replaced whole.

// uncomparedHeights is the length of a stretch. A file is then at most 160 KiB.
const uncomparedHeights = 1024

// UncomparedStretch is the heights that share a file with one.
func UncomparedStretch(height uint64) Span {
	first := height - height%uncomparedHeights
	return Span{first, first + uncomparedHeights - 1}
}

// UncomparedPath is where the store in a directory has those certificates.
func UncomparedPath(dir string) string { return beside(dir, ".certificates") }

func newUncomparedDir(o Options) dir {
	return dir{fs: o.FS, path: UncomparedPath(o.Dir), salt: checksum(o.Genesis[:])}
}

func uncomparedName(height uint64) string {
	return strconv.FormatUint(UncomparedStretch(height).First, 10)
}

// UncomparedHeights covers the stretches that have certificates.
func (s *Store) UncomparedHeights() (heights Spans, _ error) {
	names, err := s.uncompared.fs.List(s.uncompared.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range names {
		if first, err := strconv.ParseUint(name, 10, 64); err == nil {
			heights = heights.With(first, UncomparedStretch(first).Last)
		}
	}
	return heights, err
}

// Uncompared reads the certificates of the stretch that holds a height. A damaged file is reported and removed,
// so this must not run beside SetUncompared.
func (s *Store) Uncompared(height uint64) (list []*chain.Certificate, _ error) {
	d, name := s.uncompared, uncomparedName(height)
	if _, err := d.fs.Stat(d.join(name)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	data, err := d.readChecked(name)
	if isUnreadable(err) {
		s.report(fmt.Errorf("old certificates that were yet to be compared with their blocks are set aside until a start can read them: %w", err))
		return nil, d.fs.Rename(d.join(name), d.join(name+"."+rand.Text()+unreadSuffix))
	}
	if errors.Is(err, ErrDamaged) {
		s.report(fmt.Errorf("old certificates that were yet to be compared with their blocks are lost: %w", err))
		return nil, s.SetUncompared(height, nil)
	}
	for encoded := range slices.Chunk(data, chain.CertificateBytes) {
		c, err := chain.DecodeCertificate(encoded)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", d.join(name), err)
		}
		list = append(list, c)
	}
	return list, err
}

// restoreUncompared gives its name back to each file that was set aside, once that name is free and the file can be read.
func (s *Store) restoreUncompared() error {
	d := s.uncompared
	names, _ := d.fs.List(d.path) // UncomparedHeights will meet any error again
	for _, aside := range slices.Sorted(slices.Values(names)) {
		name, _, _ := strings.Cut(aside, ".")
		if !strings.HasSuffix(aside, unreadSuffix) || slices.Contains(names, name) {
			continue
		}
		if _, err := d.read(aside); err != nil {
			continue
		}
		if err := d.fs.Rename(d.join(aside), d.join(name)); err != nil {
			return err
		}
		names = append(names, name)
	}
	return nil
}

// SetUncompared durably replaces the certificates of the stretch that holds a height.
func (s *Store) SetUncompared(height uint64, list []*chain.Certificate) error {
	d, name := s.uncompared, uncomparedName(height)
	if len(list) == 0 { // if the file comes back, it is only compared again
		if err := d.fs.Remove(d.join(name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	var data []byte
	for _, c := range list {
		data = append(data, c.Encode()...)
	}
	return inOrder(func() error { return durable.MakeDir(d.fs, d.path) }, func() error { return d.replaceChecked(name, data) }, d.sync)
}
