package rpc_test

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/devseq"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/seams"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/node"
	"github.com/tessel-network/tessel/seal"
)

const finalityLag = 5

var network = refchain.NewNetwork(1)

// rig is a real node on a disk in memory, with a sequencer that the test steps.
type rig struct {
	testing.TB
	*client.Client
	admin     *client.Client
	signer    *client.Client // of the port for submissions
	node      *node.Node
	keys      refchain.Network // with the node's genesis
	sequencer *devseq.Sequencer
}

func start(t testing.TB, change ...func(*node.Config)) *rig {
	r := &rig{TB: t}
	cfg := seams.With(node.Config{
		Genesis: network.Genesis, DataDir: "data", History: node.AllHistory, MaxHeadAge: time.Hour,
		Listen: "/ip4/127.0.0.1/udp/0/quic-v1", AllowNet: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		RPC: testport.Address(t), Submit: testport.Address(t), AdminSocket: filepath.Join(t.TempDir(), "admin.sock"),
	}, seams.Seams{FS: vfs.NewMem(), Policies: seams.NoSlice, Methods: devseq.Methods(func() *devseq.Sequencer { return r.sequencer })})
	for _, c := range change {
		c(&cfg)
	}
	r.keys = network
	r.keys.Genesis = cfg.Genesis
	var err error
	r.node, err = node.Start(cfg)
	r.check(err)
	r.Client, r.admin = client.New(r.node.RPCURL()), client.NewAdmin(cfg.AdminSocket)
	r.signer = client.New(r.node.SubmitURL())
	t.Cleanup(func() {
		r.signer.Close()
		r.Close()
		r.admin.Close()
		r.check(r.node.Close())
	})
	r.openSequencer(2000)
	return r
}

func (r *rig) openSequencer(blockBytes int) {
	sequencer, err := devseq.Open(r.Context(), devseq.Config{Network: r.keys, BlockBytes: blockBytes, FinalityLag: finalityLag, FS: vfs.NewMem(), Dir: "state"}, r.signer)
	r.check(err)
	r.sequencer = sequencer
	r.Cleanup(func() { r.check(sequencer.Close()) })
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) await(what string, ok func(api.Status) bool) {
	r.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !ok(r.node.Status()); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("still waiting for %s: %+v", what, r.node.Status())
		}
	}
}

// seal signs a draft with the node's challenge, as any signer must for the node to go live.
func (r *rig) seal(d seal.Draft) *seal.Sealed {
	r.Helper()
	d.Challenge = r.node.Status().Challenge
	sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(d)
	r.check(err)
	return sealed
}

// step makes blocks, and waits until the node has them and their finality.
func (r *rig) step(blocks int) {
	r.Helper()
	for range blocks {
		r.check(r.sequencer.Step(r.Context()))
		head := r.sequencer.Head().Ref()
		r.await("the tip", func(s api.Status) bool {
			return s.Head == head && s.State == api.Live && s.Finalized.Height+finalityLag >= head.Height
		})
	}
}

// openRPC is docs/openrpc.json.
type openRPC struct {
	Methods []struct {
		Name   string
		Params []struct{ Name string }
	}
	compiler *jsonschema.Compiler
}

func loadOpenRPC(r *rig) (doc openRPC) {
	text, err := os.ReadFile("../../../docs/openrpc.json")
	r.check(err)
	r.check(json.Unmarshal(text, &doc))
	doc.compiler = jsonschema.NewCompiler()
	r.check(doc.compiler.AddResource("openrpc.json", parse(r, text)))
	return doc
}

func parse(r *rig, text []byte) any {
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
	r.check(err)
	return value
}

func (doc openRPC) validate(r *rig, value []byte, path ...string) {
	r.Helper()
	schema, err := doc.compiler.Compile("openrpc.json#/" + strings.Join(path, "/"))
	r.check(err)
	r.check(schema.Validate(parse(r, value)))
}
