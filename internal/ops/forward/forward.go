// Package forward passes callers' transactions to the sequencer's operators, over HTTP. It keeps none.
//
// A transaction is offered to one URL after another, and to each at most once. It goes to the
// next only if the last has certainly not taken it, so no call is ever accepted twice.
package forward

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/namedial"
)

const (
	// answerTimeout is for one URL's verdict, and dialTimeout for a connection to it or for a probe.
	answerTimeout = 5 * time.Second
	dialTimeout   = 2 * time.Second
	// Silence or a gateway error leaves a transaction's fate unknown. For cutOffPeriod after one, a URL gets no other while a probe
	// fails too. The period ends because a sound URL may fail every probe.
	cutOffPeriod = 30 * time.Second
	// redialPeriod is how often connections are made anew while no URL takes transactions.
	redialPeriod = time.Second
	// warningPeriod is the least time between two warnings about one URL.
	warningPeriod = time.Minute
)

// Config says where transactions go.
type Config struct {
	URLs []string
	// Rate is in transactions a second, or zero for DefaultRate.
	Rate int
	// Allow, unless empty, is the only addresses that are dialled.
	Allow []netip.Prefix
	Log   *slog.Logger
}

// Forwarder is safe for concurrent use.
type Forwarder struct {
	dialer namedial.Dialer
	http   *http.Client
	log    *slog.Logger
	quota  quota

	mu          sync.Mutex
	targets     []*target // the last to have given a verdict is first
	redialledAt time.Time
}

// target is one URL.
type target struct {
	url  string
	host string // all that is logged, since the rest may hold a secret
	// silentAt is that of the last timeout. The URL then gets no transaction until it has answered a probe, so that
	// a signer which hangs does not swallow those that arrive while its group elects another.
	silentAt atomic.Pointer[time.Time]
	// unansweredSince is when the first call began that its caller gave up, since the URL last answered.
	// So its silence is timed across callers that each wait for less than answerTimeout.
	unansweredSince atomic.Pointer[time.Time]
	// cutOffAt is when the URL's proxy last answered a transaction with a gateway error.
	cutOffAt atomic.Pointer[time.Time]
	warnedAt time.Time // guarded by the Forwarder's lock
}

// isRecent is false of nil.
func isRecent(at *time.Time) bool { return at != nil && time.Since(*at) < cutOffPeriod }

// abandon notes a call whose caller has gone, and returns since when the URL has given no answer.
func (t *target) abandon(began time.Time) (since time.Time) {
	t.unansweredSince.CompareAndSwap(nil, &began)
	return *cmp.Or(t.unansweredSince.Load(), &began)
}

// New takes URLs that have passed CheckURL. It connects when it is first used.
func New(cfg Config) *Forwarder {
	f := &Forwarder{dialer: namedial.Dialer{Net: *DialerWithin(cfg.Allow)}, log: cfg.Log, quota: quota{rate: cfg.Rate}}
	f.dialer.Net.Timeout = dialTimeout
	f.http = newClient(&f.dialer)
	for _, text := range cfg.URLs {
		if !slices.ContainsFunc(f.targets, func(t *target) bool { return t.url == text }) {
			f.targets = append(f.targets, &target{url: text, host: hostOf(text)})
		}
	}
	return f
}

// Close hangs up idle connections.
func (f *Forwarder) Close() { f.http.CloseIdleConnections() }

// Send returns nil once a URL has accepted a caller's transaction. Its errors are for the caller, and so name no URL.
func (f *Forwarder) Send(ctx context.Context, caller netip.Prefix, transaction api.Transaction) error {
	if err := transaction.Check(); err != nil {
		return err
	}
	done, err := f.quota.admit(time.Now(), caller, len(transaction.Transaction))
	if err != nil {
		return err
	}
	defer done()

	call := encodeCall(transaction)
	var reasons []string
	for _, t := range f.inOrder() {
		if ctx.Err() != nil {
			break
		}
		began := time.Now()
		err := f.offer(ctx, t, call)
		failed, ok := errors.AsType[*failure](err)
		if !ok {
			f.prefer(t)
			return err
		}
		if ctx.Err() == nil {
			f.note(t, failed)
		} else if since := t.abandon(began); time.Since(since) >= answerTimeout {
			f.note(t, &failure{cause: context.DeadlineExceeded})
		}
		if failed.maybeTaken {
			return api.ErrOutcomeUnknown.With("the transaction was sent on, and may have been accepted: the sequencer %s", failed.summary)
		}
		reasons = append(reasons, "one "+failed.summary)
	}
	f.redial()
	return &api.Error{Code: api.ErrNotLive.Code, Message: "no sequencer took the transaction, so it can be sent again: " + strings.Join(reasons, "; ")}
}

// redial has the next calls look their names up again. One may point at another machine by now,
// and refusals would keep the connection to the old one open for ever.
func (f *Forwarder) redial() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.redialledAt) >= redialPeriod {
		f.redialledAt = time.Now()
		f.Close()
	}
}

// offer returns a URL's verdict, or a *failure.
func (f *Forwarder) offer(ctx context.Context, t *target, call []byte) error {
	f.dialer.Prepare(ctx, (&url.URL{Host: t.host}).Hostname())
	if cutOff := isRecent(t.cutOffAt.Load()); cutOff || isRecent(t.silentAt.Load()) {
		status, err := f.probe(ctx, t.url)
		if err != nil || (cutOff && isGatewayError(status)) {
			return &failure{summary: "cannot be reached", cause: err}
		}
		t.silentAt.Store(nil)
		t.cutOffAt.Store(nil)
	}
	return f.post(ctx, t.url, call)
}

func (f *Forwarder) inOrder() []*target {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.targets)
}

func (f *Forwarder) prefer(t *target) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.targets = slices.Insert(f.without(t), 0, t)
	t.unansweredSince.Store(nil)
}

// note puts a URL that has failed last.
func (f *Forwarder) note(t *target, failed *failure) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.targets = append(f.without(t), t)
	t.unansweredSince.Store(nil)
	now := time.Now()
	if errors.Is(failed.cause, context.DeadlineExceeded) {
		t.silentAt.Store(&now)
	}
	if isGatewayError(failed.status) {
		t.cutOffAt.Store(&now)
	}
	if failed.cause != nil && now.Sub(t.warnedAt) >= warningPeriod {
		t.warnedAt = now
		f.log.Warn("cannot forward transactions to one of the URLs in --forward", "host", t.host, "error", failed.cause)
	}
}

func (f *Forwarder) without(t *target) []*target {
	return slices.DeleteFunc(f.targets, func(other *target) bool { return other == t })
}
