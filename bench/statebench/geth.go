package main

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/pathdb"

	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// gethCommand uses the path scheme on Pebble, as a default node does. It leaves
// out the flat state and the state history, which can only flatter the trie.
type gethCommand struct {
	Dir      string        `required:""`
	MemoryMB int           `default:"768" help:"Shared equally by Pebble's cache, the clean nodes and the write buffer."`
	For      time.Duration `default:"2m" help:"Stop after this long. The trie is fastest while it is small."`
	Blocks   uint64        `default:"1000000000" help:"Or after so many."`
	File     string        `arg:""`
}

func (c *gethCommand) Run() error {
	kv, err := pebble.New(c.Dir, c.MemoryMB/3, 4096, "", false)
	if err != nil {
		return err
	}
	db := triedb.NewDatabase(rawdb.NewDatabase(kv), &triedb.Config{PathDB: &pathdb.Config{
		TrieCleanSize: c.MemoryMB / 3 << 20, WriteBufferSize: c.MemoryMB / 3 << 20, TrienodeHistory: -1, SnapshotNoBuild: true,
	}})
	root, blocks, writes, start := types.EmptyRootHash, 0, 0, used()
	progress := func() {
		report("geth", append(append([]any{"blocks", blocks, "writes", writes}, start.since()...),
			"writes_per_s", int(float64(writes)/time.Since(start.at).Seconds()))...)
	}
	for b, err := range readHistory(c.File, c.Blocks, &writes) {
		if err == nil {
			root, err = applyToTrie(db, root, b)
		}
		if err != nil {
			return err
		}
		blocks++
		if time.Since(start.at) > c.For {
			break
		} else if blocks%10_000 == 0 {
			progress()
		}
	}
	progress()
	return errors.Join(db.Close(), kv.Close())
}

func applyToTrie(db *triedb.Database, parent common.Hash, b statedb.Block) (common.Hash, error) {
	t, err := trie.New(trie.StateTrieID(parent), db)
	if err != nil {
		return parent, err
	}
	var keys, values [][]byte
	for w := range b.Diff.Writes() {
		keys, values = append(keys, crypto.Keccak256(w.Key)), append(values, w.Value)
	}
	if err := t.UpdateBatch(keys, values); err != nil {
		return parent, err
	}
	root, nodes := t.Commit(false)
	if root == parent {
		return root, nil
	}
	return root, db.Update(root, parent, b.Ref.Height, trienode.NewWithNodeSet(nodes), triedb.NewStateSet())
}
