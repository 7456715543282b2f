package group

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

// carry sends an entry twice over, backwards, but for some pieces. It returns what the inbox has made of that.
func carry(t *testing.T, entry []byte, isLost func(piece, rows int) bool) []byte {
	p, sealer, in := newParcel(parcelID{1}, len(entry)), newSealer([32]byte{2}), &inbox{completed: make(chan struct{})}
	p.fill(entry)
	for n := 2*p.pieces() - 1; n >= 0; n-- {
		datagram := p.seal(make([]byte, maxDatagram), sealer, n/2)
		if a, ok := openDatagram(datagram, sealer); !ok || len(datagram)+ipBytes > 1280 {
			t.Fatalf("a datagram has %d bytes, and opens: %t", len(datagram), ok)
		} else if !isLost(n/2, p.rows) {
			in.add(a)
		}
	}
	if s := in.find(p.id[:]); s.isWhole() {
		return s.bytes[:s.length]
	}
	return nil
}

func TestAParcelSurvivesAsManyLossesAsItHasParity(t *testing.T) {
	for _, length := range []int{1, leastBurstBytes, dataPieces * maxPieceBytes, dataPieces*maxPieceBytes + 1, chain.MaxPayloadBytes, maxEntryBytes} {
		entry := make([]byte, length)
		rand.Read(entry)
		if !bytes.Equal(entry, carry(t, entry, func(i, rows int) bool { return i >= 7 && i < 7+parityPieces*rows })) {
			t.Errorf("%d bytes were not rebuilt", length)
		}
		if carry(t, entry, func(i, rows int) bool { return i <= parityPieces*rows }) != nil {
			t.Errorf("%d bytes were taken for whole", length)
		}
	}
}

func TestOnlyAMembersUnchangedDatagramOpens(t *testing.T) {
	p, sealer := newParcel(parcelID{1}, 100), newSealer([32]byte{2})
	datagram := p.seal(nil, sealer, 0)
	bad := [][]byte{p.seal(nil, newSealer([32]byte{3}), 0)}
	for i := range datagram {
		changed := slices.Clone(datagram)
		changed[i]++
		bad = append(bad, changed, slices.Clone(datagram[:i]))
	}
	for _, b := range bad {
		if _, ok := openDatagram(b, sealer); ok {
			t.Errorf("%x has opened", b)
		}
	}
}

// lossy loses every so many datagrams.
type lossy struct {
	net.Conn
	every, read *atomic.Int64
}

func (l lossy) Read(p []byte) (int, error) {
	for {
		if n, err := l.Conn.Read(p); err != nil || l.read.Add(1)%l.every.Load() != 0 {
			return n, err
		}
	}
}

type metered struct {
	net.Conn
	written *atomic.Int64
}

func (m metered) Write(p []byte) (int, error) {
	m.written.Add(int64(len(p)))
	return m.Conn.Write(p)
}

// newBurstingCluster has large blocks, and loses one datagram in so many.
func newBurstingCluster(t *testing.T, size int, lossEvery int64) (*cluster, *atomic.Int64) {
	t.Parallel()
	c, every := newCluster(t, size), new(atomic.Int64)
	c.blockBytes = 2 * leastBurstBytes
	every.Store(lossEvery)
	for _, m := range c.machines {
		m.cfg.BurstMbit = 100
		m.cfg.wrapInbox = func(socket net.Conn) net.Conn { return lossy{socket, every, new(atomic.Int64)} }
	}
	return c, every
}

func TestBlocksGoInBurstsDespiteLossesAndByTCPOnceDatagramsAreBlocked(t *testing.T) {
	testmark.Slow(t)
	c, lossEvery := newBurstingCluster(t, 3, 30)
	var written atomic.Int64
	for _, m := range c.machines {
		m.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return metered{conn, &written} }
	}
	c.found()
	c.eventually("blocks reach every member without TCP", func() bool {
		written.Store(0)
		c.commit(2 * allowedFailures)
		c.settle()
		return written.Load() < int64(c.blockBytes)
	})
	lossEvery.Store(1)
	c.commit(3)
	c.settle()
}

func TestMembersWithAndWithoutBurstsMakeOneGroup(t *testing.T) {
	testmark.Slow(t)
	c, _ := newBurstingCluster(t, 3, 30)
	c.machines[0].cfg.BurstMbit = 0
	c.found()
	for _, m := range c.machines {
		c.eventually("the lead is passed", func() bool { return m.group().Handover(t.Context(), m.Address) == nil })
		c.commit(3)
	}
	c.settle()
	c.machines[1].cfg.BurstMbit = 0 // while the leader still has its key
	c.restartOn(c.machines[1], vfs.NewCrashableMem())
	c.commit(3)
	c.settle()
}

// One datagram in 16 is a little more than parity makes up for, so some bursts fail.
func TestNoConfirmedBlockIsLostAmidRandomFaultsAndFailingBursts(t *testing.T) {
	testmark.Long(t)
	c, _ := newBurstingCluster(t, 3, 16)
	c.blockBytes = leastBurstBytes
	c.found()
	c.sufferRandomFaults(2)
}
