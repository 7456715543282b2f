package p2p

import (
	"net"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/net/datagram"
	"github.com/tessel-network/tessel/internal/net/udp"
	"github.com/tessel-network/tessel/internal/util/alarm"
	"github.com/tessel-network/tessel/internal/util/tokenbucket"
	"github.com/tessel-network/tessel/wire"
)

// This file drives package datagram. No goroutine stands between it and the machine:
// the socket's reader opens a batch of datagrams and takes the turn, and whoever has the turn
// seals and sends at its end. Only history is decoded on a goroutine of its own.

// transport is what the connections' datagrams share. It belongs to the turn.
type transport struct {
	*datagram.Node
	encoder  datagram.Encoder
	sealed   []byte
	alarm    machine.Timer
	crowding time.Duration // as the gate was last told. The policies ask for it at every tick.
}

func transportTime() time.Duration { return alarm.Now() }

func (n *Network) startTransport() {
	t := &n.transport
	t.Node = datagram.NewNode(transportTime(), n.rand, func(at time.Duration) {
		if t.alarm != nil {
			t.alarm.Stop()
		}
		t.alarm = n.After(at-transportTime(), func() {}) // every turn ends with a Flush
	})
	t.Cap(transportTime(), n.cfg.UploadBytesPerSecond, n.uploaded)
}

// carrier is a connection as its datagram.Link sees it.
type carrier struct {
	conn   *conn
	quic   *quic.Conn // nil if the link has only its tunnel
	source udp.Source // the address that the peer has dialled, if the socket has several
	// controlRate is the peer's own budget of control messages.
	controlRate *tokenbucket.Limiter
	historyRate *tokenbucket.Limiter

	opening sync.Mutex // anyone can send a packet with the id to either socket
	opener  *datagram.Opener
	replays datagram.ReplayFilter

	// The rest belongs to the turn.
	link           *datagram.Link
	sealer         *datagram.Sealer
	received, sent uint64              // at the IP layer
	charged        int                 // to the connection's account, for what has come
	chargedAnswers int                 // and for what is to leave
	arriving       *unfinished         // the answer in its link, which is charged apart
	deafUntil      time.Duration       // to control messages, as the peer has sent too many
	history        []datagram.Delivery // that waits for the decoder
	offered        bool                // our Upgrade has been sent
	upgraded       bool                // the peer's has come
	streamsHistory bool                // some has taken the bulk stream, so the rest must follow it
	decoding       bool
}

// newCarrier leaves a connection to its tunnel if its key's id is taken, which chance
// does to one in millions.
func newCarrier(c *conn) *carrier {
	n := c.network
	k := &carrier{
		conn:        c,
		controlRate: tokenbucket.NewLimiter(ownMessagesPerSecond, ownMessageBurst),
		historyRate: tokenbucket.NewLimiter(streamMessagesPerSecond, streamMessagesPerSecond/10),
	}
	k.arriving = c.account.newUnfinished(func() { n.Call(k.charge) })
	if c.quic != nil && !n.cfg.NoDatagrams {
		k.drawKeys()
		if n.self.At.Addr().IsUnspecified() {
			k.source = udp.SourceOf(addrPortOf(c.quic.LocalAddr()).Addr())
		}
	}
	k.link = n.transport.NewLink(transportTime(), k, c.peer, k.quic != nil)
	return k
}

func (k *carrier) drawKeys() {
	state := k.conn.quic.ConnectionState().TLS
	secrets, err := state.ExportKeyingMaterial(datagram.ExporterLabel, nil, 2*datagram.SecretBytes)
	if err != nil {
		return
	}
	in, out := [datagram.SecretBytes]byte(secrets), [datagram.SecretBytes]byte(secrets[datagram.SecretBytes:])
	if k.conn.peer.Outbound {
		in, out = out, in
	}
	k.opener, k.sealer = datagram.NewOpener(in), datagram.NewSealer(out)
	_, taken := k.conn.network.quic.carriers.LoadOrStore(k.opener.ID(), k)
	if !taken {
		k.quic = k.conn.quic
	}
}

