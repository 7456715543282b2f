package local

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/tessel-network/tessel/lab/labnode"
)

// process is one run of a node's program.
type process struct {
	cmd    *exec.Cmd
	input  io.WriteCloser
	orders *gob.Encoder
	log    string

	listening chan labnode.Note // gets the note with its URLs, once
	exited    chan struct{}     // closed after its last note
	failure   string            // as it said itself; set before exited is closed
}

// spawn calls heard, on one goroutine, with each note.
func spawn(command []string, spec labnode.Spec, log string, heard func(labnode.Note)) (*process, error) {
	logFile, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{cmd: exec.Command(command[0], command[1:]...), log: log, listening: make(chan labnode.Note, 1), exited: make(chan struct{})}
	// Outside the terminal's process group, Ctrl-C reaches the lab alone, which then ends its nodes.
	p.cmd.Stderr, p.cmd.SysProcAttr = logFile, &syscall.SysProcAttr{Setpgid: true}
	output, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.input, err = p.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go p.listen(gob.NewDecoder(output), heard)
	p.orders = gob.NewEncoder(p.input)
	if err := p.orders.Encode(spec); err != nil {
		p.kill()
		return nil, err
	}
	return p, nil
}

func (p *process) listen(notes *gob.Decoder, heard func(labnode.Note)) {
	defer close(p.exited)
	for {
		var n labnode.Note
		switch {
		case notes.Decode(&n) != nil:
			_ = p.cmd.Wait() // its state is read later
			return
		case n.Listening != "":
			p.listening <- n
		case n.Failed != "":
			p.failure = n.Failed
		default:
			heard(n)
		}
	}
}

// order ignores a process that has gone, which its owner hears of anyway.
func (p *process) order(o labnode.Order) { _ = p.orders.Encode(o) }

func (p *process) kill() {
	_ = p.cmd.Process.Kill()
	<-p.exited
}

// whyExited prefers the process's own words, then a panic in its log.
func (p *process) whyExited() error {
	if p.failure != "" {
		return errors.New(p.failure)
	}
	log, _ := os.ReadFile(p.log)
	for _, start := range []string{"\npanic: ", "\nfatal error: "} {
		if i := bytes.LastIndex(log, []byte(start)); i >= 0 {
			return errors.New(strings.Join(strings.Fields(string(log[i:min(len(log), i+700)])), " "))
		}
	}
	return errors.New(p.cmd.ProcessState.String())
}
