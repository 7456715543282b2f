package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/coding"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
)

// FuzzMessageSequences lets one peer say anything, about real blocks, at any
// moment. The others must keep their books straight and get every block.
func FuzzMessageSequences(f *testing.F) {
	for step := range byte(24) {
		script := make([]byte, 400)
		for i := range script {
			script[i] = byte(i*i/7)*step + byte(i)
		}
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		m := newMesh(t, "{count: 4}")
		honest, hostile := m.nodes[1:4], m.nodes[4]
		for part := range 4 {
			b := m.sign(20_000, nil)
			words := script[min(len(script), 2000)*part/4 : min(len(script), 2000)*(part+1)/4]
			for ; len(words) >= 5; words = words[5:] {
				w := [5]byte(words)
				hostile.host.Call(func() {
					hostile.After(time.Duration(w[1])*7*time.Millisecond, func() {
						for l := range hostile.relay.neighbours {
							babble(hostile, l.peer, b.Header, w)
						}
					})
				})
			}
			if m.publish(honest, b) == time.Hour {
				t.Fatalf("block %d was lost", m.height)
			}
			for _, n := range m.nodes[:4] {
				checkBooks(t, n.relay)
			}
		}
		if banned := m.bans(m.nodes[:4]); len(banned) > 1 || len(banned) == 1 && !banned[hostile.host.Address().ID] {
			t.Fatal("an honest node was banned")
		}
	})
}

func babble(n *node, to *machine.Peer, h *chain.Header, w [5]byte) {
	set := coding.Set{Low: uint64(w[2]) * 0x0101010101010101, High: uint64(w[3]) * 0x0101010101010101}
	hash := h.Hash()
	if w[0] == 255 {
		n.Close(to)
		return
	}
	n.Send(to, []wire.Message{
		&wire.Announce{Header: h},
		&wire.Chunk{Block: hash, Chunk: n.mesh.encoded[hash][int(w[2])%coding.Total]},
		&wire.Have{Block: hash, Chunks: set, Need: wire.Need(w[4] % 4)},
		&wire.Pull{Block: hash, Chunks: set},
		&wire.Decline{Block: hash, Chunks: set},
		&wire.Subscribe{Serial: uint32(w[4]), Stripes: set},
		&wire.Grant{Serial: uint32(w[4]), Stripes: set},
		&wire.Offer{
			Block: hash, ElapsedMs: uint32(w[2]) << (w[3] % 32), UnitMs: w[3], Ready: bytes.Repeat(w[2:4], int(w[4]%2)*coding.Total/2),
			UploadKbps: uint32(w[3]) << (w[4] % 32), Load: uint16(w[2]) << (w[4] % 16), Spare: uint16(w[4]), Receipts: w[2:],
		},
	}[w[0]%8])
}

func checkBooks(t *testing.T, r *Relay) {
	for stripe, parent := range r.parents {
		for l := range r.neighbours {
			if l.parent.stripes.Has(stripe) != (l == parent) {
				t.Fatalf("stripe %d is booked to two parents", stripe)
			}
		}
		if parent != nil && parent.gone {
			t.Fatalf("stripe %d is booked to a peer that has left", stripe)
		}
	}
	if rate := r.uplink.rate; !(rate >= minUplink && rate <= maxUplink) || r.subscribed() > coding.Total || len(r.blocks) > maxBlocks+maxArriving {
		t.Fatalf("out of bounds: uplink %v, %d blocks", rate, len(r.blocks))
	}
}
