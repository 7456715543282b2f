package main

import (
	"bytes"
	"io"

	"github.com/tessel-network/tessel/internal/util/logqueue"
)

// logWriter is standard error, whose reader cannot hold up the node.
type logWriter struct {
	logqueue.Queue
	out io.Writer
}

func (w *logWriter) Write(line []byte) (int, error) {
	line = bytes.Clone(line)
	w.Put(len(line), func() { _, _ = w.out.Write(line) }) // there is nobody else to tell
	return len(line), nil
}
