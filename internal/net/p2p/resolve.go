package p2p

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	ma "github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/tessel-network/tessel/wire"
)

const (
	resolveTimeout = 10 * time.Second
	// MaxLookups bounds those of Resolve. A /dnsaddr record may name further names, and even itself.
	MaxLookups  = 32
	maxResolved = 64
)

// Resolve lists the nodes behind a multiaddr, which may have a name, sorted. It fails only if it finds none.
func Resolve(ctx context.Context, resolver madns.BasicResolver, name ma.Multiaddr) (addresses []wire.Address, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	dns, err := madns.NewResolver(madns.WithDefaultResolver(resolver))
	if err != nil {
		return nil, err
	}
	failure := errors.New("it lists no address of a node")
	lookups := 0
	for queue := []ma.Multiaddr{name}; len(queue) > 0 && len(addresses) < maxResolved; queue = queue[1:] {
		next := queue[0]
		if !madns.Matches(next) {
			if a, err := ParseAddress(ctx, next.String()); err == nil {
				addresses = append(addresses, a)
			}
		} else if lookups < MaxLookups {
			lookups++
			answers, err := dns.Resolve(ctx, next)
			if err != nil {
				failure = err
			}
			queue = append(queue, answers...)
		}
	}
	if len(addresses) == 0 {
		return nil, failure
	}
	slices.SortFunc(addresses, func(a, b wire.Address) int {
		return cmp.Or(a.At.Compare(b.At), bytes.Compare(a.ID[:], b.ID[:]))
	})
	return slices.Compact(addresses), nil
}
