package rpc_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/unixsock"
	"github.com/tessel-network/tessel/node"
)

func TestProfilesAreServedOnTheAdminSocketAlone(t *testing.T) {
	socket := filepath.Join(t.TempDir(), "admin.sock")
	r := start(t, func(c *node.Config) { c.AdminSocket = socket })
	admin := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return unixsock.Dial(ctx, socket)
	}}}
	const gzipMagic = "\x1f\x8b"
	for path, want := range map[string]string{"": "profile\n", "goroutine?debug=1": "goroutine profile", "heap": gzipMagic, "profile?seconds=1": gzipMagic, "nothing": "404"} {
		reply, err := admin.Get("http://node/debug/pprof/" + path)
		r.check(err)
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if !strings.HasPrefix(string(text), want) {
			t.Errorf("%q gave %.100q", path, text)
		}
	}
	if got := r.get("/debug/pprof/heap"); !strings.HasPrefix(got, "404") {
		t.Errorf("the public port gave %.100q", got)
	}
}
