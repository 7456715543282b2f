package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/storage/blockstore"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

var heir = refchain.NewNetwork(2)

func ruledConfig(fs vfs.FS, peers ...*Node) Config {
	cfg := config(fs)
	cfg.Genesis, cfg.AllowStaleStart = refchain.NewNetwork(1).Genesis, true
	refchain.AddRules(cfg.Genesis, 1)
	for _, p := range peers {
		cfg.Bootstrap = append(cfg.Bootstrap, p.Addresses()[0])
	}
	return cfg
}

func rotationOf(n *Node, from uint64, key ed25519.PrivateKey) *chain.Record {
	r := n.genesis().NextRecord()
	r.Sequencers = append(r.Sequencers, chain.Sequencer{FromHeight: from, PublicKey: refchain.Public(key)})
	return refchain.SignRecord(r, 1)
}

func finalityChangeOf(n *Node, certified chain.Ref) *chain.Record {
	r := n.genesis().NextRecord()
	r.FinalityKey = refchain.Public(heir.FinalityKey)
	return refchain.SignRecord(r, 1).Certified(chain.SignCertificate(r.Network(), certified, heir.FinalityKey))
}

// grow signs blocks that each set the state's one key to a word and their height. It returns the last once some nodes have it.
func grow(t *testing.T, key ed25519.PrivateKey, word string, count int, nodes ...*Node) (last *chain.Header) {
	t.Helper()
	for last = nodes[0].head(); count > 0; count-- {
		value := fmt.Append(nil, word, last.Height+1)
		diff := chain.NewDiff([]chain.Write{{Key: []byte("k"), Value: value}})
		b, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: last, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.LeafHash(proof.PathOf([]byte("k")), value), Challenge: nodes[0].Status().Challenge})
		must(t, err)
		must(t, nodes[0].SubmitBlock(t.Context(), b.Block))
		last = b.Header
	}
	for _, n := range nodes {
		awaitAnswer(t, n, fmt.Sprint(word, last.Height))
	}
	return last
}

// growUntilReady grows the chain until a block has proved to a node that it has caught up, without which it approves no record.
func growUntilReady(t *testing.T, key ed25519.PrivateKey, word string, source, n *Node) (last *chain.Header) {
	t.Helper()
	await(t, "a proof", func() bool {
		last = grow(t, key, word, 1, source, n)
		return !n.Status().Stale
	})
	return last
}

func awaitAnswer(t *testing.T, n *Node, want string) {
	t.Helper()
	defer func() {
		if t.Failed() {
			t.Logf("%+v", n.Status())
		}
	}()
	await(t, "the answer "+want, func() bool {
		_, values, err := n.Get(api.Latest, []byte("k"))
		return err == nil && string(values[0]) == want
	})
}

func TestARevocationTakesRunningNodesAndTheirSubscribersOffTheThiefsBranch(t *testing.T) {
	source := run(t, ruledConfig(vfs.NewMem()))
	follower := run(t, ruledConfig(vfs.NewMem(), source))
	fork := grow(t, keys.SequencerKey, "true", 3, source, follower)
	grow(t, keys.SequencerKey, "stolen", 4, follower, source)
	heads := follower.Heads()
	changes, err := follower.Changes(api.Filter{})
	must(t, err)

	r := rotationOf(source, fork.Height+1, heir.SequencerKey)
	if err := source.SubmitRules(t.Context(), r, false); !errors.Is(err, api.ErrRejected) || !strings.Contains(err.Error(), "changes the key of block 4") {
		t.Fatalf("without force: %v", err)
	}
	must(t, source.SubmitRules(t.Context(), r, true))
	must(t, source.SubmitRules(t.Context(), r, false))
	awaitAnswer(t, follower, "true3")
	grow(t, heir.SequencerKey, "heir", 1, source, follower)

	for event := (api.HeadEvent{}); event.Type != "reorg"; {
		event, err = heads.Next(t.Context())
		if must(t, err); event.Type == "reorg" && len(event.Removed) != 4 {
			t.Errorf("the reorg is %+v", event)
		}
	}
	for _, want := range []string{"undo 7", "undo 6", "undo 5", "undo 4", "apply 4"} {
		event, err := changes.Next(t.Context())
		if must(t, err); fmt.Sprint(event.Type, " ", event.Height) != want {
			t.Fatalf("want %s, got %+v", want, event)
		}
	}
	if r := follower.Report(); len(r.Bans) > 0 || follower.Status().Rules != 1 {
		t.Errorf("it has record %d, and the bans %v", follower.Status().Rules, r.Bans)
	}
}

