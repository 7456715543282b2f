package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
	"github.com/tessel-network/tessel/proof"
)

// A snapshot file has the state's root, and then each chunk after its length in
// 4 bytes. The chunks of several streams are mixed, as they reach a node.
const streamBits = 3

type exportCommand struct {
	storeFlags
	File string `arg:""`
}

func (c *exportCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	defer closeStore()
	v, err := s.View(s.Oldest())
	if err != nil {
		return err
	}
	defer v.Close()
	file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644) // it may be a pipe
	if err != nil {
		return err
	}
	start, errs := used(), make([]error, 1<<streamBits+1)
	_, errs[1<<streamBits] = file.Write(v.Root[:])
	var streams sync.WaitGroup
	for i := range 1 << streamBits {
		streams.Go(func() { errs[i] = export(v, proof.Prefix{Bits: uint64(i) << (64 - streamBits), Len: streamBits}, file) })
	}
	streams.Wait()
	report("export", slices.Concat(start.since(), sizes(s))...)
	return errors.Join(append(errs, file.Close())...)
}

func export(v *statedb.View, prefix proof.Prefix, file *os.File) error {
	for missing := []proof.Prefix{prefix}; len(missing) > 0; {
		chunk, err := v.Export(missing[0], proof.MaxChunkBytes)
		if err != nil {
			return err
		}
		encoded := chunk.Encode()
		if _, err := file.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)); err != nil {
			return err
		}
		missing = append(missing[0].Without(chunk.Prefix), missing[1:]...)
	}
	return nil
}

type importCommand struct {
	storeFlags
	File string `arg:""`
}

// Run verifies on several cores and imports one chunk at a time, as a node does.
func (c *importCommand) Run() error {
	s, closeStore, err := c.open()
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	in, start, base, bytes := bufio.NewReader(file), used(), chain.Ref{}, 0
	var root chain.Hash
	_, err = io.ReadFull(in, root[:])
	turns, errs := make(chan struct{}, 1<<streamBits), make(chan error, 1)
	var importing sync.Mutex
	var chunks sync.WaitGroup
	for err == nil && len(errs) == 0 {
		var chunk *proof.Chunk
		if chunk, err = readChunk(in); err != nil {
			break
		}
		base.Height, bytes = chunk.Height, bytes+len(chunk.Entries)
		turns <- struct{}{}
		chunks.Go(func() {
			defer func() { <-turns }()
			verified, err := statedb.Verify(chunk, root)
			importing.Lock()
			defer importing.Unlock()
			if err == nil {
				err = s.ImportVerified(verified)
			}
			if err != nil && len(errs) == 0 {
				errs <- err
			}
		})
	}
	chunks.Wait()
	if len(errs) > 0 {
		err = <-errs
	} else if err == io.EOF {
		err = s.FinishImport(context.Background(), statedb.Each(), base, root, base)
	}
	report("import", slices.Concat([]any{"chunk_mb", bytes / megabyte}, start.since(), sizes(s))...)
	return errors.Join(err, closeStore())
}

func readChunk(in io.Reader) (*proof.Chunk, error) {
	var size [4]byte
	if _, err := io.ReadFull(in, size[:]); err != nil {
		return nil, err
	}
	encoded := make([]byte, binary.BigEndian.Uint32(size[:]))
	if _, err := io.ReadFull(in, encoded); err != nil {
		return nil, err
	}
	return proof.DecodeChunk(encoded)
}
