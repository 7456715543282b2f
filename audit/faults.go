package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const defaultHistory, defaultHeadAge = 43200, 60_000

const powerCut, diskFails, diskFills = "power cut", "disk fails", "disk fills"

// A victim is one node, and the only owner of its process.
type victim struct {
	*run
	index     int
	rng       *rand.Rand
	life      *life
	process   *os.Process
	exited    chan struct{} // nil while the process is the devnet's
	backup    *settings
	abandoned *settings
	disk      disk  // if it has one of its own
	logged    int64 // where this life begins in the log
	lostData  bool  // a story has harmed its blocks or its state, in any life
}

func between(rng *rand.Rand, low, high float64) time.Duration {
	return time.Duration((low + rng.Float64()*(high-low)) * float64(time.Second))
}

// torment deals faults until ctx ends, and leaves the node running. The short
// waits make faults land during recovery from the last one.
func (v *victim) torment(ctx context.Context) error {
	if v.powerCuts || v.spillAt != "" {
		if err := v.restart(ctx, "wipe", 0); err != nil {
			return err
		}
	}
	for fault := v.nextFault(ctx); ctx.Err() == nil; fault = v.nextFault(ctx) {
		down := pick(v.rng, between(v.rng, 0.1, 1), between(v.rng, 1, 4), between(v.rng, 4, 12))
		if v.powerCuts || v.damages || v.spilling() {
			down /= 4 // so that there is time for many faults
		}
		if fault == cutOff {
			if err := v.cutOff(ctx); err != nil {
				return err
			}
			continue
		}
		if fault == damageRunning {
			if err := v.damageUnderfoot(ctx); err != nil || ctx.Err() != nil {
				return err
			}
			fault = pick(v.rng, "kill", "stop")
		}
		if fault != "pause" {
			if err := v.restart(ctx, fault, down); err != nil {
				return fmt.Errorf("node %d, %s: %w", v.index, fault, err)
			}
			continue
		}
		if v.rng.IntN(10) == 0 && v.spillAt == "" {
			down = 35 * time.Second // long enough for its peers to hang up
		}
		from := now()
		_ = v.process.Signal(syscall.SIGSTOP) // if it died by itself, the record shows that
		sleep(ctx, down)
		_ = v.process.Signal(syscall.SIGCONT)
		v.life.Pauses = append(v.life.Pauses, span{from, now()})
	}
	return nil
}

// nextFault waits for a fault's time, and says which it is.
func (v *victim) nextFault(ctx context.Context) string {
	faults := []string{"pause", "pause", "kill", "kill", "stop", "wipe", "old", "old", "checkpoint", "checkpoint", "add-checkpoint"}
	if v.spillAt == "" {
		wait := pick(v.rng, between(v.rng, 0.05, 1), between(v.rng, 1, 6), between(v.rng, 6, 25))
		if v.powerCuts || v.damages {
			wait /= 4 // a missing fsync shows only if a cut finds the right instant, so there must be many
		}
		sleep(ctx, wait)
	} else if sleep(ctx, between(v.rng, 0, 2)) && v.awaitSpill(ctx) {
		sleep(ctx, pick(v.rng, between(v.rng, 0, 0.1), between(v.rng, 0, 0.7)))
		faults = []string{"pause", "pause", "kill", "kill", "kill", "stop", "old"}
	} else {
		sleep(ctx, between(v.rng, 4, 8)) // for clients to read the state that it ended with
		return pick(v.rng, "wipe", "wipe", "old", "checkpoint")
	}
	if v.powerCuts {
		faults = append(faults, powerCut, powerCut, powerCut, powerCut, powerCut, diskFails, diskFills)
	}
	if v.cutOffs {
		faults = append(faults, slices.Repeat([]string{cutOff}, 5)...)
	}
	if v.damages {
		faults = append(faults, slices.Repeat([]string{damageStopped, damageStopped, damageRunning, loseFile}, 3)...)
	}
	return pick(v.rng, faults...)
}

// spilling looks for the file that docs/storage.md names.
func (v *victim) spilling() bool {
	_, err := os.Stat(filepath.Join(v.datadir(), "state", "window.spill"))
	return err == nil
}

// awaitSpill returns false if the node reaches the tip first.
func (v *victim) awaitSpill(ctx context.Context) bool {
	for !v.spilling() && sleep(ctx, 20*time.Millisecond) {
		if _, s := statusOf(v.net.Nodes[v.index].RPC); s.State == "live" && s.Head.Height >= int64(v.history) {
			return false
		}
	}
	return true
}

