// Command write runs a small network of an earlier commit, and leaves its files behind:
//
//	write TESSEL stopped|killed|moved DIR
//
// A moved chain begins at height 9,000,000, and its programs are killed.
// It is the network's sequencer too, so it is built on that commit's packages; see build.sh.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/sequencer"
)

var (
	ctx     context.Context
	tessel  = os.Args[1]
	network = refchain.NewNetwork(1)
	signer  *sequencer.Sequencer
	blocks  = []*chain.Block{network.Genesis.Block()} // the signer's chain, by height
	signed  int                                       // on any branch
	nodes   = map[string]*node{}
)

func main() {
	var cancel func()
	ctx, cancel = context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	defer func() {
		for _, n := range nodes {
			n.stop(syscall.SIGKILL)
		}
	}()
	end := map[string]syscall.Signal{"stopped": syscall.SIGTERM, "killed": syscall.SIGKILL, "moved": syscall.SIGKILL}[os.Args[2]]
	if os.Args[2] == "moved" { // by way of its file, since the earlier commits have no such field
		moved := strings.Replace(string(must(json.Marshal(network.Genesis))), `"block0":{`, `"block0":{"height":9000000,`, 1)
		network.Genesis = must(chain.ParseGenesis([]byte(moved)))
		blocks[0] = network.Genesis.Block()
	}
	check(os.MkdirAll(os.Args[3], 0o755))
	check(os.Chdir(os.Args[3]))
	check(os.WriteFile("genesis.json", must(json.Marshal(network.Genesis)), 0o644))

	runChain()
	statuses := map[string]api.Status{}
	for _, name := range []string{"archive", "pruned", "checkpoint"} {
		statuses[name] = must(nodes[name].Status(ctx))
		nodes[name].stop(end)
	}
	// The last node has nobody left to pass this on to.
	conflict := certify(chain.Ref{Height: blocks[50].Header.Height, Hash: chain.Hash{1}})
	if nodes["halted"].SubmitCertificate(ctx, conflict) != nil {
		_ = nodes["halted"].Call(ctx, "tessel_submitCertificate", map[string]any{"certificate": chain.Bytes(conflict.Encode()), "force": true}, nil)
	}
	statuses["halted"] = nodes["halted"].await(func(s api.Status) bool { return s.State == api.Halted })
	nodes["halted"].stop(end)
	_ = sealBlock() // which only the journal has

	// The export is of a copy, since the tool recovers the directory that it reads.
	check(exec.Command("cp", "-r", "archive", "copy").Run())
	check(exec.Command(tessel, "db", "export", "--genesis", "genesis.json", "--datadir", "copy", "export").Run())
	check(os.RemoveAll("copy"))

	var packed []chain.Bytes
	for _, b := range blocks[1:] {
		packed = append(packed, api.PackBlock(b))
	}
	check(os.WriteFile("record.json", must(json.Marshal(map[string]any{"blocks": packed, "statuses": statuses})), 0o644))
	if end == syscall.SIGKILL {
		check(syscall.Kill(os.Getpid(), end))
	}
	check(signer.Close())
}

// runChain leaves every node at block 60, with 50 final and a losing branch on either side of that.
func runChain() {
	archive := start("archive", "--history", "all")
	peer := must(archive.Status(ctx)).Addresses[0]
	start("halted", "--bootstrap", peer)
	pruned := []string{"--bootstrap", peer, "--history", "16"}
	start("pruned", pruned...)
	signer = must(sequencer.Open(ctx, sequencer.Config{
		Genesis: network.Genesis, Key: network.SequencerKey, Node: archive.Client, Dir: "sequencer/state", Journal: "sequencer/journal",
	}))
	// A node prunes whole logs, four at a time, and each start begins a new one.
	for height := 5; height <= 25; height += 5 {
		extend(height)
		finalize(height)
		nodes["pruned"].stop(syscall.SIGTERM)
		start("pruned", pruned...)
	}
	extend(33)
	unwind(30)
	extend(40)
	finalize(35)
	start("checkpoint", "--bootstrap", peer, "--checkpoint", fmt.Sprintf("%d:%s", blocks[35].Header.Height, blocks[35].Header.Hash()))
	extend(55)
	unwind(52)
	extend(58)
	finalize(50)
	extend(60)
}

func sealBlock() error {
	signed++
	b := signer.Begin(ctx, time.Time{})
	for i := range 12 {
		w := chain.Write{Key: fmt.Appendf(nil, "key%d", (signed*12+i)*7%331)}
		if (signed+i)%5 != 0 { // or else it is a delete
			w.Value = fmt.Appendf(nil, "value%d", signed)
		}
		check(b.Append(nil, w))
	}
	if signed == 20 {
		check(b.Append(nil, chain.Write{Key: []byte(strings.Repeat("k", 256)), Value: []byte(strings.Repeat("v", 65536))}))
	}
	check(b.Append(fmt.Appendf(nil, "transaction%d", signed)))
	sealed, err := b.Seal(ctx)
	if sealed != nil {
		blocks = append(blocks, sealed.Block)
	}
	return err
}

func extend(height int) {
	for len(blocks) <= height {
		check(sealBlock())
	}
	for _, n := range nodes {
		n.await(func(s api.Status) bool { return s.Head == signer.Head().Ref() })
	}
}

func unwind(height int) {
	check(signer.Unwind(blocks[height].Header))
	blocks = blocks[:height+1]
}

func certify(block chain.Ref) *chain.Certificate {
	return chain.SignCertificate(network.Genesis.Network(), block, network.FinalityKey)
}

func finalize(height int) {
	final := blocks[height].Header.Ref()
	check(nodes["archive"].SubmitCertificate(ctx, certify(final)))
	for _, n := range nodes {
		n.await(func(s api.Status) bool { return s.Finalized == final })
	}
	signer.Finalize(final.Height)
}

type node struct {
	*client.Client
	cmd *exec.Cmd
}

func start(name string, flags ...string) *node {
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	check(free.Close())
	n := &node{client.New(free.Addr().String()), exec.Command(tessel, append([]string{
		"node", "--genesis", "genesis.json", "--datadir", name, "--allow-net", "127.0.0.0/8", "--log-level", "error",
		"--listen", "/ip4/127.0.0.1/udp/0/quic-v1", "--rpc", "127.0.0.1:0", "--submit", free.Addr().String(),
	}, flags...)...)}
	n.cmd.Stderr = os.Stderr
	check(n.cmd.Start())
	nodes[name] = n
	n.await(func(s api.Status) bool { return s.Head == blocks[len(blocks)-1].Header.Ref() })
	return n
}

func (n *node) stop(signal syscall.Signal) {
	_ = n.cmd.Process.Signal(signal)
	_ = n.cmd.Wait()
}

func (n *node) await(condition func(api.Status) bool) api.Status {
	for ; ; time.Sleep(20 * time.Millisecond) {
		s, err := n.Status(ctx)
		if err == nil && condition(s) {
			return s
		}
		check(ctx.Err())
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