func TestAFinalBlockThatARecordVoidsStaysAndGetsItsSignatureAgain(t *testing.T) {
	source, late := run(t, ruledConfig(vfs.NewMem())), run(t, ruledConfig(vfs.NewMem()))
	must(t, source.SubmitRules(t.Context(), rotationOf(source, 2, heir.SequencerKey), true))
	grow(t, keys.SequencerKey, "true", 1, source)
	final := grow(t, heir.SequencerKey, "true", 2, source)
	for height := range final.Height {
		b, err := source.Block(api.AtHeight(height + 1))
		must(t, err)
		must(t, late.SubmitBlock(t.Context(), &chain.Block{Header: b.Header.Fields.Sign(keys.SequencerKey), Body: b.Body, Diff: b.Diff}))
	}
	must(t, late.ForceCertificate(t.Context(), certificateOf(final)))
	await(t, "finality", func() bool { return late.Status().Finalized == final.Ref() })
	rpc := client.New(late.RPCURL())
	defer rpc.Close()
	_, err := rpc.Block(t.Context(), api.AtHeight(2)) // which is now in its cache
	must(t, err)
	must(t, late.call(func() error { return late.core.Peers.Add(source.network.Self()) }))
	grow(t, heir.SequencerKey, "true", 1, source, late)
	await(t, "the right signature", func() bool {
		b, err := rpc.Block(t.Context(), api.AtHeight(2))
		return err == nil && late.genesis().VerifyHeader(b.Header) == nil
	})
}

func TestANodeThatHasLostItsRecordAnswersNothingAndDropsNothing(t *testing.T) {
	for _, loss := range []string{"one copy", "both copies", "the rules keys"} {
		fs := vfs.NewMem()
		source := run(t, ruledConfig(vfs.NewMem()))
		n := run(t, ruledConfig(fs, source))
		grow(t, keys.SequencerKey, "true", 2, source, n)
		must(t, source.SubmitRules(t.Context(), rotationOf(source, 3, heir.SequencerKey), true))
		head := grow(t, heir.SequencerKey, "heir", 2, source, n)
		must(t, n.Close())

		cfg := ruledConfig(fs)
		copies := blockstore.RulesPaths(cfg.DataDir + "/" + BlocksDir)
		cfg.Hidden, cfg.Pinned = true, run(t, config(vfs.NewMem())).Addresses()[:1]
		switch loss {
		case "the rules keys":
			cfg.Genesis = keys.Genesis
		case "both copies":
			must(t, fs.Remove(copies[1]))
			fallthrough
		default:
			must(t, fs.Remove(copies[0]))
		}
		if n = run(t, cfg); loss == "one copy" {
			awaitAnswer(t, n, "heir4")
			_, err := fs.Stat(copies[0])
			must(t, err)
			continue
		}
		_, _, err := n.Get(api.Latest, []byte("k"))
		if !errors.Is(err, api.ErrNotLive) || !strings.Contains(err.Error(), "has had rules record 1") || n.head().Ref() != head.Ref() {
			t.Errorf("without %s it is at %s, and answers: %v", loss, n.head().Ref(), err)
		}
		if loss == "the rules keys" {
			must(t, n.Close())
			n = run(t, ruledConfig(fs, source))
		} else {
			must(t, n.call(func() error { return n.core.Peers.Add(source.network.Self()) }))
		}
		grow(t, heir.SequencerKey, "heir", 1, source, n)
	}
}

