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
	"sync/atomic"
	"syscall"
	"time"
)

// A story hands one node a random run of forks, invalid blocks and
// certificates. After each, all nodes must settle on what fork choice says.
type story struct {
	*run
	*signer
	nodes         []*victim
	drafts        sync.Map // by hash
	valid, signed []*draft // signed is guarded by mu
	answers       atomic.Int64
	head, final   *draft
}

func (o options) tell(ctx context.Context) (err error) {
	s := &story{run: &run{options: o}, signer: newSigner(o.seed)}
	defer func() {
		for _, v := range s.nodes {
			err = errors.Join(err, v.end(syscall.SIGTERM))
			if v.disk != "" {
				err = errors.Join(err, v.disk.unmount())
			}
		}
	}()
	if err := s.launch(ctx); err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer stop(nil)
	for i := range o.nodes * o.clients {
		watchers.Go(func() { stop(s.watch(ctx, s.net.Nodes[i%o.nodes].RPC, rand.New(rand.NewPCG(o.seed, uint64(1+i))))) })
	}
	steps, slowest := 0, map[string]int64{}
	for end := time.Now().Add(o.faults); time.Now().Before(end); steps++ {
		began := time.Now()
		what, err := s.step(ctx)
		if err = errors.Join(err, s.settle(ctx)); err != nil {
			return fmt.Errorf("%s, step %d, %s: %w", clock(now()), steps, what, err)
		}
		kind, _, _ := strings.Cut(what, ":")
		slowest[kind] = max(slowest[kind], time.Since(began).Milliseconds())
	}
	if err := s.contradict(ctx); err != nil {
		return fmt.Errorf("%s, conflicting finality: %w", clock(now()), err)
	}
	fmt.Printf("seed %d: %d steps to height %d, %d answers and a halt, with no promise broken\nslowest to settle, in ms: %v\n", o.seed, steps, s.head.Height, s.answers.Load(), slowest)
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
		submit := fmt.Sprint("127.0.0.1:", port+2)
		s.net.Nodes = append(s.net.Nodes, member{RPC: "http://" + rpc, Submit: "http://" + submit, Datadir: dir, Command: append([]string{
			s.tessel, "node", "--genesis", path, "--datadir", dir, "--rpc", rpc, "--submit", submit, "--allow-net", "127.0.0.0/8", "--memory", "256MiB",
			"--listen", fmt.Sprintf("/ip4/127.%d.0.1/udp/%d/quic-v1", 1+i, port+1)}, bootstrap...)})
		v := &victim{run: s.run, index: i, rng: rand.New(rand.NewPCG(s.seed, uint64(1000+i)))}
		if s.powerCuts {
			v.disk = disk(dir)
			if err := v.disk.create(); err != nil {
				return err
			}
		}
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
	s.final, s.signed = s.head, []*draft{s.head}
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
		s.mu.Lock()
		s.signed = append(s.signed, parent)
		s.mu.Unlock()
		branch = append(branch, parent)
		if parent.valid {
			s.valid = append(s.valid, parent)
		}
	}
	return branch
}

// submit hands blocks over. Only one that can become the head must be accepted.
func (s *story) submit(branch []*draft) error {
	for _, d := range branch {
		c := send(s.net.Nodes[0].Submit, call{Method: "tessel_submitBlock", Params: params{Block: encode(d.joined)}})
		if !c.ok() && (c.Code != -32000 || (d.valid && d.contains(s.final.link))) {
			return fmt.Errorf("submitting %v: %d %s%s", d.ref, c.Code, c.Message, c.Failure)
		}
	}
	return nil
}

// certify hands over a certificate, after a forgery of it that must be rejected.
func (s *story) certify(r ref) error {
	forged := []byte(s.certificate(r))
	forged[len(forged)-1]++
	if c := send(s.net.Nodes[0].Submit, call{Method: "tessel_submitCertificate", Params: params{Certificate: blob(forged)}}); c.Code != -32000 {
		return fmt.Errorf("a forged certificate for %v got %d %s%s", r, c.Code, c.Message, c.Failure)
	}
	if c := send(s.net.Nodes[0].Submit, call{Method: "tessel_submitCertificate", Params: params{Certificate: s.certificate(r)}}); !c.ok() {
		return fmt.Errorf("certifying %v: %d %s%s", r, c.Code, c.Message, c.Failure)
	}
	return nil
}

func (s *story) step(ctx context.Context) (string, error) {
	rng, head := s.signer.rng, s.head.link
	if s.damages && rng.IntN(3) == 0 {
		return "damage", s.damage(ctx, 1+rng.IntN(len(s.nodes)-1))
	}
	if s.stream && rng.IntN(4) > 0 {
		return s.stepStreamed(ctx)
	}
	if s.amid && rng.IntN(4) > 0 {
		return s.stepAmid(ctx)
	}
	fork := head.at(head.Height - rng.Int64N(min(head.Height-s.final.Height, 8)+1))
	outweigh, sound := head.Weight-fork.Weight+1, make([]string, 1+rng.IntN(6))
	switch what := pick(rng, "extend", "extend", "heavier", "tie", "flip back", "invalid", "invalid", "finalize", "below finality", "lighter but final", "final but withheld", "restart", "odd clock", "long rival", "long rival"); what {
	case "long rival":
		return s.longRival(ctx)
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
	case "final but withheld":
		if head.Height-fork.Height >= 2 {
			return what, s.withholdFinal(ctx, s.grow(fork, 1, "", ""))
		}
	case "restart":
		return what, s.restart(rng.IntN(len(s.nodes)))
	case "odd clock":
		return what, s.submit(s.grow(head, 1, what, ""))
	}
	return "extend", s.submit(s.grow(head, 1+rng.Int64N(3), sound...))
}

