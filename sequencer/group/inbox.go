package group

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// maxParcels may wait for the messages that name them. A member that catches up is sent as many as the log keeps.
const maxParcels = keptEntries

var errParcelLost = errors.New("too few of an entry's datagrams have come")

// inbox assembles the parcels that a leader's bursts bring.
type inbox struct {
	key      atomic.Pointer[inboxKey] // nil without a socket
	patience time.Duration            // for a parcel of which nothing more comes
	bursts   *bursts

	mu        sync.Mutex
	parcels   []*assembly   // oldest first
	completed chan struct{} // is closed when another is whole
}

// appendLast keeps only the last so many.
func appendLast[T any](kept int, list []T, last T) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-kept, 0)), last)
}

// receive returns once the member has stopped.
func (in *inbox) receive(ctx context.Context, socket io.Reader) {
	for buffer := make([]byte, maxDatagram); ctx.Err() == nil; {
		n, _ := socket.Read(buffer) // an error is a loss, or the socket's end
		in.open(buffer[:n])
	}
}

func (in *inbox) open(datagram []byte) {
	key := in.key.Load()
	a, ok := openDatagram(datagram, key.sealer)
	if !ok {
		return
	}
	if isNew := key.isNew(a.id); a.index != requestIndex {
		in.add(a, isNew)
	} else if isNew {
		in.bursts.takeRequest(a.piece)
	}
	if len(key.seen) == idsPerKey {
		in.key.Store(newInboxKey())
	}
}

func (in *inbox) add(a arrival, mayBegin bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	s := in.find(a.id[:])
	if s == nil && !mayBegin {
		return
	} else if s == nil {
		s = newAssembly(a)
		in.parcels = appendLast(maxParcels, in.parcels, s)
	}
	if s.add(a) {
		close(in.completed)
		in.completed = make(chan struct{})
	}
}

func (in *inbox) find(id []byte) *assembly {
	for _, s := range slices.Backward(in.parcels) {
		if bytes.Equal(s.id[:], id) {
			return s
		}
	}
	return nil
}

// restore puts back the entries that a message only names.
func (in *inbox) restore(m *raft.AppendEntriesRequest) (err error) {
	for _, entry := range m.Entries {
		if len(entry.Extensions) > 0 && err == nil {
			var id parcelID
			copy(id[:], entry.Extensions)
			entry.Data, err = in.take(string(m.ID), id)
			entry.Extensions = nil
		}
	}
	return err
}

// take waits for a member's parcel, and has it repaired. It gives up after so long with no progress.
func (in *inbox) take(from string, id parcelID) ([]byte, error) {
	askAt := time.Now().Add(reorderWindow) // if none of it comes
	for progress := time.Now(); time.Since(progress) < in.patience; {
		in.mu.Lock()
		s, completed := in.find(id[:]), in.completed
		if s != nil && s.isWhole() && s.bytes != nil {
			entry := s.bytes[:s.length]
			s.bytes = nil // the rest stays, to recognize late pieces
			in.mu.Unlock()
			return entry, nil
		}
		if s != nil && s.heardAt.After(progress) {
			progress = s.heardAt
		}
		in.mu.Unlock()
		if s == nil && time.Now().After(askAt) {
			askAt = time.Now().Add(in.bursts.requestRepair(from, id, new(big.Int)))
		}
		select {
		case <-completed:
		case <-time.After(reorderWindow):
			in.requestRepairs(from)
		}
	}
	return nil, errParcelLost
}

// requestRepairs includes the parcels behind the one that is awaited, or their round trips would add up.
func (in *inbox) requestRepairs(from string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, s := range in.parcels {
		if silence := time.Since(s.heardAt); !s.isWhole() && silence > reorderWindow && silence < repairTime && time.Now().After(s.askAt[from]) {
			s.askAt[from] = time.Now().Add(in.bursts.requestRepair(from, s.id, s.held()))
		}
	}
}