func TestAHaltedNodePassesOnTheRecordThatFreesIt(t *testing.T) {
	fs := vfs.NewMem()
	source := run(t, ruledConfig(vfs.NewMem()))
	halted := run(t, ruledConfig(fs, source))
	head := grow(t, keys.SequencerKey, "true", 4, source, halted)
	must(t, source.ForceCertificate(t.Context(), certificateOf(head)))
	await(t, "finality", func() bool { return halted.Status().Finalized == head.Ref() })
	wrong := chain.SignCertificate(keys.Genesis.Network(), chain.Ref{Height: 4, Hash: chain.Hash{1}}, keys.FinalityKey)
	must(t, halted.ForceCertificate(t.Context(), wrong))
	await(t, "the halt", func() bool { return halted.Status().State == api.Halted })

	must(t, halted.SubmitRules(t.Context(), finalityChangeOf(halted, head.Ref()), true))
	await(t, "the record", func() bool { return source.Status().Rules == 1 })
	grow(t, keys.SequencerKey, "true", 1, source, halted)
	if err := halted.ForceCertificate(t.Context(), wrong); !errors.Is(err, api.ErrRejected) {
		t.Errorf("the wrong certificate again: %v", err)
	}
	must(t, halted.Close())
	awaitAnswer(t, run(t, ruledConfig(fs)), "true5")
}

func TestANewFinalityKeyMustCertifyAsMuchAndCannotTakeFinalityBack(t *testing.T) {
	fs := vfs.NewMem()
	cfg := ruledConfig(fs)
	n := run(t, cfg)
	early := grow(t, keys.SequencerKey, "true", 2, n)
	final := grow(t, keys.SequencerKey, "true", 2, n)
	must(t, n.ForceCertificate(t.Context(), certificateOf(final)))
	await(t, "finality", func() bool { return n.Status().Finalized == final.Ref() })
	rival := chain.Ref{Height: final.Height, Hash: chain.Hash{1}}
	for _, block := range []chain.Ref{early.Ref(), rival} {
		if err := n.SubmitRules(t.Context(), finalityChangeOf(n, block), false); !errors.Is(err, api.ErrRejected) || n.Status().Rules != 0 {
			t.Errorf("with a certificate for %s: %v", block, err)
		}
	}
	must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, rival), true))
	await(t, "the halt", func() bool { return n.Status().State == api.Halted })
	if n.Status().Finalized != final.Ref() {
		t.Errorf("it has finalized %s", n.Status().Finalized)
	}
	must(t, n.Close())
	must(t, fs.RemoveAll(cfg.DataDir+"/"+BlocksDir))
	if s := run(t, cfg).Status(); s.State != api.Halted {
		t.Errorf("without its blocks it has forgotten the new key's halt: %+v", s)
	}
}

func TestAPowerCutAtAnyStepOfTakingARecordLeavesTheOldRulesOrTheNew(t *testing.T) {
	testmark.Slow(t)
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	cutting, disk := false, vfs.NewCrashableMem()
	n := run(t, ruledConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if cutting && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))))
	cut := func(on bool) {
		mu.Lock()
		defer mu.Unlock()
		cutting = on
	}
	fork := grow(t, keys.SequencerKey, "true", 3, n)
	grow(t, keys.SequencerKey, "stolen", 3, n)
	must(t, n.ForceCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), chain.Ref{Height: 99, Hash: chain.Hash{1}}, keys.FinalityKey)))
	r := finalityChangeOf(n, fork.Ref())
	r.Sequencers = rotationOf(n, 4, heir.SequencerKey).Sequencers
	r = refchain.SignRecord(r, 1)
	cut(true)
	must(t, n.SubmitRules(t.Context(), r, true))
	cut(false)
	cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
	taken := 0
	for i, fs := range cuts {
		again := run(t, ruledConfig(fs))
		if s := again.Status(); s.Rules == 1 {
			taken++
		} else if taken > 0 || s.Head.Height != 6 || i == len(cuts)-1 {
			t.Fatalf("cut %d of %d leaves %+v", i, len(cuts), s)
		} else {
			must(t, again.SubmitRules(t.Context(), r, true))
		}
		awaitAnswer(t, again, "true3")
		if grow(t, heir.SequencerKey, "heir", 1, again); again.Status().Certified != fork.Ref() {
			t.Errorf("cut %d leaves %+v", i, again.Status())
		}
		must(t, again.Close())
	}
	if taken < 5 || taken == len(cuts) {
		t.Errorf("%d of %d cuts came after the record was saved", taken, len(cuts))
	}
}