// withholdFinal certifies the end of a rival branch long before it hands that over. The node
// that is told cannot know how deep the fork lies, and so must refuse for all that time.
func (s *story) withholdFinal(ctx context.Context, branch []*draft) error {
	s.final = branch[len(branch)-1]
	err := s.certify(s.final.ref)
	sleep(ctx, lapseMs*time.Millisecond)
	if _, st := statusOf(s.net.Nodes[0].RPC); st.State == "live" {
		err = errors.Join(err, fmt.Errorf("it is live at %v, which %v rules out", st.Head, s.final.ref))
	}
	return errors.Join(err, s.submit(branch))
}

// longRival extends the chain by large blocks, and then hands over a longer
// branch a little at a time, so that nodes validate it while it arrives. It may
// turn invalid just before or after it wins, and a node may be killed meanwhile.
func (s *story) longRival(ctx context.Context) (string, error) {
	rng, fork := s.signer.rng, s.head.link
	s.busy = pick(rng, 100, 1500)
	defer func() { s.busy = 0 }()
	depth := 4 + rng.IntN(24)
	if err := errors.Join(s.submit(s.grow(fork, 1, make([]string, depth)...)), s.settle(ctx)); err != nil {
		return "long rival: the branch that it replaces", err
	}
	sound := make([]string, depth+1+rng.IntN(6))
	bad, defect := len(sound)-1-rng.IntN(min(len(sound), 9)), pick(rng, "", "", "wrong root", "wrong root", "key twice")
	sound[bad] = defect
	what := fmt.Sprintf("long rival: %d blocks for %d from %v, with %q at %d", len(sound), depth, fork.ref, defect, bad+1)
	gap, killAt := pick(rng, 0, 5*time.Millisecond, 60*time.Millisecond), rng.IntN(3*len(sound))
	for i, d := range s.grow(fork, 1, sound...) {
		err := s.submit([]*draft{d})
		if i == killAt && err == nil {
			// Not the first node, since what it is handed is not yet saved.
			err = s.restart(1 + rng.IntN(len(s.nodes)-1))
		}
		if err != nil {
			return what, err
		}
		sleep(ctx, gap)
	}
	return what, nil
}

func (s *story) restart(node int) error {
	fault := "kill"
	if s.powerCuts {
		fault = powerCut
	}
	if err := s.nodes[node].strike(fault); err != nil {
		return err
	}
	if l := s.nodes[node].life; l.Quit {
		return fmt.Errorf("node %d had ended by itself: %s", node, l.Output)
	}
	return s.nodes[node].start(storyLife(node))
}

// damage restarts a node with harmed files. Its disk is sometimes copied first, to supply stale ones later.
func (s *story) damage(ctx context.Context, node int) error {
	v := s.nodes[node]
	err := v.strike(damageStopped)
	if v.life.Quit {
		return fmt.Errorf("node %d had ended by itself: %s", node, v.life.Output)
	}
	if err == nil && v.rng.IntN(4) == 0 {
		err = copyDir(v.datadir(), v.backupDir())
	}
	var was, is savedFiles
	if err == nil {
		was, err = readSavedFiles(v.datadir())
	}
	if err == nil {
		err = v.damage(&v.life.settings)
	}
	if err == nil {
		is, err = readSavedFiles(v.datadir())
	}
	v.lostData = v.lostData || was.lostData(is)
	if err == nil && v.disk != "" {
		err = v.disk.sync() // or a later power cut would empty a file that the audit has rewritten
	}
	if err = errors.Join(err, v.start(storyLife(node))); err != nil || !was.lostProof(is) || !v.lostData {
		return err
	}
	// An earlier harm counts only if this start finds it.
	return s.extendIfHeadIsUnknown(ctx, node, func() bool { return was.lostData(is) || v.hasNamedDamage() })
}

// extendIfHeadIsUnknown signs a block for a node that has lost the proof of its former head, if it has lost data too and waits for one.
func (s *story) extendIfHeadIsUnknown(ctx context.Context, node int, lostData func() bool) error {
	unknown := false
	err := s.await(ctx, node, func(st status) bool {
		unknown = strings.Contains(st.Reason, "the record of its former head") && lostData()
		return unknown || s.isSettled(st)
	})
	if err != nil || !unknown {
		return err
	}
	branch := s.grow(s.head.link, 1, "")
	s.final = branch[0]
	return errors.Join(s.submit(branch), s.certify(s.final.ref))
}

func (s *story) isSettled(st status) bool {
	return st.State == "live" && st.Head == s.head.ref && st.Finalized == s.final.ref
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
		if err := s.await(ctx, i, s.isSettled); err != nil {
			return fmt.Errorf("the head should be %v, with %v final: %w", s.head.ref, s.final.ref, err)
		}
	}
	return nil
}

// await counts the time that passes, and not by the clock, which may be stepped.
func (s *story) await(ctx context.Context, node int, done func(status) bool) error {
	for began := time.Now(); sleep(ctx, 10*time.Millisecond); {
		c, st := statusOf(s.net.Nodes[node].RPC)
		if done(st) {
			return nil
		} else if time.Since(began).Milliseconds() > catchUpMs {
			return fmt.Errorf("after %d ms node %d says %+v%s", catchUpMs, node, st, c.Failure)
		}
	}
	return context.Cause(ctx)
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
