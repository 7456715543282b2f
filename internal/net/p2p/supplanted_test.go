package p2p

import "testing"

func TestANodeLearnsThatATwinHasTakenItsConnection(t *testing.T) {
	a, peer := start(t, Config{NoTCP: true}), start(t, Config{NoTCP: true})
	twin := start(t, Config{NoTCP: true, Key: a.cfg.Key})
	toPeer, _ := connect(a, peer)
	a.Call(func() { a.Close(toPeer) })
	peer.await("the end", func() bool { return peer.left == 1 })
	connect(a, peer)
	connect(twin, peer)
	a.await("the end", func() bool { return a.left == 2 })
	for h, want := range map[*host]Supplanted{a: {Connections: 1, Peers: 1}, twin: {}, peer: {}} {
		h.Call(func() {
			if got := h.Supplanted(); got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		})
	}
}
