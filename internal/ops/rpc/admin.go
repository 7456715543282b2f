package rpc

import (
	"context"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/internal/net/p2p"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/wire"
)

// longestBan keeps a mistake from lasting for ever.
const longestBan = 365 * 24 * time.Hour

// Peers is what an operator can change: a *peerset.Set.
type Peers interface {
	Add(wire.Address) error
	Remove(wire.PeerID) bool
	Ban(wire.PeerID, time.Duration)
}

func (s *Server) adminMethods() jsonrpc.Methods {
	return jsonrpc.Methods{
		"tessel_report":    s.report(true),
		"admin_addPeer":    jsonrpc.Typed(s.addPeer),
		"admin_removePeer": jsonrpc.Typed(s.removePeer),
		"admin_banPeer":    jsonrpc.Typed(s.banPeer),
	}
}

type addParams struct {
	Address string `json:"address"`
}

func (s *Server) addPeer(ctx context.Context, p addParams) (bool, error) {
	address, err := p2p.ParseAddress(ctx, p.Address)
	if err != nil {
		return false, api.ErrInvalidParams.With("%v", err)
	}
	return true, rejection(s.cfg.WithPeers(func(peers Peers) error {
		err := peers.Add(address)
		if err == nil {
			s.cfg.Repinned(address.ID, p.Address)
		}
		return err
	}))
}

type removeParams struct {
	ID string `json:"id"`
}

func (s *Server) removePeer(_ context.Context, p removeParams) (found bool, err error) {
	id, err := p2p.ParseID(p.ID)
	if err != nil {
		return false, api.ErrInvalidParams.With("%v", err)
	}
	err = s.cfg.WithPeers(func(peers Peers) error {
		found = peers.Remove(id)
		s.cfg.Repinned(id, "")
		return nil
	})
	return found, err
}

type banParams struct {
	ID      string  `json:"id"`
	Seconds *uint64 `json:"seconds"`
}

func (s *Server) banPeer(_ context.Context, p banParams) (bool, error) {
	id, err := p2p.ParseID(p.ID)
	if err != nil {
		return false, api.ErrInvalidParams.With("%v", err)
	}
	if p.Seconds == nil || *p.Seconds > uint64(longestBan.Seconds()) {
		return false, api.ErrInvalidParams.With("a ban needs its seconds: at most a year's, or 0 to lift it")
	}
	return true, s.cfg.WithPeers(func(peers Peers) error {
		peers.Ban(id, time.Duration(*p.Seconds)*time.Second)
		return nil
	})
}
