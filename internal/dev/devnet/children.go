package devnet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
)

const (
	bootstrapNodes = 3
	// A devnet's nodes share so much memory, within these bounds for each.
	sharedMiB    = 3 << 10
	leastNodeMiB = 256
	mostNodeMiB  = 1 << 10
	// stopTimeout is how long nodes get to flush before they are killed, which
	// loses nothing but time at the next start.
	stopTimeout = 8 * time.Second
	pollTimeout = time.Second
)

// child is one process: a node, or a signer with its node.
type child struct {
	Node
	name    string
	log     string
	client  *client.Client
	process *os.Process
	exited  chan struct{}
	address string // known once it listens
}

// startChildren starts the bootstrap nodes one by one, since each must know
// the addresses of those before, and then the rest together.
func (d *devnet) startChildren(ctx context.Context) error {
	for i := range d.Nodes {
		// A wiped node takes a new identity, so only the sequencer's address is sure to last.
		c, err := d.startChild(i, append(d.bootstraps(), d.own.Addresses()[0]))
		if err != nil {
			return err
		}
		d.children = append(d.children, c)
		if i < bootstrapNodes {
			if err := c.awaitListening(ctx); err != nil {
				return err
			}
		}
	}
	for _, c := range d.children {
		if err := c.awaitListening(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *devnet) bootstraps() (addresses []string) {
	for _, c := range d.children[:min(len(d.children), bootstrapNodes)] {
		addresses = append(addresses, c.address)
	}
	return addresses
}

func (d *devnet) startChild(i int, bootstrap []string) (*child, error) {
	name := fmt.Sprint("node", i)
	c := Node{RPC: "http://" + d.ports.rpc(i), Datadir: d.dir.path("nodes", name)}
	c.Command = []string{d.Program, "node", "--genesis", d.dir.path("genesis.json"), "--datadir", c.Datadir,
		"--listen", d.ports.listen(i), "--rpc", d.ports.rpc(i), "--allow-net", loopback,
		"--memory", fmt.Sprint(min(max(sharedMiB/d.Nodes, leastNodeMiB), mostNodeMiB), "MiB")}
	for _, address := range bootstrap {
		c.Command = append(c.Command, "--bootstrap", address)
	}
	if i == 0 {
		c.Command = append(c.Command, "--history", "all")
	}
	return d.launch(name, c)
}

func (d *devnet) launch(name string, node Node) (*child, error) {
	c := &child{Node: node, name: name, exited: make(chan struct{}), client: client.New(node.RPC)}
	log, err := d.dir.openLog(c.name)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.Command[0], c.Command[1:]...)
	command.Stdout = log
	command.Stderr = log
	command.SysProcAttr = endWithParent()
	// Settings meant for the operator's real node must not reach these.
	command.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TESSEL_") })
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("starting %s: %w", c.name, err)
	}
	c.log = log.Name()
	c.process = command.Process
	c.PID = command.Process.Pid
	go func() { // stopChildren waits for it
		_ = command.Wait() // its log says why
		close(c.exited)
	}()
	return c, nil
}

func (c *child) awaitListening(ctx context.Context) error {
	return c.await(ctx, func(status api.Status) bool {
		if len(status.Addresses) > 0 {
			c.address = status.Addresses[0]
		}
		return c.address != ""
	})
}

// await polls a child that is starting.
func (c *child) await(ctx context.Context, ready func(api.Status) bool) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-c.exited:
			return c.failure()
		case <-time.After(20 * time.Millisecond):
		}
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		status, err := c.client.Status(poll)
		cancel()
		if err == nil && ready(status) {
			return nil
		}
	}
}

// failure is of a child that has ended as it started.
func (c *child) failure() error {
	log, _ := os.ReadFile(c.log)
	log = bytes.TrimSpace(log)
	return fmt.Errorf("%s did not start; %s ends: %s", c.name, c.log, log[bytes.LastIndexByte(log, '\n')+1:])
}

// UntilHangup also ends a context when the terminal closes, since a devnet's children would outlive that. Under nohup, all carry on.
func UntilHangup(ctx context.Context) (context.Context, context.CancelFunc) {
	signal.Ignore(syscall.SIGPIPE) // which would end the devnet without stopping them
	if signal.Ignored(syscall.SIGHUP) {
		return context.WithCancel(ctx)
	}
	return signal.NotifyContext(ctx, syscall.SIGHUP)
}

func (d *devnet) stopChildren() {
	deadline, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	all := slices.Concat(d.members, d.children)
	for _, c := range all {
		c.client.Close()
		_ = c.process.Signal(syscall.SIGTERM) // fails only if it has gone already
		_ = c.process.Signal(syscall.SIGCONT) // someone may have paused it
	}
	for _, c := range all {
		select {
		case <-c.exited:
		case <-deadline.Done():
			_ = c.process.Kill()
			<-c.exited
		}
	}
}
