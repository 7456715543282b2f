package p2p

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

const (
	// quic-go keeps a received frame with a struct and a closure. One of
	// pooledFrameBytes or more also takes a whole packet's buffer.
	quicFrameOverheadBytes = 120
	pooledFrameBytes       = 128
	packetBufferBytes      = 1536
	// freeFramesPerPacket are those that any honest packet may have: an
	// acknowledgement, credit, and a little of each stream.
	freeFramesPerPacket = 6
	// reorderedPackets is far more than quic-go lets a packet be overtaken by
	// before it sends the data again.
	reorderedPackets = 64
	// closingPause slows a connection between the closing of its account and its own end.
	closingPause = time.Millisecond
)

// quicMeter keeps a QUIC connection's account. quic-go says nothing of the memory
// that it holds, but its qlog hook shows every frame.
type quicMeter struct {
	*unread
	// Only the connection's goroutine touches these. The second is of the bulk stream, and counts as answers.
	unacked, unackedAnswers unackedBytes
	bulk                    atomic.Pointer[qlog.StreamID] // nil until that stream is open
	// awaitingSince is the transportTime of the first packet that needs an acknowledgement
	// and was sent after the last one came, or zero.
	awaitingSince atomic.Int64
	paths         pathCount
}

// silence is for how long the peer has owed an acknowledgement.
func (m *quicMeter) silence() time.Duration {
	if since := m.awaitingSince.Load(); since != 0 {
		return transportTime() - time.Duration(since)
	}
	return 0
}

func needsAcknowledgement(frame qlog.Frame) bool {
	switch frame.Frame.(type) {
	case *qlog.StreamFrame, *qlog.PingFrame:
		return true
	}
	return false
}

func (m *quicMeter) AddProducer() qlogwriter.Recorder { return m }
func (m *quicMeter) SupportsSchemas(string) bool      { return true }

// Close is called when the connection has ended.
func (m *quicMeter) Close() error {
	m.account.close(errClosed)
	return nil
}

func (m *quicMeter) RecordEvent(event qlogwriter.Event) {
	switch e := event.(type) {
	case qlog.PacketReceived:
		if e.Header.PacketType == qlog.PacketType1RTT {
			m.received(e.Frames, e.Raw.Length)
		}
	case qlog.PacketSent:
		m.sent(e.Header.PacketNumber, e.Frames)
		m.paths.sent(e)
		if m.awaitingSince.Load() == 0 && slices.ContainsFunc(e.Frames, needsAcknowledgement) {
			m.awaitingSince.Store(int64(transportTime()))
		}
	}
}

// sendsAnswersIn must be called before anything is written to that stream.
func (m *quicMeter) sendsAnswersIn(id qlog.StreamID) { m.bulk.Store(&id) }

// sent charges for a packet. What it has of an answer has only moved from the stream's queue,
// so it stays within the share that the machine keeps to, and no peer is ended for it.
func (m *quicMeter) sent(number qlog.PacketNumber, frames []qlog.Frame) {
	bulk := m.bulk.Load()
	isBulk := func(id qlog.StreamID) bool { return bulk != nil && id == *bulk }
	others := m.unacked.sent(number, frames, func(id qlog.StreamID) bool { return !isBulk(id) })
	m.account.add(int64(others), int64(m.unackedAnswers.sent(number, frames, isBulk)))
}

func (m *quicMeter) received(frames []qlog.Frame, packetBytes int) {
	m.account.chargeFrames(len(frames) - freeFramesPerPacket - packetBytes/paidFrameBytes)
	for _, frame := range frames {
		switch f := frame.Frame.(type) {
		case *qlog.StreamFrame:
			cost := quicFrameOverheadBytes + int(f.Length)
			if f.Length >= pooledFrameBytes {
				cost = quicFrameOverheadBytes + packetBufferBytes
			}
			m.arrived(int64(f.StreamID), f.Offset, f.Length, cost)
		case *qlog.AckFrame:
			m.awaitingSince.Store(0)
			m.account.add(-int64(m.unacked.acknowledged(f)), -int64(m.unackedAnswers.acknowledged(f)))
		}
	}
	if m.account.ended.Err() != nil {
		time.Sleep(closingPause)
	}
}

// unackedBytes counts the stream data that quic-go keeps until it is acknowledged.
// A peer that downloads quickly and then acknowledges no more leaves 14 MB there.
type unackedBytes struct {
	bytes   int
	ends    map[qlog.StreamID]int64 // how far each stream has been sent
	packets []sentPacket            // that carried stream data, in order
}

type sentPacket struct {
	number qlog.PacketNumber
	bytes  int
}

// sent returns how many bytes of some streams the packet is the first to carry.
func (u *unackedBytes) sent(number qlog.PacketNumber, frames []qlog.Frame, counts func(qlog.StreamID) bool) (added int) {
	carried := 0
	for _, frame := range frames {
		f, ok := frame.Frame.(*qlog.StreamFrame)
		if !ok || !counts(f.StreamID) {
			continue
		}
		carried += int(f.Length)
		// Defence: sent data is charged until it is acknowledged.
		if end := f.Offset + f.Length; end > u.ends[f.StreamID] {
			added += int(end - u.ends[f.StreamID])
			u.ends[f.StreamID] = end
		}
	}
	if carried > 0 {
		u.packets = append(u.packets, sentPacket{number, carried})
	}
	u.bytes += added
	return added
}

// acknowledged returns how many bytes the peer has newly acknowledged.
func (u *unackedBytes) acknowledged(ack *qlog.AckFrame) (released int) {
	largest := ack.LargestAcked()
	covered := 0
	for covered < len(u.packets) && u.packets[covered].number <= largest {
		covered++
	}
	missing := slices.DeleteFunc(u.packets[:covered], func(p sentPacket) bool {
		if ack.AcksPacket(p.number) {
			released += p.bytes
			return true
		}
		return p.number+reorderedPackets < largest
	})
	u.packets = u.packets[covered-len(missing):]
	copy(u.packets, missing)
	// Data that was sent twice may be acknowledged twice.
	released = min(released, u.bytes)
	u.bytes -= released
	return released
}
