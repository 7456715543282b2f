package statedb

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// directWriteBytes are written at a time. Smaller writes take more CPU for each byte.
	directWriteBytes = 1 << 20
	// blockBytes is the unit of a direct write. No block is written twice.
	blockBytes = 4096
)

// directWriter appends to a file past the page cache. Taking pages for the bytes, writing those back and freeing
// them costs ten times the CPU, and pushes out what queries have read. One buffer is written while another fills.
type directWriter struct {
	file             vfs.File
	offset           int64 // of filling
	filling, writing []byte
	outcome          chan error // of the write that is under way, if one is
	err              error
}

// begin starts on an empty file, once the last has been flushed.
func (w *directWriter) begin(file vfs.File) {
	if w.file, w.offset = file, 0; w.filling == nil {
		space := arena{block: make([]byte, 2*(directWriteBytes+blockBytes))}
		w.filling, w.writing = space.take(directWriteBytes, blockBytes)[:0], space.take(directWriteBytes, blockBytes)
	}
}

func (w *directWriter) append(data []byte) {
	for len(data) > 0 {
		n := min(len(data), cap(w.filling)-len(w.filling))
		if w.filling, data = append(w.filling, data[:n]...), data[n:]; len(w.filling) == cap(w.filling) {
			go w.nextWrite()()
		}
	}
}

// flush fills the last block with zeros, and returns the size of the file.
func (w *directWriter) flush() (size int64, err error) {
	if len(w.filling) > 0 {
		w.filling = append(w.filling, make([]byte, -len(w.filling)&(blockBytes-1))...)
		w.nextWrite()()
	}
	w.wait()
	return w.offset, w.err
}

// nextWrite swaps the buffers, and returns the call that writes the one that has filled.
func (w *directWriter) nextWrite() func() {
	w.wait()
	file, data, offset, outcome, err := w.file, w.filling, w.offset, make(chan error, 1), w.err
	w.filling, w.writing, w.offset, w.outcome = w.writing[:0], data, offset+int64(len(data)), outcome
	return func() {
		if err == nil {
			_, err = file.WriteAt(data, offset)
		}
		outcome <- err
	}
}

func (w *directWriter) wait() {
	if w.outcome != nil {
		w.err, w.outcome = <-w.outcome, nil
	}
}