func (k *carrier) close() {
	if k.quic != nil {
		k.conn.network.quic.carriers.Delete(k.opener.ID())
	}
	k.link.Close()
	k.history = nil
}

// offerUpgrade precedes the first message about blocks. Requests share its stream, so
// a peer knows of it before it has anything to answer.
func (k *carrier) offerUpgrade() {
	if !k.offered {
		k.offered = true
		k.Stream(&wire.Upgrade{Version: datagram.Version})
	}
}

// send reports whether the link has taken a message, which otherwise is for its stream.
func (k *carrier) send(m wire.Message, size int) bool {
	kind := m.Kind()
	if kind >= wire.KindAnnounce {
		k.offerUpgrade()
	}
	switch {
	case kind.Stream() == wire.Bulk:
		return k.sendHistory(m, size)
	case k.upgraded && datagram.IsControl(kind):
		k.link.SendControl(m, size)
		return true
	default:
		return false
	}
}

func (k *carrier) sendHistory(m wire.Message, size int) bool {
	k.streamsHistory = k.streamsHistory || !k.upgraded
	if k.streamsHistory {
		return false
	}
	if k.link.Queued(wire.Bulk)+size > maxQueuedBytes[wire.Bulk] {
		k.conn.cancel(errSlow)
		k.conn.abandon()
		return true
	}
	if e, ok := m.(excerpt); ok {
		k.link.SendExcerpt(transportTime(), e.Excerpt)
	} else {
		k.link.SendHistory(transportTime(), m, size)
	}
	k.charge()
	return true
}

// Push implements machine.Env.
func (n *Network) Push(p *machine.Peer, m wire.Message, priority uint64) {
	c := n.open(p)
	if c == nil {
		return
	}
	k := c.carrier
	k.offerUpgrade()
	if k.upgraded {
		k.link.Push(transportTime(), m, wire.Size(m), priority)
	} else {
		k.link.PushOnStream(transportTime(), m, wire.Size(m))
		c.streams[wire.Live].expireLater()
	}
}

// Allot implements machine.Env.
func (n *Network) Allot(p *machine.Peer, share float64) {
	if c := n.open(p); c != nil {
		c.carrier.link.Allot(share)
	}
}

// Link implements machine.Env.
func (n *Network) Link() machine.Link {
	now := transportTime()
	link := n.transport.Measured(now)
	if link.Crowding != n.transport.crowding {
		n.transport.crowding = link.Crowding
		n.gate.setRoom(n.transport.HandshakeLimit(now))
	}
	link.BulkHeld, link.BulkLimit = n.memory.answerBytes()
	return link
}

// Transmit implements datagram.Carrier.
func (k *carrier) Transmit(r *datagram.Run) bool {
	c, t := k.conn, &k.conn.network.transport
	if c.closing {
		return true
	}
	var first wire.Message // encoding history forgets it
	if r.Pieces&1 != 0 {
		first = r.Body.Message
	}
	if r.Tunnelled {
		k.Stream(t.encoder.Tunnel(r))
	} else {
		t.sealed = t.encoder.AppendSealed(t.sealed[:0], r, k.sealer)
		if !k.write(t.sealed, r.DatagramBytes()) {
			return false
		}
	}
	if first != nil {
		k.countSent(first, r)
	}
	return true
}

func (k *carrier) countSent(first wire.Message, r *datagram.Run) {
	sent := &k.conn.network.traffic.sent
	if r.Class != datagram.Control {
		sent[first.Kind()].add(r.Body.Size)
		return
	}
	sent[first.Kind()].add(wire.Size(first))
	for _, m := range r.Body.More {
		sent[m.Kind()].add(wire.Size(m))
	}
}

