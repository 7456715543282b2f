package state

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/durable"
	"github.com/tessel-network/tessel/proof"
)

// The checkpoint file is the only thing that says what the logs mean. It holds
// a header record, then the pages that were in memory, parents first. It is
// replaced by a rename, after everything that it refers to is durable.
const (
	checkpointName   = "checkpoint"
	checkpointFormat = "tessel/state\x02"
	// formerFormat is the same, but its undo log never has a window of several blocks.
	formerFormat = "tessel/state\x01"
)

func (v *version) appendHeader(b []byte) []byte {
	b = v.landmark.append(append(b, checkpointFormat...))
	for _, n := range []uint64{v.oldest, uint64(v.buckets), uint64(v.liveBytes), v.treeEnd, v.undoEnd} {
		b = le.AppendUint64(b, n)
	}
	if v.importing != nil {
		b = le.AppendUint64(le.AppendUint64(b, v.importing.Lowest), v.importing.Highest)
		for _, p := range v.importing.Missing {
			b = append(le.AppendUint64(b, p.Bits), p.Len)
		}
	}
	return b
}

func decodeCheckpoint(b []byte) (*version, error) {
	if format := string(b[:min(len(b), len(checkpointFormat))]); format != checkpointFormat && format != formerFormat {
		return nil, errors.New("the state was written in a format that this version cannot read")
	}
	v := new(version)
	v.landmark, b = decodeLandmark(b[len(checkpointFormat):]), b[len(checkpointFormat)+landmarkBytes:]
	next := func() (n uint64) {
		n, b = le.Uint64(b), b[8:]
		return n
	}
	v.oldest, v.buckets, v.liveBytes, v.treeEnd, v.undoEnd = next(), int64(next()), int64(next()), next(), next()
	if len(b) > 0 {
		v.importing = &Progress{Lowest: next(), Highest: next()}
		for ; len(b) > 0; b = b[9:] {
			v.importing.Missing = append(v.importing.Missing, proof.Prefix{Bits: le.Uint64(b), Len: b[8]})
		}
	}
	return v, nil
}

// save replaces the checkpoint file and returns its size.
func (v *version) save(fs vfs.FS, dir string) (int64, error) {
	draft := fs.PathJoin(dir, checkpointName+".new")
	file, err := fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	w := checkpointWriter{file: file}
	w.out.begin()
	w.out.b = v.appendHeader(w.out.b)
	w.out.end()
	w.pages(&v.root)
	w.flush()
	// The first sync of the directory is for new segments, which must be there
	// whenever the new checkpoint is.
	err = errors.Join(w.err, file.Sync(), file.Close(), durable.SyncDir(fs, dir))
	if err == nil {
		err = fs.Rename(draft, fs.PathJoin(dir, checkpointName))
	}
	if err == nil {
		err = durable.SyncDir(fs, dir)
	}
	return int64(w.offset), err
}

type checkpointWriter struct {
	file   vfs.File
	out    records
	offset uint64
	err    error
}

func (w *checkpointWriter) pages(r *ref) {
	if r.first == nil {
		return
	}
	if r.held().encode(&w.out); len(w.out.b) >= 1<<20 {
		w.flush()
		if w.err == nil {
			_, w.err = w.file.SyncTo(int64(w.offset))
		}
	}
	for i := range r.held() {
		w.pages(&r.held()[i])
	}
}

func (w *checkpointWriter) flush() {
	w.out.sum()
	w.out.place(w.offset)
	w.offset += uint64(len(w.out.b))
	if w.err == nil {
		_, w.err = w.file.Write(w.out.b)
	}
	w.out.b = w.out.b[:0]
}

// loadCheckpoint returns the checkpoint and its size, or nil if there is none.
func loadCheckpoint(fs vfs.FS, dir string) (*version, int64, error) {
	path := fs.PathJoin(dir, checkpointName)
	file, err := fs.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer file.Close()
	r := checkpointReader{in: bufio.NewReaderSize(file, 64<<10), path: path}
	header, err := r.next()
	if err != nil {
		return nil, 0, err
	}
	v, err := decodeCheckpoint(header)
	if err != nil {
		return nil, 0, fmt.Errorf("%s: %w", path, err)
	}
	err = r.pages(&v.root)
	return v, int64(r.offset), err
}

type checkpointReader struct {
	in     *bufio.Reader
	path   string
	offset uint64
	space  scratch
}

func (r *checkpointReader) pages(at *ref) error {
	if !at.isPage || at.at != 0 {
		return nil
	}
	b, err := r.next()
	if err != nil {
		return err
	}
	at.holdWithQuarters(decodePage(b))
	for i := 0; err == nil && i < len(at.held()); i++ {
		err = r.pages(&at.held()[i])
	}
	return err
}

func (r *checkpointReader) next() ([]byte, error) {
	frame, err := r.in.Peek(frameBytes)
	if err == nil && plausible(recordSize(frame)) {
		r.space.reset()
		record := r.space.take(recordSize(frame))
		_, err = io.ReadFull(r.in, record)
		if body, intact := contentsOf(record, r.offset); err == nil && intact {
			r.offset += uint64(len(record))
			return body, nil
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	return nil, corrupt("bad record at byte %d of %s", r.offset, r.path)
}
