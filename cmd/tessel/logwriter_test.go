package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/cli"
	"github.com/tessel-network/tessel/internal/util/logqueue"
)

func TestALogWaitsOnceForAStalledReaderAndThenSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := &cli.LogWriter{Out: pipe}
		w.Dropped = func(lines int) { fmt.Fprintln(w, "dropped", lines) }
		const lineBytes, kept, dropped = 1024, 1 + logqueue.BacklogBytes/1024, 7
		began := time.Now()
		for i := range kept + dropped {
			fmt.Fprintf(w, "%*d\n", lineBytes-1, i)
		}
		if waited := time.Since(began); waited != logqueue.Patience {
			t.Errorf("it waited for %s", waited)
		}
		lines := bufio.NewScanner(reader)
		for i := range kept {
			if !lines.Scan() || strings.TrimSpace(lines.Text()) != fmt.Sprint(i) {
				t.Fatalf("line %d is %q", i, strings.TrimSpace(lines.Text()))
			}
		}
		if !lines.Scan() || lines.Text() != fmt.Sprint("dropped ", dropped) {
			t.Errorf("the last line is %q", lines.Text())
		}

		synctest.Wait()
		var prompt strings.Builder
		w.Out = &prompt
		fmt.Fprint(w, "at once")
		if prompt.String() != "at once" {
			t.Errorf("a reader that keeps up has %q", prompt.String())
		}
	})
}

// slowReader takes a while over each line.
type slowReader struct {
	pause time.Duration
	mu    sync.Mutex
	lines []string
}

func (r *slowReader) Write(line []byte) (int, error) {
	time.Sleep(r.pause)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lines = append(r.lines, strings.TrimSpace(string(line)))
	return len(line), nil
}

func (r *slowReader) read() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lines
}

// floodedLog has had lines of 1 KiB, five times as fast as its reader takes them.
func floodedLog(lines int) (*cli.LogWriter, *slowReader) {
	reader := &slowReader{pause: 2 * logqueue.Patience}
	w := &cli.LogWriter{Out: reader}
	w.Dropped = func(lines int) { fmt.Fprintln(w, "dropped", lines) }
	for i := range lines {
		fmt.Fprintf(w, "%1023d\n", i)
		time.Sleep(reader.pause / 5)
	}
	return w, reader
}

func TestAReaderThatIsFarBehindStillHearsWhyANodeHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, reader := floodedLog(3000)
		program.Finish(errors.New("the reason"), []string{"node"}, w)
		if lines := reader.read(); lines[len(lines)-1] != "tessel: the reason" {
			t.Errorf("the last line is %q", lines[len(lines)-1])
		}
		time.Sleep(time.Hour)
	})
}

// As with `tessel db check 2>&1 | less`.
func TestACommandOtherThanNodeWaitsForTheReaderOfItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &slowReader{pause: time.Minute}
		program.Finish(errors.New("the reason"), []string{"db", "check"}, &cli.LogWriter{Out: reader})
		if len(reader.read()) != 1 {
			t.Error("it did not wait")
		}
		time.Sleep(time.Hour)
	})
}

func TestEachGapInALogIsCountedWhereItIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const written = 20_000
		_, reader := floodedLog(written)
		time.Sleep(time.Hour)
		next := 0
		for _, line := range reader.read() {
			lines := 1
			if _, err := fmt.Sscanf(line, "dropped %d", &lines); err != nil && line != fmt.Sprint(next) {
				t.Fatalf("line %d is %q", next, line)
			}
			next += lines
		}
		if next != written {
			t.Errorf("%d lines are accounted for", next)
		}
	})
}
