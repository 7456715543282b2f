package peerset

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// FuzzSequences plays any events in any order. The rig checks what the Part is
// told, and this that every table stays within its limit and empties again.
func FuzzSequences(f *testing.F) {
	for seed := range uint64(20) {
		r, script := rand.New(rand.NewPCG(seed, 0)), make([]byte, 6000)
		for i := range script {
			script[i] = byte(r.Uint32())
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		r := newRig(t)
		crowd := r.crowd(256, 64, near)
		for i, x := range crowd {
			x.hints, x.rtt, x.weight = crowd, time.Duration(i+1)*time.Millisecond, uint64(i)
		}
		r.boot(Config{}, crowd[0])
		for ; len(script) >= 3; script = script[3:] {
			play(r, crowd[script[0]], script[1], script[2])
			if len(r.callers()) > InboundSlots || len(r.dials) > maxDials+len(r.pins)+8 ||
				r.held(wire.ForRandom) > RandomSlots || r.held(wire.ForNear) > NearSlots ||
				r.held(wire.ForHistory) > HistorySlots || r.held(wire.ForScout) > scoutSlots {
				t.Fatalf("a limit was passed: %+v", r.Counters())
			}
		}
		r.Status()
		r.Stop(nil)
		if r.run(time.Minute); len(r.byID)+len(r.peers)+len(r.greeting)+len(r.dials)+len(r.admitted) > 0 {
			t.Fatalf("left over: %d connections, %d dials", len(r.byID), len(r.dials))
		}
	})
}

func play(r *rig, x *remote, op, arg byte) {
	p := x.peer
	switch op %= 20; {
	case op == 0:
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
	case p == nil && op < 16:
		r.call(x, wire.Purpose(arg%8))
	case p == nil:
		r.connect(x, false)
	case op == 4:
		r.Close(p)
	case op == 5 && arg < 32:
		r.Lied(p, "lied")
	case op < 8:
		r.Failed(p, "failed")
	case op < 11:
		r.Served(p, int(arg)<<12)
	default:
		r.Received(p, []wire.Message{
			&wire.Hello{Network: testNetwork, Purpose: wire.Purpose(arg), ListenPort: uint16(arg), DialBack: true},
			&wire.Hello{}, &wire.Ping{}, &wire.Pong{}, &wire.Cancel{},
			&wire.GetAddresses{Near: arg%2 == 0},
			&wire.Addresses{Near: arg%2 == 0, List: []wire.Address{r.remotes[arg].Address, {}}},
			&wire.Goodbye{Reason: wire.Farewell(arg)},
			&wire.Status{},
		}[op-11])
	}
}
