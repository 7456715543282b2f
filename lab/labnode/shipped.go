package labnode

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/node"
)

// runShipped runs the node as an operator would: the tessel program, with flags.
// This process only stands by, and counts from outside. Nothing can be put in
// through the seams, so the checker hears of no requests and no bans.
func (p *process) runShipped(ended <-chan struct{}) error {
	cfg := p.config()
	var addresses [2]string
	for i := range addresses {
		port, claim, err := testport.Claim()
		if err != nil {
			return err
		}
		defer claim.Close()
		addresses[i] = testport.Loopback(port)
	}
	rpc, submit := addresses[0], addresses[1]
	args, err := shippedArgs(cfg)
	if err != nil {
		return err
	}
	cmd := exec.Command(p.Shipped, append(args, "--rpc", rpc, "--submit", submit)...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, diesWithParent()
	runtime.LockOSThread() // the parent that Linux watches is this thread
	defer runtime.UnlockOSThread()
	if err := cmd.Start(); err != nil {
		return err
	}
	running, exited := context.WithCancelCause(context.Background())
	go func() { exited(cmd.Wait()) }()

	if awaitListening(running, "http://"+rpc, ended) {
		p.note(Note{Listening: "http://" + rpc, Submit: "http://" + submit})
		device := deviceOf(p.Layout.address(p.self, 0).Addr())
		p.countUntil(ended, running.Done(), countFromOutside(cmd.Process.Pid, device))
	}
	_ = cmd.Process.Signal(syscall.SIGTERM)
	<-running.Done()
	if err := context.Cause(running); !errors.Is(err, context.Canceled) {
		return fmt.Errorf("%s: %w", p.Shipped, err)
	}
	return nil
}

// shippedArgs writes the files that the program needs, and returns its arguments.
func shippedArgs(cfg node.Config) ([]string, error) {
	genesisFile := cfg.DataDir + ".genesis.json"
	genesis, err := json.Marshal(cfg.Genesis)
	if err != nil {
		return nil, err
	}
	key, _ := chain.Bytes(cfg.Key.Seed()).MarshalText()
	err = errors.Join(
		os.MkdirAll(cfg.DataDir, 0o755),
		os.WriteFile(filepath.Join(cfg.DataDir, "node.key"), key, 0o600),
		os.WriteFile(genesisFile, genesis, 0o644),
	)
	args := []string{"node", "--genesis", genesisFile, "--datadir", cfg.DataDir, "--listen", cfg.Listen, "--group-file", cfg.GroupFile}
	if cfg.History == node.AllHistory {
		args = append(args, "--history", "all")
	} else if cfg.History > 0 {
		args = append(args, "--history", strconv.FormatUint(cfg.History, 10))
	}
	for _, allowed := range cfg.AllowNet {
		args = append(args, "--allow-net", allowed.String())
	}
	for _, address := range cfg.Bootstrap {
		args = append(args, "--bootstrap", address)
	}
	if c := cfg.Checkpoint; c != nil {
		args = append(args, "--checkpoint", fmt.Sprintf("%d:%s", c.Height, c.Hash))
	}
	if cfg.NoUDP {
		args = append(args, "--no-udp")
	}
	return args, err
}

func awaitListening(running context.Context, url string, ended <-chan struct{}) bool {
	const poll = 20 * time.Millisecond
	for {
		if response, err := http.Get(url + "/livez"); err == nil {
			response.Body.Close()
			return true
		}
		select {
		case <-time.After(poll):
		case <-running.Done():
			return false
		case <-ended:
			return false
		}
	}
}

// deviceOf names the network device that has an address, or nothing.
func deviceOf(ip netip.Addr) string {
	devices, _ := net.Interfaces()
	for _, device := range devices {
		addresses, _ := device.Addrs()
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr() == ip {
				return device.Name
			}
		}
	}
	return ""
}

// countFromOutside counts all of a device's traffic as the process's.
func countFromOutside(pid int, device string) func() Count {
	const (
		userField, systemField = 11, 12 // of /proc/PID/stat, after the program's name
		tick                   = 10 * time.Millisecond
	)
	read := func(counter string) (bytes int64) {
		text, _ := os.ReadFile(filepath.Join("/sys/class/net", device, "statistics", counter))
		_, _ = fmt.Sscan(string(text), &bytes)
		return bytes
	}
	firstIn, firstOut := read("rx_bytes"), read("tx_bytes")
	var c Count
	return func() Count {
		c.In, c.Out = read("rx_bytes")-firstIn, read("tx_bytes")-firstOut
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		_, rest, _ := strings.Cut(string(stat), ") ")
		if fields := strings.Fields(rest); len(fields) > systemField {
			user, _ := strconv.Atoi(fields[userField])
			system, _ := strconv.Atoi(fields[systemField])
			c.CPU, c.Resident = time.Duration(user+system)*tick, peakResident(pid)
		}
		return c
	}
}
