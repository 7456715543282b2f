package engineapi

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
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

// relay has the client answer fewer than maxBatchCalls reads, while the node is asked whether it may.
//
// The batch begins with a poll of the witness, a filter that matches nothing. A filter does not outlive the client's process, and
// only the follower moves the client's head. So if that poll succeeds, the reads are answered by a client that has been checked.
func (p *Proxy) relay(ctx context.Context, batch ...call) (r *replies, _ error) {
	epoch := p.cfg.Epoch()
	confirm, err := p.cfg.Admit()
	if err == nil && slices.ContainsFunc(batch, call.usesFilter) { // whose changes a late refusal would lose
		err = confirm()
	}
	for tries := 0; err == nil && r == nil; tries++ {
		witness := p.witness.Load()
		if witness == nil {
			witness, err = p.newWitness(ctx)
		}
		if err == nil {
			r, err = p.post(ctx, append([]call{*witness}, epoch.unmarked(batch)...), new(json.RawMessage))
		}
		if refusal, ok := errors.AsType[*ethereumError](err); ok && refusal.Code != api.ErrInvalidRequest.Code { // which is for a batch that is too long
			if p.witness.CompareAndSwap(witness, nil); tries > 0 {
				return nil, errClientDown
			}
			err = nil
		}
	}
	if err == nil && (confirm() != nil || epoch.hasEnded()) {
		r.close()
		return nil, errCatchingUp
	}
	return r, err
}

// newWitness checks the client after it has made the filter, and so checks the process that has that.
func (p *Proxy) newWitness(ctx context.Context) (*call, error) {
	var id string
	r, err := p.post(ctx, []call{newCall(newFilterMethod, map[string]any{"address": common.Address{}})}, &id)
	if r.close(); err != nil {
		return nil, err
	} else if err := p.refusal(); err != nil {
		return nil, err
	}
	witness := newCall("eth_getFilterChanges", id)
	p.witness.Store(&witness)
	return &witness, nil
}

// post sends a batch, and reads its first reply.
func (p *Proxy) post(ctx context.Context, batch []call, first any) (*replies, error) {
	text, err := jsonv2.Marshal(batch, asGeth)
	if err != nil { // a call can be nested too deeply to go into a batch
		return nil, api.ErrParse
	}
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(slowAfter, func() {
		if p.refusal() != nil {
			cancel()
		}
	}).Stop()
	var response *http.Response
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, p.cfg.HTTP, bytes.NewReader(text))
	if err == nil {
		request.Header.Set("Content-Type", "application/json")
		response, err = p.http.Do(request)
	}
	if err != nil {
		cancel()
		return nil, errClientDown
	}
	r := &replies{readers.Get().(*bufio.Reader), response.Body, cancel}
	r.Reset(response.Body)
	switch response.StatusCode {
	case http.StatusOK:
		err = r.decodeNext(first)
	case http.StatusRequestEntityTooLarge:
		err = errTooLarge
	default:
		err = errClientDown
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r, err := p.relay(ctx, newCall(method, params...))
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
