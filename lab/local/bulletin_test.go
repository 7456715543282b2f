package local

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
)

func TestAFollowerOfABulletinGetsEachItemWithoutAskingAgain(t *testing.T) {
	list := &bulletin[int]{items: []int{0, 1}, grown: make(chan struct{})}
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		list.ServeHTTP(w, r)
	}))
	defer server.Close()
	list.r = &run{Options: Options{Hosts: []netip.AddrPort{netip.MustParseAddrPort(server.Listener.Addr().String())}}}

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var got []int
	_ = list.follow(ctx, 0, 1, func(items []int) {
		if got = append(got, items...); len(got) >= 4 {
			stop()
		} else {
			list.add(len(got) + 1)
		}
	})
	if !slices.Equal(got, []int{1, 2, 3, 4}) || requests.Load() != 1 {
		t.Fatalf("got %v in %d requests", got, requests.Load())
	}
	if items, err := list.fetch(t.Context(), 0, 3); err != nil || !slices.Equal(items, []int{3, 4}) {
		t.Fatalf("fetched %v: %v", items, err)
	}
}
