package stage

import "github.com/tessel-network/tessel/chain"

// Listener hears what the stages do. Any field may be nil. Each is called on
// the policies' goroutine, may call the stages, and is never called from inside
// one of their methods.
type Listener struct {
	// Head is called once queries are answered at a new head.
	Head func(HeadChange)
	// Saved is called once the whole of a block is durable.
	Saved func(*chain.Header)
	// Certified is called once a higher certificate is durable.
	Certified func(*chain.Certificate)
	// Changed is called after anything else too: the status, what is missing,
	// what is held, or that there is room again.
	Changed func()
	// Fatal is called at most once, when the disk has failed. The stages then do
	// nothing more, and the node should stop.
	Fatal func(error)
}

// HeadChange is one move of the head. Its slices must not be changed.
type HeadChange struct {
	Head    *chain.Header
	Removed []*chain.Header // by a reorg, lowest first
	Added   []*chain.Header // lowest first, ending in Head; empty if the node only unwound
	// Unlisted says that a reorg has removed or added more blocks than memory holds, or that the
	// node has passed over blocks and cannot tell which of its own are still on the chain. None is in Removed.
	Unlisted bool
}

// Listen adds a listener.
func (l *Loop) Listen(to Listener) { l.listeners = append(l.listeners, to) }

// NotifyHead queues a call of Listener.Head.
func (l *Loop) NotifyHead(change HeadChange) { l.queue(func(to Listener) { call(to.Head, change) }) }

// NotifySaved queues a call of Listener.Saved.
func (l *Loop) NotifySaved(h *chain.Header) { l.queue(func(to Listener) { call(to.Saved, h) }) }

// NotifyCertified queues a call of Listener.Certified.
func (l *Loop) NotifyCertified(c *chain.Certificate) {
	l.queue(func(to Listener) { call(to.Certified, c) })
}

func (l *Loop) queue(event func(Listener)) { l.events = append(l.events, event) }

func (l *Loop) deliver() {
	events := l.events
	l.events = nil
	for _, event := range events {
		for _, to := range l.listeners {
			event(to)
		}
	}
	for _, to := range l.listeners {
		if to.Changed != nil {
			to.Changed()
		}
	}
}

func call[T any](f func(T), arg T) {
	if f != nil {
		f(arg)
	}
}
