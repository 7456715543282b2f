package logqueue

import (
	"context"
	"log/slog"
)

// recordBytes is what a record counts for beside its message.
const recordBytes = 512

// Logger returns a logger that passes its records to another through a queue. Flush that before the process ends.
func Logger(to *slog.Logger) (*slog.Logger, *Queue) {
	q := &Queue{Dropped: func(lines int) { to.Warn("the log had stalled, and lines were dropped", "lines", lines) }}
	return slog.New(handler{to.Handler(), q}), q
}

type handler struct {
	slog.Handler
	queue *Queue
}

func (h handler) Handle(ctx context.Context, r slog.Record) error {
	r = r.Clone()
	h.queue.Put(recordBytes+len(r.Message), func() { _ = h.Handler.Handle(ctx, r) }) // there is nobody else to tell
	return nil
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}
