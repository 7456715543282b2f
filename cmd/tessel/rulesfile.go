package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/forward"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/redact"
	"github.com/tessel-network/tessel/node"
)

const (
	// maxRecordFileBytes holds the longest record, indented and in UTF-16.
	maxRecordFileBytes = 16 * chain.MaxRecordBytes
	recordTimeout      = 20 * time.Second
	// rulesInterval is how often a node reads --rules again. It matters only to one that has no honest peer.
	rulesInterval = time.Minute
)

// readRecord reads a rules record from a file or an HTTP URL. It checks no signature. If it is given ranges, it connects to no other address.
func readRecord(ctx context.Context, location string, within ...netip.Prefix) (*chain.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	name, open := location, func() (io.ReadCloser, error) { return os.Open(location) }
	if statefile.IsURL(location) {
		name, open = redact.URL(location), func() (io.ReadCloser, error) { return download(ctx, forward.ClientWithin(within), location) }
	}
	in, err := open()
	if err != nil {
		return nil, fmt.Errorf("reading the rules record %s: %w", name, err)
	}
	defer in.Close()
	data, err := io.ReadAll(io.LimitReader(in, int64(maxRecordFileBytes)+1))
	if len(data) > maxRecordFileBytes {
		err = errors.New("it is too large for a rules record")
	}
	var r *chain.Record
	if err == nil {
		r, err = chain.ParseRecord(data)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return r, nil
}

// download leaves the URL, which may hold a password, out of its errors.
func download(ctx context.Context, client *http.Client, location string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, location, nil)
	if err != nil {
		return nil, errors.New("it is not a valid URL")
	}
	response, err := client.Do(request)
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return nil, wrapped.Err
	}
	if response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("the server answers %s", response.Status), response.Body.Close())
	}
	return response.Body, nil
}

// under is a genesis under a record, which may be nil, unless it has a better one.
func under(g *chain.Genesis, r *chain.Record) (*chain.Genesis, error) {
	if r == nil {
		return g, nil
	}
	next, err := g.With(r)
	if errors.Is(err, chain.ErrOldRecord) {
		return g, nil
	}
	return next, err
}

// followRules gives a node each better record that appears at a location, until ctx ends.
func followRules(ctx context.Context, location string, within []netip.Prefix, n *node.Node, log *slog.Logger) {
	for ticks := time.Tick(rulesInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		r, err := readRecord(ctx, location, within...)
		if held, _ := n.Rules(ctx); err == nil && r.ID().Beats(held.ID()) {
			err = n.SubmitRules(ctx, r, true) // as from a peer
		}
		if err != nil && ctx.Err() == nil {
			log.Warn("--rules cannot be used, and will be read again", "err", err)
		}
	}
}