// Each new finality key has the joining nodes forget their final headers, and start their stages again.
func TestNodesThatAreCatchingUpOutlastManyChangesOfTheFinalityKey(t *testing.T) {
	testmark.Long(t)
	cfg := ruledConfig(vfs.NewMem())
	cfg.History, cfg.UploadBytesPerSecond = AllHistory, 3<<20
	source := run(t, cfg)
	state, tip := map[string][]byte{}, source.head()
	blocks := []chain.Ref{tip.Ref()}
	for root := tip.StateRoot; tip.Height < 6000; {
		var writes []chain.Write
		for i := 0; tip.Height < 8 && i < 800; i++ {
			key, value := fmt.Append(nil, tip.Height, "/", i), make([]byte, 1000)
			_, _ = rand.NewChaCha8(proof.PathOf(key)).Read(value)
			state[string(key)], writes = value, append(writes, chain.Write{Key: key, Value: value})
		}
		if len(writes) > 0 {
			root = proof.Root(state)
		}
		diff := chain.NewDiff(writes)
		b, err := seal.Sequencer{Key: keys.SequencerKey}.Seal(seal.Draft{Parent: tip, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root, Uncoded: true})
		must(t, err)
		must(t, source.SubmitBlock(t.Context(), b.Block))
		tip, blocks = b.Header, append(blocks, b.Header.Ref())
	}
	must(t, source.ForceCertificate(t.Context(), chain.SignCertificate(tip.Network, blocks[5400], keys.FinalityKey)))

	configs := []Config{ruledConfig(vfs.NewMem(), source), ruledConfig(vfs.NewMem(), source)}
	configs[1].Checkpoint, configs[1].Listen = &blocks[100], "/ip4/127.1.0.1/udp/0/quic-v1" // a server limits the waste of each host
	joiners := []*Node{run(t, configs[0]), run(t, configs[1])}
	var readers sync.WaitGroup
	for _, n := range joiners {
		readers.Go(func() {
			for finalized := uint64(0); n.ctx.Err() == nil; time.Sleep(time.Millisecond) {
				s := n.Status()
				if s.State == api.Halted || s.Finalized.Height < finalized {
					t.Errorf("it had finalized block %d, and has come to %+v", finalized, s)
					return
				}
				finalized = s.Finalized.Height
				_, _ = n.Block(api.AtHeight(finalized / 2))
			}
		})
	}
	for i := range uint64(12) {
		time.Sleep(rand.N(700 * time.Millisecond))
		key, r := refchain.NewNetwork(10+i).FinalityKey, source.genesis().NextRecord()
		r.FinalityKey = refchain.Public(key)
		must(t, source.SubmitRules(t.Context(), refchain.SignRecord(r, 1).Certified(chain.SignCertificate(r.Network(), blocks[5450+50*i], key)), true))
	}
	for i, n := range joiners {
		for range 2 {
			await(t, "the state", func() bool {
				must(t, context.Cause(n.ctx))
				_, values, err := n.Get(api.Finalized, []byte("7/799"))
				return err == nil && bytes.Equal(values[0], state["7/799"]) && n.Status().Finalized == tip.Ref() && n.Status().Rules == 12
			})
			if r := n.Report(); len(r.Bans) > 0 || n.core.Stages.View().Status().Counters.Damaged > 0 {
				t.Errorf("node %d has banned a peer, or sees damage: %+v", i, r.Findings)
			}
			must(t, n.Close())
			n = run(t, configs[i])
		}
	}
	readers.Wait()
}

