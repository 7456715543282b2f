package peerset

// MinMaxPeers is the least Config.MaxPeers. It leaves four random slots, and one each
// for a near peer, a feeler, a holder of history and an inbound peer.
const MinMaxPeers = 8

// slots is how many outbound slots of each kind a node has.
type slots struct {
	random, protected int
	near, drawnNear   int
	punched           int
	history           int
	feelers           int
}

// slotsFor shares out Config.MaxPeers. Random slots are what keeps a node from being
// surrounded, so they shrink last. The sum stays below maxPeers, and inbound peers
// have whatever the outbound ones are not using.
func slotsFor(maxPeers int) slots {
	s := slots{random: RandomSlots, near: NearSlots, punched: PunchedSlots, history: HistorySlots, feelers: feelerSlots}
	if maxPeers > 0 {
		s.random = min(s.random, maxPeers/2)
		rest := maxPeers - s.random
		s.near = min(s.near, max(rest/3, 1))
		s.punched = min(s.punched, rest/6)
		s.history = min(s.history, max(rest/8, 1))
		s.feelers = min(s.feelers, max(rest/4, 1))
	}
	s.protected = s.random * protectedSlots / RandomSlots
	s.drawnNear = max(s.near*drawnNearSlots/NearSlots, 1)
	return s
}
