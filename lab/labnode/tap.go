package labnode

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/lab/check"
	"github.com/tessel-network/tessel/wire"
)

// machine stands between the policies and the network.
func (p *process) machine(env machine.Env, honest func(machine.Env) machine.Machine) machine.Machine {
	if p.hostile() {
		return p.newAdversary(env, honest)
	}
	return tappedMachine{honest(tappedEnv{env, p}), p}
}

type tappedEnv struct {
	machine.Env
	p *process
}

func (e tappedEnv) Now() time.Time { return e.Env.Now().Add(time.Duration(e.p.skew.Load())) }

func (e tappedEnv) Send(to *machine.Peer, m wire.Message) {
	if k := m.Kind(); check.Concerns(k) && k.Stream() != wire.Bulk && k != wire.KindRefusal && k != wire.KindHeaders {
		e.p.note(Note{Sent: wire.Append(nil, m)})
	}
	e.Env.Send(to, m)
}

// AskDialBack stands in for a second socket. A real node dials from one port and listens on
// another, which its NAT keeps closed. Here they are the same, so it names one that leads nowhere.
func (e tappedEnv) AskDialBack(server *machine.Peer, at netip.AddrPort, done func(machine.DialBack)) {
	if e.p.network.Link().NAT {
		at = netip.AddrPortFrom(at.Addr(), closedPort)
	}
	e.Env.AskDialBack(server, at, done)
}

const closedPort = 9

type tappedMachine struct {
	machine.Machine
	p *process
}

func (t tappedMachine) Received(from *machine.Peer, m wire.Message) {
	var d *Delivery
	switch m := m.(type) {
	case *wire.Payloads:
		d = &Delivery{ID: m.ID, Bodies: len(m.Bodies), Diffs: len(m.Diffs)}
	case *wire.Headers:
		if len(m.Headers) > 0 {
			d = &Delivery{ID: m.ID, FirstHeader: new(m.Headers[0].Hash())}
		}
	case *wire.Refusal:
		d = &Delivery{ID: m.ID}
	case *wire.Snapshot:
		d = &Delivery{Snapshot: true}
	}
	if d != nil {
		if i, ok := t.p.ids[from.ID]; ok && t.p.plan.Nodes[i].Honest() {
			t.p.note(Note{Delivered: d})
		}
	}
	t.Machine.Received(from, m)
}

// countUntil sends a Count just before each signing, until either channel closes.
func (p *process) countUntil(a, b <-chan struct{}, totals func() Count) {
	const early = 20 * time.Millisecond // so that counting never competes with a block
	defer pprof.StopCPUProfile()
	if p.Profile != "" {
		defer writeHeapProfile(strings.TrimSuffix(p.Profile, ".pprof") + ".heap")
	}
	var last Count
	for interval := p.plan.Chain.Interval; ; {
		select {
		case <-time.After(interval - ((p.now()+early)%interval+interval)%interval):
		case <-a:
			return
		case <-b:
			return
		}
		total := totals()
		added := &Count{total.In - last.In, total.Out - last.Out, total.Served - last.Served, make(map[string]int64), total.CPU - last.CPU, total.Resident, total.Passages}
		for kind, bytes := range total.ByKind {
			added.ByKind[kind] = bytes - last.ByKind[kind]
		}
		last = total
		p.note(Note{Count: added})
		if p.Profile != "" && p.now() > 0 {
			if f, err := os.Create(p.Profile); err == nil { // it stays open until the process ends
				_ = pprof.StartCPUProfile(f)
			}
			p.Profile = ""
		}
	}
}

func writeHeapProfile(name string) {
	if f, err := os.Create(name); err == nil {
		_ = errors.Join(pprof.WriteHeapProfile(f), f.Close()) // a run is good without it
	}
}

func (p *process) totals() Count {
	c := Count{ByKind: make(map[string]int64)}
	traffic := p.p2p.Traffic()
	c.In, c.Out = int64(traffic.WireIn), int64(traffic.WireOut)
	if p.conn != nil {
		c.In, c.Out = p.conn.Bytes()
	}
	for kind, count := range traffic.Received {
		c.ByKind[kind] = int64(count.Bytes)
	}
	for _, kind := range []wire.Kind{wire.KindHeaders, wire.KindPayloads, wire.KindSnapshot} {
		c.Served += int64(traffic.Sent[kind.String()].Bytes)
	}
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		c.CPU, c.Resident = time.Duration(usage.Utime.Nano()+usage.Stime.Nano()), usage.Maxrss
	}
	if runtime.GOOS == "linux" {
		c.Resident = peakResident(os.Getpid())
	}
	c.Passages = p.timer.take()
	return c
}

// peakResident is for Linux, whose rusage starts from the parent's peak.
func peakResident(pid int) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}
