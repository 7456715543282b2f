// Command move follows docs/moving-a-chain.md with a made-up state, on real processes, and prints the time
// and the peak memory of each step. It deletes each copy of the state once it can, so it needs room for two.
//
//	go build -o out/ ./cmd/tessel && go build -C bench -o ../out/ ./move
//	out/move -tessel out/tessel -dir out/moved -keys 100000000
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/util/units"
)

const (
	height = 9_000_000
	// Values have 8 to 128 bytes, so a pair has 100 on average.
	keyBytes, minValueBytes, maxValueBytes = 32, 8, 128
	checkedKeys                            = 20_000
)

var (
	tessel = flag.String("tessel", "tessel", "the program")
	dir    = flag.String("dir", "out/moved", "a new directory, which is removed at the end")
	keys   = flag.Uint64("keys", 1_000_000, "how many pairs, of 100 bytes on average")
	subnet = flag.String("subnet", "127.18", "the first two bytes of the nodes' addresses")
	limit  = flag.Duration("limit", 30*time.Minute, "after which all is stopped")
	saves  = flag.Bool("save", false, "also measure a node's lag while its state is saved, which takes room for a third copy")
	signer = flag.Bool("signer", false, "be the sequencer of a run (internal)")
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

// check panics, so that deferred calls end the other processes.
func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func in(name string) string { return filepath.Join(*dir, name) }

// pair makes up the ith, in a buffer.
func pair(i uint64, buffer []byte) (key, value []byte) {
	random := rand.NewPCG(i, 1)
	size := keyBytes + minValueBytes + int(random.Uint64()%(maxValueBytes-minValueBytes+1))
	for buffer = buffer[:0]; len(buffer) < size; {
		buffer = binary.BigEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:keyBytes], buffer[keyBytes:size]
}

func writePairs(to io.WriteCloser) (total int) {
	defer to.Close()
	out, buffer := bufio.NewWriterSize(to, 1<<20), make([]byte, 256)
	var line []byte
	for i := range *keys {
		key, value := pair(i, buffer)
		line = hex.AppendEncode(append(line[:0], `{"key": "0x`...), key)
		line = append(hex.AppendEncode(append(line, `", "value": "0x`...), value), "\"}\n"...)
		must(out.Write(line))
		total += len(key) + len(value)
	}
	check(out.Flush())
	return total
}

// step is a process, and how long it took to do its part.
type step struct {
	*exec.Cmd
	name  string
	began time.Time
	took  time.Duration
}

func newStep(ctx context.Context, name, program string, args ...string) *step {
	s := &step{Cmd: exec.CommandContext(ctx, program, args...), name: name, began: time.Now()}
	s.Stdout, s.Stderr = os.Stderr, os.Stderr
	return s
}

func (s *step) done() { s.took = time.Since(s.began) }

func (s *step) end() {
	check(s.Wait())
	if s.took == 0 {
		s.done()
	}
	usage := s.ProcessState.SysUsage().(*syscall.Rusage)
	fmt.Printf("%s: %.0f s; in all %.0f s of CPU, and at most %s of memory\n", s.name, s.took.Seconds(),
		(s.ProcessState.UserTime() + s.ProcessState.SystemTime()).Seconds(), units.Bytes(usage.Maxrss<<10))
}

func (s *step) stop() {
	check(s.Process.Signal(syscall.SIGTERM))
	s.end()
}

func submitPort(node int) string { return fmt.Sprintf("%s.%d.1:7353", *subnet, node) }

// startNode returns once the node's status is as wanted.
func startNode(ctx context.Context, name string, i int, ready func(api.Status) bool, more ...string) (*step, api.Status) {
	s := newStep(ctx, name, *tessel, append([]string{"node", "--genesis", in("genesis.json"), "--datadir", in(fmt.Sprint("node", i)), "--rpc", "off", "--submit", submitPort(i),
		"--listen", fmt.Sprintf("/ip4/%s.%d.1/udp/7350/quic-v1", *subnet, i), "--allow-net", "127.0.0.0/8"}, more...)...)
	check(s.Start())
	for node := client.New(submitPort(i)); ; time.Sleep(100 * time.Millisecond) {
		check(ctx.Err())
		if status, err := node.Status(ctx); err == nil && ready(status) {
			s.done()
			return s, status
		}
	}
}

// checkAnswers reads keys that were there, keys that the sequencer has changed, and keys that are absent, all with proofs.
func checkAnswers(ctx context.Context, node int) {
	v := client.Verifier{Client: client.New(submitPort(node)), Genesis: readGenesis(), MaxAge: client.AnyAge}
	for batch := range uint64(checkedKeys / 100) {
		var asked, want [][]byte
		for j := range uint64(100) {
			i := rand.N(*keys + *keys/10)
			if batch == 0 {
				i = j
			}
			key, value := pair(i, nil)
			if i >= *keys {
				value = nil
			} else if i < writesPerBlock {
				value = changedValue
			}
			asked, want = append(asked, key), append(want, value)
		}
		for j, value := range must(v.Get(ctx, api.Latest, asked...)).Values {
			if !bytes.Equal(value, want[j]) {
				log.Panicf("key %x has %x", asked[j], value)
			}
		}
	}
	fmt.Printf("node %d proved the right answer for %d keys\n", node, checkedKeys)
}

func readGenesis() *chain.Genesis {
	return must(chain.ParseGenesis(must(os.ReadFile(in("genesis.json")))))
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), *limit)
	defer cancel()
	if *signer {
		sign(ctx)
		return
	}
	check(os.Mkdir(*dir, 0o755))
	defer os.RemoveAll(*dir)
	defer time.Sleep(time.Second) // for the processes to be killed
	defer cancel()

	build := newStep(ctx, "build", *tessel, "snapshot", "build", "--from", "-", "--out", in("state"))
	pipe := must(build.StdinPipe())
	check(build.Start())
	fmt.Printf("%s pairs, %s\n", units.Count(*keys), units.Bytes(writePairs(pipe)))
	build.end()

	must(exec.Command(*tessel, "keygen", in("key")).Output())
	genesis := must(exec.Command(*tessel, "genesis", "--chain-id", "7", "--sequencer", in("key"), "--finality", in("key"), "--height", fmt.Sprint(height), "--state", in("state")).Output())
	check(os.WriteFile(in("genesis.json"), genesis, 0o644))

	first, status := startNode(ctx, "first node, from the file", 1, func(s api.Status) bool { return s.Head.Height == height }, "--snapshot", in("state"))
	check(os.Remove(in("state")))

	sequencer := newStep(ctx, "sequencer, with its blocks", must(os.Executable()), append(os.Args[1:], "-signer")...)
	sequencer.Stdout = os.Stdout
	check(sequencer.Start())
	sequencer.end()
	check(os.RemoveAll(in("sequencer")))
	checkAnswers(ctx, 1)

	head := must(client.New(submitPort(1)).Status(ctx)).Head
	second, _ := startNode(ctx, "second node, from the first", 2, func(s api.Status) bool { return s.Head == head && s.State == api.Live },
		"--bootstrap", status.Addresses[0], "--allow-stale-start")
	checkAnswers(ctx, 2)
	second.stop()
	first.stop()
}
