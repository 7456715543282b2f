package rpc_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/rpc"
	"github.com/tessel-network/tessel/node"
)

type params = map[string]any

func keys(names ...string) (all []chain.Bytes) {
	for _, name := range names {
		all = append(all, chain.Bytes(name))
	}
	return all
}

func (r *rig) expect(want error, method string, p params) {
	r.Helper()
	if err := r.Call(r.Context(), method, p, nil); !errors.Is(err, want) {
		r.Errorf("%s: got %v, want %v", method, err, want)
	}
}

func (r *rig) get(path string) string { return r.getFrom(r.node.RPCURL() + path) }

func (r *rig) getFrom(url string) string {
	response, err := http.Get(url)
	r.check(err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func TestEveryMethodAnswersAsItsDescriptionSays(t *testing.T) {
	ruled := &chain.Genesis{ChainID: network.Genesis.ChainID, Block0: network.Genesis.Block0, Sequencers: network.Genesis.Sequencers, FinalityKey: network.Genesis.FinalityKey}
	refchain.AddRules(ruled, 1)
	r := start(t, func(c *node.Config) { forwardingTo(t, acceptAll)(c); c.Genesis = ruled })
	other := start(t, func(c *node.Config) { c.Bootstrap = r.node.Addresses()[:1] })
	r.await("a peer", func(s api.Status) bool { return s.Peers.Inbound+s.Peers.Outbound == 1 })
	r.step(8)
	block, err := r.Block(t.Context(), api.Latest)
	r.check(err)
	final := chain.SignCertificate(block.Header.Network, r.node.Status().Finalized, network.FinalityKey)
	id := other.node.Report().ID
	examples := map[string]params{
		"tessel_status":            {},
		"tessel_report":            {"history": true},
		"tessel_getHeader":         {"block": "finalized"},
		"tessel_getBlock":          {"block": 2},
		"tessel_getState":          {"keys": keys("a"), "block": block.Header.Hash(), "proof": true, "maxAgeMs": 3_600_000, "minHeight": 8, "waitMs": 10},
		"tessel_getStateChunk":     {"prefix": "01", "block": "finalized"},
		"tessel_scanState":         {"block": 7, "prefix": "0x", "cursor": nil, "limit": 2},
		"tessel_unsubscribe":       {"subscription": 1},
		"tessel_submitBlock":       {"block": api.BlockOf(block)},
		"tessel_submitSegment":     {"segment": chain.Bytes(inTwoSegments(r, network.SequencerKey).Segments[0].Encode())},
		"tessel_submitCertificate": {"certificate": chain.Bytes(final.Encode()), "force": false},
		"tessel_checkCertifiable":  {"block": block.Header.Ref(), "previous": final.Block},
		"tessel_getCertificate":    {},
		"tessel_submitRules":       {"record": refchain.SignRecord(ruled.NextRecord(), 1), "force": false},
		"tessel_getRules":          {},
		"tessel_sendTransaction":   {"transaction": "0x01"},
		"admin_addPeer":            {"address": other.node.Addresses()[0]},
		"admin_removePeer":         {"id": id},
		"admin_banPeer":            {"id": id, "seconds": 60},
		"dev_put":                  {"key": "0x01", "value": nil},
		"dev_reorg":                {"depth": 2},
		"dev_pause":                {},
		"dev_resume":               {},
	}
	doc := loadOpenRPC(r)
	for i, method := range doc.Methods {
		if method.Name == "tessel_subscribe" {
			continue // it needs a WebSocket, and has a test of its own
		}
		example, at := examples[method.Name], fmt.Sprint(i)
		delete(examples, method.Name)
		if len(example) != len(method.Params) {
			t.Fatalf("%s is described with other parameters than %v", method.Name, example)
		}
		for k, param := range method.Params {
			given, _ := json.Marshal(example[param.Name])
			doc.validate(r, given, "methods", at, "params", fmt.Sprint(k), "schema")
		}
		var result json.RawMessage
		r.check(r.admin.Call(t.Context(), method.Name, example, &result))
		doc.validate(r, result, "methods", at, "result", "schema")
	}
	if len(examples) > 0 {
		t.Errorf("not described: %v", examples)
	}
}

func TestRefusalsCarryTheirCodes(t *testing.T) {
	r := start(t)
	r.expect(api.ErrNotLive, "tessel_getState", params{"keys": keys("a")})
	r.expect(nil, "tessel_getHeader", nil)
	r.step(8)
	time.Sleep(2 * time.Millisecond) // the head is then certainly older than 1 ms
	r.expect(api.ErrTooOld, "tessel_getState", params{"keys": keys("a"), "maxAgeMs": 1})
	r.expect(nil, "tessel_getState", params{"keys": keys("a"), "block": 8 - finalityLag})
	first, err := r.Header(t.Context(), api.AtHeight(1))
	r.check(err)
	r.expect(api.ErrPruned, "tessel_getState", params{"keys": keys("a"), "block": 1})
	r.expect(api.ErrPruned, "tessel_getState", params{"keys": keys("a"), "block": first.Hash()})
	r.expect(api.ErrUnknown, "tessel_getState", params{"keys": keys("a"), "block": 9})
	r.expect(api.ErrUnknown, "tessel_getState", params{"keys": keys("a"), "block": chain.Hash{1}})
	r.expect(api.ErrUnknown, "tessel_getHeader", params{"block": 9})
	r.expect(api.ErrUnknown, "tessel_getBlock", params{"block": chain.Hash{1}})
	r.expect(api.ErrLimit, "tessel_getState", params{"keys": slices.Repeat(keys("a"), rpc.MaxKeys+1)})
	r.expect(api.ErrRejected, "dev_reorg", params{"depth": finalityLag + 1})
	for _, bad := range []params{{}, {"keys": keys("")}, {"keys": keys(strings.Repeat("k", 257))}, {"keys": []string{"61"}},
		{"keys": keys("a"), "block": -1}, {"keys": keys("a"), "block": "newest"}, {"keys": keys("a"), "proofs": true}} {
		r.expect(api.ErrInvalidParams, "tessel_getState", bad)
	}
}

func TestOnlyWhatWasSignedCanBeSubmitted(t *testing.T) {
	source, r := start(t), start(t)
	r.Client = r.signer
	source.step(1)
	block, err := source.Block(t.Context(), api.Latest)
	r.check(err)
	packed := api.PackBlock(block)
	for _, at := range []int{chain.HeaderBytes - 1, len(packed) - 1} {
		forged := slices.Clone(packed)
		forged[at]++
		r.expect(api.ErrRejected, "tessel_submitBlock", params{"block": chain.Bytes(forged)})
		unpacked, _ := api.UnpackBlock(forged)
		if err := r.SubmitBlock(t.Context(), unpacked); !errors.Is(err, api.ErrRejected) {
			t.Errorf("posted as bytes: %v", err)
		}
	}
	r.expect(api.ErrInvalidParams, "tessel_submitBlock", params{"block": chain.Bytes(packed[:len(packed)-1])})
	r.expect(api.ErrInvalidParams, "tessel_submitBlock", nil)
	wrongKey := chain.SignCertificate(block.Header.Network, block.Header.Ref(), network.SequencerKey)
	r.expect(api.ErrRejected, "tessel_submitCertificate", params{"certificate": chain.Bytes(wrongKey.Encode())})

	r.expect(nil, "tessel_submitBlock", params{"block": chain.Bytes(packed)})
	r.await("the block", func(s api.Status) bool { return s.Head == block.Header.Ref() })
}

func TestSubscribersHearOfHeadsAndOfWhatAReorgRemoved(t *testing.T) {
	r := start(t)
	heads, err := r.Heads(t.Context())
	r.check(err)
	defer heads.Close()
	var made []chain.Ref
	for range 4 {
		r.step(1)
		made = append(made, r.sequencer.Head().Ref())
		if event, err := heads.Next(t.Context()); err != nil || event.Type != "head" || event.Hash != r.sequencer.Head().Hash() {
			t.Fatalf("heard %+v, %v", event, err)
		}
	}
	tip, err := r.sequencer.Reorg(t.Context(), 3)
	r.check(err)
	event, err := heads.Next(t.Context())
	if err != nil || event.Type != "reorg" || !slices.Equal(event.Removed, made[1:]) || len(event.Added) == 0 || event.Hash != event.Added[len(event.Added)-1].Hash {
		t.Fatalf("heard %+v, %v", event, err)
	}
	added := slices.Clone(event.Added) // the branch wins from its first block, and the rest follow as heads
	for len(added) < 3 {
		next, err := heads.Next(t.Context())
		if err != nil || next.Type != "head" {
			t.Fatalf("heard %+v, %v", next, err)
		}
		added = append(added, chain.Ref{Height: next.Height, Hash: next.Hash})
	}
	for i, block := range added {
		if h, err := r.Header(t.Context(), api.AtHeight(made[i+1].Height)); err != nil || h.Ref() != block || added[2] != tip {
			t.Fatalf("heard of %v on the way to block %s: %v", added, tip, err)
		}
	}
	encoded, _ := json.Marshal(event)
	loadOpenRPC(r).validate(r, encoded, "components", "schemas", "HeadEvent")
}

func TestAStaleNodeAnswersButIsNotReady(t *testing.T) {
	r := start(t, func(c *node.Config) { c.MaxHeadAge, c.AllowStaleStart = time.Millisecond, true })
	r.step(1)
	r.await("staleness", func(s api.Status) bool { return s.Stale })
	if answer, err := r.State(t.Context(), api.Query{Keys: keys("a")}); err != nil || !answer.Stale {
		t.Errorf("answered %+v, %v", answer, err)
	}
	if ready, live := r.get("/readyz"), r.get("/livez"); !strings.HasPrefix(ready, "503 not ready: stale") || !strings.HasPrefix(live, "200") {
		t.Errorf("/readyz: %s/livez: %s", ready, live)
	}
}

func TestANodeIsReadyOnceItIsLive(t *testing.T) {
	r := start(t)
	if got := r.get("/readyz"); !strings.HasPrefix(got, "503 not ready: syncing: waiting") {
		t.Error(got)
	}
	r.step(1)
	for path, want := range map[string]string{"/readyz": "200 ready", "/": "<title>Tessel", "/page.js": "tessel_report", "/metrics": `tessel_state{state="live"} 1`, "/nothing": "404"} {
		r.await(path, func(api.Status) bool { return strings.Contains(r.get(path), want) })
	}
}

func TestThePublicPortNamesNoPeerAndTakesNoOrders(t *testing.T) {
	r := start(t)
	other := start(t, func(c *node.Config) { c.Bootstrap = r.node.Addresses()[:1] })
	r.await("a peer", func(api.Status) bool { return len(r.node.Report().Connections) == 1 })
	private := r.node.Report().Connections[0]
	if private.ID != other.node.Report().ID || private.Address == "" {
		t.Fatalf("the operator sees %+v", private)
	}
	var public json.RawMessage
	r.check(r.Call(t.Context(), "tessel_report", nil, &public))
	for _, secret := range []string{private.ID, private.Address, private.Group} {
		if strings.Contains(string(public)+r.get("/metrics"), secret) {
			t.Errorf("%s is public", secret)
		}
	}
	r.expect(api.ErrNoMethod, "admin_banPeer", params{"id": private.ID, "seconds": 1})
}

func TestTheSequencerCarriesOnFromWhatItsNodeSaved(t *testing.T) {
	r := start(t)
	r.check(r.sequencer.Generate(t.Context(), 12, func(uint64) {}))
	height, err := r.sequencer.Put([]byte("k"), []byte("v"))
	r.check(err)
	r.step(1)
	r.openSequencer(2000)
	r.step(1)
	if head, values, err := r.node.Get(api.AtHeight(height), []byte("k")); err != nil || head.Height != 13 || string(values[0]) != "v" {
		t.Fatalf("read %q, %v", values, err)
	}
	tip, err := r.sequencer.Reorg(t.Context(), finalityLag)
	r.check(err)
	r.await("the branch", func(s api.Status) bool { return s.Head == tip && s.State == api.Live })
	if _, values, err := r.node.Get(api.Latest, []byte("k")); err != nil || values[0] != nil {
		t.Fatalf("after the reorg, read %q, %v", values, err)
	}
}