func (v *victim) datadir() string {
	if v.disk != "" {
		return filepath.Join(string(v.disk), "node")
	}
	return v.net.Nodes[v.index].Datadir
}

func (v *victim) backupDir() string { return v.net.Nodes[v.index].Datadir + ".old" }

// abandonedDir has the disk that the older copy last replaced. Its files have the same
// names as the node's, and other contents.
func (v *victim) abandonedDir() string { return v.net.Nodes[v.index].Datadir + ".abandoned" }

// strike ends the process, and leaves its disk as the fault would.
func (v *victim) strike(fault string) (err error) {
	v.life.Fault, v.life.Spilling = fault, v.spilling()
	switch fault {
	case "stop", loseFile:
		return v.end(syscall.SIGTERM)
	case damageStopped:
		return v.end(pick(v.rng, syscall.SIGKILL, syscall.SIGTERM))
	case powerCut:
		// Dying first flushes nothing, and keeps the node from seeing its disk fail.
		return errors.Join(v.end(syscall.SIGKILL), v.disk.fail(), v.disk.repair())
	case diskFails, diskFills:
		broken := now()
		if fault == diskFails {
			err = v.disk.fail()
		} else {
			v.disk.fill()
		}
		// It may have nothing to write. If it carries on regardless, the next start shows what it lost.
		v.gone(followMs)
		err = errors.Join(err, v.end(syscall.SIGKILL), v.disk.repair())
		v.life.End = broken
		return err
	}
	return v.end(syscall.SIGKILL)
}

func (v *victim) restart(ctx context.Context, fault string, down time.Duration) error {
	if err := v.strike(fault); err != nil {
		return err
	}
	if v.powerCuts && v.disk == "" {
		old := v.datadir()
		v.disk = disk(filepath.Join(v.dir, fmt.Sprint("disk", v.index)))
		if err := errors.Join(os.RemoveAll(old), v.disk.create()); err != nil {
			return err
		}
	}
	next := &life{Node: v.index, Disk: "kept", settings: v.life.settings}
	if v.life.DamagedAt != 0 || fault == damageStopped || fault == loseFile {
		next.Disk, next.Damaged = "damaged", true
	}
	dir, backup := v.datadir(), v.backupDir()
	_, tip := statusOf(v.net.Sequencer.RPC)
	history := pick[int64](v.rng, 0, defaultHistory, 1, 8)
	var err error
	switch {
	case fault == damageStopped:
		err = v.damage(&next.settings)
	case fault == loseFile:
		next.Lost, err = v.loseFile(&next.settings)
	case fault == "add-checkpoint":
		next.Checkpoint = &tip.Finalized
	case fault == "wipe" || fault == "checkpoint":
		next.Disk, next.settings = "wiped", settings{History: history}
		if fault == "checkpoint" {
			next.Checkpoint = &tip.Finalized
		}
		err = os.RemoveAll(dir)
	case fault == "old" && v.backup != nil:
		next.Disk, next.settings = "old", *v.backup
		v.abandoned = &v.life.settings
		err = errors.Join(copyDir(dir, v.abandonedDir()), copyDir(backup, dir))
	case v.backup == nil || fault == "stop":
		saved := next.settings
		v.backup = &saved
		err = copyDir(dir, backup)
	}
	if err == nil && v.disk != "" && next.Disk != "kept" {
		err = v.disk.sync() // or a power cut would undo the audit's own work
	}
	if err != nil {
		return err
	}
	next.MaxHeadAge, next.AllowStaleStart = pick[int64](v.rng, defaultHeadAge, 4000, 4000), v.rng.IntN(5) == 0
	sleep(ctx, down)
	return v.start(next)
}

func copyDir(from, to string) error {
	err := errors.Join(os.MkdirAll(from, 0o700), os.RemoveAll(filepath.Join(from, "admin.sock")), os.RemoveAll(to))
	return errors.Join(err, os.CopyFS(to, os.DirFS(from)))
}

// gone waits for the process to exit, and reports whether it has.
func (v *victim) gone(ms int64) bool {
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		select {
		case <-v.exited:
			return true
		default:
			if v.exited == nil && v.process.Signal(syscall.Signal(0)) != nil {
				return true
			} else if time.Since(began).Milliseconds() >= ms {
				return false
			}
		}
	}
}