// The blocks are from before the change of key, and have the wrong certificate. The head record is from after it, or the other way round.
func TestAStaleFileDoesNotBringAWrongCertificateBack(t *testing.T) {
	for _, stale := range [][]string{{BlocksDir}, {BlocksDir + ".record0", BlocksDir + ".record1"}} {
		fs := vfs.NewCrashableMem()
		cfg := ruledConfig(fs)
		n := run(t, cfg)
		head := grow(t, keys.SequencerKey, "true", 4, n)
		must(t, n.ForceCertificate(t.Context(), chain.SignCertificate(keys.Genesis.Network(), chain.Ref{Height: 9, Hash: chain.Hash{1}}, keys.FinalityKey)))
		before := fs.CrashClone(vfs.CrashCloneCfg{})
		must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, head.Ref()), true))
		must(t, n.Close())
		for _, name := range stale {
			path := cfg.DataDir + "/" + name
			must(t, fs.RemoveAll(path))
			_, err := vfs.Clone(before, fs, path, path)
			must(t, err)
		}
		if s := run(t, cfg).Status(); s.Certified != head.Ref() || s.State == api.Halted || s.Rules != 1 {
			t.Errorf("with a stale %s: %+v", stale[0], s)
		}
	}
}

// Each record makes the stages again, and the second must not forget what the first has left to undo.
func TestASubscriberGetsItsUndosAfterASecondRecordAndFinalityAboveTheFork(t *testing.T) {
	for _, finalized := range []string{"before the record", "by the record", "after the record"} {
		n := run(t, ruledConfig(vfs.NewMem()))
		certified := grow(t, keys.SequencerKey, "true", 3, n)
		grow(t, keys.SequencerKey, "stolen", 2, n)
		changes, err := n.Changes(api.Filter{})
		must(t, err)
		must(t, n.SubmitRules(t.Context(), rotationOf(n, 4, heir.SequencerKey), true))
		awaitAnswer(t, n, "true3")
		final := grow(t, heir.SequencerKey, "heir", 2, n)
		finalize := func(key ed25519.PrivateKey) {
			must(t, n.ForceCertificate(t.Context(), chain.SignCertificate(final.Network, final.Ref(), key)))
			await(t, "finality", func() bool { return n.Status().Finalized == final.Ref() })
		}
		if finalized == "before the record" {
			finalize(keys.FinalityKey)
		}
		if finalized != "after the record" {
			certified = final
		}
		must(t, n.ForceCertificate(t.Context(), certificateOf(&chain.Header{Fields: chain.Fields{Height: 99}})))
		must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, certified.Ref()), true))
		finalize(heir.FinalityKey)
		grow(t, heir.SequencerKey, "heir", 1, n)
		grow(t, heir.SequencerKey, "heir", 1, n) // by which the state has heard of it

		for _, want := range []string{"undo stolen4", "undo true3", "apply heir4"} {
			event, err := changes.Next(t.Context())
			if err != nil || fmt.Sprintf("%s %s", event.Type, []byte(*event.Changes[0].Value)) != want {
				t.Errorf("with finality %s: want %s, got %+v, %v", finalized, want, event, err)
				break
			}
		}
	}
}

// Only the outnumbered record changes the finality key, and its certificate is wrong.
func TestANodeTakesABetterRecordThatHasTheFoundingFinalityKey(t *testing.T) {
	fs := vfs.NewMem()
	n := run(t, ruledConfig(fs))
	grow(t, keys.SequencerKey, "true", 3, n)
	better := n.genesis().NextRecord()
	better.Number = 2
	better = refchain.SignRecord(better, 1)
	must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, chain.Ref{Height: 9, Hash: chain.Hash{1}}), true))
	if err := n.SubmitRules(t.Context(), better, false); !errors.Is(err, api.ErrRejected) {
		t.Errorf("without force: %v", err)
	}
	must(t, n.SubmitRules(t.Context(), better, true))
	head := grow(t, keys.SequencerKey, "true", 7, n)
	must(t, n.ForceCertificate(t.Context(), certificateOf(head)))
	must(t, n.Close())
	awaitAnswer(t, run(t, ruledConfig(fs)), "true10")
}

