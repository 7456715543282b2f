package fetch

import "time"

// A small answer is in the network before it can be withdrawn, and any commit may turn out slow. So small blocks and
// headers are asked for only while all that is unsaved or asked for fits a window. Once blocks have waited for the
// disk, the requests are small too, so that the window stays full.
const (
	// slowSaveMemory is for how long requests stay small after a wait of slowSave.
	slowSaveMemory = 30 * time.Second
	// windowParts is how many requests fill the window. Larger ones end in clumps, and leave the link idle in between.
	windowParts = 32
	// steadyMemory outlasts the burst with which a link starts after a pause.
	steadyMemory = 3 * time.Second
	// A request that fitted the window is not withdrawn, unless the pace falls below heldPace of what it was.
	heldPace = 0.75
)

func (r *round) savesSlowly() bool { return r.now.Sub(r.slowSaveAt) < slowSaveMemory }

// window is the bytes that may be unsaved or asked for, beside one block from each peer.
func (f *Fetcher) window() int {
	return min(f.pace.worth(unsavedWorth), f.pace.steady.worth(unsavedWorth))
}

// roomAt is the bytes that s may yet be asked for.
func (r *round) roomAt(s *supplier) int {
	unsaved, wait := r.chain.Unsaved()
	room := r.window()
	for _, other := range r.suppliers {
		switch supplied := other.suppliedSince(r.now.Add(-wait)); {
		case !supplied && len(other.requests) > 0 && other.requests[0].bringsBlocks() && other.requests[0].mustFinish():
			room += other.requests[0].bytes // which is its one block
		case supplied, len(other.requests) > 0:
			room += other.blockBytes
		}
	}
	room = min(room, r.config.MemoryBytes) - unsaved
	for _, q := range r.requests {
		// Strangers that sit on requests take no room from a proven peer.
		if q.prefix == nil && !q.cancelled && !q.overdue && (q.supplier.proven() || !s.proven()) {
			room -= q.bytes
		}
	}
	return room
}

// mostToAsk is the bytes up to which a request to s is filled.
func (r *round) mostToAsk(s *supplier) int {
	if !r.savesSlowly() {
		return min(s.requestBytes(), r.roomAt(s))
	}
	return min(s.requestBytes(), r.window()/windowParts, r.roomAt(s))
}

// mostBlockBytes is the same for blocks. After its oldest request was withdrawn, a peer is asked for one, which must finish.
func (r *round) mostBlockBytes(s *supplier) int {
	if s.cutShort {
		return 0
	}
	return r.mostToAsk(s)
}

// fitsWindow reports that a request is small, and that the window has room for it.
func (r *round) fitsWindow(s *supplier, bytes int) bool {
	return bytes < minRequestBytes && bytes <= r.roomAt(s)
}

// admits reports that s may be asked for a block of a size. Outside a pause the window holds back no large block,
// and no peer that has nothing open or unsaved, so other peers cannot starve one by filling it.
func (r *round) admits(s *supplier, bytes int) bool {
	switch {
	case r.fitsWindow(s, bytes):
		return true
	case r.paused:
		return false
	case bytes >= minRequestBytes:
		return true
	}
	_, wait := r.chain.Unsaved()
	return len(s.requests) == 0 && !s.suppliedSince(r.now.Add(-wait))
}

// fillWindow asks for small blocks in a pause for a slow commit. The link would otherwise be idle until the disk is.
func (r *round) fillWindow() {
	if _, wait := r.chain.Unsaved(); wait < slowSave {
		return
	}
	// The window does not count the chunks of a snapshot.
	if _, state := r.chain.MissingState(); len(state) == 0 && r.nextIsSmall() {
		r.paused = true
		r.planPayloads()
	}
}

func (r *round) nextIsSmall() bool {
	for need := range r.chain.MissingPayloads() {
		return needBytes(need) < minRequestBytes
	}
	return false
}

// stillFits reports that r was admitted to a window that has not shrunk much since.
func (f *Fetcher) stillFits(r *request) bool {
	return r.window > 0 && float64(f.window()) >= heldPace*float64(r.window)
}
