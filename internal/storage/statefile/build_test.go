package statefile

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
)

// tight makes a small state take many chunks, and its piles too large to sort.
var tight = BuildOptions{MemoryBytes: 2 << 10, chunkBytes: 300}

func someState(keys int) map[string][]byte {
	state := map[string][]byte{}
	for i := range keys {
		state[fmt.Sprint("key", i)] = fmt.Append(nil, "value", i)
	}
	return state
}

func lineOf(key, value []byte) string {
	return fmt.Sprintf(`{"key": "0x%x", "value": "0x%x"}`+"\n", key, value)
}

func linesOf(state map[string][]byte) []string {
	var lines []string
	for _, key := range slices.Sorted(maps.Keys(state)) {
		lines = append(lines, lineOf([]byte(key), state[key]))
	}
	return lines
}

// build also checks that nothing but the file is left behind.
func build(t *testing.T, text string, o BuildOptions) (string, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "state")
	_, err := Build(t.Context(), strings.NewReader(text), path, o)
	if left, _ := filepath.Glob(path + "*"); (err == nil) != slices.Equal(left, []string{path}) || len(left) > 1 || (err != nil && len(left) > 0) {
		t.Fatalf("Build returned %v and left %v", err, left)
	}
	return path, err
}

func mustBuild(t *testing.T, text string, o BuildOptions) (path string, file []byte) {
	t.Helper()
	path, err := build(t, text, o)
	if err == nil {
		file, err = os.ReadFile(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	return path, file
}

// readFrom verifies and returns all that a file has from a path on.
func readFrom(t *testing.T, location string, from uint64) (map[string][]byte, error) {
	r, err := Open(t.Context(), location, nil)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	state := map[string][]byte{}
	for {
		c, err := r.ChunkAt(proof.Prefix{Bits: from, Len: 64})
		if err != nil {
			return nil, err
		}
		if c.Verify(r.Root) != nil {
			return nil, r.Damaged(c.Prefix)
		}
		for w := range c.Writes() {
			state[string(w.Key)] = w.Value
		}
		if from = c.Prefix.Bits + 1<<(64-c.Prefix.Len); from == 0 {
			return state, nil
		}
	}
}

func TestAFileHoldsThePairsUnderTheirRoot(t *testing.T) {
	large := someState(40)
	for key := range large {
		large[key] = bytes.Repeat([]byte{7}, chain.MaxValueBytes)
	}
	for name, c := range map[string]struct {
		state map[string][]byte
		BuildOptions
	}{
		"one key":            {someState(1), tight},
		"two keys":           {someState(2), BuildOptions{chunkBytes: 1}},
		"a chunk for a key":  {someState(50), BuildOptions{chunkBytes: 1}},
		"piles dealt again":  {someState(700), BuildOptions{MemoryBytes: 600, chunkBytes: 60}},
		"piles cut up":       {someState(3000), BuildOptions{MemoryBytes: 1 << 20, chunkBytes: 60}},
		"the longest values": {large, BuildOptions{MemoryBytes: 64 << 20}},
	} {
		t.Run(name, func(t *testing.T) {
			path, file := mustBuild(t, strings.Join(linesOf(c.state), ""), c.BuildOptions)
			state, err := readFrom(t, path, 0)
			if err != nil || !maps.EqualFunc(state, c.state, bytes.Equal) {
				t.Fatalf("read %d keys of %d: %v", len(state), len(c.state), err)
			}
			if root := chain.Hash(file[rootOffset:]); root != proof.Root(c.state) {
				t.Fatalf("the root is %s", root)
			}
		})
	}
}

func TestTheSamePairsGiveTheSameFileHoweverTheyAreWritten(t *testing.T) {
	lines := linesOf(someState(100))
	clean := strings.Join(lines, "")
	_, want := mustBuild(t, clean, tight)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	for name, text := range map[string]string{
		"shuffled":        strings.Join(lines, ""),
		"from Windows":    "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n") + "\r\n",
		"UTF-16":          wide,
		"no last newline": strings.TrimSpace(clean),
		"other spacing":   strings.ReplaceAll(clean, ": ", " :\t"),
		"compact":         strings.ReplaceAll(clean, " ", ""),
		"upper-case hex":  strings.ReplaceAll(clean, "6b", "6B"),
	} {
		if _, got := mustBuild(t, text, BuildOptions{MemoryBytes: 1 << 20, chunkBytes: tight.chunkBytes}); !bytes.Equal(got, want) {
			t.Errorf("%s: another file", name)
		}
	}
}

func TestBadPairsAreNamed(t *testing.T) {
	good := lineOf([]byte{1}, []byte{1})
	twoPages := strings.Repeat(strings.Repeat(" ", 999)+"\n", 2000)
	for text, want := range map[string]string{
		"\n":                 "there are no pairs",
		good + "key,value\n": `line 2: expected {"key"`,
		twoPages + "oops\n" + twoPages + "again\n":             "line 2001: ",
		"[\n" + good + "]":                                     "JSON array",
		strings.ReplaceAll(good+good, "\n", "\r"):              "carriage return",
		good + good[:20]:                                       "line 2: expected",
		`{"key": "0x01"}`:                                      "the key or the value is missing",
		`{"key": "0x01", "value": null}`:                       "the key or the value is missing",
		`{"key": "0x01", "value": "0x02", "value": "0x03"}`:    "duplicate",
		`{"key": "0x01", "value": "0x02", "deleted": true}`:    "deleted",
		`{"key": "01", "value": "0x02"}`:                       `line 1: the key "01": bytes are written as hex that starts with 0x`,
		`{"key": "0x01", "value": "0x2"}`:                      `line 1: the value "0x2": bad hex`,
		`{"key": "0x01", "value": "0x"}`:                       "the value of key 0x01 is empty",
		`{"key": "0x", "value": "0x01"}`:                       "the key has 0 bytes",
		lineOf(make([]byte, 257), []byte{1}):                   "the key has 257 bytes",
		lineOf([]byte{1}, make([]byte, chain.MaxValueBytes+1)): "has 65537 bytes",
		good + strings.Repeat(good[:len(good)-1], 40000):       "line 2 is longer than any pair",
		good + twoPages + lineOf([]byte{1}, []byte{2}):         "key 0x01 is on line 1 and again on line 2002",
		strings.Repeat(good, 500):                              "key 0x01 is on line 1 and again on line 2",
	} {
		if _, err := build(t, text, tight); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50q: got %v, want %q", text, err, want)
		}
	}
}

func TestAFileIsNeverReplaced(t *testing.T) {
	path, before := mustBuild(t, lineOf([]byte{1}, []byte{1}), tight)
	_, err := Build(t.Context(), strings.NewReader(lineOf([]byte{2}, []byte{2})), path, tight)
	if after, _ := os.ReadFile(path); err == nil || !bytes.Equal(before, after) {
		t.Fatal(err)
	}
}
