package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"strconv"
	"time"

	"github.com/tessel-network/tessel/chain"
)

type pairs map[string]string

// version is the engine's state after a block. It is zero for block 0.
type version struct {
	Header chain.Bytes
	Pairs  pairs
}

func (v version) header() *chain.Header {
	if len(v.Header) == 0 {
		return nil
	}
	return must(chain.DecodeHeader(v.Header))
}

// engine counts blocks. It believes all that it is told, so a wrong call shows in its state.
// It keeps its versions in a file that it never syncs.
type engine struct {
	file        *os.File
	versions    map[chain.Ref]version
	head        version
	provisional []pairs
	failsUntil  time.Time
}

func openEngine(path string) *engine {
	e := &engine{file: must(os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)), versions: map[chain.Ref]version{}}
	for line := range bytes.Lines(must(os.ReadFile(path))) {
		if v := (version{}); json.Unmarshal(line, &v) == nil {
			e.hold(v)
		}
	}
	e.moveTo("open", e.head)
	return e
}

func (e *engine) hold(v version) {
	if e.head = v; v.header() != nil {
		e.versions[v.header().Ref()] = v
	}
}

func (e *engine) moveTo(call string, v version) {
	e.hold(v)
	fmt.Fprintf(e.file, "\n%s", must(json.Marshal(v)))
	note("engine", event{"call": call, "header": v.Header, "pairs": v.Pairs})
}

func (e *engine) below(depth int) version {
	v := e.head
	for ; depth > 0 && v.header() != nil; depth-- {
		v = e.versions[v.header().ParentRef()]
	}
	return v
}

func (e *engine) ancestor(depth int) *chain.Header { return e.below(depth).header() }

// forget loses the last blocks, and all that is provisional.
func (e *engine) forget(depth int) {
	e.provisional = nil
	e.moveTo("forget", e.below(depth))
}

func (e *engine) execute(id string, extra pairs) pairs {
	last := e.head.Pairs
	if n := len(e.provisional); n > 0 {
		last = e.provisional[n-1]
	}
	count, _ := strconv.Atoi(last["count"])
	writes := pairs{"count": strconv.Itoa(count + 1), "id": id, fmt.Sprint("k", rand.N(8)): id[:4]}
	maps.Copy(writes, extra)
	e.provisional = append(e.provisional, writes)
	return writes
}

func (e *engine) Head(context.Context) (chain.Ref, error) {
	if time.Now().Before(e.failsUntil) {
		return chain.Ref{}, errors.New("the engine is down")
	}
	if h := e.head.header(); h != nil {
		return h.Ref(), nil
	}
	return chain.Ref{}, nil
}

func (e *engine) Provisional(ctx context.Context) (chain.Ref, int, error) {
	head, err := e.Head(ctx)
	return head, len(e.provisional), err
}

// Apply hangs for as long as a file named frozen is in the member's directory.
func (e *engine) Apply(ctx context.Context, block *chain.Block, executed bool) error {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if _, err := os.Stat(own.Dir + "/frozen"); err != nil {
			break
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	next := pairs{}
	maps.Copy(next, e.head.Pairs)
	if !executed {
		for w := range block.Diff.Writes() {
			next[string(w.Key)] = string(w.Value)
		}
	} else if len(e.provisional) > 0 {
		maps.Copy(next, e.provisional[0])
		e.provisional = e.provisional[1:]
	}
	e.moveTo("apply", version{block.Header.Encode(), next})
	return nil
}

func (e *engine) Rewind(_ context.Context, to chain.Ref) error {
	e.provisional = nil
	v, held := e.versions[to]
	if !held && to.Height > 0 {
		e.moveTo("rewind-below-restore", version{})
		return errors.New("the engine was restored above that block, and starts again from nothing")
	}
	e.moveTo("rewind", v)
	return nil
}

func (e *engine) Restore(_ context.Context, head *chain.Header, state iter.Seq2[chain.Write, error]) error {
	all := pairs{}
	for w, err := range state {
		if err != nil {
			return err
		}
		all[string(w.Key)] += string(w.Value) // so a key that comes twice shows
	}
	e.provisional = nil
	e.moveTo("restore", version{head.Encode(), all})
	return nil
}
