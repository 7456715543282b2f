package engineapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	// removedFormat begins the file. A removedFile follows in RLP, and then the SHA-256 of both.
	removedFormat = "tessel removed transactions 1\n"
	// keptBlocks is how far finality must pass the top of a removed branch before that is forgotten. Its transactions are
	// packed at least as tightly as they were, so by then they have long been offered.
	keptBlocks = 1024
)

// source says where transactions were at a reorg. Those of any block come before those of a pool.
type source uint8

const (
	fromBlock source = iota
	fromPool
)

// removedID orders removed blocks. Each reorg has a higher Branch than those before it.
type removedID struct {
	Source         source
	Branch, Number uint64
	Hash           common.Hash
}

// compare puts the latest branch first, since it may have cancelled what an earlier one had.
func (a removedID) compare(b removedID) int {
	return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(b.Branch, a.Branch), cmp.Compare(a.Number, b.Number), a.Hash.Cmp(b.Hash))
}

type removedBlock struct {
	ID           removedID
	KeptUntil    uint64 // is final
	Transactions [][]byte
}

// removedBlocks are never changed in place. Those that a Requeue has saved are in the order of their IDs.
type removedBlocks []removedBlock

// nextBranch numbers newly removed blocks. They outlast all earlier ones, so no payment outlasts its cancellation.
func (saved removedBlocks) nextBranch(blocks removedBlocks) removedBlocks {
	var branch, until uint64
	for _, b := range slices.Concat(saved, blocks) {
		branch, until = max(branch, b.ID.Branch+1), max(until, b.KeptUntil, b.ID.Number+keptBlocks)
	}
	blocks = slices.Clone(blocks)
	for i := range blocks {
		blocks[i].ID.Branch, blocks[i].KeptUntil = branch, until
	}
	return blocks
}

// inLatestBranch is nextBranch for a pool whose blocks are saved already. Only some members may have such a pool, and their numbers must agree.
func (saved removedBlocks) inLatestBranch(pool removedBlocks) removedBlocks {
	pool = saved.nextBranch(pool)
	for i := range pool {
		pool[i].ID.Branch--
	}
	return pool
}

// parentsFirst repeats before each branch those of its ancestors that only earlier branches have. An unwind that
// was refused leaves a branch too, so the latest may be just the top of what has been removed.
func (saved removedBlocks) parentsFirst() (ordered removedBlocks) {
	for i, first := range saved {
		if i == 0 || saved[i-1].ID.Branch != first.ID.Branch {
			hasIt := map[uint64]bool{}
			for _, b := range saved[i:] {
				hasIt[b.ID.Branch] = hasIt[b.ID.Branch] || b.ID.Hash == first.ID.Hash
			}
			below := slices.DeleteFunc(slices.Clone(saved[i:]), func(b removedBlock) bool {
				return b.ID.Source != fromBlock || !hasIt[b.ID.Branch] || b.ID.Number >= first.ID.Number
			})
			slices.SortStableFunc(below, func(a, b removedBlock) int { return cmp.Compare(a.ID.Number, b.ID.Number) })
			ordered = append(ordered, below...)
		}
		ordered = append(ordered, first)
	}
	return ordered
}

// belowLatest gives the latest branch that has any of a chain's blocks those below it. Refused unwinds may
// have saved the chain in pieces that share no block. A new branch would pass over what a later one has cancelled.
func (saved removedBlocks) belowLatest(chain removedBlocks) (below removedBlocks) {
	for _, lowest := range saved {
		if i := slices.IndexFunc(chain, func(b removedBlock) bool { return b.ID.Hash == lowest.ID.Hash }); i >= 0 {
			for _, b := range chain[:i] {
				b.ID.Branch, b.KeptUntil = lowest.ID.Branch, lowest.KeptUntil
				below = append(below, b)
			}
			break
		}
	}
	return below
}

func (saved removedBlocks) with(more removedBlocks) removedBlocks {
	all := slices.Concat(saved, more)
	slices.SortStableFunc(all, func(a, b removedBlock) int { return a.ID.compare(b.ID) })
	return slices.CompactFunc(all, func(a, b removedBlock) bool { return a.ID == b.ID })
}

func (saved removedBlocks) keptAt(final uint64) removedBlocks {
	return slices.DeleteFunc(slices.Clone(saved), func(b removedBlock) bool { return b.KeptUntil < final })
}

func (saved removedBlocks) ids() (ids []removedID) {
	for _, b := range saved {
		ids = append(ids, b.ID)
	}
	return ids
}

// without takes IDs that are in order.
func (saved removedBlocks) without(ids []removedID) removedBlocks {
	return slices.DeleteFunc(slices.Clone(saved), func(b removedBlock) bool {
		_, found := slices.BinarySearchFunc(ids, b.ID, removedID.compare)
		return found
	})
}

func (saved removedBlocks) lacksHash(of removedBlock) bool {
	return !slices.ContainsFunc(saved, func(b removedBlock) bool { return b.ID.Hash == of.ID.Hash })
}

// removedFile has the final block too, so that a member with an old file brings nothing back.
type removedFile struct {
	Final  uint64
	Blocks removedBlocks
}

func (saved removedFile) write(path string) error {
	encoded, err := rlp.EncodeToBytes(saved)
	if err != nil {
		return err
	}
	content := append([]byte(removedFormat), encoded...)
	sum := sha256.Sum256(content)
	err = durable.Replace(vfs.Default, path+".new", path, func(f vfs.File) error {
		_, err := f.Write(append(content, sum[:]...))
		return errors.Join(err, f.Sync())
	})
	if err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(path))
}

func readRemoved(path string) (saved removedFile, _ error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	end := max(0, len(file)-sha256.Size)
	sum := sha256.Sum256(file[:end])
	encoded, known := bytes.CutPrefix(file[:end], []byte(removedFormat))
	if !known || !bytes.Equal(sum[:], file[end:]) {
		return saved, fmt.Errorf("%s is damaged, or is from a later version; without it a member gets the removed transactions from its group, and a lone signer loses them", path)
	}
	err = rlp.DecodeBytes(encoded, &saved)
	return saved, err
}
