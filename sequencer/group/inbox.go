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

// So many parcels, of so many bytes, may wait for the messages that name them. A member
// that catches up is sent as many entries as the log keeps, and a full block has about four parcels.
const maxParcels, maxParcelBytes = 4 * keptEntries, keptEntries * maxEntryBytes / 2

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
		in.keep(s)
	}
	if s.add(a) {
		close(in.completed)
		in.completed = make(chan struct{})
	}
}

// keep gives up the oldest parcels, if there is no room for a new one.
func (in *inbox) keep(s *assembly) {
	in.parcels = appendLast(maxParcels, in.parcels, s)
	held := 0
	for i, s := range slices.Backward(in.parcels) {
		if held += len(s.bytes); held > maxParcelBytes {
			in.parcels = slices.Delete(in.parcels, 0, i+1)
			return
		}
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

// restore puts back what a message only names. Any message has the parcels repaired that later ones will name.
func (in *inbox) restore(m *raft.AppendEntriesRequest) error {
	in.requestRepairs(string(m.ID))
	for _, entry := range m.Entries {
		var ids []parcelID
		for named := range slices.Chunk(entry.Extensions, len(parcelID{})) {
			var id parcelID
			copy(id[:], named)
			ids = append(ids, id)
		}
		if len(ids) == 0 {
			continue
		}
		parts, err := in.take(string(m.ID), ids...)
		if err != nil {
			return err
		} else if len(parts) > 1 || len(entry.Data) > 0 {
			parts[0] = slices.Concat(append([][]byte{entry.Data}, parts...)...)
		}
		entry.Data, entry.Extensions = parts[0], nil
	}
	return nil
}

// take waits for a member's parcels, and has them repaired. It gives up after so long with no progress.
func (in *inbox) take(from string, ids ...parcelID) ([][]byte, error) {
	parts := make([][]byte, len(ids))
	askAt := time.Now().Add(reorderWindow) // for those of which nothing comes
	for progress := time.Now(); time.Since(progress) < in.patience; {
		var absent []parcelID
		in.mu.Lock()
		for i, id := range ids {
			switch s := in.find(id[:]); {
			case parts[i] != nil:
			case s == nil:
				absent = append(absent, id)
			case s.isWhole() && s.bytes != nil:
				parts[i], s.bytes = s.bytes[:s.length], nil // the rest stays, to recognize late pieces
			case s.heardAt.After(progress):
				progress = s.heardAt
			}
		}
		completed := in.completed
		in.mu.Unlock()
		if !slices.ContainsFunc(parts, func(part []byte) bool { return part == nil }) {
			return parts, nil
		}
		if time.Now().After(askAt) {
			for _, id := range absent {
				askAt = time.Now().Add(in.bursts.requestRepair(from, id, new(big.Int)))
			}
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
