package spray

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// A chunk shares its memory with its block, so each that waits holds a megabyte.
func TestAPeerThatReportsAndNeverSettlesPinsNoOldChunks(t *testing.T) {
	r := openRig(t)
	r.to.delays = dropping(func([]byte) bool { return true })
	out, most := &r.from.link.out, 0
	for serial := uint32(100); serial < 3000; serial++ {
		if serial%20 == 0 {
			r.send(1, fullBytes)
		}
		r.from.link.Reported(r.now, Report{Serial: serial})
		r.run(100 * time.Millisecond)
		most = max(most, len(out.messages))
	}
	if most > 10 {
		t.Errorf("it held chunks of %d blocks", most)
	}
}

func TestSmallPollsCannotFillTheUplinkWithLargeReports(t *testing.T) {
	r := openRig(t)
	for i := range uint32(window) {
		r.from.SendPieces(Batch{10 + i, i, Shape{2, 2}, 1, false}, &blob{bytes: []byte{1, 2}})
	}
	r.to.bytes = 0
	for i := range uint32(5000) {
		r.from.SendPoll(100+i, leastPollBytes)
		r.run(2 * time.Millisecond)
	}
	if kbits := r.to.bytes * 8 / 10_000; kbits > 150 {
		t.Errorf("the reports take %d kbit/s", kbits)
	}
}

// Each is compared with all that is under way, while every other peer waits.
func TestAFloodOfReportsIsReadAtABoundedRate(t *testing.T) {
	r := openRig(t)
	read := 0
	for serial := uint32(100); serial < 10_100; serial++ {
		if r.from.link.Reported(r.now, Report{Serial: serial}); r.from.link.out.heard == serial {
			read++
		}
		r.run(100 * time.Microsecond)
	}
	if read > 300 {
		t.Errorf("%d were read in a second", read)
	}
}

// Random bytes seldom make a report that is read. These are near the truth.
func FuzzPlausibleReports(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := openRig(t)
		r.rand = rand.New(rand.NewPCG(seed, 0))
		sealed := map[string]string{}
		r.from.delays = func(d []byte) []time.Duration {
			nonce := string(d[:headerBytes])
			if old, ok := sealed[nonce]; ok && old != string(d) {
				t.Fatalf("nonce %x has sealed two contents", nonce)
			}
			sealed[nonce] = string(d)
			return nil
		}
		l, due := r.from.link, 0
		near := func(n uint32) uint32 { return n - uint32(r.rand.IntN(1+r.rand.IntN(8))) }
		for serial := uint32(100); serial < 400; serial++ {
			switch r.from.full = r.rand.IntN(20) == 0; r.rand.IntN(8) {
			case 0, 1:
				count, size := r.rand.IntN(1+r.rand.IntN(20)), leastBytes+r.rand.IntN(fullBytes-leastBytes)
				r.send(count, size)
				due += count * size
			case 3:
				r.notify()
				due += 300
			case 2:
				l.Recall(func(wire.Message) bool { return r.rand.IntN(4) == 0 })
			default:
				report := Report{Serial: serial, Through: near(l.out.serial), Next: near(l.out.next + 1), Whole: r.rand.Uint64() | r.rand.Uint64(), Parity: r.rand.IntN(2) == 0}
				for age := range uint8(r.rand.IntN(window)) {
					report.Parts = append(report.Parts, Part{age, ^Pieces(r.rand.Uint32() & r.rand.Uint32() & r.rand.Uint32())})
				}
				l.Reported(r.now, report)
			}
			r.run(time.Duration(r.rand.IntN(1+r.rand.IntN(600))) * time.Millisecond)
		}
		r.from.full = false
		if r.run(time.Minute); len(l.out.messages) > 0 || len(r.events) > 0 {
			t.Fatalf("a minute later %d messages wait, and %d timers", len(l.out.messages), len(r.events))
		}
		sent, streamed := r.from.bytes, map[*byte]bool{}
		for _, m := range r.from.streamed {
			if sent += len(m); streamed[&m[0]] {
				t.Fatal("a message went by the stream twice")
			}
			streamed[&m[0]] = true
		}
		if sent > due*3/2 {
			t.Fatalf("%d bytes were sent for %d", sent, due)
		}
	})
}