// write sends to the address that QUIC has validated, from the address and port that it uses.
func (k *carrier) write(datagrams []byte, each int) bool {
	c := k.conn
	if !c.port.send(k.source, datagrams, each, k.quic.RemoteAddr().(*net.UDPAddr)) {
		return false
	}
	k.sent += uint64(len(datagrams)) + uint64(len(datagrams)/each)*headerBytes(c.remote)
	return true
}

// Stream implements datagram.Carrier.
func (k *carrier) Stream(m wire.Message) {
	if !k.conn.closing {
		k.conn.stream(m, wire.Size(m))
	}
}

// TunnelBacklog implements datagram.Carrier.
func (k *carrier) TunnelBacklog() int { return k.conn.streams[wire.Live].watchQueued() }

// wireBytes is the session's and the datagrams' together. It belongs to the turn.
func (c *conn) wireBytes() (in, out uint64) {
	in, out = c.session.wireBytes()
	return in + c.carrier.received, out + c.carrier.sent
}

// opened is a datagram that has passed every check that needs no turn.
type opened struct {
	carrier *carrier
	run     datagram.Run
	content []byte
	bytes   int
}

// decoded is a delivery on its way to the machine.
type decoded struct {
	datagram.Delivery
	carrier  *carrier
	messages []wire.Message
	err      error
	pause    time.Duration // for which the peer's control messages must wait
}

// sorter returns what takes a port's packets, on one goroutine. QUIC's go to its inbox, and the datagrams share a turn.
func (q *quicPorts) sorter(port *udpPort) func([]ipv4.Message) {
	var datagrams []opened
	var whole []decoded
	return func(batch []ipv4.Message) {
		arrival := transportTime()
		for i := range batch {
			packet := batch[i].Buffers[0][:batch[i].N]
			if len(packet) == 0 || packet[0] != datagram.Mark {
				port.inbox.put(&batch[i])
			} else if d, ok := q.openDatagram(packet); ok {
				datagrams = append(datagrams, d)
			}
		}
		if len(datagrams) == 0 {
			return
		}
		n := datagrams[0].carrier.conn.network
		n.Call(func() {
			now := transportTime()
			for i := range datagrams {
				whole = datagrams[i].receive(now, arrival, whole)
			}
		})
		n.deliver(whole)
		clear(datagrams)
		clear(whole)
		datagrams, whole = datagrams[:0], whole[:0]
	}
}

func (q *quicPorts) openDatagram(packet []byte) (d opened, ok bool) {
	id, ok := datagram.KeyID(packet)
	if !ok {
		return d, false
	}
	found, ok := q.carriers.Load(id)
	if !ok {
		return d, false
	}
	k := found.(*carrier)
	k.opening.Lock()
	seq, plain, ok := k.opener.Open(packet)
	// Defence: a replayed datagram does not count against its first sender.
	ok = ok && k.replays.Admit(seq)
	k.opening.Unlock()
	if !ok {
		return d, false
	}
	// Defence: short datagrams count as tiny frames.
	if len(packet) < paidFrameBytes {
		k.conn.account.chargeFrames(1)
	}
	d.carrier, d.bytes = k, len(packet)
	d.run, d.content, ok = datagram.Parse(seq, plain)
	return d, ok
}

// receive appends the messages that the datagram completes.
func (d *opened) receive(now, arrival time.Duration, whole []decoded) []decoded {
	k := d.carrier
	k.received += uint64(d.bytes) + headerBytes(k.conn.remote)
	if !k.listening() || (d.run.Class == datagram.Control && arrival < k.deafUntil) {
		return whole
	}
	var few [1]datagram.Delivery
	return k.divideDeliveries(k.link.Receive(now, arrival, &d.run, d.content, few[:0]), whole)
}

