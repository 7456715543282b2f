package record

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"

	"github.com/klauspost/compress/zstd"
)

// Write saves the record, compressed: about 20 bytes for a node and a block.
func (r *Run) Write(path string) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	z, err := zstd.NewWriter(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	return errors.Join(gob.NewEncoder(z).Encode(r), z.Close(), f.Close())
}

// Read loads what Write saved.
func Read(path string) (*Run, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	z, err := zstd.NewReader(f)
	if err != nil {
		return nil, err
	}
	defer z.Close()
	r := new(Run)
	if err := gob.NewDecoder(z).Decode(r); err != nil {
		return nil, fmt.Errorf("%s is not a lab record: %w", path, err)
	}
	return r, nil
}
