// Package testproc runs a real program for as long as a test lasts.
package testproc

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

// hung is only there to end a process that never exits.
const hung = 3 * time.Minute

// Process is one run of a program.
type Process struct {
	*exec.Cmd
	Log    string // the path of all that it prints
	Exited chan struct{}
}

// Start stops the process when the test ends, and shows the end of its log if the test has failed.
// A stdout that is not nil takes that in place of the log.
func Start(t testing.TB, stdout io.Writer, program string, args ...string) *Process {
	t.Helper()
	log, err := os.CreateTemp(t.TempDir(), "log")
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	p := &Process{Cmd: exec.Command(program, args...), Log: log.Name(), Exited: make(chan struct{})}
	if p.Stdout, p.Stderr = stdout, log; stdout == nil {
		p.Stdout = log
	}
	if err := p.Cmd.Start(); err != nil {
		t.Fatal(err)
	}
	go func() { _ = p.Wait(); close(p.Exited) }()
	t.Cleanup(func() {
		_ = p.Process.Signal(syscall.SIGCONT) // it may be paused, or gone
		if p.Stop(syscall.SIGTERM); t.Failed() {
			said := p.Said()
			t.Logf("%s said:\n%s", p.Args, said[max(0, len(said)-4000):])
		}
	})
	return p
}

// Stop sends a signal, and returns the exit code.
func (p *Process) Stop(signal syscall.Signal) int {
	_ = p.Process.Signal(signal)
	select {
	case <-p.Exited:
	case <-time.After(hung):
		_ = p.Process.Signal(syscall.SIGQUIT) // which logs where it hangs
		<-p.Exited
	}
	return p.ProcessState.ExitCode()
}

// Said is its log so far.
func (p *Process) Said() string {
	text, _ := os.ReadFile(p.Log)
	return string(text)
}

// RandomLoopback is an address that other tests are unlikely to have, and in a network group of its own.
func RandomLoopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
}
