package rpc_test

import (
	"errors"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/node"
)

func TestANodeThatIsNotLiveServesItsBlocksButSendsABalancerElsewhere(t *testing.T) {
	r := start(t, func(c *node.Config) { c.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")} })
	expect := func(want int, client ...string) {
		for _, method := range []string{"getHeader", "getBlock", "getCertificate"} {
			request, err := http.NewRequest(http.MethodPost, r.node.RPCURL(), strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"tessel_`+method+`"}`))
			r.check(err)
			request.Header["X-Forwarded-For"] = client
			response, err := http.DefaultClient.Do(request)
			r.check(err)
			reply, err := io.ReadAll(response.Body)
			r.check(errors.Join(err, response.Body.Close()))
			if response.StatusCode != want || !strings.Contains(string(reply), `"result"`) {
				t.Errorf("%s for %v got %s, want %d and a result: %.80s", method, client, response.Status, want, reply)
			}
		}
	}
	expect(http.StatusOK)
	expect(http.StatusServiceUnavailable, "192.0.2.1")
	r.step(1)
	expect(http.StatusOK, "192.0.2.1")
}
