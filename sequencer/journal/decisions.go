package journal

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/durable"
)

// Decisions bind all later entries. An entry with them replaces the last such, moves no tip, and is never forgotten.
type Decisions struct {
	// Settled may be certified at any moment, so the chain must keep it.
	Settled chain.Ref
	// Overruled is another signer's header, which later blocks outweigh.
	Overruled       chain.Ref
	OverruledWeight uint64
}

// decisionsName is the file of the latest Decisions. Release 28fb20fa skips any name that is not an
// entry's, and would sign without them. It takes this one for an entry that it cannot read, and refuses the directory.
const decisionsName = "18446744073709551615-0.moved"

// withChecksum is the contents of that file. They are bound to the chain.
func (j *Journal) withChecksum(entry []byte) []byte {
	genesis := j.genesis.Network().GenesisHash
	sum := sha256.Sum256(slices.Concat(genesis[:], entry))
	return slices.Concat(entry, sum[:])
}

// decide returns once an entry of Decisions is durable. The caller holds writing.
func (j *Journal) decide(e Entry) error {
	j.failed = durable.Replace(j.fs, j.fs.PathJoin(j.dir, draftName), j.fs.PathJoin(j.dir, decisionsName), func(f vfs.File) error {
		_, err := f.Write(j.withChecksum(e.Encode()))
		return errors.Join(err, f.SyncData())
	})
	if j.failed == nil {
		j.failed = durable.SyncDir(j.fs, j.dir)
	}
	if j.failed == nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.decided = &e
		j.announce()
	}
	return j.failed
}

func (j *Journal) readDecisions() error {
	path := j.fs.PathJoin(j.dir, decisionsName)
	in, err := j.fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer in.Close()
	data, err := io.ReadAll(in)
	if err != nil {
		return err
	}
	entry := data[:max(len(data)-sha256.Size, 0)]
	e, err := DecodeEntry(entry)
	if err != nil || e.Decisions == nil || !bytes.Equal(data, j.withChecksum(entry)) {
		return fmt.Errorf("%s, which names the settled block, is damaged or of another chain; a lone signer may remove it once its node has the watcher's last certificate", path)
	}
	j.decided = &e
	return nil
}
