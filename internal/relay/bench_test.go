package relay_test

import (
	"slices"
	"testing"

	"github.com/tessel-network/tessel/segment"
	"github.com/tessel-network/tessel/wire"
)

// BenchmarkMessage finds what a stranger's costliest messages take from a node with 120
// peers: the time to decode and handle one, and the bytes that are sent in return.
// What the transport does with those is not included.
func BenchmarkMessage(b *testing.B) {
	type signed struct{ old, oldestHeld, known *block }
	for _, c := range []struct {
		name    string
		message func(s signed, i uint32) wire.Message
	}{
		{"old header", func(s signed, _ uint32) wire.Message { return &wire.Announce{Header: s.old.Header} }},
		{"known chunk", func(s signed, _ uint32) wire.Message { return &wire.Chunk{Chunk: s.known.segments[0].Chunk(0)} }},
		{"old chunk", func(s signed, _ uint32) wire.Message { return &wire.Chunk{Chunk: s.old.segments[0].Chunk(0)} }},
		{"light offer", func(_ signed, i uint32) wire.Message { return &wire.Offer{Serial: i} }},
		{"heavy offer", func(_ signed, i uint32) wire.Message { return &wire.Offer{Serial: i, Weight: 1 << 40} }},
		{"subscribe", func(_ signed, i uint32) wire.Message {
			return &wire.Subscribe{Serial: i, Stripes: segment.All >> 32 << (i % 2 * 32)}
		}},
		{"subscribe since", func(s signed, i uint32) wire.Message {
			return &wire.Subscribe{Serial: i, Stripes: segment.All >> 32 << (i % 2 * 32), Since: s.oldestHeld.segments[0].ID}
		}},
		{"grant", func(_ signed, i uint32) wire.Message { return &wire.Grant{Serial: i} }},
		{"pull", func(s signed, _ uint32) wire.Message {
			return &wire.Pull{Segment: s.known.segments[0].ID, Stripes: segment.All, Count: 255}
		}},
		{"done", func(s signed, _ uint32) wire.Message { return &wire.Done{Segment: s.known.segments[0].ID} }},
	} {
		b.Run(c.name, func(b *testing.B) {
			w := newWorld(b)
			s := signed{old: w.sign(tiny)}
			w.run(100 * interval)
			n := w.newNode()
			peers := n.suppliers(120, 20*ms)
			for range 600 {
				peers[0].hand(w.sign())
			}
			n.settle(peers...)
			for i, p := range peers {
				p.subscribe(segment.Only(i % segment.Chunks))
			}
			s.oldestHeld = w.sign(tiny)
			peers[0].hand(s.oldestHeld)
			for range 25 { // as after a reorg
				peers[0].hand(w.sign(large, large, large, large))
			}
			s.known = w.sign(large)
			peers[0].hand(s.known)
			p, serial, received := n.stranger(), uint32(0), 0
			for b.Loop() {
				serial++
				encoded := wire.Append(nil, c.message(s, serial))
				m, _ := wire.Decode(encoded)
				received += len(encoded)
				n.hear(p.end, m)
				if serial%200 == 0 { // as a crowd does, with a new budget for each connection
					b.StopTimer()
					w.run(flight)
					n.drop(p.end)
					peers, p = append(peers, p), n.stranger()
					b.StartTimer()
				}
			}
			sent := 0
			for _, m := range heardOf[wire.Message](slices.Concat(peers[120:], []*puppet{p})...) {
				sent += wire.Size(m)
			}
			b.ReportMetric(float64(received)/float64(serial), "B-in/op")
			b.ReportMetric(float64(sent)/float64(serial), "B-out/op")
		})
	}
}
