package p2p

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

// The header of a yamux frame is charged for the whole body that it announces, though yamux
// keeps nothing of a frame that is for no stream. So two strangers fill the budget of all
// connections with twelve bytes each. They are the youngest in it, so honest peers that are
// in the middle of an answer are ended first.
func TestBugTwelveBytesFromStrangersDoNotEndAnHonestPeer(t *testing.T) {
	testmark.KnownBug(t, "B17")
	overBoth(t, func(t *testing.T, honestCfg Config) {
		victim := start(t, Config{})
		honest := intrude(t, honestCfg, victim)
		victim.await("the honest peer", func() bool { return len(victim.peers) == 1 })
		victim.Call(func() { victim.wary = true }) // nobody else is admitted
		strangers := []*conn{intrude(t, Config{NoUDP: true}, victim), intrude(t, Config{NoUDP: true}, victim)}

		phantomAmidAnAnswer(t, victim, honest, "24 bytes from two strangers", func() {
			header := make([]byte, yamuxHeaderBytes) // of version 0 and of data
			binary.BigEndian.PutUint32(header[4:], 99)
			binary.BigEndian.PutUint32(header[8:], 64<<20-1)
			for _, c := range strangers {
				c.yamux.Conn.Write(header)
			}
		})
	})
}

// The same with peers that have been admitted, as the threat model concedes. Each begins an
// answer that nobody has asked for.
func TestBugACrowdThatBeginsAnswersDoesNotEndAnHonestPeer(t *testing.T) {
	testmark.KnownBug(t, "B17")
	cfg := Config{NoUDP: true}
	victim := start(t, cfg)
	honest := intrude(t, cfg, victim)
	var crowd []Stream
	for range leastMemoryBytes / maxNoteBytes {
		crowd = append(crowd, intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Bulk]))
	}
	phantomAmidAnAnswer(t, victim, honest, "four bytes from each of a crowd", func() {
		for _, s := range crowd {
			s.Write(append(binary.AppendUvarint(nil, maxNoteBytes), byte(firstNoteKind+wire.Bulk)))
		}
	})
}

// phantomAmidAnAnswer has an honest peer send a full block in two seconds, which is the chain's
// own rate, and calls attack halfway.
func phantomAmidAnAnswer(t *testing.T, victim *host, honest *conn, what string, attack func()) {
	answer, s := frameOf(&note{stream: wire.Bulk, Data: make([]byte, maxNoteBytes)}), honest.mustOpen(t, streamProtocols[wire.Bulk])
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		for piece := range slices.Chunk(answer, len(answer)/100) {
			s.Write(piece)
			time.Sleep(20 * time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	attack()
	<-sent

	id := must(ParseID(honest.LocalPeer().String()))
	victim.await("the answer, or the end of its sender", func() bool { return len(victim.notes) > 0 || victim.peers[id] == nil })
	victim.Call(func() {
		if len(victim.notes) == 0 {
			t.Errorf("%s ended an honest peer in the middle of its answer: %s", what, victim.dropped)
		}
	})
}
