package journal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tessel-network/tessel/internal/util/durable"
)

// Import saves many entries in the time of three fsyncs, so that a member which can keep up with the chain also gains on it.
// A batch ends at any of these limits. The time keeps a thin link from holding back what has come.
const (
	batchEntries = 64
	batchBytes   = 16 << 20
	batchTime    = 250 * time.Millisecond
)

// importedSuffix ends the name of an entry's file until all of its batch are durable.
const importedSuffix = ".imported"

// Import durably adds the entries that it lacks from the Export of another member's journal. It may leave a
// gap, of entries that the other has forgotten. If it is interrupted, the journal ends at one of the
// entries, and Import can be repeated. Nothing is added after a read has failed with ErrRejected.
func (j *Journal) Import(r io.Reader) error {
	for {
		batch, err := readBatch(r)
		if len(batch) == 0 || errors.Is(err, ErrRejected) {
			return err
		}
		if err := cmp.Or(j.importBatch(batch), err); err != nil {
			return err
		}
	}
}

// readBatch returns no entries at the end. Only its last can have Decisions.
func readBatch(r io.Reader) (batch []Entry, _ error) {
	for began, size := time.Now(), int64(0); len(batch) < batchEntries && size < batchBytes; {
		var length int64
		if err := binary.Read(r, binary.BigEndian, &length); err == io.EOF {
			break
		} else if err != nil {
			return batch, err
		}
		var data bytes.Buffer
		if _, err := io.CopyN(&data, r, length); err != nil {
			return batch, fmt.Errorf("the exported journal ends within an entry: %w", err)
		}
		e, err := DecodeEntry(data.Bytes())
		if err != nil {
			return batch, err
		}
		if batch, size = append(batch, e), size+length; e.Decisions != nil || time.Since(began) > batchTime {
			break
		}
	}
	return batch, nil
}

// Restore durably takes an entry that the group has committed, unless the journal has that or a later one of its kind: with a tip, or with
// Decisions. Its count may have passed the entry by the other kind, if a file was lost or a backup was copied over it.
func (j *Journal) Restore(e Entry) error { return j.importBatch([]Entry{e}) }

func (j *Journal) importBatch(batch []Entry) error {
	last := batch[len(batch)-1]
	if err := j.importFiles(batch); err != nil || last.Decisions == nil {
		return err
	}
	return j.restoreDecisions(last)
}

// importFiles gives no file its name until all are durable, since a power cut may keep any of the new names. See finishImport.
func (j *Journal) importFiles(batch []Entry) error {
	j.writing.Lock()
	defer j.writing.Unlock()
	end := j.State().TipEntries
	batch = slices.DeleteFunc(batch, func(e Entry) bool { return e.Decisions != nil || e.After.Count < end })
	if err := j.awaitName(); err != nil || len(batch) == 0 {
		return err
	}
	var writing errgroup.Group
	files := make([]*file, len(batch))
	for i, e := range batch {
		files[i] = fileOf(e)
		writing.Go(func() error { return j.fill(j.path(files[i])+importedSuffix, e) })
	}
	if j.failed = writing.Wait(); j.failed == nil {
		j.failed = durable.SyncDir(j.fs, j.dir)
	}
	for _, f := range files {
		if j.failed == nil {
			j.failed = j.fs.Rename(j.path(f)+importedSuffix, j.path(f))
		}
	}
	if j.failed = cmp.Or(j.failed, durable.SyncDir(j.fs, j.dir)); j.failed != nil {
		return j.failed
	}
	for i, f := range files {
		j.show(f, batch[i], 0)
	}
	return nil
}

// finishImport clears up after a batch that was interrupted. If a later file has its name, then all of the batch
// were durable, and this one gets its own too. Any other may be torn, and is deleted.
func finishImport(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	if err != nil {
		return err
	}
	whole := false
	for _, name := range slices.Backward(slices.Sorted(slices.Values(names))) {
		proper, imported := strings.CutSuffix(name, importedSuffix)
		switch path := fs.PathJoin(dir, name); {
		case fileNamed(proper) == nil:
		case !imported:
			whole = true
		case whole:
			err = cmp.Or(err, fs.Rename(path, fs.PathJoin(dir, proper)))
		default:
			err = cmp.Or(err, fs.Remove(path))
		}
	}
	return err
}
