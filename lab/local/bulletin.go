package local

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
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
	err = b.read(ctx, host, fmt.Sprint("from=", first), func(some []T) { items = some })
	return items, err
}

// follow hands over that list as it grows, one flight after each item is added, until the connection fails.
func (b *bulletin[T]) follow(ctx context.Context, host, first int, take func([]T)) error {
	return b.read(ctx, host, fmt.Sprint("follow=1&from=", first), take)
}

func (b *bulletin[T]) read(ctx context.Context, host int, query string, take func([]T)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/?%s", b.r.Hosts[host], query), nil)
	if err != nil {
		return err
	}
	response, err := direct.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for batches := json.NewDecoder(response.Body); ; {
		var items []T
		if err := batches.Decode(&items); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		take(items)
	}
}

// direct uses no proxy, whatever the environment names.
var direct = http.Client{Transport: new(http.Transport)}

// ServeHTTP waits until an item is known, and sends it with all later ones. To a follower it goes on doing so.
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
			if request.FormValue("follow") == "" || http.NewResponseController(w).Flush() != nil {
				return
			}
			first += uint64(len(known))
		}
		select {
		case <-grown:
		case <-request.Context().Done():
			return
		}
	}
}