func (v *victim) end(signal syscall.Signal) error {
	v.life.End, v.life.Quit, v.life.Signal = now(), v.gone(0), signal
	_ = v.process.Signal(signal)
	if !v.gone(30_000) {
		return errors.Join(fmt.Errorf("still running 30 s after the signal %q", signal), v.process.Kill())
	}
	if v.exited == nil { // the devnet keeps the first life's log
		text, err := os.ReadFile(filepath.Join(v.dir, "devnet", "logs", filepath.Base(v.logPath())))
		v.life.Alarms = alarm.FindAllString(string(text), -1)
		return err
	}
	if text, err := os.ReadFile(v.logPath()); err == nil {
		text = text[v.logged:]
		from := max(0, len(text)-1000)
		if at := crashed.FindIndex(text); at != nil {
			from = at[0]
		}
		v.life.Output = fmt.Sprintf("%.1000s", text[from:])
		v.life.Alarms = alarm.FindAllString(string(text), -1)
		v.logged += int64(len(text))
	}
	return nil
}

func (v *victim) logPath() string { return filepath.Join(v.dir, fmt.Sprintf("node%d.log", v.index)) }

func (v *victim) start(l *life) error {
	args := slices.Clone(v.net.Nodes[v.index].Command)
	if i := slices.Index(args, "--history"); i >= 0 {
		args = slices.Delete(args, i, i+2)
	}
	args[0], args[slices.Index(args, "--datadir")+1] = v.tessel, v.datadir()
	if v.spillAt != "" {
		args[slices.Index(args, "--memory")+1] = v.spillAt
	}
	history := "all"
	if l.History > 0 {
		history = fmt.Sprint(l.History)
	}
	args = append(args, "--history", history, "--max-head-age", fmt.Sprint(l.MaxHeadAge, "ms"))
	if l.Checkpoint != nil {
		args = append(args, "--checkpoint", fmt.Sprintf("%d:0x%x", l.Checkpoint.Height, string(l.Checkpoint.Hash)))
	}
	if l.AllowStaleStart {
		args = append(args, "--allow-stale-start")
	}
	log, err := os.OpenFile(v.logPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	l.Start = now()
	fmt.Fprintln(log, "---", clock(l.Start), l.Disk, "disk", args[slices.Index(args, "--history"):])
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	go func() { // end waits for it
		_ = cmd.Wait()
		l.ExitCode = cmd.ProcessState.ExitCode()
		if status, ok := cmd.ProcessState.Sys().(syscall.WaitStatus); ok && status.Signaled() {
			l.DiedOf = status.Signal()
		}
		close(exited)
	}()
	v.process, v.exited = cmd.Process, exited
	v.begin(l)
	return nil
}

func (v *victim) begin(l *life) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.life, v.rec.Lives = l, append(v.rec.Lives, l)
}

// direct gives the sequencer orders until ctx ends, and leaves it signing.
func (r *run) direct(ctx context.Context, rng *rand.Rand) {
	lag := r.rec.FinalityLag
	reorg := func(depths ...int64) {
		_, tip := statusOf(r.net.Sequencer.RPC)
		r.order(call{Method: "dev_reorg", Params: params{Depth: min(pick(rng, depths...), max(1, tip.Head.Height))}})
	}
	for sleep(ctx, between(rng, 0, 1)) {
		switch rng.IntN(40) {
		case 0, 1, 2:
			reorg(1, 2, 3)
		case 3, 4:
			reorg(4, lag/2, lag)
		case 5:
			for range 3 {
				reorg(1, lag/2, lag)
				sleep(ctx, between(rng, 0, 0.1))
			}
		case 6:
			r.order(call{Method: "dev_reorg", Params: params{Depth: lag + 2}, WantCode: -32000})
		case 7:
			r.order(call{Method: "dev_pause"})
			sleep(ctx, between(rng, 2, 12))
			if rng.IntN(2) == 0 {
				reorg(1, lag)
				sleep(ctx, between(rng, 0, 6))
			}
			r.order(call{Method: "dev_resume"})
		default:
			value := blob(strings.Repeat(string(be(rng.Int64(), 1)), pick(rng, 1, 8, 8, 8, 32, 32, 300, r.largestValue)))
			r.order(call{Method: "dev_put", Params: params{Key: ownKey(rng), Value: pick(rng, encode(value), encode(value), encode(nil))}})
		}
	}
}

func (r *run) order(c call) {
	c = send(r.net.Sequencer.RPC, c)
	var head ref
	if c.ok() && decode(c.Result, &head) == nil {
		// A reply means published, and the sequencer's node serves the block a little later.
		for !r.witness(head.Hash, r.net.Sequencer.RPC) && now() < c.Got+followMs {
			time.Sleep(2 * time.Millisecond)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.Orders = append(r.rec.Orders, c)
}
