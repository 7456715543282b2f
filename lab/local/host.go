package local

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/lab/record"
)

// watchCPU samples the whole machine, since other programs take cores too. It
// records nothing where there is no /proc.
func (r *run) watchCPU(ctx context.Context) {
	var last cpuTimes
	for at := time.Duration(0); at <= r.record.To && r.sleepUntil(ctx, at); at = max(at, r.now()).Truncate(time.Second) + time.Second {
		now := readCPU()
		if all := now.all - last.all; last.all > 0 && all > 0 {
			r.mu.Lock()
			r.host.CPU = append(r.host.CPU, float32(1-(now.idle-last.idle)/all))
			r.host.Waiting = append(r.host.Waiting, float32((now.waitingUs-last.waitingUs)/1e6))
			r.host.Stolen = append(r.host.Stolen, float32((now.stolen-last.stolen)/all))
			r.host.DiskWaiting = append(r.host.DiskWaiting, float32((now.diskWaitingUs-last.diskWaitingUs)/1e6))
			r.mu.Unlock()
		}
		last = now
	}
}

type cpuTimes struct{ all, idle, stolen, waitingUs, diskWaitingUs float64 }

func readCPU() (t cpuTimes) {
	const idle, ioWait, steal = 4, 5, 8 // later columns repeat earlier ones
	stat, _ := os.ReadFile("/proc/stat")
	line, _, _ := strings.Cut(string(stat), "\n")
	for i, field := range strings.Fields(line) {
		if ticks, err := strconv.ParseFloat(field, 64); err == nil && i <= steal {
			t.all += ticks
			if i == idle || i == ioWait {
				t.idle += ticks
			} else if i == steal {
				t.stolen = ticks
			}
		}
	}
	t.waitingUs, t.diskWaitingUs = pressure("cpu"), pressure("io")
	return t
}

// pressure is how many microseconds some task has spent waiting for a resource.
func pressure(resource string) float64 {
	text, _ := os.ReadFile("/proc/pressure/" + resource)
	line, _, _ := strings.Cut(string(text), "\n")
	_, total, _ := strings.Cut(line, "total=")
	us, _ := strconv.ParseFloat(total, 64)
	return us
}

// A clock packet is the asker's time, and in the reply also the answerer's.
const clockBytes = 8

// compareClocks measures this host's clock against the first host's, in the
// quiet second half of each block's interval.
func (r *run) compareClocks(ctx context.Context) {
	if len(r.Hosts) < 2 {
		return
	}
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(r.Hosts[r.Index]))
	if err != nil {
		r.warn("host %d cannot compare clocks: %v", r.Index, err)
		return
	}
	var reading sync.WaitGroup
	reading.Go(func() { r.readClocks(conn) })
	interval := r.plan.Chain.Interval
	turn := interval*6/10 + interval*3/10*time.Duration(r.Index)/time.Duration(len(r.Hosts))
	for at := -r.plan.Warmup/interval*interval + turn; r.Index > 0 && r.sleepUntil(ctx, at); at += interval {
		_, _ = conn.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(nil, uint64(r.now())), r.Hosts[0])
	}
	<-ctx.Done()
	conn.Close()
	reading.Wait()
}

func (r *run) readClocks(conn *net.UDPConn) {
	buf := make([]byte, 2*clockBytes)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(buf)
		now := r.now()
		switch {
		case err != nil:
			return
		case n == clockBytes:
			_, _ = conn.WriteToUDPAddrPort(binary.BigEndian.AppendUint64(buf[:n], uint64(now)), from)
		case n == len(buf):
			sent, theirs := time.Duration(binary.BigEndian.Uint64(buf)), time.Duration(binary.BigEndian.Uint64(buf[clockBytes:]))
			r.mu.Lock()
			r.host.Clocks = append(r.host.Clocks, record.ClockSample{At: now, Behind: theirs - (sent+now)/2, RoundTrip: now - sent})
			r.mu.Unlock()
		}
	}
}
