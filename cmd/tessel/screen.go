package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const redrawEvery = 500 * time.Millisecond

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd())) && os.Getenv("TERM") != "dumb"
}

// screen keeps a few lines at the foot of a terminal, below whatever is written to it.
type screen struct {
	mu     sync.Mutex
	out    io.Writer
	footer string
}

func newScreen(out io.Writer) *screen { return &screen{out: out} }

func (s *screen) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(p), s.redraw(p, s.footer)
}

// show replaces the footer with whole lines.
func (s *screen) show(footer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = s.redraw(nil, footer) // a terminal that has gone needs no bars
}

// redraw turns wrapping off for the footer, so that it takes one row a line.
func (s *screen) redraw(above []byte, footer string) error {
	const up, eraseBelow, wrapOff, wrapOn = "\x1b[A", "\r\x1b[J", "\x1b[?7l", "\x1b[?7h"
	erase := strings.Repeat(up, strings.Count(s.footer, "\n")) + eraseBelow
	s.footer = footer
	_, err := fmt.Fprintf(s.out, "%s%s%s%s%s", erase, above, wrapOff, footer, wrapOn)
	return err
}
