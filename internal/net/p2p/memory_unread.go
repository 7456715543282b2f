package p2p

import "sync"

const (
	// streamRecordBytes is about what a record of a stream takes.
	streamRecordBytes = 256
	// The transports' tables of waiting frames never shrink, so a place that a small frame
	// has taken stays charged. Frames of fullFrameBytes or more are exempt: the windows bound
	// those, and a long download would come to look like an attack. So are two small frames
	// for each full one, since a sender often splits a frame that it retransmits.
	tablePlaceBytes = 100
	fullFrameBytes  = 1000
)

// unread charges an account for the frames that a transport has received and
// the node has not read. It is safe for concurrent use.
//
// It never counts too little. A frame is released only once it and all that
// arrived before it on its stream have been read, and what is left in a stream
// that was reset stays charged, as quic-go may keep it too.
type unread struct {
	account *account

	mu      sync.Mutex
	streams map[int64]*unreadStream
}

type unreadStream struct {
	read, received int64         // offsets
	frames         []unreadFrame // in order of arrival
	small          int           // how many of them are not full
	mostFull       int           // the most full frames that ever waited at once
	places         int           // places in the transport's table that stay charged
}

type unreadFrame struct {
	end   int64
	cost  int32
	small bool
}

func newUnread(a *account) *unread { return &unread{account: a, streams: map[int64]*unreadStream{}} }

// stream returns the record of a stream, and what making it has cost.
func (u *unread) stream(id int64) (s *unreadStream, cost int) {
	s = u.streams[id]
	if s != nil {
		return s, 0
	}
	s = new(unreadStream)
	u.streams[id] = s
	return s, streamRecordBytes
}

// inOrder is the offset of a frame that follows the last one of its stream.
const inOrder = -1

// arrived notes a frame, which the transport keeps at some cost.
func (u *unread) arrived(id, offset, length int64, cost int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s, added := u.stream(id)
	if offset == inOrder {
		offset = s.received
	}
	s.received = max(s.received, offset+length)
	if length > 0 && offset+length > s.read {
		added += s.push(unreadFrame{offset + length, int32(cost), length < fullFrameBytes})
	}
	u.account.charge(added)
}

// consumed notes that the node has read more of a stream.
func (u *unread) consumed(id int64, bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s, added := u.stream(id)
	s.read += int64(bytes)
	for len(s.frames) > 0 && s.frames[0].end <= s.read {
		added -= s.pop()
	}
	u.account.charge(added)
}

func (s *unreadStream) push(f unreadFrame) (cost int) {
	s.frames = append(s.frames, f)
	if f.small {
		s.small++
	}
	s.mostFull = max(s.mostFull, len(s.frames)-s.small)
	// Defence: tables that never shrink stay charged.
	if s.small > s.places+2*s.mostFull {
		s.places++
		return int(f.cost) + tablePlaceBytes
	}
	return int(f.cost)
}

func (s *unreadStream) pop() (released int) {
	f := s.frames[0]
	s.frames = s.frames[1:]
	if f.small {
		s.small--
	}
	return int(f.cost)
}
