package calibrate

import (
	"time"

	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/wire"
)

// Downloads are patterns whose senders keep their bulk streams full.
var Downloads = []Pattern{
	{Name: "one peer", Spokes: 1, HubRate: 10 * scenario.Mbit, RTT: 90 * ms, Loss: 0.001, Inward: true},
	{Name: "one peer, farthest", Spokes: 1, HubRate: 10 * scenario.Mbit, RTT: 325 * ms, Loss: 0.001, Inward: true},
	{Name: "one peer, far, 1% loss", Spokes: 1, HubRate: 10 * scenario.Mbit, RTT: 215 * ms, Loss: 0.01, Inward: true},
	{Name: "one peer, 3% loss", Spokes: 1, HubRate: 10 * scenario.Mbit, RTT: 90 * ms, Loss: 0.03, Inward: true},
	{Name: "four archives", Spokes: 4, HubRate: 100 * scenario.Mbit, RTT: 90 * ms, Loss: 0.001, Inward: true},
}

var answer = &wire.Snapshot{Chunk: make([]byte, 64<<10)}

func (s *station) pour() {
	for _, p := range s.peers {
		for range (2<<20 - s.env.Queued(p, wire.Bulk)) / len(answer.Chunk) {
			s.env.Send(p, answer)
		}
	}
	s.env.After(10*time.Millisecond, s.pour)
}

// download measures from the first byte, so the time to gather speed counts.
func download(w world, stations []station, rounds int) (r Result) {
	for i := 1; i < len(stations); i++ {
		w.call(i, stations[i].pour)
	}
	took := time.Duration(rounds) * period
	w.wait(took)
	w.call(0, func() { r.Mbit = float64(stations[0].poured) * 8 / 1e6 / took.Seconds() })
	w.wait(ms)
	return r
}
