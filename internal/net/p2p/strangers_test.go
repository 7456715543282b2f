package p2p

import (
	"encoding/binary"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/wire"
)

func startWary(t *testing.T, cfg Config) *host {
	h := start(t, cfg)
	h.Call(func() { h.wary = true })
	return h
}

func TestAStrangerCannotBeginAnAnswer(t *testing.T) {
	victim := startWary(t, Config{})
	begun := append(binary.AppendUvarint(nil, maxNoteBytes), byte(firstNoteKind+wire.Bulk))
	intrude(t, Config{}, victim).mustOpen(t, streamProtocols[wire.Bulk]).Write(begun)
	victim.await("the end", func() bool { return victim.left == 1 && len(victim.garbled) == 0 })
}

func TestStrangersShareOneBudgetOfBytesAndTheQuietOnesStay(t *testing.T) {
	testmark.Slow(t)
	const loud, each = 8, strangersBytes / 4
	overBoth(t, func(t *testing.T, cfg Config) {
		victim, quiet := startWary(t, cfg), start(t, cfg)
		connect(quiet, victim)
		// A kind of a later version is skipped, so the machine never hears of it.
		unknown := append(append(binary.AppendUvarint(nil, 1<<20), 250), make([]byte, 1<<20-1)...)
		for range loud {
			s := intrude(t, cfg, victim).mustOpen(t, streamProtocols[wire.Live])
			for range each >> 20 {
				s.Write(unknown)
			}
		}
		victim.await("most to go", func() bool { return victim.left >= loud/2 && victim.peers[quiet.Self().ID] != nil })
	})
}

func TestACrowdOfStrangersDoesNotShutOutANewcomer(t *testing.T) {
	testmark.Slow(t)
	cfg := Config{NoUDP: true}
	victim := startWary(t, cfg)
	for range maxConnections + 8 {
		intrude(t, cfg, victim)
	}
	connect(start(t, cfg), victim)
	victim.await("the oldest to go", func() bool { return len(victim.peers) <= maxStrangers })
}