// receiveTunnel returns how long the stream's reader must pause.
func (k *carrier) receiveTunnel(t *wire.Tunnel, frameBytes int) time.Duration {
	k.opening.Lock()
	if k.opener != nil {
		k.opener.Follow(t.Seq)
	}
	k.opening.Unlock()
	var whole []decoded
	k.conn.network.Call(func() {
		k.conn.streams[wire.Live].arrived.Add(-int64(frameBytes)) // the link counts it
		if k.listening() {
			whole = k.divideDeliveries(k.link.ReceiveTunnel(transportTime(), t, nil), nil)
		}
	})
	return k.conn.network.deliver(whole)
}

// Defence: a stranger's datagrams are not read.
func (k *carrier) listening() bool { return !k.conn.closing && !k.conn.peer.Stranger }

// divideDeliveries passes history to its decoder, and appends the rest.
func (k *carrier) divideDeliveries(deliveries []datagram.Delivery, rest []decoded) []decoded {
	defer k.charge()
	for _, d := range deliveries {
		if d.Lost != 0 {
			k.arriving.passedOver()
		}
		if d.Class == datagram.History {
			k.history = append(k.history, d)
		} else {
			rest = append(rest, decoded{Delivery: d, carrier: k})
		}
	}
	if len(k.history) > 0 && !k.decoding {
		k.decoding = true
		k.conn.network.routines.Go(k.decodeHistory)
	}
	return rest
}

// charge brings the connection's account up to date with what the link holds.
func (k *carrier) charge() {
	answers, unfinished := k.link.Answers(), k.link.Unfinished()
	held := k.link.Buffered() - answers - unfinished
	// What leaves one part of the account for the other must not be counted twice.
	if unfinished == 0 {
		k.arriving.resize(0)
	}
	k.conn.account.add(int64(held-k.charged), int64(answers-k.chargedAnswers))
	k.charged, k.chargedAnswers = held, answers
	if unfinished > 0 && !k.arriving.resize(unfinished) {
		k.link.GiveUp()
	}
}

// decodeHistory delivers history in order, until none is left. It takes one message
// at a time, so that none is decoded after the peer has been closed.
func (k *carrier) decodeHistory() {
	for k.historyRate.Wait(k.conn.ctx, 1) == nil {
		var next []decoded
		k.conn.network.Call(func() {
			k.decoding = len(k.history) > 0
			if k.decoding {
				next = append(next, decoded{Delivery: k.history[0], carrier: k})
				k.history[0], k.history = datagram.Delivery{}, k.history[1:]
			}
		})
		if next == nil {
			return
		}
		k.conn.network.deliver(next)
	}
}

// deliver decodes messages, which hashes them and so is not for a turn, and hands
// them to the machine. It returns the longest that a peer's control messages must wait.
func (n *Network) deliver(whole []decoded) (pause time.Duration) {
	if len(whole) == 0 {
		return 0
	}
	for i := range whole {
		whole[i].decode()
		pause = max(pause, whole[i].pause)
	}
	n.Call(func() {
		for i := range whole {
			whole[i].hand()
		}
	})
	return pause
}

func (d *decoded) decode() {
	n := d.carrier.conn.network
	if d.Lost != 0 {
		d.messages = append(d.messages, inPlaceOf(d.Lost))
	} else {
		d.err = d.Decode(func(m wire.Message, size int) {
			n.traffic.received[m.Kind()].add(size)
			d.messages = append(d.messages, m)
		})
	}
	if d.Class == datagram.Control && !d.carrier.controlRate.Allow(len(d.messages)) {
		d.pause = n.surplus.Reserve(len(d.messages))
	}
}

func (d *decoded) hand() {
	k := d.carrier
	c, n := k.conn, k.conn.network
	if c.closing {
		return
	}
	if d.Class == datagram.History {
		k.link.Handled(d.Delivery)
		k.charge()
	}
	if d.err != nil {
		n.machine.Garbled(c.peer, d.err)
		n.Close(c.peer)
		return
	}
	if d.pause > 0 {
		c.peer.Slowed = tooManyMessages
		k.deafUntil = transportTime() + d.pause
	}
	for _, m := range d.messages {
		if !c.closing {
			c.received(m)
		}
	}
}
