package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogWaitsOnceForAStalledReaderAndThenSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w := &logWriter{out: pipe}
		w.dropped = func(lines int) { fmt.Fprintln(w, "dropped", lines) }
		const lineBytes, kept, dropped = 1024, 1 + logBacklogBytes/1024, 7
		began := time.Now()
		for i := range kept + dropped {
			fmt.Fprintf(w, "%*d\n", lineBytes-1, i)
		}
		if waited := time.Since(began); waited != logPatience {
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
		w.out = &prompt
		fmt.Fprint(w, "at once")
		if prompt.String() != "at once" {
			t.Errorf("a reader that keeps up has %q", prompt.String())
		}
	})
}
