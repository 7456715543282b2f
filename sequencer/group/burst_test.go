package group

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
			in.add(a, true)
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
	io.Reader
	every, read *atomic.Int64
}

func (l lossy) Read(p []byte) (int, error) {
	for {
		if n, err := l.Reader.Read(p); err != nil || l.read.Add(1)%l.every.Load() != 0 {
			return n, err
		}
	}
}

// metered counts the bytes of writes of over some size.
type metered struct {
	net.Conn
	written *atomic.Int64
	over    int
}

func (m metered) Write(p []byte) (int, error) {
	if len(p) > m.over {
		m.written.Add(int64(len(p)))
	}
	return m.Conn.Write(p)
}

// someLosses is one datagram in so many, which parity makes up for.
const someLosses = 29

// newBurstingCluster has large blocks, and loses one datagram in so many.
func newBurstingCluster(t *testing.T, size int, lossEvery int64) (*cluster, *atomic.Int64) {
	t.Parallel()
	c, every := newCluster(t, size), new(atomic.Int64)
	c.blockBytes = 2 * leastBurstBytes
	every.Store(lossEvery)
	for _, m := range c.machines {
		m.cfg.wrapInbox = func(socket io.Reader) io.Reader { return lossy{socket, every, new(atomic.Int64)} }
	}
	c.keepSetting(func(r *rate) { r.backoff = min(r.backoff, surveyPeriod) }) // a busy machine fails many probes
	return c, every
}

// keepSetting edits every running member's rates, once in each timeout.
func (c *cluster) keepSetting(edit func(*rate)) {
	var setting sync.WaitGroup
	c.Cleanup(setting.Wait)
	for _, m := range c.machines {
		setting.Go(func() {
			for ; c.Context().Err() == nil; time.Sleep(c.timeout) {
				if g := m.group(); g != nil {
					g.bursts.mu.Lock()
					for _, r := range g.bursts.receivers {
						edit(&r.rate)
					}
					g.bursts.mu.Unlock()
				}
			}
		})
	}
}

func (m *machine) rateTo(other *machine) rate {
	b := &m.group().bursts
	b.mu.Lock()
	defer b.mu.Unlock()
	if r := b.receivers[other.ID()]; r != nil {
		return r.rate
	}
	return rate{}
}

// awaitRates waits until every member, leading or not, could send bursts to every other.
func (c *cluster) awaitRates() {
	for _, from := range c.machines {
		for _, to := range c.machines {
			c.eventually("a probe passes", func() bool { return from == to || from.rateTo(to).mbit > 0 })
		}
	}
}

func (c *cluster) takeUDPPort(m *machine) {
	socket, err := net.ListenPacket("udp", m.Address)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { socket.Close() })
}

// largestChatter exceeds any write of a handshake, a heartbeat or a survey. Those add up with the time that a test takes.
const largestChatter = 2500

// foundMetered returns a trial of whether some blocks reach all members without TCP.
func (c *cluster) foundMetered() (withoutTCP func() bool) {
	var written atomic.Int64
	for _, m := range c.machines {
		m.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return metered{conn, &written, largestChatter} }
	}
	c.found()
	return func() bool {
		written.Store(0)
		c.commit(6)
		c.settle()
		return written.Load() == 0
	}
}

// secondCopies loses the first copy of each parcel's first pieces.
type secondCopies struct {
	io.Reader
	pieces uint16
	seen   map[[nonceBytes]byte]bool
}

func (s secondCopies) Read(p []byte) (int, error) {
	for {
		n, err := s.Reader.Read(p)
		nonce := [nonceBytes]byte(p)
		if err != nil || s.seen[nonce] || binary.BigEndian.Uint16(p[len(parcelID{}):]) >= s.pieces {
			return n, err
		}
		s.seen[nonce] = true
	}
}

func TestAParcelThatIsLostInPartOrWholeIsRepairedWithoutTCP(t *testing.T) {
	testmark.Long(t) // under the race detector, a busy machine seldom repairs a probe in time
	wantParcelsRepaired(t, func(*rate) {})
}

func TestAParcelIsRepairedWithoutTCPAtAGivenRate(t *testing.T) {
	testmark.Slow(t)
	wantParcelsRepaired(t, giveRate)
}

// giveRate sets the least rate, and puts off the probes.
func giveRate(r *rate) { *r = rate{mbit: leastMbit, failedAt: time.Now().Add(time.Hour)} }

