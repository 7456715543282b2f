package peerset

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func randomScript(seed uint64, bytes int) []byte {
	r, script := rand.New(rand.NewPCG(seed, 0)), make([]byte, bytes)
	for i := range script {
		script[i] = byte(r.Uint32())
	}
	return script
}

func TestLongRandomSequencesKeepEveryLimit(t *testing.T) {
	for seed := range testmark.Seeds(20) {
		playScript(t, randomScript(seed, 2000*stepBytes), 1)
	}
}

// FuzzSequences has short scripts, so that an input takes milliseconds and a
// mutation matters. They still fill every table, as a step can act on a crowd.
func FuzzSequences(f *testing.F) {
	const mostSteps, largestCrowd = 24, 128
	// Go counts no input while it shrinks one that has found something new, and by
	// default shrinks each for a minute.
	if shrink := flag.Lookup("test.fuzzminimizetime"); shrink.Value.String() == shrink.DefValue {
		shrink.Value.Set("5x")
	}
	for seed := range uint64(20) {
		f.Add(randomScript(seed, mostSteps*stepBytes))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		playScript(t, script[:min(len(script), mostSteps*stepBytes)], largestCrowd)
	})
}

// A step is a remote, an operation, its argument, and how many further remotes do the same.
const stepBytes = 4

// playScript plays any events in any order. The rig checks what the Part is
// told, and this that every table stays within its limit and empties again.
func playScript(t *testing.T, script []byte, largestCrowd int) {
	r := newRig(t)
	crowd := r.crowd(256, 64, near)
	for i, x := range crowd {
		x.hints, x.friends, x.rtt, x.weight = crowd, crowd, time.Duration(i+1)*time.Millisecond, uint64(i)
	}
	r.boot(Config{}, crowd[0])
	for ; len(script) >= stepBytes; script = script[stepBytes:] {
		first, op, arg := script[0], script[1], script[2]
		count := 1
		if op%operations != passTime && script[3] >= 192 {
			count = min(2*int(script[3]-191), largestCrowd)
		}
		for i := range count {
			play(r, crowd[first+byte(i)], op, arg)
		}
		if len(r.inbound.holders()) > InboundSlots || len(r.dialer.dials) > maxDials+len(r.pins.list)+8 ||
			r.table.held(wire.ForRandom) > RandomSlots || r.table.held(wire.ForNear) > NearSlots ||
			r.table.held(wire.ForPunch) > PunchedSlots || r.table.held(wire.ForHistory) > HistorySlots || r.table.held(wire.ForFeeler) > feelerSlots {
			t.Fatalf("a limit was passed: %+v", r.Counters())
		}
	}
	r.Status()
	r.Stop(nil)
	r.run(time.Minute)
	if len(r.table.byID)+len(r.table.peers)+len(r.table.opening)+len(r.dialer.dials)+len(r.admitted) > 0 {
		t.Fatalf("left over: %d connections, %d dials", len(r.table.byID), len(r.dialer.dials))
	}
}

const operations, passTime = 22, 0

func play(r *rig, x *remote, op, arg byte) {
	p := x.peer
	switch op %= operations; {
	case op == passTime && arg >= 240: // long enough for the tip to go stale
		r.run(time.Duration(arg-239) * time.Second)
	case op == passTime:
		r.run(time.Duration(arg) * 8 * time.Millisecond)
	case op == 1:
		r.halted, x.silent = arg < 128, arg%4 == 0
	case op == 2:
		r.Seek(x.Address)
	case op == 3 && arg < 8:
		r.Ban(x.ID, time.Duration(arg)*time.Second)
	case op == 3 && arg < 24:
		_ = r.Add(x.Address)
	case op == 3:
		r.Remove(x.ID)
	case p == nil && op < 8:
		r.call(x, wire.Purpose(arg%8))
	case p == nil && op < 16: // it stays once time passes
		r.Received(r.connect(x, false), &wire.Hello{Network: testNetwork, Purpose: wire.Purpose(arg % 8), ListenPort: x.At.Port(), Keys: chain.Hash{arg >> 7}, Starved: op >= 12})
	case p == nil:
		r.connect(x, false)
	case op == 4:
		if arg >= 128 {
			p.Dropped = "cost too much"
		}
		r.Close(p)
	case op == 5 && arg < 32:
		r.Lied(p, "lied")
	case op < 8:
		r.Failed(p, "failed")
	case op < 11:
		r.Served(p, int(arg)<<12)
	default:
		r.Received(p, []wire.Message{
			&wire.Hello{Network: testNetwork, Purpose: wire.Purpose(arg), ListenPort: uint16(arg)},
			&wire.Hello{}, &wire.Ping{}, &wire.Pong{}, &wire.Cancel{},
			&wire.GetAddresses{Near: arg%2 == 0},
			&wire.Addresses{Near: arg%2 == 0, List: []wire.Address{r.remotes[arg].Address, {}}},
			&wire.Goodbye{Reason: wire.Farewell(arg % 16), RetryMs: uint32(arg) * 16},
			&wire.Status{},
			&wire.GetIntroduction{Listen: arg%2 == 0},
			&wire.Introduction{Listen: arg%2 == 0, Peer: r.remotes[arg].Address},
		}[op-11])
	}
}
