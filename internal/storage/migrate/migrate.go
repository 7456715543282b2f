// Package migrate converts the state that release d759740e stored (format 6) to package statedb's.
// It needs neither a peer nor the saved blocks.
//
// The new state is built in a directory inside the old one, whose files are only read:
//
//  1. The state at its oldest height, which is final, is imported, and its root is checked (convert.go).
//  2. The diff of each later block is worked out from the undo log, and sorted to disk (sorter.go).
//  3. Those blocks are applied, and every root is checked.
//  4. A rename commits to the new state. Its files then move up, and the old ones go (files.go).
//
// Each step carries on from what is durable, so a run may be cut off anywhere.
//
// An unfinished snapshot stays one. Damage is handed on in the form that the new store would give it: lost
// buckets as the missing parts of an import, and a lost undo log as lost history. The old files are then kept,
// and once the saved blocks can be read, Mend looks for the lost buckets in both.
package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

// ErrPending means that a state has yet to be migrated, which only a program that may write can do.
var ErrPending = errors.New("the state is in the format of release d759740e, and nothing was changed; " +
	"to migrate it for good, start the node or run `tessel db check --repair` (see docs/upgrading.md), or else use that release's tools")

// Run migrates the state in a directory that is locked but not open, and any snapshot in its incoming/. It does
// nothing if those are missing or up to date. It logs its progress, and returns any damage that it found in the state.
// After an error nothing is lost, and the next Run carries on.
func Run(ctx context.Context, o statedb.Options) (damage, err error) {
	return run(ctx, o, defaultLimits)
}

// limits bound memory, and the work that a power cut costs.
type limits struct {
	importBytes  int // of entries are imported at a time
	importsASave int
	sortBytes    int // of diffs are sorted at a time
	reportEvery  time.Duration
}

var defaultLimits = limits{importBytes: 4 << 20, importsASave: 64, sortBytes: 16 << 20, reportEvery: 5 * time.Second}

func run(ctx context.Context, o statedb.Options, l limits) (damage, err error) {
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	top := directory{o.FS, o.Dir}
	if err := CheckCompatible(o.FS, o.Genesis.Hash, o.Dir); err != nil {
		return nil, err
	}
	if err := errors.Join(top.finishCommit(), top.sub(incomingDir).finishCommit()); err != nil {
		return nil, fmt.Errorf("migrating the state in %s: %w", o.Dir, err)
	}
	for _, dir := range []directory{top.sub(incomingDir), top} {
		if damage, err = migrate(ctx, o, l, dir, dir != top); err != nil {
			return nil, fmt.Errorf("migrating the state in %s: %w", dir.path, err)
		}
	}
	if kept := top.sub(keptDir); kept.exists() {
		o.Log.Warn("the files of a damaged state were kept when it was migrated; delete them once the node is live", "dir", kept.path)
	}
	return damage, nil
}

func migrate(ctx context.Context, o statedb.Options, l limits, dir directory, isIncoming bool) (damage, err error) {
	if old, err := dir.isOld(); err != nil {
		return nil, err
	} else if !old {
		return nil, dir.remove(isOldFile) // the new state has passed any such
	}
	from, err := openSource(dir, o.Genesis.Hash)
	if err != nil {
		return nil, err
	}
	defer from.close()
	if isIncoming && from.isWhole() { // it is the source of the directory above
		if replacesOld, err := (directory{o.FS, o.Dir}).isOld(); replacesOld || err != nil {
			return nil, err
		}
	}
	work, err := dir.workDir(from.id())
	if err != nil {
		return nil, err
	}
	needed := from.neededBytes()
	if err := work.checkRoom(needed); err != nil {
		return nil, err
	}
	o.Log.Info("migrating the state to a new format, which earlier releases cannot read; if this is interrupted it carries on at the next start",
		"dir", dir.path, "needs_mb", megabytes(needed))
	start := time.Now()
	o.Dir = work.path
	damage, err = convert(ctx, o, l, from)
	if errors.Is(err, syscall.ENOSPC) {
		return nil, fmt.Errorf("it needs at least %d MB beside the old files; nothing is lost, so free some space and start again: %w", megabytes(needed), err)
	} else if err != nil {
		return nil, err
	}
	if damage != nil {
		o.Log.Error("the state on disk was damaged; its sound parts are migrated, and the rest will be repaired; check the disk", "err", damage)
	}
	if remains := from.unusedRemains; remains != nil && !isIncoming && remains.Oldest > from.state.Head.Height {
		if err := setAside(ctx, o, l, dir.sub(incomingDir), remains); err != nil {
			return nil, err
		}
	}
	if err := dir.commit(work, damage != nil || from.unusedRemains != nil); err != nil {
		return nil, err
	}
	o.Log.Info("the state is migrated", "dir", dir.path, "took", time.Since(start).Round(time.Millisecond))
	return damage, nil
}

func megabytes(bytes int64) int64 { return (bytes + 1e6 - 1) / 1e6 }

// Pending returns ErrPending if Run has anything to do. It only reads.
func Pending(fs vfs.FS, dir string) error {
	top := directory{fs, dir}
	for _, dir := range []directory{top, top.sub(incomingDir)} {
		if old, err := dir.isOld(); err != nil {
			return err
		} else if old || dir.sub(committedDir).exists() {
			return fmt.Errorf("%s: %w", dir.path, ErrPending)
		}
	}
	return nil
}

// CheckCompatible returns statedb.ErrFormat or statedb.ErrOtherChain if a directory has files that Run would refuse.
// It only reads, and leaves any other error for Run to report.
func CheckCompatible(fs vfs.FS, genesis chain.Hash, dir string) error {
	top := directory{fs, dir}
	for _, dir := range []directory{top, top.sub(incomingDir)} {
		if committed := dir.sub(committedDir); committed.exists() {
			if err := statedb.CheckCompatible(fs, genesis, committed.path); err != nil {
				return err
			}
		} else if old, err := dir.isOld(); old || err != nil {
			if from, err := openSource(dir, genesis); err == nil {
				from.close()
			} else if errors.Is(err, statedb.ErrFormat) || errors.Is(err, statedb.ErrOtherChain) {
				return err
			}
		}
	}
	return nil
}
