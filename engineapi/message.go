package engineapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/tessel-network/tessel/api"
)

var (
	// Any web page may call the proxy, so it serves nothing that administers the client or uses a key in it.
	servedMethods  = regexp.MustCompile(`^(eth|net|web3)_`)
	signingMethods = regexp.MustCompile(`^eth_(sign|sendTransaction|resend)`)

	errClientDown = api.ErrNotLive.With("the execution client does not answer")
)

// message is one call, or a batch.
type message struct {
	calls []call
	batch bool
	err   error
}

type call struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id,omitempty"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params,omitempty"`
}

func parseMessage(text []byte) message {
	m := message{calls: make([]call, 1), batch: bytes.HasPrefix(bytes.TrimSpace(text), []byte("["))}
	var into any = &m.calls[0]
	if m.batch {
		into = &m.calls
	}
	err := json.Unmarshal(text, into)
	if _, broken := errors.AsType[*json.SyntaxError](err); broken {
		m.err = api.ErrParse
	} else if err != nil || len(m.calls) == 0 || len(m.calls) > maxBatchCalls {
		m.err = api.ErrInvalidRequest.With("expected a call, or a list of 1 to %d", maxBatchCalls)
	}
	return m
}

// encode writes what was parsed, and not what came, so that the client cannot read another method in it.
func (m message) encode() (text []byte) {
	if m.batch {
		text, _ = json.Marshal(m.calls) // what was decoded always encodes
	} else {
		text, _ = json.Marshal(m.calls[0])
	}
	return text
}

func (m message) isForClient() bool {
	for _, c := range m.calls {
		if !c.isServed() || c.Method == sendMethod || c.Method == sendAndWaitMethod {
			return false
		}
	}
	return m.err == nil
}

func (c call) isServed() bool {
	return servedMethods.MatchString(c.Method) && !signingMethods.MatchString(c.Method)
}

// replyWith answers each call, in order.
func (m message) replyWith(answer func(call) (any, error)) []byte {
	if m.err != nil {
		return replyTo(nil, nil, m.err)
	}
	var replies [][]byte
	for _, c := range m.calls {
		if result, err := answer(c); c.ID != nil {
			replies = append(replies, replyTo(c.ID, result, err))
		}
	}
	joined := bytes.Join(replies, []byte(","))
	if m.batch && len(replies) > 0 {
		return []byte("[" + string(joined) + "]")
	}
	return joined
}

func replyTo(id json.RawMessage, result any, err error) []byte {
	reply := map[string]any{"jsonrpc": "2.0", "id": id}
	if own, ok := errors.AsType[*api.Error](err); ok {
		reply["error"] = own
	} else if clients, ok := errors.AsType[rpc.Error](err); ok {
		reply["error"] = clients // which encodes as it came, with its data
	} else if err != nil {
		reply["error"] = errClientDown
	} else {
		reply["result"] = result
	}
	text, _ := json.Marshal(reply) // all of these encode
	return text
}
