package group

import (
	"crypto/rand"
	"math"
	"math/big"
	"math/bits"
	"net"
	"slices"
	"time"
)

// A member that has lost more of a parcel than parity makes up for asks its sender for the missing pieces,
// while the message that names it waits. That takes a round trip, and Raft notices nothing.
//
// A request is a datagram with the index requestIndex. Its piece is the parcel's ID and a bit for each piece that is not needed.
const (
	requestIndex = math.MaxUint16
	// maxRepairs of one parcel bound what is sent into a path that is too slow.
	maxRepairs = 4
	// reorderWindow is the silence after which the rest of a parcel counts as lost.
	reorderWindow = 5 * time.Millisecond
	// repairTime is how long a sender keeps a burst.
	repairTime = 5 * time.Second
)

// held has a bit for each piece that has come, or whose row is whole.
func (s *assembly) held() *big.Int {
	held := new(big.Int)
	for i, arrived := range s.arrived {
		if arrived || s.counts[i%s.rows] == dataPieces {
			held.SetBit(held, i, 1)
		}
	}
	return held
}

// requestRepair asks a member for the rest of a parcel, and returns how long the answer may take.
func (b *bursts) requestRepair(from string, id parcelID, held *big.Int) time.Duration {
	b.mu.Lock()
	r := b.receivers[from]
	if !r.listens() {
		b.mu.Unlock()
		return retryPause
	}
	at, key, roundTrip := r.at, r.key, r.distance/callRoundTrips
	b.mu.Unlock()
	a := arrival{index: requestIndex, length: 1, piece: append(id[:], held.Bytes()...)}
	rand.Read(a.id[:])
	_, _ = b.socket.WriteTo(a.seal(nil, newSealer(key)), net.UDPAddrFromAddrPort(at)) // as if it were lost
	return roundTrip + maxQueueing
}

// showsLoss is false for a parcel that lacks only its end, as when the member has yet to read that. A rate that is too high leaves holes.
func showsLoss(held *big.Int) bool {
	holes := held.BitLen()
	for _, word := range held.Bits() {
		holes -= bits.OnesCount(uint(word))
	}
	return held.Sign() == 0 || holes > parityPieces
}

// takeRequest queues a repair. A burst's first one lowers the rate, unless that has changed since.
func (b *bursts) takeRequest(request []byte) {
	var id parcelID
	held := new(big.Int).SetBytes(request[copy(id[:], request):])
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, r := range b.receivers {
		i := slices.IndexFunc(r.kept, func(k *burst) bool { return k.id == id })
		if i < 0 {
			continue
		}
		// A request that has crossed the end of a burst or of its repair tells only of a pause in the sending.
		k := r.kept[i]
		if k.repairs == maxRepairs || k.sentAt.IsZero() || time.Since(k.sentAt) < r.distance/callRoundTrips*3/4 {
			return
		}
		if k.repairs++; k.repairs == 1 && k.mbit == r.mbit && k.ofEntry != r.lostEntry && showsLoss(held) {
			r.lostEntry = k.ofEntry
			r.lost(time.Now())
		}
		if held.Sign() == 0 { // as after a cut, which has then taken the later ones too
			r.foreseen, r.ahead = nil, nil
		}
		if b.add(&sending{burst: k, mbit: leastMbit, needs: func(piece int) bool { return held.Bit(piece) == 0 }, done: func() { b.noteSent(k) }}) {
			k.sentAt = time.Time{} // or else it asks again
		}
	}
}