func wantParcelsRepaired(t *testing.T, edit func(*rate)) {
	for _, pieces := range []uint16{rowPieces / 2, rowPieces} {
		t.Run(fmt.Sprint(pieces), func(t *testing.T) {
			c, _ := newBurstingCluster(t, 3, someLosses)
			c.keepSetting(edit)
			for _, m := range c.machines {
				m.cfg.Timeout = 2 * time.Second // which is also how long a member waits for a repair
				m.cfg.wrapInbox = func(socket io.Reader) io.Reader { return secondCopies{socket, pieces, map[[nonceBytes]byte]bool{}} }
			}
			c.eventually("blocks reach every member without TCP", c.foundMetered())
		})
	}
}

func TestAStandbyWithoutDatagramsTakesItsConnectionOutOfSlowStart(t *testing.T) {
	testmark.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	written := map[*machine]*atomic.Int64{}
	for _, m := range c.machines {
		c.takeUDPPort(m)
		written[m] = new(atomic.Int64)
		m.cfg.wrap = func(_ Member, conn net.Conn) net.Conn { return metered{conn, written[m], 0} }
	}
	c.found()
	c.eventually("a standby has primed both", func() bool {
		_, others := c.roles()
		return written[others[0]].Load() > 2*primingBytes
	})
}

func TestBlocksGoInBurstsDespiteLossesAndByTCPOnceDatagramsAreBlocked(t *testing.T) {
	testmark.Long(t) // under the race detector, a busy machine cannot keep up with the probes
	wantTCPOnlyWhileBlocked(t, func(*rate) {})
}

func TestAtAGivenRateBlocksGoByTCPOnlyWhileDatagramsAreBlocked(t *testing.T) {
	testmark.Slow(t)
	wantTCPOnlyWhileBlocked(t, giveRate)
}

func wantTCPOnlyWhileBlocked(t *testing.T, edit func(*rate)) {
	c, lossEvery := newBurstingCluster(t, 3, someLosses)
	c.keepSetting(func(r *rate) {
		if lossEvery.Load() == someLosses {
			edit(r)
		}
	})
	withoutTCP := c.foundMetered()
	c.awaitRates()
	c.eventually("blocks reach every member without TCP", withoutTCP)
	lossEvery.Store(1)
	c.commit(3)
	c.settle()
	lossEvery.Store(someLosses)
	c.awaitRates()
	c.eventually("blocks go without TCP again", withoutTCP)
}

func TestOneLostParcelLowersTheRate(t *testing.T) {
	testmark.Slow(t)
	c, lossEvery := newBurstingCluster(t, 3, someLosses)
	c.found()
	c.awaitRates()
	c.eventually("a loss is noticed that the second try makes good", func() bool {
		leader, others := c.roles()
		c.commit(2) // so that Raft has a pipeline
		began, e := time.Now(), c.nextEntry(leader.group())
		lossEvery.Store(1)
		outcome := leader.group().Append(e)
		time.Sleep(c.timeout / 10) // well within the wait for a parcel
		lossEvery.Store(someLosses)
		_ = c.record(e, outcome)
		c.settle()
		after := leader.rateTo(others[0])
		return after.failedAt.After(began) && after.mbit < mostMbit
	})
}

func TestMembersWithAndWithoutBurstsMakeOneGroup(t *testing.T) {
	testmark.Slow(t)
	c, _ := newBurstingCluster(t, 3, someLosses)
	c.takeUDPPort(c.machines[0])
	c.found()
	c.eventually("the last has a rate", func() bool { return c.machines[2].rateTo(c.machines[1]).mbit > 0 })
	for _, m := range c.machines {
		c.eventually("the lead is passed", func() bool { return m.group().Handover(t.Context(), m.Address) == nil })
		c.commit(3)
	}
	c.settle()
	c.kill(c.machines[1])
	c.takeUDPPort(c.machines[1]) // while the leader still has its key
	c.restartOn(c.machines[1], vfs.NewCrashableMem())
	c.commit(3)
	c.settle()
}

// One datagram in 16 is a little more than parity makes up for, so some bursts fail.
func TestNoConfirmedBlockIsLostAmidRandomFaultsAndFailingBursts(t *testing.T) {
	testmark.Long(t)
	c, _ := newBurstingCluster(t, 3, 16)
	c.blockBytes = leastBurstBytes
	c.keepSetting(func(r *rate) { r.mbit = max(r.mbit, leastMbit) }) // no probe would pass
	c.found()
	c.sufferRandomFaults(2)
}
