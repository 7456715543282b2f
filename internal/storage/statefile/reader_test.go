package statefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/proof"
)

func TestAHarmedFileGivesAnErrorOrTheRightState(t *testing.T) {
	want := someState(12)
	path, file := mustBuild(t, strings.Join(linesOf(want), ""), BuildOptions{chunkBytes: 100})
	read := func(file []byte) (map[string][]byte, error) {
		if err := os.WriteFile(path, file, 0o644); err != nil {
			t.Fatal(err)
		}
		return readFrom(t, path, 0)
	}
	for at := range file {
		if _, err := read(file[:at]); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Fatalf("cut at %d: %v", at, err)
		}
		harmed := slices.Clone(file)
		harmed[at] ^= 0x81
		if got, err := read(harmed); err == nil && !maps.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("with byte %d changed it holds another state", at)
		}
	}
	if _, err := read([]byte(linesOf(want)[0])); err == nil || !strings.Contains(err.Error(), "not written by `tessel snapshot build`") {
		t.Fatal(err)
	}
	file[len(magic)-1]++
	if _, err := read(file); err == nil || !strings.Contains(err.Error(), "it has format 2") {
		t.Fatal(err)
	}
}

// breaking sends only so much of an answer.
type breaking struct {
	http.ResponseWriter
	left int
	then func()
}

func (w *breaking) Write(b []byte) (int, error) {
	n, err := w.ResponseWriter.Write(b[:min(len(b), w.left)])
	if w.left -= n; w.left == 0 {
		w.ResponseWriter.(http.Flusher).Flush()
		w.then()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// sendPart answers with at most 1,000 bytes of the range that is asked for.
func sendPart(w http.ResponseWriter, r *http.Request, file []byte, size string) {
	var first int
	fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first)
	end := min(first+1000, len(file))
	w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", first, end-1, size))
	w.WriteHeader(http.StatusPartialContent)
	w.Write(file[first:end])
}

func TestADownloadThatEndsTwiceAtOnePlaceIsCutShort(t *testing.T) {
	_, file := mustBuild(t, strings.Join(linesOf(someState(400)), ""), tight)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(file[:len(file)/2]) }))
	defer server.Close()
	if _, err := readFrom(t, server.URL, 0); !errors.Is(err, errCut) {
		t.Fatal(err)
	}
}

func TestAHugeIndexTakesLittleMemoryAndStillLeadsToEveryChunk(t *testing.T) {
	testmark.Slow(t)
	const paddingBytes = 128 << 20
	want := someState(400)
	path, file := mustBuild(t, strings.Join(linesOf(want), ""), tight)
	index := int64(binary.BigEndian.Uint64(file[int64(len(file))-tailBytes:]))
	padding := bytes.Repeat(file[index:][:markBytes], paddingBytes/markBytes)
	if err := os.WriteFile(path, slices.Concat(file[:index], padding, file[index:]), 0o644); err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	got, err := readFrom(t, path, 0)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; err != nil || !maps.EqualFunc(got, want, bytes.Equal) || took > paddingBytes/2 {
		t.Fatalf("%d keys took %d bytes: %v", len(got), took, err)
	}
}

func TestAnIndexThatComesSlowlyIsDoneWithout(t *testing.T) {
	usual := patience
	defer func() { patience = usual }()
	patience.index = 10 * time.Millisecond
	want := someState(400)
	_, file := mustBuild(t, strings.Join(linesOf(want), ""), tight)
	index := int(binary.BigEndian.Uint64(file[int64(len(file))-tailBytes:]))
	var sentAll atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first int
		if fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &first); first < index || first >= len(file)-int(tailBytes) {
			sendPart(w, r, file[:max(index, first+int(tailBytes))], fmt.Sprint(len(file)))
			return
		}
		time.Sleep(patience.index)
		sentAll.Store(first+markBytes >= len(file)-int(tailBytes))
		sendPart(w, r, file[:first+markBytes], fmt.Sprint(len(file)))
	}))
	defer server.Close()
	if got, err := readFrom(t, server.URL, 0); err != nil || !maps.EqualFunc(got, want, bytes.Equal) || sentAll.Load() {
		t.Fatalf("it read %d keys, and waited for the whole index: %t; %v", len(got), sentAll.Load(), err)
	}
	if got, err := readFrom(t, server.URL, 3<<62); err != nil || len(got) == 0 || len(got) > len(want)/2 {
		t.Fatalf("the last quarter has %d keys: %v", len(got), err)
	}
}

