package p2p

import (
	"bytes"
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// overEachRoute runs a test with answers from a to b in the bulk stream, the tunnel and datagrams.
func overEachRoute(t *testing.T, test func(t *testing.T, a, b *host, toB *machine.Peer)) {
	for _, route := range []string{"stream", "tunnel", "datagrams"} {
		t.Run(route, func(t *testing.T) {
			cfg := Config{NoUDP: route != "datagrams"}
			a, b := start(t, cfg), start(t, cfg)
			toB, _ := upgrade(a, b)
			a.Call(func() { a.conns[toB].carrier.streamsHistory = route == "stream" })
			if route == "datagrams" {
				goDirect(a, b, toB)
			}
			test(t, a, b, toB)
		})
	}
}

func fullAnswer(id uint64) *wire.Payloads {
	data := make([]byte, wire.MaxAnswerBytes)
	rand.Read(data)
	return &wire.Payloads{ID: id, Bodies: []*chain.Body{chain.BodyOf(data)}}
}

func excerptOf(answer wire.Message, from, to int) wire.Excerpt {
	encoded := wire.Append(nil, answer)
	return wire.Excerpt{Answer: wire.Stub(answer), Size: len(encoded), Offset: from, Bytes: encoded[from:to]}
}

func (h *host) awaitReplies(want ...wire.Message) {
	h.t.Helper()
	h.await("the replies", func() bool { return len(h.replies) >= len(want) || len(h.garbled) > 0 })
	h.Call(func() {
		if len(h.replies) != len(want) {
			h.t.Errorf("%d replies of %d came: %v", len(h.replies), len(want), h.garbled)
			return
		}
		for i, m := range h.replies {
			if !bytes.Equal(wire.Append(nil, m), wire.Append(nil, want[i])) {
				h.t.Errorf("reply %d is another: a %s with the id %d", i, m.Kind(), wire.AnswerID(m))
			}
		}
	})
}

func TestAnAnswerInExcerptsArrivesWholeAndIsHeldOnlyInPart(t *testing.T) {
	overEachRoute(t, func(t *testing.T, a, b *host, toB *machine.Peer) {
		answer, next := fullAnswer(1), fullAnswer(2)
		size, from := wire.Size(answer), 0
		for _, to := range []int{2, 100_000, 200_000, 700_001, size - 2, size} {
			a.Call(func() {
				a.SendExcerpt(toB, excerptOf(answer, from, to))
				if held := a.BulkHeld(toB); held < to-from || held > to-from+1000 {
					t.Errorf("%d bytes are charged %d", to-from, held)
				}
			})
			a.await("the excerpt to be taken", func() bool { return a.BulkHeld(toB) == 0 })
			from = to
		}
		a.Call(func() { a.Send(toB, next) })
		b.awaitReplies(answer, next)
	})
}

func TestAnAnswerInExcerptsIsRecalledWhollyOrNotAtAll(t *testing.T) {
	const cut = 500_000
	for name, before := range map[string]func(a *host, toB *machine.Peer, answer wire.Message){
		"between two": func(*host, *machine.Peer, wire.Message) {},
		"before the next": func(a *host, toB *machine.Peer, answer wire.Message) {
			a.SendExcerpt(toB, excerptOf(answer, cut, 2*cut))
		},
		"within the next": func(a *host, toB *machine.Peer, answer wire.Message) {
			a.SendExcerpt(toB, excerptOf(answer, cut, 2*cut))
			a.transport.Flush(transportTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			overEachRoute(t, func(t *testing.T, a, b *host, toB *machine.Peer) {
				answer, next := fullAnswer(1), fullAnswer(2)
				a.Call(func() { a.SendExcerpt(toB, excerptOf(answer, 0, cut)) })
				a.await("the excerpt to be taken", func() bool { return a.BulkHeld(toB) == 0 })
				want := []wire.Message{next}
				a.Call(func() {
					before(a, toB, answer)
					recalled := false
					a.Recall(toB, wire.Bulk, func(m wire.Message) bool { recalled = true; return wire.AnswerID(m) == answer.ID })
					if recalled == a.conns[toB].carrier.streamsHistory {
						t.Errorf("recalled is %v", recalled)
					}
					if !recalled {
						from := 2 * cut
						if name == "between two" {
							from = cut
						}
						a.SendExcerpt(toB, excerptOf(answer, from, wire.Size(answer)))
						want = []wire.Message{answer, next}
					}
					a.Send(toB, next)
				})
				b.awaitReplies(want...)
				a.await("nothing to be held", func() bool { return a.BulkHeld(toB) == 0 })
			})
		})
	}
}

// Excerpts of any size are recalled at any moment, while the receiver gives answers up at others.
func TestExcerptsThatAreRecalledOrGivenUpAtRandomNeverMix(t *testing.T) {
	testmark.Slow(t)
	const answers = 60
	overEachRoute(t, func(t *testing.T, a, b *host, toB *machine.Peer) {
		random := mathrand.New(mathrand.NewPCG(1, 1))
		var want []wire.Message
		for id := range uint64(answers) {
			data := make([]byte, 40_000+random.IntN(200_000))
			rand.Read(data)
			answer, recalled := &wire.Payloads{ID: id + 1, Bodies: []*chain.Body{chain.BodyOf(data)}}, false
			for from, size := 0, wire.Size(answer); from < size && !recalled; {
				to := from + 2 + random.IntN([]int{3, 30_000, 100_000}[random.IntN(3)])
				if to >= size-1 {
					to = size
				}
				a.Call(func() { a.SendExcerpt(toB, excerptOf(answer, from, to)) })
				from = to
				time.Sleep(time.Duration(random.IntN(2000)) * time.Microsecond)
				switch random.IntN(16) {
				case 0:
					a.Call(func() {
						a.Recall(toB, wire.Bulk, func(m wire.Message) bool {
							recalled = recalled || wire.AnswerID(m) == answer.ID
							return wire.AnswerID(m) == answer.ID
						})
					})
				case 1:
					b.Call(func() {
						b.memory.mu.Lock()
						defer b.memory.mu.Unlock()
						b.conns[b.peers[a.Self().ID]].account.giveUpAnswers()
					})
				}
			}
			if !recalled {
				want = append(want, answer)
			}
		}
		b.await("the replies", func() bool { return len(b.replies) >= len(want) || len(b.garbled) > 0 })
		b.Call(func() {
			for i, m := range b.replies[:min(len(b.replies), len(want))] {
				if m.Kind() == wire.KindRefusal {
					want[i] = inPlaceOf(wire.AnswerID(want[i]))
				}
			}
		})
		b.awaitReplies(want...)
		a.await("nothing to be held", func() bool { return a.BulkHeld(toB) == 0 })
		b.await("nothing to be charged", func() bool { return b.memory.used() < strangerReserveBytes })
	})
}
