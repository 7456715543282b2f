package spray

import (
	"testing"
	"time"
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
		r.from.SendPieces(Batch{10 + i, i, Shape{2, 2}, 1}, &blob{[]byte{1, 2}})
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
