package engineapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/tessel-network/tessel/internal/util/durable"
)

const (
	// removedFormat begins the file. A removedFile follows in RLP, and then the SHA-256 of both.
	removedFormat = "tessel removed transactions 1\n"
	// untilDone is the KeptUntil of every new entry. Only a record of source ofDone ends it.
	untilDone = math.MaxInt64
)

// source says where an entry's transactions were at a reorg, or what kind of record it is.
//
// A record has the form of a block, so that a member of an earlier release saves it and passes it on. In place of
// transactions it lists the hashes of saved blocks. One of source ofDrops also lists slots, each a sender and 8 bytes.
type source uint8

const (
	fromBlock source = iota
	fromPool
	// ofDrops says that those blocks' transactions in those slots, and their senders' later ones, are dropped.
	ofDrops
	// ofDone says that nothing in those blocks waits any more. It is kept for good, since a member may bring them back at any time.
	ofDone
	// ofDropped lists no blocks, but the hash of each dropped transaction with the drop's stamp. It is kept
	// for good too, since a client whose disk is old takes them back into its pool whenever it leaves their branch.
	ofDropped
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
	KeptUntil    uint64 // is final; an earlier release set that 1,024 blocks above the branch
	Transactions [][]byte
}

// removedBlocks are never changed in place. Those that a Requeue has saved are in the order of their IDs.
type removedBlocks []removedBlock

// nextBranch numbers newly removed blocks.
func (saved removedBlocks) nextBranch(blocks removedBlocks) removedBlocks {
	blocks, branch := slices.Clone(blocks), saved.latestBranch()+1
	for i := range blocks {
		blocks[i].ID.Branch, blocks[i].KeptUntil = branch, untilDone
	}
	return blocks
}

func (saved removedBlocks) latestBranch() (branch uint64) {
	for _, b := range saved {
		branch = max(branch, b.ID.Branch)
	}
	return branch
}

func (saved removedBlocks) newRecord(kind source, items [][]byte) removedBlocks {
	return removedBlocks{{removedID{Source: kind, Branch: saved.latestBranch(), Hash: crypto.Keccak256Hash(items...)}, untilDone, items}}
}

func (b removedBlock) isRecord() bool { return b.ID.Source >= ofDrops }

func (s slot) encode() []byte { return binary.BigEndian.AppendUint64(s.sender.Bytes(), s.nonce) }

// listed gives what a record names.
func (b removedBlock) listed() (blocks []common.Hash, slots []slot) {
	for _, item := range b.Transactions {
		if len(item) == common.HashLength {
			blocks = append(blocks, common.Hash(item))
		} else if len(item) == common.AddressLength+8 {
			slots = append(slots, slot{common.Address(item), binary.BigEndian.Uint64(item[common.AddressLength:])})
		}
	}
	return blocks, slots
}

func (s stamp) encodeDropOf(hash common.Hash) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(hash.Bytes(), s.Term), s.Number)
}

// droppedHashes gives the stamp of each transaction's last drop.
func (saved removedBlocks) droppedHashes() map[common.Hash]stamp {
	const n = common.HashLength
	dropped := map[common.Hash]stamp{}
	for _, b := range saved {
		for _, item := range b.Transactions {
			if b.ID.Source != ofDropped || len(item) != n+16 {
				break
			} else if at := (stamp{binary.BigEndian.Uint64(item[n:]), binary.BigEndian.Uint64(item[n+8:])}); at.compare(dropped[common.Hash(item)]) > 0 {
				dropped[common.Hash(item)] = at
			}
		}
	}
	return dropped
}

func (saved removedBlocks) done() map[common.Hash]bool {
	done := map[common.Hash]bool{}
	for _, b := range saved {
		if b.ID.Source == ofDone {
			blocks, _ := b.listed()
			for _, hash := range blocks {
				done[hash] = true
			}
		}
	}
	return done
}

// withoutDone leaves out the blocks that are done, and the drops that name no others.
func (saved removedBlocks) withoutDone() removedBlocks {
	done := saved.done()
	return slices.DeleteFunc(slices.Clone(saved), func(b removedBlock) bool {
		if b.ID.Source != ofDrops {
			return !b.isRecord() && done[b.ID.Hash]
		}
		blocks, _ := b.listed()
		return !slices.ContainsFunc(blocks, func(hash common.Hash) bool { return !done[hash] })
	})
}

// dropped returns a test of whether a block's transaction in a slot has been dropped.
func (saved removedBlocks) dropped() func(block common.Hash, s slot) bool {
	type drop struct {
		blocks map[common.Hash]bool
		from   uint64
	}
	bySender := map[common.Address][]drop{}
	for _, b := range saved {
		if b.ID.Source == ofDrops {
			hashes, slots := b.listed()
			blocks := map[common.Hash]bool{}
			for _, hash := range hashes {
				blocks[hash] = true
			}
			for _, s := range slots {
				bySender[s.sender] = append(bySender[s.sender], drop{blocks, s.nonce})
			}
		}
	}
	return func(block common.Hash, s slot) bool {
		return slices.ContainsFunc(bySender[s.sender], func(d drop) bool { return s.nonce >= d.from && d.blocks[block] })
	}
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
				b.ID.Branch, b.KeptUntil = lowest.ID.Branch, untilDone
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
