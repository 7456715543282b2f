package cli

import (
	"bytes"
	"io"
	"log/slog"

	"github.com/tessel-network/tessel/internal/util/logqueue"
)

// LogWriter is standard error, whose reader cannot hold up the program.
type LogWriter struct {
	logqueue.Queue
	Out io.Writer
}

func (w *LogWriter) Write(line []byte) (int, error) {
	line = bytes.Clone(line)
	w.Put(len(line), func() { _, _ = w.Out.Write(line) }) // there is nobody else to tell
	return len(line), nil
}

// Begin has a log report the lines that are dropped, and the variables that mean nothing.
func (w *LogWriter) Begin(log *slog.Logger, strays []string) {
	w.Dropped = func(lines int) { log.Warn("some of the log was dropped, because nothing read it", "lines", lines) }
	for _, name := range strays {
		log.Warn("ignoring a variable that is not a setting", "name", name)
	}
}
