package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A story hands one node a random run of forks, invalid blocks and
// certificates. After each, all nodes must settle on what fork choice says.
type story struct {
	*run
	*signer
	nodes       []*victim
	drafts      sync.Map // by hash
	valid       []*draft
	head, final *draft
}

func (o options) tell(ctx context.Context) (err error) {
	s := &story{run: &run{options: o}, signer: newSigner(o.seed)}
	defer func() {
		for _, v := range s.nodes {
			err = errors.Join(err, v.end(syscall.SIGTERM))
		}
	}()
	if err := s.launch(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop(nil)
	for _, node := range s.net.Nodes {
		watchers.Go(func() { stop(s.watch(ctx, node.RPC)) })
	}
	steps, slowest := 0, map[string]int64{}
	for end := time.Now().Add(o.faults); time.Now().Before(end); steps++ {
		began := now()
		what, err := s.step()
		if err = errors.Join(err, s.settle(ctx)); err != nil {
			return fmt.Errorf("%s, step %d, %s: %w", clock(now()), steps, what, err)
		}
		kind, _, _ := strings.Cut(what, ":")
		slowest[kind] = max(slowest[kind], now()-began)
	}
	if err := s.contradict(ctx); err != nil {
		return fmt.Errorf("%s, conflicting finality: %w", clock(now()), err)
	}
	fmt.Printf("seed %d: %d steps to height %d, and a halt, with no promise broken\nslowest to settle, in ms: %v\n", o.seed, steps, s.head.Height, slowest)
	return nil
}

func (s *story) launch(ctx context.Context) error {
	path, text := filepath.Join(s.dir, "genesis.json"), s.genesisFile()
	if err := errors.Join(os.WriteFile(path, text, 0o600), json.Unmarshal(text, &s.genesis)); err != nil {
		return err
	}
	var bootstrap []string
	for i := range s.options.nodes {
		// A port of its own for each process, so that runs can share a machine.
		port, dir := 10_000+rand.IntN(20_000), filepath.Join(s.dir, fmt.Sprint("node", i))
		rpc := fmt.Sprint("127.0.0.1:", port)
		s.net.Nodes = append(s.net.Nodes, member{RPC: "http://" + rpc, Datadir: dir, Command: append([]string{
			s.tessel, "node", "--genesis", path, "--datadir", dir, "--rpc", rpc, "--allow-net", "127.0.0.0/8", "--memory", "256MiB",
			"--listen", fmt.Sprintf("/ip4/127.%d.0.1/udp/%d/quic-v1", 1+i, port+1)}, bootstrap...)})
		v := &victim{run: s.run, index: i}
		if err := v.start(storyLife(i)); err != nil {
			return err
		}
		s.nodes = append(s.nodes, v)
		if err := s.await(ctx, i, func(st status) bool { return len(st.Addresses) > 0 }); err != nil {
			return err
		}
		_, st := statusOf(s.net.Nodes[i].RPC)
		bootstrap = append(bootstrap, "--bootstrap", st.Addresses[0])
	}
	var b block
	if err := decode(send(s.net.Nodes[0].RPC, call{Method: "tessel_getBlock"}).Result, &b); err != nil {
		return err
	}
	root, err := s.genesis.extend(nil, b)
	if err != nil {
		return err
	}
	s.head = &draft{link: root, valid: true}
	s.final = s.head
	s.drafts.Store(root.Hash, s.head)
	return nil
}

// storyLife allows a stale start, since nothing is signed while nodes settle.
func storyLife(node int) *life {
	return &life{Node: node, Disk: "kept", settings: settings{MaxHeadAge: defaultHeadAge, AllowStaleStart: true}}
}

func (s *story) draftOf(l *link) *draft {
	d, _ := s.drafts.Load(l.Hash)
	return d.(*draft)
}

// grow signs one block for each defect, "" for none.
func (s *story) grow(from *link, weight int64, defects ...string) (branch []*draft) {
	parent := s.draftOf(from)
	for _, defect := range defects {
		parent = s.sign(parent, weight, defect)
		s.drafts.Store(parent.Hash, parent)
		if branch = append(branch, parent); parent.valid {
			s.valid = append(s.valid, parent)
		}
	}
	return branch
}

// submit hands blocks over. Only one that can become the head must be accepted.
func (s *story) submit(branch []*draft) error {
	for _, d := range branch {
		c := send(s.net.Nodes[0].RPC, call{Method: "tessel_submitBlock", Params: params{Block: encode(d.joined)}})
		if !c.ok() && (c.Code != -32000 || d.valid && d.contains(s.final.link)) {
			return fmt.Errorf("submitting %v: %d %s%s", d.ref, c.Code, c.Message, c.Failure)
		}
	}
	return nil
}

func (s *story) certify(r ref) error {
	if c := send(s.net.Nodes[0].RPC, call{Method: "tessel_submitCertificate", Params: params{Certificate: s.certificate(r)}}); !c.ok() {
		return fmt.Errorf("certifying %v: %d %s%s", r, c.Code, c.Message, c.Failure)
	}
	return nil
}

func (s *story) step() (string, error) {
	rng, head := s.signer.rng, s.head.link
	fork := head.at(head.Height - rng.Int64N(min(head.Height-s.final.Height, 8)+1))
	outweigh, sound := head.Weight-fork.Weight+1, make([]string, 1+rng.IntN(6))
	switch what := pick(rng, "extend", "extend", "heavier", "tie", "flip back", "invalid", "invalid", "finalize", "below finality", "lighter but final", "restart", "odd clock"); what {
	case "heavier":
		return what, s.submit(s.grow(pick(rng, fork, s.final.link), head.Weight-s.final.Weight+1, sound...))
	case "tie":
		return what, s.submit(s.grow(fork, max(1, outweigh-1), ""))
	case "flip back":
		// The whole branch is handed over, as a node need not keep one that never won.
		if left := slices.DeleteFunc(slices.Clone(s.valid), func(d *draft) bool { return !d.contains(s.final.link) }); len(left) > 0 {
			old := pick(rng, left...)
			var branch []*draft
			for _, r := range old.above(old.fork(head)) {
				branch = append(branch, s.draftOf(old.at(r.Height)))
			}
			return what, s.submit(append(branch, s.grow(old.link, head.Weight-old.Weight+1, "")...))
		}
	case "invalid":
		bad := rng.IntN(min(len(sound), 2))
		sound[bad] = pick(rng, defects...)
		return what + ": " + strings.Join(sound, ","), s.submit(s.grow(fork, outweigh, sound...))
	case "finalize":
		s.final = s.draftOf(fork)
		return what, s.certify(fork.ref)
	case "below finality":
		if s.final.parent != nil {
			return what, s.submit(s.grow(s.final.parent, head.Weight+1, sound...))
		}
	case "lighter but final":
		branch := s.grow(fork, 1, "")
		s.final = branch[0]
		return what, errors.Join(s.certify(s.final.ref), s.submit(branch))
	case "restart":
		return what, s.restart(rng.IntN(len(s.nodes)))
	case "odd clock":
		return what, s.submit(s.grow(head, 1, what, ""))
	}
	return "extend", s.submit(s.grow(head, 1+rng.Int64N(3), sound...))
}

func (s *story) restart(node int) error {
	if err := s.nodes[node].end(syscall.SIGKILL); err != nil {
		return err
	}
	return s.nodes[node].start(storyLife(node))
}

// settle waits until every node is live on the heaviest valid chain that contains the final block.
func (s *story) settle(ctx context.Context) error {
	s.valid = slices.DeleteFunc(s.valid, func(d *draft) bool { return !d.contains(s.final.link) })
	s.head = s.final
	for _, d := range s.valid {
		if d.beats(s.head.link) {
			s.head = d
		}
	}
	for i := range s.nodes {
		settled := func(st status) bool {
			return st.State == "live" && st.Head == s.head.ref && st.Finalized == s.final.ref
		}
		if err := s.await(ctx, i, settled); err != nil {
			return fmt.Errorf("the head should be %v, with %v final: %w", s.head.ref, s.final.ref, err)
		}
	}
	return nil
}

func (s *story) await(ctx context.Context, node int, done func(status) bool) error {
	for deadline := now() + catchUpMs; sleep(ctx, 10*time.Millisecond); {
		c, st := statusOf(s.net.Nodes[node].RPC)
		if done(st) {
			return nil
		} else if c.Got > deadline {
			return fmt.Errorf("after %d ms node %d says %+v%s", catchUpMs, node, st, c.Failure)
		}
	}
	return context.Cause(ctx)
}

// watch checks that a node never has an invalid head, nor answers wrongly, however briefly.
func (s *story) watch(ctx context.Context, url string) error {
	rng := rand.New(rand.NewPCG(s.seed, 1))
	for sleep(ctx, s.gap/4) {
		key := ownKey(rng)
		c := send(url, pick(rng, call{Method: "tessel_getHeader"}, call{Method: "tessel_getState", Params: params{Keys: []blob{key}, Proof: true}}))
		var a answer
		if json.Unmarshal(c.Result, &a) != nil {
			continue
		}
		found, _ := s.drafts.Load(a.Hash)
		d, _ := found.(*draft)
		if d == nil || !d.valid || d.ref != a.ref || d.StateRoot != a.StateRoot {
			return fmt.Errorf("%s named %v, which is no valid block", url, a.ref)
		}
		if want := d.state.get(key); c.Method == "tessel_getState" &&
			(len(a.Values) != 1 || len(a.Proofs) != 1 || orEmpty(a.Values[0]) != want || !proves(a.Proofs[0], d.StateRoot, key, want)) {
			return fmt.Errorf("%s gave a wrong value or proof for %v at %v", url, key, a.ref)
		}
	}
	return nil
}

// contradict ends the story with finality that cannot be obeyed. The node that
// is told must halt, refuse queries and say why, after a restart too.
func (s *story) contradict(ctx context.Context) error {
	branch := s.grow(s.head.link, 1, pick(s.signer.rng, "", "wrong root"))
	err := errors.Join(s.submit(branch), s.certify(branch[0].ref))
	if branch[0].valid {
		_ = s.certify(s.grow(s.head.link, 1, "")[0].ref) // it may say no, but must halt
	}
	for restarts := 0; err == nil && restarts < 2; restarts++ {
		if err = s.await(ctx, 0, func(st status) bool { return st.State == "halted" && st.Reason != "" }); err != nil {
			break
		}
		url := s.net.Nodes[0].RPC
		query := send(url, call{Method: "tessel_getState", Params: params{Keys: []blob{"a"}}})
		if ready := send(url, call{Method: "/readyz"}); query.Code != -32001 || ready.Code != 503 {
			return fmt.Errorf("a halted node gave %d to a query and %d to /readyz", query.Code, ready.Code)
		}
		if restarts == 0 {
			err = s.restart(0)
		}
	}
	return err
}
