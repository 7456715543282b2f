package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/sequencer/inbox"
	"github.com/tessel-network/tessel/sequencer/journal"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}

// nobody is a port that is never listened on.
const nobody = "http://127.0.0.1:0"

// signer is a member of a group, behind a real inbox.
type signer struct {
	url   string
	leads atomic.Bool
	calls atomic.Int32
	pause sync.RWMutex // is held while it hangs

	mu    sync.Mutex
	taken []string
}

func newSigner(t *testing.T, leads bool) *signer {
	s := new(signer)
	s.leads.Store(leads)
	s.url = serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			s.calls.Add(1)
		}
		s.pause.RLock()
		defer s.pause.RUnlock()
		inbox.Handler{Group: s, Accept: s.accept}.ServeHTTP(w, r)
	})
	return s
}

func (s *signer) Lead() (journal.Lead, <-chan struct{}) {
	return journal.Lead{Mine: s.leads.Load()}, nil
}

func (s *signer) accept(_ context.Context, transaction []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = append(s.taken, string(transaction))
	return nil
}

func (s *signer) expectTaken(t *testing.T, want ...string) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.taken, want) {
		t.Errorf("a signer has taken %.40q, want %.40q", s.taken, want)
	}
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

func forwarderTo(t *testing.T, urls ...string) *Forwarder {
	f := New(Config{URLs: urls, Allow: loopback, Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(f.Close)
	return f
}

func expect(t *testing.T, f *Forwarder, transaction string, want error) error {
	t.Helper()
	err := f.Send(t.Context(), netip.Prefix{}, api.Transaction{Transaction: []byte(transaction)})
	if !errors.Is(err, want) {
		t.Fatalf("sending %.40q: got %v, want %v", transaction, err, want)
	}
	return err
}

func TestTransactionsFollowTheLeadOfAGroup(t *testing.T) {
	a, b := newSigner(t, false), newSigner(t, true)
	f := forwarderTo(t, nobody, a.url, a.url, b.url)
	expect(t, f, "1", nil)
	expect(t, f, "2", nil)
	if calls := a.calls.Load(); calls != 1 {
		t.Errorf("the standby was called %d times, though the leader was known after the first", calls)
	}
	b.leads.Store(false)
	expect(t, f, "during the election", api.ErrNotLive)
	a.leads.Store(true)
	expect(t, f, "3", nil)
	a.expectTaken(t, "3")
	b.expectTaken(t, "1", "2")
}

func TestOnlyWhatWasCertainlyNotTakenGoesToTheNextURL(t *testing.T) {
	for name, c := range map[string]struct {
		status int // 0 hangs up
		body   string
		want   error
		goesOn bool
	}{
		"a hash":               {200, `{"result":"0x12"}`, nil, false},
		"null":                 {200, `{"result":null}`, api.ErrOutcomeUnknown, false},
		"some word":            {200, `{"result":"error"}`, api.ErrOutcomeUnknown, false},
		"false":                {200, `{"result":false}`, api.ErrRejected, false},
		"a rejection":          {200, `{"error":{"code":3,"message":"nonce too low","data":"0x"}}`, api.ErrRejected, false},
		"an error, no code":    {200, `{"result":null,"error":{"message":"full"}}`, api.ErrOutcomeUnknown, false},
		"an error with code 0": {200, `{"result":"","error":{"code":0,"message":"full"}}`, api.ErrOutcomeUnknown, false},
		"an error as a string": {200, `{"result":null,"error":"full"}`, api.ErrOutcomeUnknown, false},
		"false, with no code":  {200, `{"result":false,"error":{"message":"full"}}`, api.ErrRejected, false},
		"a null error":         {200, `{"result":true,"error":null}`, nil, false},
		"a full pool":          {429, `{"error":{"code":-32005,"message":"full"}}`, api.ErrLimit, false},
		"geth's timeout":       {200, `{"error":{"code":-32002,"message":"request timed out"}}`, api.ErrOutcomeUnknown, false},
		"an internal error":    {200, `{"error":{"code":-32603,"message":"oops"}}`, api.ErrOutcomeUnknown, false},
		"a hang-up":            {0, ``, api.ErrOutcomeUnknown, false},
		"a proxy's timeout":    {504, `<html>`, api.ErrOutcomeUnknown, false},
		"other JSON":           {200, `{"ok":true}`, api.ErrOutcomeUnknown, false},
		"an endless reply":     {200, `{"result":"` + strings.Repeat("a", 1<<20) + `"}`, api.ErrOutcomeUnknown, false},
		"no such method":       {200, `{"error":{"code":-32601,"message":"no"}}`, nil, true},
		"a proxy with no host": {503, `{"jsonrpc":"2.0","id":null,"error":{"code":-32001,"message":"no host"}}`, nil, true},
		"a bare 503":           {503, `<html>`, api.ErrOutcomeUnknown, false},
		"a timeout in JSON":    {504, `{"error":{"code":504,"message":"Gateway Timeout"}}`, api.ErrOutcomeUnknown, false},
		"the same with 200":    {200, `{"error":{"code":504,"message":"Gateway Timeout"}}`, api.ErrOutcomeUnknown, false},
		"a gateway's JSON-RPC": {502, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"EOF"}}`, api.ErrOutcomeUnknown, false},
		"a failure in JSON":    {500, `{"error":{"code":13,"message":"internal"}}`, api.ErrOutcomeUnknown, false},
		"a rejection with 500": {500, `{"jsonrpc":"2.0","id":1,"error":{"code":-32000,"message":"no"}}`, api.ErrRejected, false},
		"a missing error page": {404, `<html>`, api.ErrOutcomeUnknown, false},
		"a remote error page":  {302, ``, api.ErrOutcomeUnknown, false},
		"a wrong key in JSON":  {403, `{"error":{"code":403,"message":"Forbidden"}}`, nil, true},
		"a wrong password":     {401, `<html>`, nil, true},
		"a redirect":           {307, ``, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			next, elsewhere := newSigner(t, true), newSigner(t, true)
			first := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				if c.status == 0 {
					panic(http.ErrAbortHandler)
				}
				w.Header().Set("Location", elsewhere.url)
				w.WriteHeader(c.status)
				io.WriteString(w, c.body)
			})
			err := expect(t, forwarderTo(t, first, next.url), "tx", c.want)
			if wentOn := next.calls.Load() > 0; wentOn != c.goesOn {
				t.Errorf("it went to the next URL: %t", wentOn)
			}
			if name == "a rejection" && err.Error() != "nonce too low" {
				t.Errorf("the sequencer's reason became %q", err)
			}
			elsewhere.expectTaken(t)
		})
	}
}

func TestASignerThatIsDownBehindItsProxyCostsOneTransactionAndIsUsedAgainWhenItIsBack(t *testing.T) {
	a, b := newSigner(t, true), newSigner(t, false)
	var back atomic.Bool
	f := forwarderTo(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if !back.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		inbox.Handler{Accept: a.accept}.ServeHTTP(w, r)
	}), b.url)
	expect(t, f, "first", api.ErrOutcomeUnknown)
	expect(t, f, "during the election", api.ErrNotLive)
	back.Store(true)
	expect(t, f, "after it", nil)
	a.expectTaken(t, "after it")
}

func TestAPoolThatDoesNotAnswerItsInboxHasNotRejected(t *testing.T) {
	for _, lost := range []error{&url.Error{Op: "Post", Err: io.EOF}, syscall.ECONNRESET, os.ErrDeadlineExceeded, context.Canceled, io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe} {
		url := serve(t, inbox.Handler{Accept: func(context.Context, []byte) error { return fmt.Errorf("calling the pool: %w", lost) }}.ServeHTTP)
		expect(t, forwarderTo(t, url), lost.Error(), api.ErrOutcomeUnknown)
	}
}

func TestALeaderThatHangsCostsOneTransactionAndIsUsedAgainWhenItWakes(t *testing.T) {
	testmark.Slow(t)
	a, b := newSigner(t, true), newSigner(t, false)
	f := forwarderTo(t, a.url, b.url)
	a.pause.Lock()
	wake := sync.OnceFunc(a.pause.Unlock)
	defer wake()
	expect(t, f, "swallowed", api.ErrOutcomeUnknown)
	expect(t, f, "during the election", api.ErrNotLive)
	b.leads.Store(true)
	expect(t, f, "after it", nil)
	b.expectTaken(t, "after it")
	if calls := a.calls.Load(); calls != 1 {
		t.Errorf("the signer that hangs was sent %d transactions", calls)
	}
	wake()
	b.leads.Store(false)
	expect(t, f, "after a handover", nil)
}

func TestALeaderThatHangsIsPassedOverThoughNoCallerWaitsForLong(t *testing.T) {
	testmark.Slow(t)
	a, b := newSigner(t, true), newSigner(t, true)
	f := forwarderTo(t, a.url, b.url)
	a.pause.Lock()
	defer a.pause.Unlock()
	const patience = answerTimeout / 5
	for range 60 {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		err := f.Send(ctx, netip.Prefix{}, api.Transaction{Transaction: []byte("tx")})
		if cancel(); err == nil {
			return
		}
	}
	t.Errorf("the signer that hangs was sent %d transactions, and the other %d", a.calls.Load(), b.calls.Load())
}

func TestAURLThatHangsUpOnProbesIsUsedAgainSomeTimeAfterItsSilence(t *testing.T) {
	s := newSigner(t, true)
	f := forwarderTo(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		inbox.Handler{Accept: s.accept}.ServeHTTP(w, r)
	}))
	url := f.targets[0]
	f.note(url, &failure{cause: context.DeadlineExceeded})
	expect(t, f, "too soon", api.ErrNotLive)
	url.silentAt.Store(new(url.silentAt.Load().Add(-cutOffPeriod)))
	expect(t, f, "later", nil)
	s.expectTaken(t, "later")
}

func TestTransactionsAreForwardedThoughEachLookupTakesLongerThanACallMay(t *testing.T) {
	testmark.Slow(t)
	s := newSigner(t, true)
	f := forwarderTo(t, strings.Replace(s.url, "127.0.0.1", "sequencer.test", 1))
	f.dialer.Lookup = func(ctx context.Context, _ string) ([]string, error) {
		time.Sleep(answerTimeout)
		return []string{"127.0.0.1"}, ctx.Err()
	}
	expect(t, f, "first", nil)
	f.Close()
	expect(t, f, "on a new connection", nil)
}

func TestANameThatIsPointedAtAnotherMachineIsFollowedThoughTheOldOneStillAnswers(t *testing.T) {
	port := strconv.Itoa(int(testport.Reserve(t)))
	old, heir := newSigner(t, true), newSigner(t, true)
	for host, s := range map[string]*signer{"127.0.0.2": old, "127.0.0.3": heir} {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: inbox.Handler{Group: s, Accept: s.accept}}
		defer server.Close()
		go server.Serve(listener)
	}
	f := forwarderTo(t, "http://sequencer.test:"+port)
	f.dialer.Lookup = func(context.Context, string) ([]string, error) {
		return []string{map[bool]string{true: "127.0.0.2", false: "127.0.0.3"}[old.leads.Load()]}, nil
	}
	expect(t, f, "before", nil)
	old.leads.Store(false)
	for try := 0; try < 200 && f.Send(t.Context(), netip.Prefix{}, api.Transaction{Transaction: []byte("after")}) != nil; try++ {
		time.Sleep(50 * time.Millisecond)
	}
	heir.expectTaken(t, "after")
}

func TestNothingIsDialledOutsideTheAllowedRanges(t *testing.T) {
	s := newSigner(t, true)
	var log bytes.Buffer
	f := New(Config{
		URLs:  []string{s.url, strings.Replace(s.url, "127.0.0.1", "localhost", 1)},
		Allow: []netip.Prefix{netip.MustParsePrefix("127.9.0.0/16")}, Log: slog.New(slog.NewTextHandler(&log, nil)),
	})
	expect(t, f, "tx", api.ErrNotLive)
	s.expectTaken(t)
	if !strings.Contains(log.String(), "outside --allow-net") {
		t.Errorf("the operator is not told why: %s", &log)
	}
}

func TestASecretInAURLIsSentAndNeverShown(t *testing.T) {
	var password atomic.Value
	url := serve(t, func(_ http.ResponseWriter, r *http.Request) {
		_, given, _ := r.BasicAuth()
		password.Store(given)
		panic(http.ErrAbortHandler)
	})
	withSecrets := func(url string) string { return strings.Replace(url, "//", "//me:secret@", 1) + "/secret" }
	var log bytes.Buffer
	f := New(Config{URLs: []string{withSecrets(nobody), withSecrets(url)}, Allow: loopback, Log: slog.New(slog.NewTextHandler(&log, nil))})
	told := expect(t, f, "tx", api.ErrOutcomeUnknown).Error()
	if password.Load() != "secret" || strings.Contains(told+log.String(), "secret") || strings.Contains(told, "127.0.0.1") {
		t.Errorf("the URL got the password %q, the caller was told %q, and the log has %s", password.Load(), told, &log)
	}
}

func TestTheLargestTransactionArrivesAndALargerOneIsNotSent(t *testing.T) {
	s, largest := newSigner(t, true), strings.Repeat("x", api.MaxTransactionBytes)
	f := forwarderTo(t, s.url)
	expect(t, f, "", api.ErrInvalidParams)
	expect(t, f, largest+"x", api.ErrLimit)
	expect(t, f, largest, nil)
	s.expectTaken(t, largest)
	if calls := s.calls.Load(); calls != 1 {
		t.Errorf("%d were sent", calls)
	}
}

func TestOnlyOneWholeHTTPURLIsTaken(t *testing.T) {
	for text, valid := range map[string]bool{"https://a/b": true, "http://[::1]:80": true, "a:80": false, "ws://a": false, "http://a:99999": false, "http://a/x http://b": false} {
		if err := CheckURL(text); (err == nil) != valid {
			t.Errorf("%q: %v", text, err)
		}
	}
}
