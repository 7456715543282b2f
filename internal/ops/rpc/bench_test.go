package rpc_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
)

// BenchmarkQuery counts the client's work too, since both are in this process.
func BenchmarkQuery(b *testing.B) {
	r := start(b)
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(10)
	workload := refchain.New(0, refchain.Reference)
	for range 10 {
		workload.Skip(refchain.Full)
	}
	b.SetParallelism(8)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for rng := rand.New(rand.NewPCG(rand.Uint64(), 0)); pb.Next(); {
			q := workload.Query(rng)
			if _, err := r.State(b.Context(), api.Query{Keys: []chain.Bytes{q.Key}, Proof: q.Proof}); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "queries/s")
}

// BenchmarkSubmitFullBlock times a signer's call, from its encoding to the
// reply. The node has the block already, so that leaves out coding and saving.
func BenchmarkSubmitFullBlock(b *testing.B) {
	r := start(b)
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(1)
	block, err := r.Block(b.Context(), api.Latest)
	r.check(err)
	r.Client = r.signer
	b.Run("bytes", func(b *testing.B) {
		for b.Loop() {
			r.check(r.SubmitBlock(b.Context(), block))
		}
	})
	b.Run("hex", func(b *testing.B) {
		for b.Loop() {
			r.check(r.Call(b.Context(), "tessel_submitBlock", params{"block": chain.Bytes(api.PackBlock(block))}, nil))
		}
	})
	b.Run("spelt", func(b *testing.B) {
		for b.Loop() {
			r.check(r.Call(b.Context(), "tessel_submitBlock", params{"block": api.BlockOf(block)}, nil))
		}
	})
}

// BenchmarkKindsOfQuery gives the time a key on one connection. Its client decodes nothing, so most of that is the node's.
func BenchmarkKindsOfQuery(b *testing.B) {
	r := start(b)
	r.openSequencer(chain.MaxPayloadBytes)
	r.step(10)
	workload, random := refchain.New(0, refchain.Reference), rand.New(rand.NewPCG(1, 0))
	for range 10 {
		workload.Skip(refchain.Full)
	}
	for _, transport := range []string{"http", "websocket"} {
		for _, calls := range []int{1, 50} {
			for _, proof := range []bool{false, true} {
				messages := make([][]byte, 1000)
				for i := range messages {
					var batch [][]byte
					for range calls {
						batch = append(batch, fmt.Appendf(nil, `{"jsonrpc":"2.0","id":1,"method":"tessel_getState","params":{"keys":["0x%x"],"proof":%t}}`, workload.Query(random).Key, proof))
					}
					if messages[i] = batch[0]; calls > 1 {
						messages[i] = fmt.Appendf(nil, "[%s]", bytes.Join(batch, []byte(",")))
					}
				}
				b.Run(fmt.Sprintf("%s/calls=%d/proof=%t", transport, calls, proof), func(b *testing.B) {
					ask, reply := dialPlainly(b, transport, r.node.RPCURL()), new(bytes.Buffer)
					for i := 0; b.Loop(); i++ {
						reply.Reset()
						if _, err := reply.ReadFrom(ask(messages[i%len(messages)])); err != nil || bytes.Count(reply.Bytes(), []byte(`"values"`)) != calls {
							b.Fatalf("%.200s: %v", reply, err)
						}
					}
					b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*calls), "µs/key")
				})
			}
		}
	}
}

func dialPlainly(b *testing.B, transport, url string) (ask func(message []byte) io.Reader) {
	r := rig{TB: b}
	if transport == "websocket" {
		ws, _, err := websocket.Dial(b.Context(), url, nil)
		r.check(err)
		b.Cleanup(func() { ws.CloseNow() })
		ws.SetReadLimit(-1)
		return func(message []byte) io.Reader {
			r.check(ws.Write(context.Background(), websocket.MessageText, message))
			_, reply, err := ws.Reader(context.Background())
			r.check(err)
			return reply
		}
	}
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	r.check(err)
	b.Cleanup(func() { conn.Close() })
	in := bufio.NewReader(conn)
	return func(message []byte) io.Reader {
		_, err := fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(message), message)
		r.check(err)
		reply, err := http.ReadResponse(in, nil)
		r.check(err)
		return reply.Body
	}
}
