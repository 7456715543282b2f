// Package namedial connects to hosts by name without depending on a quick name server. A resolver asks its
// second server only after about 5 s, so a lookup within a dial's short timeout would fail for as long as the first is silent.
package namedial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// lookupTimeout lets a resolver get to the last of three servers.
	lookupTimeout = 15 * time.Second
	// patience is how long a dial waits for a lookup before it uses the last good one, and for an address before it tries the next too.
	patience = 250 * time.Millisecond
)

// Dialer looks a name up for each dial, in the background, and remembers the last good answer.
// It forgets no name, so it is for those of a program's settings. It is safe for concurrent use.
type Dialer struct {
	// Net dials each address.
	Net net.Dialer
	// Lookup is net.DefaultResolver.LookupHost if it is nil.
	Lookup func(ctx context.Context, host string) ([]string, error)

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	addresses []string      // of the last good lookup
	err       error         // of the last lookup
	underWay  chan struct{} // closed when the lookup ends; nil if there is none
}

// Prepare waits for a host's first lookup, unless that has ended. It comes before a dial that has little time.
func (d *Dialer) Prepare(ctx context.Context, host string) {
	if addresses, err := d.known(host); addresses == nil && err == nil {
		_, _ = d.resolve(ctx, host) // the dial will report a failure
	}
}

// DialContext is that of net.Dialer.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if d.Net.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Net.Timeout)
		defer cancel()
	}
	addresses, err := d.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.dialAny(ctx, network, addresses, port)
}

func (d *Dialer) resolve(ctx context.Context, host string) ([]string, error) {
	var enough <-chan time.Time
	if addresses, _ := d.known(host); addresses != nil {
		enough = time.After(patience)
	}
	select {
	case <-d.lookUp(host):
	case <-enough:
	case <-ctx.Done():
		return nil, fmt.Errorf("looking up %s: %w", host, ctx.Err())
	}
	return d.known(host)
}

// known gives an error only for a host that has never resolved.
func (d *Dialer) known(host string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[host]
	if n == nil {
		return nil, nil
	} else if n.addresses == nil {
		return nil, n.err
	}
	return n.addresses, nil
}

// lookUp begins a lookup unless one is under way, and returns a channel that is closed at its end.
func (d *Dialer) lookUp(host string) <-chan struct{} {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names == nil {
		d.names = map[string]*name{}
	}
	n := d.names[host]
	if n == nil {
		n = new(name)
		d.names[host] = n
	}
	if n.underWay == nil {
		n.underWay = make(chan struct{})
		go d.refresh(host, n)
	}
	return n.underWay
}

func (d *Dialer) refresh(host string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	lookup := d.Lookup
	if lookup == nil {
		lookup = net.DefaultResolver.LookupHost
	}
	addresses, err := lookup(ctx, host)
	d.mu.Lock()
	defer d.mu.Unlock()
	if n.err = err; err == nil {
		n.addresses = addresses
	}
	close(n.underWay)
	n.underWay = nil
}

// dialAny returns the first connection that is made, so that an address which is silent hides no other (RFC 8305).
func (d *Dialer) dialAny(ctx context.Context, network string, addresses []string, port string) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var failures []error
	for begun := 0; len(failures) < len(addresses); {
		if begun < len(addresses) {
			go func(address string) {
				conn, err := d.Net.DialContext(ctx, network, net.JoinHostPort(address, port))
				select {
				case results <- result{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}(addresses[begun])
			begun++
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			failures = append(failures, r.err)
		case <-time.After(patience):
		}
	}
	return nil, errors.Join(failures...)
}
