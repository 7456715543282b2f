package engineapi

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/coder/websocket"
	"github.com/ethereum/go-ethereum/common"

	"github.com/tessel-network/tessel/api"
)

// witness is a filter that matches nothing. It does not outlive the client's process, and only the follower moves
// the client's head. So reads that follow a good poll of it are answered by a client that has been checked.
type witness struct {
	poll           call
	hasFaultyIndex bool
}

// currentWitness checks the client after it has made the filter, and so checks the process that has that.
func (p *Proxy) currentWitness(ctx context.Context) (*witness, error) {
	if w := p.witness.Load(); w != nil {
		return w, nil
	}
	var id string
	if err := p.ask(ctx, &id, newFilterMethod, map[string]any{"address": common.Address{}}); err != nil {
		return nil, err
	} else if err := p.refusal(); err != nil {
		return nil, err
	} else if err := p.checkChain("JSON-RPC", func(c call, result any) error { return p.askAs(ctx, result, c) }); err != nil {
		return nil, err
	}
	faulty, err := p.hasFaultyIndex(ctx)
	if err != nil {
		return nil, err
	} else if faulty {
		p.cfg.Log.Warn("searching logs block by block, which is slow and refuses long ranges; " + indexAdvice)
	}
	w := &witness{newCall(pollMethod, id), faulty}
	p.witness.Store(w)
	return w, nil
}

// ask makes one call with no witness.
func (p *Proxy) ask(ctx context.Context, result any, method string, params ...any) error {
	return p.askAs(ctx, result, newCall(method, params...))
}

func (p *Proxy) askAs(ctx context.Context, result any, c call) error {
	r, err := p.post(ctx, []call{c}, result)
	r.close()
	return err
}

// checkChain fails unless a port has the block that the follower has chosen, since it may be another chain's.
func (p *Proxy) checkChain(port string, ask func(c call, result any) error) error {
	if p.cfg.Head == nil {
		return nil
	}
	var found *struct{}
	if head := p.cfg.Head(); head == (common.Hash{}) {
		return errCatchingUp
	} else if err := ask(newCall("eth_getBlockByHash", head, false), &found); err != nil {
		return err
	} else if found == nil {
		return p.complain(fmt.Errorf("the execution client's %s lacks block %s, which its Engine API was given; check that both are one client's", port, head))
	}
	return nil
}

// complain logs why a port of the client cannot be used, now and then. Wallets are told no more than that.
func (p *Proxy) complain(why error) error {
	if at := p.complainedAt.Load(); (at == nil || time.Since(*at) >= logPeriod) && p.complainedAt.CompareAndSwap(at, new(time.Now())) {
		p.cfg.Log.Warn("refusing wallets' reads", "error", why)
	}
	return errClientDown
}

// dial opens a WebSocket to the client. If it is told to, it checks its chain.
func (p *Proxy) dial(ctx context.Context, checks bool) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, readyFor)
	defer cancel()
	upstream, _, err := websocket.Dial(ctx, p.cfg.WebSocket, &websocket.DialOptions{HTTPClient: p.http})
	if err != nil {
		return nil, err
	}
	if upstream.SetReadLimit(-1); !checks {
		return upstream, nil
	}
	err = p.checkChain("WebSocket", func(c call, result any) error {
		if err := upstream.Write(ctx, websocket.MessageText, encode(c)); err != nil {
			return err
		}
		_, reply, err := upstream.Read(ctx)
		if err != nil {
			return err
		}
		return json.Unmarshal(reply, &clientsReply{Result: result})
	})
	if err != nil {
		upstream.CloseNow()
		return nil, err
	}
	return upstream, nil
}

// Ready fails unless the follower is ready, and the ports that wallets are served from answer for its chain.
func (p *Proxy) Ready(ctx context.Context) error {
	if err := p.cfg.Ready(); err != nil {
		return err
	} else if err := p.checkClient(ctx); err != nil {
		return fmt.Errorf("reads fail, and the log says why: %w", err)
	} else if !p.cfg.NeedsWebSocket {
		return nil
	}
	return p.checkWebSocket(ctx)
}

func (p *Proxy) checkWebSocket(ctx context.Context) error {
	upstream, err := p.dial(ctx, true)
	if err != nil {
		_ = p.complain(err)
		return api.ErrNotLive.With("the execution client's WebSocket cannot be used")
	}
	_ = upstream.CloseNow() // nothing is left to be read
	return nil
}
