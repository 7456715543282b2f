// Package blockstore keeps what a node has.
package blockstore

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
)

// Options configure a Store.
type Options struct {
	FS      vfs.FS
	Dir     string
	Genesis chain.Hash // of block 0: a store refuses to open for another chain
	Log     *slog.Logger
}

// Store is the block store.
type Store struct{}

// Open locks, and creates or recovers, the store in a directory.
func Open(o Options) (*Store, error) { return nil, errors.New("not yet") }

func (s *Store) Close() error                                { return nil }
func (s *Store) Progress() Progress                          { return Progress{} }
func (s *Store) Entries(first, last uint64) ([]Entry, error) { return nil, nil }
func (s *Store) Find(hash chain.Hash) (uint64, error)        { return 0, nil }
func (s *Store) Body(block chain.Ref) (*chain.Body, error)   { return nil, nil }
func (s *Store) Diff(block chain.Ref) (*chain.Diff, error)   { return nil, nil }
func (s *Store) Commit(*Batch) error                         { return nil }
func (s *Store) Tidy(keep Retention) error                   { return nil }
