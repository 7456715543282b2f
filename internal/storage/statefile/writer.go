package statefile

import (
	"encoding/binary"

	"github.com/tessel-network/tessel/internal/util/durable"
	"github.com/tessel-network/tessel/proof"
)

// So much is written between two syncs. A long sync holds up those of a node on the same disk.
const (
	buildSyncBytes = 64 << 20
	saveSyncBytes  = 2 << 20
)

// Writer makes a file. Nothing has the file's name until Commit.
type Writer struct {
	draft          *durable.Draft
	size, unsynced int64
	syncBytes      int64
	index          []mark
}

// Create begins a file. It fails if one of that name exists.
func Create(path string, head Head) (*Writer, error) {
	draft, err := durable.NewDraft(path)
	if err != nil {
		return nil, err
	}
	w := &Writer{draft: draft, syncBytes: buildSyncBytes}
	var header []byte
	if head.Header != nil {
		header = head.Header.Encode()
	}
	if err := w.write(appendRecord(append([]byte(magic), head.Root[:]...), header)); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Add appends the chunk that follows the last in path order.
func (w *Writer) Add(c *proof.Chunk) error {
	w.index = append(w.index, mark{c.Prefix.Bits, uint64(w.size)})
	record := c.Encode()
	if err := w.write(binary.BigEndian.AppendUint32(nil, uint32(len(record)))); err != nil {
		return err
	}
	return w.write(record)
}

// Size is how much has been written.
func (w *Writer) Size() int64 { return w.size }

func (w *Writer) write(b []byte) error {
	_, err := w.draft.Write(b)
	w.size, w.unsynced = w.size+int64(len(b)), w.unsynced+int64(len(b))
	if err == nil && w.unsynced >= w.syncBytes {
		w.unsynced, err = 0, w.draft.Sync()
	}
	return err
}

// Commit ends the file, once its chunks cover every path, and durably gives it its name.
func (w *Writer) Commit() error {
	end, _ := binary.Append(appendRecord(nil, nil), binary.BigEndian, w.index)
	end = binary.BigEndian.AppendUint64(end, uint64(w.size+lengthBytes))
	if err := w.write(append(end, magic...)); err != nil {
		return err
	}
	return w.draft.Commit()
}

// Close removes a file that was not committed.
func (w *Writer) Close() { w.draft.Discard() }
