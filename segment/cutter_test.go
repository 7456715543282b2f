package segment_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/segment"
)

func TestACutWaitsForThePeriodAndForEnoughBytes(t *testing.T) {
	start := time.UnixMilli(0)
	c := segment.NewCutter(segment.Pace{Period: time.Second, MinBytes: 1000}, start, time.Time{})
	for i, step := range []struct {
		bytes int
		at    time.Duration
		cuts  int
	}{
		{bytes: 2000, at: 999 * time.Millisecond},
		{at: time.Second, cuts: 1},
		{bytes: 500, at: 5 * time.Second},
		{bytes: 500, at: 5 * time.Second, cuts: 1},
		{bytes: segment.CutBytes, at: 5 * time.Second, cuts: 2},
	} {
		if err := c.Append([][]byte{make([]byte, step.bytes)}, nil); err != nil {
			t.Fatal(err)
		}
		if got := len(c.Cut(start.Add(step.at))); got != step.cuts {
			t.Fatalf("step %d cut %d segments, not %d", i, got, step.cuts)
		}
	}
	if rest := c.Finish(); rest != nil {
		t.Fatalf("%d segments were left", len(rest))
	}
}

func TestCutsComeCloserAsTheDeadlineNears(t *testing.T) {
	start := time.UnixMilli(0)
	c := segment.NewCutter(segment.Pace{Period: 100 * time.Millisecond}, start, time.UnixMilli(1600))
	var cuts []int64
	for ms := range int64(1800) {
		if err := c.Append([][]byte{nil}, nil); err != nil {
			t.Fatal(err)
		}
		if c.Cut(time.UnixMilli(ms)) != nil {
			cuts = append(cuts, ms)
		}
	}
	if want := []int64{800, 1200, 1400, 1500, 1600, 1700}; !slices.Equal(cuts, want) {
		t.Fatalf("cut at %v ms, not at %v", cuts, want)
	}
}

func TestAHurriedBlockBeginsWithSmallCuts(t *testing.T) {
	c := segment.NewCutter(segment.Pace{Period: 100 * time.Millisecond}, time.UnixMilli(0), time.UnixMilli(1000))
	c.Hurry()
	var cuts []int64
	for ms := range int64(1000) {
		if err := c.Append([][]byte{nil}, nil); err != nil {
			t.Fatal(err)
		}
		if c.Cut(time.UnixMilli(ms)) != nil {
			cuts = append(cuts, ms)
		}
	}
	if want := []int64{50, 100, 200, 400, 700, 850, 950}; !slices.Equal(cuts, want) {
		t.Fatalf("cut at %v ms, not at %v", cuts, want)
	}
}

func TestWhatWasCutJoinsToWhatWasAppendedWithinEveryLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		now := time.UnixMilli(0)
		c := segment.NewCutter(segment.Pace{Period: time.Duration(rapid.IntRange(0, 5).Draw(t, "period"))}, now, time.Time{})
		txBytes := rapid.SampledFrom([]int{0, 10, 8 << 10}).Draw(t, "transaction")
		size := rapid.IntRange(0, rapid.SampledFrom([]int{10, chain.MaxValueBytes}).Draw(t, "value"))
		key := rapid.ByteRange(0, rapid.Byte().Draw(t, "keys"))
		var contents []segment.Content
		var transactions [][]byte
		var writes []chain.Write
		for i := range rapid.SampledFrom([]int{0, 20, 400}).Draw(t, "steps") {
			tx := bytes.Repeat([]byte{byte(i)}, txBytes)
			w := chain.Write{Key: []byte{key.Draw(t, "key")}}
			if n := size.Draw(t, "size"); n > 0 {
				w.Value = bytes.Repeat([]byte{byte(i)}, n)
			}
			err := c.Append([][]byte{tx}, []chain.Write{{Key: w.Key, Value: []byte("replaced")}, w})
			if errors.Is(err, segment.ErrFull) {
				continue
			}
			writes = slices.DeleteFunc(writes, func(old chain.Write) bool { return old.Key[0] == w.Key[0] })
			transactions, writes = append(transactions, tx), append(writes, w)
			now = now.Add(1)
			contents = append(contents, c.Cut(now)...)
		}
		contents = append(contents, c.Finish()...)

		body, diff := segment.Join(contents)
		if body.Hash() != chain.NewBody(transactions, chain.NewDiff(writes)).Hash() {
			t.Fatal("the contents join to another block")
		}
		total := 0
		for _, content := range contents {
			total += content.Len()
			if content.Len() > segment.MaxContentBytes {
				t.Fatalf("a segment has %d bytes", content.Len())
			}
		}
		payload := len(body.Bytes()) + len(diff.Bytes())
		if len(contents) == 0 || len(contents) > segment.MaxPerAttempt || total > segment.MaxAttemptBytes || payload > chain.MaxPayloadBytes {
			t.Fatalf("%d segments with %d bytes make a block of %d", len(contents), total, payload)
		}
	})
}

func TestABlockIsFullAtExactlyThePayloadLimit(t *testing.T) {
	c := segment.NewCutter(segment.DefaultPace, time.Time{}, time.Time{})
	w := chain.Write{Key: []byte("key"), Value: []byte("value")}
	room := chain.MaxPayloadBytes - chain.BodyOverheadBytes - chain.TransactionOverheadBytes - w.EncodedBytes()
	if err := errors.Join(c.Append([][]byte{make([]byte, room)}, []chain.Write{w}), c.Append(nil, []chain.Write{w})); err != nil {
		t.Fatal(err)
	}
	if err := c.Append(nil, []chain.Write{{Key: w.Key, Value: []byte("longer")}}); !errors.Is(err, segment.ErrFull) {
		t.Fatalf("one byte too many gave %v", err)
	}
}
