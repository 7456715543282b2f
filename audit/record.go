package main

import (
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// A record is all that clients sent and got back in one run, and what was done
// to the processes meanwhile. Times are Unix milliseconds, as in headers.
type record struct {
	Seed        uint64
	FinalityLag int64
	Genesis     genesis
	Blocks      []sighting
	Lives       []*life
	Orders      []call // to the sequencer
	Probes      []probe
	Streams     []*stream
	Feeds       []*feed
	Sweeps      []sweep

	History       int64 // blocks signed before the nodes started
	CatchUpMs     int64 // if a long history needs more than catchUpMs
	AimedAtSpills bool
	FilesDamaged  int
	FloodAnswers  int // of which Probes has the distinct ones
}

type genesis struct {
	ChainID    int64
	Block0     struct{ Time int64 }
	Sequencers []struct {
		FromHeight int64
		PublicKey  blob
	}
	FinalityKey blob
}

// A sighting is a block and when it was first fetched. Blocks prove themselves,
// so it does not matter who supplied it.
type sighting struct {
	At    int64
	Block block
}

// A life is one process of one node.
type life struct {
	Node       int
	Start, End int64 // End is when it was signalled, or its disk was broken
	Pauses     []span
	Cuts       []outage
	Disk       string // what it found: kept, wiped, old or damaged
	DamagedAt  int64  // when its files were damaged while it ran, if they were
	Lost       string // a file that it must miss at its start
	settings

	Fault    string         // what ended it
	Spilling bool           // a window was on disk then
	Quit     bool           // it exited before any signal
	Signal   syscall.Signal // that it was sent
	DiedOf   syscall.Signal // if it did not exit
	ExitCode int
	Output   string   // its last words
	Alarms   []string // its warnings and errors
}

// settings go with a disk, as they would in an operator's file.
type settings struct {
	Checkpoint      *ref
	History         int64 // 0 for an archive
	MaxHeadAge      int64
	AllowStaleStart bool
	Damaged         bool // some file has been, since the disk was last wiped
	// CopiedCheckpoint is that of another disk from which blocks/ has since been given files. A node
	// that has no state of its own cannot tell that from its own, which it keeps when the flag is left out.
	CopiedCheckpoint *ref
	StateHarmed      bool // some file of state/ has been, since the disk was last wiped
	// If all of blocks/ is another disk's, CopiedStart is the height at which that disk's headers may
	// begin, and CopiedPruning the highest block that it can have pruned, if it kept less history.
	CopiedStart, CopiedPruning int64
}

type span struct{ From, To int64 }

// A probe is a call between two statuses, which say what its answer must be.
type probe struct {
	Node               int
	Before, Ask, After call
}

type call struct {
	Method    string // or a path to GET
	Params    params
	Sent, Got int64
	Result    json.RawMessage `json:",omitempty"`
	Code      int             `json:",omitempty"` // the JSON-RPC error, or the HTTP status of a GET
	Message   string          `json:",omitempty"`
	Failure   string          `json:",omitempty"` // no well-formed reply came
	WantCode  int             `json:",omitempty"` // set on calls that are wrong on purpose
}

func (c call) ok() bool { return c.Failure == "" && c.Code == 0 }

type params struct {
	Block       json.RawMessage `json:"block,omitempty"`
	Keys        []blob          `json:"keys,omitempty"`
	Prefixes    []blob          `json:"prefixes,omitempty"`
	Proof       bool            `json:"proof,omitempty"`
	MaxAgeMs    int64           `json:"maxAgeMs,omitempty"`
	MinHeight   int64           `json:"minHeight,omitempty"`
	WaitMs      int64           `json:"waitMs,omitempty"`
	Topic       string          `json:"topic,omitempty"`
	After       []blob          `json:"after,omitempty"`
	Key         blob            `json:"key,omitempty"`
	Value       json.RawMessage `json:"value,omitempty"`
	Depth       int64           `json:"depth,omitempty"`
	Segment     blob            `json:"segment,omitempty"`
	Certificate blob            `json:"certificate,omitempty"`
}

// A stream is one subscription to heads.
type stream struct {
	Node  int
	Open  span
	Notes []json.RawMessage
}

// A blob is bytes, written as 0x hex.
type blob string

func (b blob) String() string               { return fmt.Sprintf("%.4x", string(b)) }
func (b blob) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte("0x"), []byte(b)), nil }
func (b *blob) UnmarshalText(text []byte) error {
	digits, ok := strings.CutPrefix(string(text), "0x")
	if !ok {
		return errors.New("bytes without 0x")
	}
	raw, err := hex.DecodeString(digits)
	*b = blob(raw)
	return err
}

