package group

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// maxParcels may wait for the messages that name them.
const maxParcels = 16

var errParcelLost = errors.New("too few of an entry's datagrams have come")

// inbox assembles the parcels that a leader's bursts bring.
type inbox struct {
	key      [32]byte      // is drawn at each start and told only to members; zero without a socket
	patience time.Duration // for a parcel, whose name may have overtaken it

	mu        sync.Mutex
	parcels   []*assembly   // oldest first
	completed chan struct{} // is closed when another is whole
}

// appendBounded keeps the last maxParcels.
func appendBounded[T any](list []T, last T) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-maxParcels, 0)), last)
}

// receive returns once the socket is closed.
func (in *inbox) receive(socket net.Conn) {
	for sealer, buffer := newSealer(in.key), make([]byte, maxDatagram); ; {
		n, err := socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if a, ok := openDatagram(buffer[:n], sealer); ok {
			in.add(a)
		}
	}
}

func (in *inbox) add(a arrival) {
	in.mu.Lock()
	defer in.mu.Unlock()
	s := in.find(a.id[:])
	if s == nil {
		s = newAssembly(a)
		in.parcels = appendBounded(in.parcels, s)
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
			entry.Data, err = in.await(entry.Extensions)
			entry.Extensions = nil
		}
	}
	return err
}

func (in *inbox) await(id []byte) ([]byte, error) {
	for tooLate := time.After(in.patience); ; {
		in.mu.Lock()
		s, completed := in.find(id), in.completed
		whole := s != nil && s.isWhole()
		in.mu.Unlock()
		if whole {
			return s.bytes[:s.length], nil
		}
		select {
		case <-completed:
		case <-tooLate:
			return nil, errParcelLost
		}
	}
}
