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

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
)

const (
	// maxReplyBytes is for the headers of a reply, and again for its body.
	maxReplyBytes = 16 << 10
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
	return &net.Dialer{Timeout: dialTimeout, Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if len(allow) > 0 && !slices.ContainsFunc(allow, func(p netip.Prefix) bool { return p.Contains(to.Addr().Unmap()) }) {
			return errors.New("it is outside --allow-net")
		}
		return err
	}}
}

func newClient(allow []netip.Prefix) *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: DialerWithin(allow).DialContext, TLSHandshakeTimeout: dialTimeout, MaxResponseHeaderBytes: maxReplyBytes,
			MaxConnsPerHost: maxUnderWay, MaxIdleConns: maxUnderWay, MaxIdleConnsPerHost: maxUnderWay, IdleConnTimeout: idleTimeout,
		},
	}
}

// failure is why a URL gave no verdict.
type failure struct {
	summary    string // for the caller
	cause      error  // for the operator; nil if nothing is wrong
	maybeTaken bool
}

func (f *failure) Error() string { return f.summary }

// probe fails unless a URL gives some answer to a request that has no effect.
func (f *Forwarder) probe(ctx context.Context, to string) error {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodHead, to, nil) // CheckURL has parsed it
	response, err := f.http.Do(request)
	if err != nil {
		return errors.Unwrap(err) // which leaves the URL out
	}
	return response.Body.Close()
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

func verdictOf(status int, body []byte) error {
	var reply struct {
		Result jsontext.Value `json:"result"`
		Error  struct {
			Code    int    `json:"code"`
			Message string `json:"message"`
		} `json:"error"`
	}
	isJSON := json.Unmarshal(body, &reply) == nil
	switch {
	case isJSON && reply.Error.Code != 0:
		return refusalOf(&api.Error{Code: reply.Error.Code, Message: fmt.Sprintf("%.500s", reply.Error.Message)})
	case isJSON && status == http.StatusOK && reply.Result.Kind() == 'f':
		return api.ErrRejected
	case isJSON && status == http.StatusOK && len(reply.Result) > 0:
		return nil
	}
	// A proxy gives these before it passes a request on. It also gives 502 and 504 afterwards.
	turnedAway := status == http.StatusServiceUnavailable || (status >= http.StatusMultipleChoices && status < http.StatusInternalServerError)
	return &failure{summary: fmt.Sprintf("gave HTTP %d and no verdict", status), cause: fmt.Errorf("HTTP %d: %.200q", status, body), maybeTaken: !turnedAway}
}

// refusalOf keeps the sequencer's own words for a rejection, since wallets match them.
func refusalOf(e *api.Error) error {
	switch e.Code {
	case api.ErrNotLive.Code:
		return &failure{summary: "is not taking transactions"}
	case api.ErrNoMethod.Code, api.ErrInvalidRequest.Code, api.ErrParse.Code:
		return &failure{summary: "does not serve the method", cause: e}
	case api.ErrOutcomeUnknown.Code, api.ErrInternal.Code:
		return &failure{summary: "failed", cause: e, maybeTaken: true}
	case api.ErrLimit.Code:
		return e
	}
	return &api.Error{Code: api.ErrRejected.Code, Message: e.Message}
}
