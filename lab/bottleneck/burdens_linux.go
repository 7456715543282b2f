package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/lab/steps"
)

// burdens are what the machines of some signers suffer. Signer 0 leads first.
type burdens struct {
	Burdened []int         `help:"Run each signer in a process of its own for --for, and burden these."`
	Withheld float64       `help:"The share of the time for which a burdened signer is stopped, as by a hypervisor."`
	Slice    time.Duration `default:"10ms" help:"The mean length of a stop and the run after it."`
	Fsync    time.Duration `help:"What each of its fsyncs takes."`
	AnyFsync time.Duration `help:"What each fsync of the other signers takes, and of all during the warm-up."`
	Cores    []string      `sep:"/" help:"The cores of each signer, such as 0-7/8-15/16-23."`
	Beside   string        `help:"A command to run on a burdened signer's cores, such as 'bench/withhold.py 0.5 20'. It is given the signer's PID."`
	Copies   int           `help:"How many copies of each block its node puts on the same uplink, at twice the link's rate."`
	Member   int           `default:"-1" hidden:""`
	Dir      string        `hidden:""`
}

// runBurdened carries the packets of three processes, and prints what commits took in each quarter of the time.
func runBurdened(o options) (err error) {
	if o.Dir, err = os.MkdirTemp("", "signers"); err != nil {
		return err
	}
	defer os.RemoveAll(o.Dir)
	s := newSigners(o)
	if err := s.openLinks(o); err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	for i := range s.all {
		member := o.onCores(i, slices.Concat([]string{self}, os.Args[1:], []string{fmt.Sprint("--member=", i), "--dir=" + o.Dir}))
		if err := member.Start(); err != nil {
			return err
		}
		s.running.Go(func() {
			_ = member.Wait() // it prints its error
			fmt.Println("signer", i, "used", (member.ProcessState.UserTime() + member.ProcessState.SystemTime()).Round(time.Millisecond), "of CPU")
		})
		if slices.Contains(o.Burdened, i) {
			time.AfterFunc(o.Warmup, func() {
				go withhold(ctx, o, member.Process)
				if o.Beside != "" {
					go o.onCores(i, append(strings.Fields(o.Beside), fmt.Sprint(member.Process.Pid))).Run() // it prints its error
				}
				s.all[i].relay(ctx, o)
			})
		}
	}
	s.running.Wait()
	if o.Writes == 0 {
		return nil
	}
	return printReleases(o.Dir)
}

// onCores is a command that runs on a signer's, and ends with this process at the latest.
func (b burdens) onCores(signer int, words []string) *exec.Cmd {
	if signer < len(b.Cores) {
		words = append([]string{"taskset", "-c", b.Cores[signer]}, words...)
	}
	command := exec.Command(words[0], words[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func withhold(ctx context.Context, o options, p *os.Process) {
	for chance := rand.New(rand.NewPCG(o.Seed, uint64(p.Pid))); ctx.Err() == nil && o.Withheld > 0; {
		slice := chance.ExpFloat64() * float64(o.Slice)
		_ = p.Signal(syscall.SIGSTOP) // it may have ended
		time.Sleep(time.Duration(slice * o.Withheld))
		_ = p.Signal(syscall.SIGCONT)
		time.Sleep(time.Duration(slice * (1 - o.Withheld)))
	}
}

// relay fills an uplink as a node's relay would that never yields. Its period drifts against that of the blocks.
func (m *signer) relay(ctx context.Context, o options) {
	perMs := int(2 * o.Mbit[0] * 1000 / 8 / mtu)
	for ticks := time.Tick(peakInterval - time.Millisecond); ctx.Err() == nil; <-ticks {
		for packet := range o.Copies * chain.MaxPayloadBytes / mtu {
			if m.up.pass(o, mtu); packet%perMs == perMs-1 {
				time.Sleep(time.Millisecond)
			}
		}
	}
}

// blockThread waits in a system call, as an fsync does.
func blockThread(d time.Duration) {
	for left := syscall.NsecToTimespec(int64(d)); syscall.Nanosleep(&left, &left) == syscall.EINTR; {
	}
}

// runMember is one of those processes.
func runMember(o options) error {
	s, i, began := newSigners(o), o.Member, time.Now()
	runtime.GOMAXPROCS(runtime.NumCPU()) // or Go would go down to one, once each thread is tied to a core
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData:
		case o.Fsync > 0 && slices.Contains(o.Burdened, i) && time.Since(began) > o.Warmup:
			blockThread(o.Fsync)
		case o.AnyFsync > 0:
			blockThread(o.AnyFsync)
		}
		return nil
	}))
	if err := s.open(o, i, o.Dir, files); err != nil {
		return err
	}
	defer s.all[i].Close()
	for ; time.Since(began) < o.Warmup; time.Sleep(peakInterval) {
		if lead, _ := s.all[i].Lead(); i == 0 && lead.Leader == "" {
			slog.Debug("starting the group", "error", s.all[i].Init(context.Background()))
		} else if i == 0 && !lead.Mine {
			s.all[i].takeLead()
		}
	}
	if lead, _ := s.all[i].Lead(); i == 0 && !lead.Mine {
		return errors.New("signer 0 has not come to lead")
	}
	means, whole := steps.Of(s.all[i].Group), steps.Of(s.all[i].Group)
	means.Since()
	whole.Since()
	for quarter := range 4 {
		time.Sleep(o.For / 4)
		took := map[string][]int64{}
		for _, c := range s.since(time.Now().Add(-o.For / 4)) {
			what := fmt.Sprintf("quarter %d, added lag under signer %d", quarter+1, i)
			took[what] = append(took[what], c.shown.Sub(c.signed).Milliseconds())
		}
		if line := means.Since(); len(took) > 0 {
			printTimes(took)
			fmt.Println("  mean ms:", line)
		}
	}
	fmt.Println("signer", i, "mean ms:", whole.Since())
	return s.releases.save(fmt.Sprint(o.Dir, "/", i, releasesSuffix), began.Add(o.Warmup))
}

func printTimes(took map[string][]int64) {
	for _, what := range slices.Sorted(maps.Keys(took)) {
		ms, n := slices.Sorted(slices.Values(took[what])), len(took[what])
		var sum int64
		for _, one := range ms {
			sum += one
		}
		fmt.Printf("%s: mean %.1f ms, least %d, p50 %d, p90 %d, p99 %d, most %d, of %d\n", what, float64(sum)/float64(n), ms[0], ms[n/2], ms[n*9/10], ms[n*99/100], ms[n-1], n)
	}
}
