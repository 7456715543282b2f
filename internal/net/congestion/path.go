package congestion

const (
	// A path is judged pathSample packets at a time, and is too narrow if it loses
	// more than narrowLoss of them. Chance, even in bursts, seldom takes so many.
	pathSample = 32
	narrowLoss = 0.3
	// pathRecovery is the growth for each sample that gets through.
	pathRecovery = 1.25
)

// Path holds the tip's traffic on one connection to what the path between two
// access links carries. Nearly always that is all that the receiver has granted.
// The zero value is ready.
type Path struct {
	rate          float64 // zero for no limit of its own
	packets, lost int32
}

// Limit narrows what the receiver has granted.
func (p *Path) Limit(granted Limit) Limit {
	if p.rate == 0 || p.rate >= granted.Rate {
		return granted
	}
	return granted.Scale(p.rate / granted.Rate)
}

// Add takes in the fate of some packets, without the losses that either access
// link has owned up to.
func (p *Path) Add(delivered, lost int, granted Limit) {
	p.packets += int32(delivered + lost)
	p.lost += int32(lost)
	if p.packets < pathSample {
		return
	}
	loss := float64(p.lost) / float64(p.packets)
	p.packets, p.lost = 0, 0
	switch {
	case loss > narrowLoss:
		p.rate = max(p.Limit(granted).Rate*max(1-loss, 0.5), MinRate)
	case p.rate > granted.Rate:
		p.rate = 0
	case loss < overflowLoss:
		p.rate *= pathRecovery
	}
}
