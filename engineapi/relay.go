package engineapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/tessel-network/tessel/api"
)

// slowAfter is how long the client may take over a read before it is asked whether it hangs.
const slowAfter = 500 * time.Millisecond

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 32<<10) }}

// replies are the client's to a batch. They are read as they come, since one can be of any size.
type replies struct {
	*bufio.Reader
	body   io.Closer
	cancel context.CancelFunc
}

// relay has the client answer fewer than maxBatchCalls reads, while the node is asked whether it may. The batch begins with a poll of the witness.
func (p *Proxy) relay(ctx context.Context, batch ...call) (r *replies, _ error) {
	epoch := p.cfg.Epoch()
	confirm, err := p.cfg.Admit()
	if err == nil && slices.ContainsFunc(batch, call.readsFilter) { // which a late refusal would end
		err = confirm()
	}
	if err == nil && slices.ContainsFunc(batch, p.filters.lack) { // the epoch has just ended
		err = errCatchingUp
	}
	for tries := 0; err == nil && r == nil; tries++ {
		var w *witness
		if w, err = p.currentWitness(ctx); err == nil && tries > 0 && w.hasFaultyIndex && slices.ContainsFunc(batch, call.searchesLogs) {
			return nil, errCatchingUp // the client has restarted with an index
		} else if err == nil {
			if r, err = p.post(ctx, append([]call{w.poll}, batch...), new(json.RawMessage)); err != nil {
				p.filters.end(batch...)
			}
		}
		if refusal, ok := errors.AsType[*ethereumError](err); ok && refusal.Code != api.ErrInvalidRequest.Code { // which is for a batch that is too long
			if p.witness.CompareAndSwap(w, nil); tries > 0 {
				return nil, p.complain(err)
			}
			err = nil
		}
	}
	if err == nil && (confirm() != nil || epoch.hasEnded()) {
		r.close()
		p.filters.end(batch...)
		return nil, errCatchingUp
	}
	return r, err
}

// post sends a batch, and reads its first reply.
func (p *Proxy) post(ctx context.Context, batch []call, first any) (*replies, error) {
	text, err := jsonv2.Marshal(batch, asGeth)
	if err != nil { // a call can be nested too deeply to go into a batch
		return nil, api.ErrParse
	}
	ctx, cancel := context.WithCancel(ctx)
	answered := make(chan struct{})
	defer close(answered)
	defer time.AfterFunc(slowAfter, func() {
		for p.refusal() == nil {
			select {
			case <-answered:
				return
			case <-time.After(readyFor):
			}
		}
		cancel()
	}).Stop()
	var response *http.Response
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.cfg.HTTP, bytes.NewReader(text))
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		response, err = p.http.Do(request)
	}
	if err != nil {
		defer cancel()
		if ctx.Err() != nil {
			return nil, errClientDown
		}
		return nil, p.complain(err)
	}
	r := &replies{readers.Get().(*bufio.Reader), response.Body, cancel}
	r.Reset(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		err = r.decodeNext(first)
	case http.StatusRequestEntityTooLarge:
		err = errTooLarge
	default:
		words, _ := r.Peek(200) // or as many as it has
		err = p.complain(fmt.Errorf("the execution client's JSON-RPC answers %s: %q; a name in its URL must be in geth's --http.vhosts", response.Status, bytes.TrimSpace(words)))
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

// checkClient fails if a read would be refused.
func (p *Proxy) checkClient(ctx context.Context) error {
	r, err := p.relay(ctx)
	r.close()
	return err
}

// call makes one read for the proxy itself.
func (p *Proxy) call(ctx context.Context, result any, method string, params ...any) error {
	return p.callAs(ctx, result, newCall(method, params...))
}

func (p *Proxy) callAs(ctx context.Context, result any, c call) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := p.relay(ctx, c)
	if err != nil {
		return err
	}
	defer r.close()
	return r.decodeNext(result)
}

func (r *replies) close() {
	if r != nil {
		_, _ = r.Discard(r.Size()) // a connection is used again only if its reply was read to the end
		r.body.Close()
		r.cancel()
		readers.Put(r.Reader)
	}
}

func (r *replies) decodeNext(result any) error {
	var text bytes.Buffer
	reply := clientsReply{Result: result}
	if _, err := r.copyNext(&text); err != nil || json.Unmarshal(text.Bytes(), &reply) != nil {
		return errClientDown
	} else if reply.Error != nil {
		return reply.Error
	}
	return nil
}

// copyNext copies the next object of the array, and returns its size.
// A JSON decoder would hold a whole string in memory, so this only counts the braces outside strings.
func (r *replies) copyNext(to io.Writer) (size int, err error) {
	if _, err = r.ReadSlice('{'); err == nil {
		err = r.UnreadByte()
	}
	for depth, quoted, i := 0, false, 0; err == nil && (size == 0 || depth > 0); {
		if _, err = r.Peek(1); err != nil {
			break
		}
		part, _ := r.Peek(r.Buffered())
		for ; i < len(part) && (depth > 0 || size+i == 0); i++ {
			switch b := part[i]; {
			case !structural[b]:
			case b == '"':
				quoted = !quoted
			case b == '\\':
				i++ // perhaps into the next part
			case quoted:
			case b == '{':
				depth++
			default:
				depth--
			}
		}
		n := min(i, len(part))
		_, err = to.Write(part[:n])
		_, _ = r.Discard(n) // it is in the buffer
		size, i = size+n, i-n
	}
	return size, err
}

var structural = [256]bool{'"': true, '\\': true, '{': true, '}': true}
