package serve

// maxReading is how many answers are read at once: enough to keep a disk busy, in bounded memory.
const maxReading = 4

// class is what a request is about.
type class uint8

const (
	ofTip class = iota
	ofHistory
	ofState
	classes
)

// readers counts the answers that are being read. A read cannot be interrupted, so
// the tip comes first by always having room: one of the Env's readers, and the half
// of the cores that chunks of state may not use.
type readers [classes]int

func (r *readers) haveRoom(c class, cores int) bool {
	old := r[ofHistory] + r[ofState]
	switch {
	case r[ofTip]+old >= maxReading:
		return false
	case c == ofTip:
		return true
	// Defence: chunks of state get half of the cores.
	case c == ofState && cores > 0 && r[ofState] >= max(cores/2, 1):
		return false
	}
	// Defence: history leaves a reader for the tip.
	return old < maxReading-1
}
