package peerset

import "time"

const (
	// A lull of lullTime follows each stormTime in which stormDials or more have failed, and none was quick.
	stormTime  = 40 * time.Second
	stormDials = 16
	lullTime   = 20 * time.Second
	// Each slow answer prolongs it to slowLullTime from then, up to maxLull in all.
	slowLullTime = time.Minute
	maxLull      = 5 * time.Minute
	// No handshake crosses a link of 48 kbit/s in quickDial.
	quickDial = time.Second
)

// lull has a node dial one address at a time, now and then, while its dials fail.
//
// On a very thin downlink the replies to many dials wait behind each other until all have timed out,
// and the node dials again. That looks just like a dead book, for which haste is the cure, so the node
// tries both in turn. One quick answer shows that the link is not to blame. Liars that answer
// slowly can prolong a lull only until another answers, and only up to maxLull.
type lull struct {
	since    time.Time // the first of the failures
	failures int
	beganAt  time.Time
	until    time.Time
}

func (l *lull) on(now time.Time) bool { return now.Before(l.until) }

func (l *lull) failed(now time.Time) {
	if l.on(now) {
		return
	}
	if l.failures == 0 || now.Sub(l.since) > 2*stormTime {
		l.since, l.failures = now, 0
	}
	l.failures++
	if l.failures >= stormDials && now.Sub(l.since) > stormTime {
		*l = lull{beganAt: now, until: now.Add(lullTime)}
	}
}

func (l *lull) answered(now time.Time, took time.Duration) {
	switch {
	case took < quickDial:
		*l = lull{}
	case l.on(now):
		l.until = l.beganAt.Add(min(now.Sub(l.beganAt)+slowLullTime, maxLull))
	}
}