func TestAMovedChainRevokesItsKeyAndThenReplacesItsRulesKeys(t *testing.T) {
	const first = 9_000_000
	moved := func(fs vfs.FS, rulesSeed uint64, peers ...*Node) Config {
		cfg := ruledConfig(fs, peers...)
		cfg.Genesis.Block0.Height, cfg.Genesis.Sequencers[0].FromHeight = first, first+1
		refchain.AddRules(cfg.Genesis, rulesSeed)
		return cfg
	}
	fs := vfs.NewMem()
	source := run(t, moved(vfs.NewMem(), 1))
	n := run(t, moved(fs, 1, source))
	await(t, "the first block", func() bool { return source.head().Height == first })
	fork := grow(t, keys.SequencerKey, "true", 1, source, n)
	grow(t, keys.SequencerKey, "stolen", 3, source, n)
	r := rotationOf(source, fork.Height+1, heir.SequencerKey)
	must(t, source.SubmitRules(t.Context(), r, true))
	grow(t, heir.SequencerKey, "heir", 2, source, n)

	must(t, n.Close())
	cfg := moved(fs, 2, source)
	n = run(t, cfg)
	if _, _, err := n.Get(api.Latest, []byte("k")); !errors.Is(err, api.ErrNotLive) {
		t.Errorf("with no record of the new rules keys: %v", err)
	}
	must(t, n.Close())
	published, err := cfg.Genesis.With(refchain.SignRecord(r, 2))
	must(t, err)
	cfg.Genesis = published
	n = run(t, cfg)
	head := growUntilReady(t, heir.SequencerKey, "heir", source, n)
	third := refchain.NewNetwork(3).SequencerKey
	next := rotationOf(n, head.Height+1, third)
	if err := n.SubmitRules(t.Context(), next, false); !errors.Is(err, api.ErrRejected) {
		t.Errorf("a record of the former rules keys: %v", err)
	}
	must(t, n.SubmitRules(t.Context(), refchain.SignRecord(next, 2), false))
	grow(t, third, "third", 1, n, source)
}

// The retired key's wrong certificate is in a file, and the power fails as the chain's finality passes it.
func TestARetiredCertificateDoesNotHaltANodeThatHasLostItsRecord(t *testing.T) {
	testmark.Slow(t)
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	cutting, disk := false, vfs.NewCrashableMem()
	n := run(t, ruledConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if cutting && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))))
	wrong := func(height uint64) *chain.Certificate {
		return chain.SignCertificate(keys.Genesis.Network(), chain.Ref{Height: height, Hash: chain.Hash{1}}, keys.FinalityKey)
	}
	r := finalityChangeOf(n, grow(t, keys.SequencerKey, "true", 3, n).Ref())
	must(t, n.ForceCertificate(t.Context(), wrong(6)))
	must(t, n.ForceCertificate(t.Context(), wrong(99)))
	must(t, n.SubmitRules(t.Context(), r, true))
	head := grow(t, keys.SequencerKey, "true", 5, n)
	mu.Lock()
	cutting = true
	mu.Unlock()
	must(t, n.ForceCertificate(t.Context(), chain.SignCertificate(head.Network, head.Ref(), heir.FinalityKey)))
	must(t, n.Close())
	for i, fs := range cuts {
		cfg := ruledConfig(fs)
		for _, path := range blockstore.RulesPaths(cfg.DataDir + "/" + BlocksDir) {
			must(t, fs.Remove(path))
		}
		n = run(t, cfg)
		if _, _, err := n.Get(api.Latest, []byte("k")); !errors.Is(err, api.ErrNotLive) || !strings.Contains(err.Error(), "has had rules record 1") {
			t.Fatalf("after cut %d of %d it answers: %v", i, len(cuts), err)
		}
		must(t, n.SubmitRules(t.Context(), r, true))
		awaitAnswer(t, n, "true8")
		must(t, n.Close())
	}
}

func TestARecordThatKeepsTheFinalityKeyMakesNoBlockFinal(t *testing.T) {
	n := run(t, ruledConfig(vfs.NewMem()))
	first := grow(t, keys.SequencerKey, "true", 1, n).Ref()
	must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, first), true))
	second := grow(t, keys.SequencerKey, "true", 1, n).Ref()
	must(t, n.SubmitRules(t.Context(), finalityChangeOf(n, second), true)) // to the same key
	grow(t, keys.SequencerKey, "true", 1, n)
	if s := n.Status(); s.Rules != 2 || s.Certified != first {
		t.Errorf("under record %d, block %s is certified", s.Rules, s.Certified)
	}
}
