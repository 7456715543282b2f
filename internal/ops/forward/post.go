package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/util/namedial"
)

const (
	// maxReplyBytes is for the headers of a reply, and again for its body.
	maxReplyBytes = 16 << 10
	// lookupAndDialTimeout lets a resolver get past name servers that are silent.
	lookupAndDialTimeout = 30 * time.Second
	// idleTimeout is below that of common servers, so that we seldom write to a connection which is being closed.
	idleTimeout = 30 * time.Second
)

// CheckURL fails for what cannot be forwarded to. The error does not repeat the URL, which may hold a password.
func CheckURL(text string) error {
	if hostOf(text) == "" {
		return errors.New("it is not a URL such as https://sequencer.example.org or http://10.0.0.1:7345")
	}
	return nil
}

func hostOf(text string) string {
	u, err := url.Parse(text)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Hostname() == "" || strings.Contains(text, " ") {
		return ""
	}
	if _, err := strconv.ParseUint("0"+u.Port(), 10, 16); err != nil {
		return ""
	}
	return u.Host
}

// DialerWithin dials only addresses in some ranges, or any if there are none.
func DialerWithin(allow []netip.Prefix) *net.Dialer {
	// Control sees each address that a name resolves to, before any packet is sent there.
	return &net.Dialer{Timeout: lookupAndDialTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if len(allow) > 0 && !slices.ContainsFunc(allow, func(p netip.Prefix) bool { return p.Contains(to.Addr().Unmap()) }) {
			return errors.New("it is outside --allow-net")
		}
		return err
	}}
}

// ClientWithin is for single downloads. It dials as DialerWithin does, also after a redirect.
func ClientWithin(allow []netip.Prefix) *http.Client {
	return &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DialContext: DialerWithin(allow).DialContext, DisableKeepAlives: true}}
}

func newClient(dialer *namedial.Dialer) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext, TLSHandshakeTimeout: dialTimeout, MaxResponseHeaderBytes: maxReplyBytes,
			MaxConnsPerHost: maxUnderWay, MaxIdleConns: maxUnderWay, MaxIdleConnsPerHost: maxUnderWay, IdleConnTimeout: idleTimeout,
		},
	}
}

// failure is why a URL gave no verdict.
type failure struct {
	summary    string // for the caller
	cause      error  // for the operator; nil if nothing is wrong
	maybeTaken bool
	status     int // of the reply, if one came
}

func (f *failure) Error() string { return f.summary }

// probe returns a URL's HTTP status for a request that has no effect.
func (f *Forwarder) probe(ctx context.Context, to string) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodHead, to, nil) // CheckURL has parsed it
	response, err := f.http.Do(request)
	if err != nil {
		return 0, errors.Unwrap(err) // which leaves the URL out
	}
	return response.StatusCode, response.Body.Close()
}

func encodeCall(t api.Transaction) []byte {
	return fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"tessel_sendTransaction","params":{"transaction":"0x%x"}}`, []byte(t.Transaction))
}

// post returns a URL's verdict, or a *failure.
func (f *Forwarder) post(ctx context.Context, to string, call []byte) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	// net/http asks for a second connection only if it wrote nothing of a POST to the first.
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) { connected.Store(false) },
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, to, bytes.NewReader(call)) // CheckURL has parsed it
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(api.ForwardedHeader, "1")
	response, err := f.http.Do(request)
	if err != nil {
		err = errors.Unwrap(err) // which leaves the URL out
		if connected.Load() {
			return &failure{summary: "did not answer", cause: err, maybeTaken: true}
		}
		return &failure{summary: "cannot be reached", cause: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err != nil {
		return &failure{summary: "did not answer", cause: err, maybeTaken: true}
	}
	return verdictOf(response.StatusCode, body)
}