// The results below are written from docs/rpc.md.

type ref struct {
	Height int64 `json:"height"`
	Hash   blob  `json:"hash"`
}

type status struct {
	State     string `json:"state"`
	Reason    string `json:"reason,omitempty"`
	Stale     bool   `json:"stale"`
	Head      ref    `json:"head"`
	Finalized ref    `json:"finalized"`
	Base      ref    `json:"base"`
	Saved     struct {
		Headers int64 `json:"headers"`
		Bodies  int64 `json:"bodies"`
		Diffs   int64 `json:"diffs"`
	} `json:"saved"`
	Peers struct {
		Inbound  int `json:"inbound"`
		Outbound int `json:"outbound"`
	} `json:"peers"`
	Addresses []string `json:"addresses"`
	Gaps      []gap    `json:"gaps,omitempty"`
}

type gap struct {
	First int64 `json:"first"`
	Last  int64 `json:"last"`
}

type header struct {
	ref
	Parent    blob  `json:"parent"`
	Time      int64 `json:"time"`
	Weight    int64 `json:"weight"`
	StateRoot blob  `json:"stateRoot"`
	Raw       blob  `json:"raw"`
	Signature blob  `json:"signature"`
}

type block struct {
	Header       header  `json:"header"`
	Transactions []blob  `json:"transactions"`
	Diff         []write `json:"diff"`
}

type write struct {
	Key   blob  `json:"key"`
	Value *blob `json:"value"`
}

type answer struct {
	ref
	StateRoot blob    `json:"stateRoot"`
	Stale     bool    `json:"stale"`
	Values    []*blob `json:"values"`
	Proofs    []blob  `json:"proofs,omitempty"`
}

type note struct {
	header
	Type    string `json:"type"`
	Removed []ref  `json:"removed,omitempty"`
	Added   []ref  `json:"added,omitempty"`
}

// decode fails unless raw has every field of v, written exactly as v writes
// it. Further fields are allowed.
func decode(raw json.RawMessage, v any) error {
	var got, want any
	if err := errors.Join(json.Unmarshal(raw, v), json.Unmarshal(raw, &got)); err != nil {
		return err
	}
	if err := json.Unmarshal(encode(v), &want); err != nil {
		return err
	}
	return covers(got, want)
}

func covers(got, want any) error {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name := range want {
			field, ok := fields[name]
			if !ok {
				return fmt.Errorf("%s is missing", name)
			}
			if err := covers(field, want[name]); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	case []any:
		for i, item := range got.([]any) {
			if err := covers(item, want[i]); err != nil {
				return err
			}
		}
	default:
		if got != want {
			return fmt.Errorf("%v should be %v", got, want)
		}
	}
	return nil
}

func encode(v any) json.RawMessage {
	raw, err := json.Marshal(v)
	if err != nil {
		panic(err) // every type here can be written
	}
	return raw
}

// now is the wall clock, which a test may step.
var now = func() int64 { return time.Now().UnixMilli() }

func (r *record) save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // a valid level
	return errors.Join(json.NewEncoder(zip).Encode(r), zip.Close(), file.Close())
}

func load(path string) (*record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	r := new(record)
	return r, json.NewDecoder(zip).Decode(r)
}
