package serve

import (
	"maps"
	"net/netip"
	"time"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/peers/reputation"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
)

const (
	// hostWasteBytesPerSec is twice the chain's rate, so an honest peer may cancel every
	// block because another supplier was quicker. At workBytesPerSec it is 2% of a core.
	hostWasteBytesPerSec = 1 << 20
	// totalWasteBytesPerSec is shared by all hosts that are in debt.
	totalWasteBytesPerSec = 8 << 20
	// wasteGrace is the debt that a host may have without waiting.
	wasteGrace = 8 * time.Second
	// maxWasteDebt bounds a wait. Since peers are admitted at a limited rate, it bounds the table too.
	maxWasteDebt = time.Minute
)

// waste limits the work that no bytes on the wire pay for: answers that are read
// and then cancelled or left behind, and seeks that yield next to nothing. An
// answer that is delivered is held back by its asker's link, but these are not.
//
// The debt is a host's and not a connection's, so dialling again does not clear it.
type waste struct {
	hosts   map[netip.Addr]*tokenbucket.Bucket // those that are not full, as of sweptAt
	sweptAt time.Time
}

// wasteLimit is in seconds of a host's share, since the share in bytes keeps changing.
var wasteLimit = tokenbucket.Limit{Rate: 1, Burst: wasteGrace.Seconds()}

func (w *waste) charge(now time.Time, p *machine.Peer, bytes int) {
	if bytes <= 0 {
		return
	}
	if w.hosts == nil {
		w.hosts = make(map[netip.Addr]*tokenbucket.Bucket)
	}
	at := tokenbucket.At(now)
	if now.Sub(w.sweptAt) >= pumpTick {
		w.sweptAt = now
		maps.DeleteFunc(w.hosts, func(_ netip.Addr, b *tokenbucket.Bucket) bool { return b.Full(at, wasteLimit) })
	}
	share := min(hostWasteBytesPerSec, totalWasteBytesPerSec/(len(w.hosts)+1))
	host := reputation.Host(p.Remote.Addr())
	if w.hosts[host] == nil {
		w.hosts[host] = new(tokenbucket.Bucket)
	}
	w.hosts[host].Charge(at, wasteLimit, float64(bytes)/float64(share), (maxWasteDebt - wasteGrace).Seconds())
}

// allows reports whether p may have another answer read.
func (w *waste) allows(now time.Time, p *machine.Peer) bool {
	b := w.hosts[reputation.Host(p.Remote.Addr())]
	return b == nil || b.Available(tokenbucket.At(now), wasteLimit) >= 0
}