func TestADownloadCarriesOnWhereItWas(t *testing.T) {
	usual := patience
	defer func() { patience = usual }()
	patience.pause = time.Millisecond
	want := someState(400)
	_, file := mustBuild(t, strings.Join(linesOf(want), ""), tight)
	whole := func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
	}
	var requests atomic.Int64
	for name, serve := range map[string]http.HandlerFunc{
		"broken connections": func(w http.ResponseWriter, r *http.Request) { whole(&breaking{w, 1000, func() {}}, r) },
		"a busy server": func(w http.ResponseWriter, r *http.Request) {
			if requests.Load()%2 == 0 {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			whole(w, r)
		},
		"no ranges": func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Range")
			whole(&breaking{w, 5000 * int(requests.Load()), func() {}}, r)
		},
		"short ranges":                        func(w http.ResponseWriter, r *http.Request) { sendPart(w, r, file, fmt.Sprint(len(file))) },
		"short ranges of a file with no size": func(w http.ResponseWriter, r *http.Request) { sendPart(w, r, file, "*") },
		"answers with no length that end early": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Transfer-Encoding", "identity")
			w.Write(file[:min(len(file), 5000*int(requests.Load()))])
		},
		"connections that close before the answer": func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Connection", "close"); requests.Load()%3 != 1 {
				panic(http.ErrAbortHandler)
			}
			whole(w, r)
		},
		"a stall": func(w http.ResponseWriter, r *http.Request) {
			if requests.Load() == 4 {
				w = &breaking{w, 1000, func() { <-r.Context().Done() }}
			}
			whole(w, r)
		},
	} {
		requests.Store(0)
		if patience.stall = usual.stall; name == "a stall" {
			patience.stall = 2 * time.Second
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			serve(w, r)
		}))
		got, err := readFrom(t, server.URL, 0)
		server.Close()
		if err != nil || !maps.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s: %d keys, %v", name, len(got), err)
		}
	}
}

func TestAResumedReadPassesOverWhatCameBefore(t *testing.T) {
	path, file := mustBuild(t, strings.Join(linesOf(someState(400)), ""), tight)
	clear(file[100 : len(file)/3])
	if err := os.WriteFile(path, file, 0o644); err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { http.ServeFile(w, r, path) }))
	defer server.Close()
	for _, location := range []string{path, server.URL} {
		if got, err := readFrom(t, location, 3<<62); err != nil || len(got) < 50 || len(got) > 150 {
			t.Errorf("%s: %d keys, %v", location, len(got), err)
		}
	}
}

func TestAnErrorLeavesOutTheSecretsOfAURL(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	signed := strings.Replace(server.URL, "//", "//user:secret@", 1) + "/state?token=secret"
	_, refused := Open(t.Context(), signed, nil)
	server.Close()
	_, absent := Open(t.Context(), strings.Replace(signed, server.Listener.Addr().String(), testport.Address(t), 1), nil)
	if refused == nil || absent == nil || !strings.Contains(refused.Error(), "404") || strings.Contains(refused.Error()+absent.Error(), "secret") {
		t.Fatal(refused, absent)
	}
}

func TestAPartThatIsWantedAgainIsReadAgainOrBlamesThePipe(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("a pipe has no path there")
	}
	path, file := mustBuild(t, strings.Join(linesOf(someState(400)), ""), tight)
	noRanges := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(file) }))
	defer noRanges.Close()
	for _, reached := range []uint64{0, 1 << 63, 1<<64 - 1} {
		out, in, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		go func() { in.Write(file); in.Close() }()
		for location, want := range map[string]error{path: nil, noRanges.URL: nil, fmt.Sprint("/dev/fd/", out.Fd()): ErrPassed} {
			r, err := Open(t.Context(), location, nil)
			if err != nil {
				t.Fatal(err)
			}
			if _, err = r.ChunkAt(proof.Prefix{Bits: reached, Len: 64}); err != nil {
				t.Fatal(err)
			}
			c, err := r.ChunkAt(proof.Prefix{})
			if r.Close(); !errors.Is(err, want) || (err == nil && (c.Prefix.Bits != 0 || c.Verify(r.Root) != nil)) {
				t.Errorf("%s, after %x: %v", location, reached, err)
			}
		}
	}
}
