package local

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
)

// bulletin is a list that one host adds to and the others read, over HTTP. It carries the one
// input of the chain that they cannot work out from the plan.
type bulletin[T any] struct {
	r      *run
	server http.Server

	mu    sync.Mutex
	items []T
	grown chan struct{} // closed and replaced when items grows
}

// open begins to answer the other hosts.
func (b *bulletin[T]) open(r *run) error {
	b.r, b.grown = r, make(chan struct{})
	if len(r.Hosts) < 2 {
		return nil
	}
	listener, err := net.Listen("tcp4", r.Hosts[r.Index].String())
	if err != nil {
		return err
	}
	b.server.Handler = b
	go b.server.Serve(listener)
	return nil
}

// from lists the items from an index on, and gives a channel that is closed once there are more.
func (b *bulletin[T]) from(first int) ([]T, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.items[min(first, len(b.items)):], b.grown
}

func (b *bulletin[T]) add(items ...T) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.items = append(b.items, items...)
	close(b.grown)
	b.grown = make(chan struct{})
}

// fetch reads another host's list from an index on.
func (b *bulletin[T]) fetch(ctx context.Context, host, first int) (items []T, err error) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/?from=%d", b.r.Hosts[host], first), nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	err = json.NewDecoder(response.Body).Decode(&items)
	return items, errors.Join(err, response.Body.Close())
}

// direct uses no proxy, whatever the environment names.
var direct = http.Client{Transport: new(http.Transport)}

// ServeHTTP waits until an item is known, and sends it with all later ones.
func (b *bulletin[T]) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	first, err := strconv.ParseUint(request.FormValue("from"), 10, 31)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	for {
		known, grown := b.from(int(first))
		if len(known) > 0 {
			_ = json.NewEncoder(w).Encode(known) // the other host asks again
			return
		}
		select {
		case <-grown:
		case <-request.Context().Done():
			return
		}
	}
}
