// Command replicate sends a full block every 100 ms across one emulated link, and
// prints how long each took until it was acknowledged. It needs root.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"
)

type options struct {
	Over        string        `enum:"reno,cubic,bbr,quic" default:"bbr"`
	Stripes     int           `default:"1"`
	Mbit        []int64       `default:"1000"`
	RTT         time.Duration `default:"100ms"`
	Queue       time.Duration `default:"100ms"`
	LossPercent float64       `default:"0.1"`
	Blocks      int           `default:"120"`
	Seed        uint64        `default:"1"`
	Upload      bool          `hidden:""`
	Inside      bool          `hidden:""`
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	var o options
	command := kong.Parse(&o)
	if !o.Inside {
		inside := exec.Command("/proc/self/exe", append(os.Args[1:], "--inside")...)
		inside.Stdout, inside.Stderr = os.Stdout, os.Stderr
		inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
		command.FatalIfErrorf(inside.Run())
		return
	}
	must(openLink(o)).hub.Store(26000)
	connect := overTCP
	if o.Over == "quic" {
		connect = overQUIC
	}
	pair, size := connect(o), 1<<20/o.Stripes
	var senders []io.ReadWriter
	for range o.Stripes {
		from, to := pair()
		senders = append(senders, from)
		go func() {
			for b := make([]byte, size); ; to.Write(b[:1]) {
				must(io.ReadFull(to, b))
			}
		}()
	}
	var mu sync.Mutex
	var took []time.Duration
	parts, began := make([]int, o.Blocks), time.Now()
	due := func(i int) time.Time { return began.Add(time.Duration(i) * 100 * time.Millisecond) }
	for _, c := range senders {
		go func() {
			for i := range o.Blocks {
				time.Sleep(time.Until(due(i)))
				c.Write(make([]byte, size))
			}
		}()
		go func() {
			for i := range o.Blocks {
				must(c.Read(make([]byte, 1)))
				mu.Lock()
				if parts[i]++; parts[i] == o.Stripes {
					took = append(took, time.Since(due(i)).Round(time.Millisecond))
				}
				mu.Unlock()
			}
		}()
	}
	time.Sleep(time.Until(due(o.Blocks + 3)))
	mu.Lock()
	n, first := len(took), took[0]
	slices.Sort(took)
	fmt.Printf("%s x%d rtt %v: %d of %d blocks; first %v p50 %v p90 %v max %v\n", o.Over, o.Stripes, o.RTT, n, o.Blocks, first, took[n/2], took[n*9/10], took[n-1])
}

func overTCP(o options) func() (from, to io.ReadWriter) {
	l := must(net.Listen("tcp", near.String()+":26000"))
	d := net.Dialer{Control: func(_, _ string, c syscall.RawConn) (err error) {
		c.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, o.Over) })
		return err
	}}
	return func() (io.ReadWriter, io.ReadWriter) {
		return must(d.Dial("tcp", far.String()+":26000")), must(l.Accept())
	}
}

func overQUIC(options) func() (from, to io.ReadWriter) {
	public, key, _ := ed25519.GenerateKey(nil)
	t := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must(x509.CreateCertificate(nil, t, t, public, key))
	secure := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, InsecureSkipVerify: true, NextProtos: []string{"trial"}}
	config, ctx := &quic.Config{InitialStreamReceiveWindow: 8 << 20, InitialConnectionReceiveWindow: 8 << 20}, context.Background()
	l := must(quic.ListenAddr(near.String()+":26000", secure, config))
	return func() (io.ReadWriter, io.ReadWriter) {
		from := must(must(quic.DialAddr(ctx, far.String()+":26000", secure, config)).OpenStream())
		from.Write([]byte{0})
		to := must(must(l.Accept(ctx)).AcceptStream(ctx))
		to.Read([]byte{0})
		return from, to
	}
}
