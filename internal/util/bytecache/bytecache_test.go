package bytecache

import (
	"errors"
	"sync"
	"testing"
	"time"
)

func newOfInts() *Cache[string, int] { return New[string](10, func(bytes int) int { return bytes }) }

func TestTheLeastRecentlyUsedGoUntilTheRestFit(t *testing.T) {
	c := newOfInts()
	expect := func(want string) {
		t.Helper()
		got := ""
		for _, key := range c.values.Keys() {
			got += key
		}
		if got != want {
			t.Errorf("it has %q, not %q", got, want)
		}
	}
	c.Put("a", 4)
	c.Put("b", 4)
	c.Put("b", 5)
	c.Get("a")
	expect("ba")
	c.Put("c", 2)
	expect("ac")
	c.Put("d", 11)
	expect("d")
}

func TestReadersShareOneLoadAndAFailureIsNotKept(t *testing.T) {
	c, loads := newOfInts(), 0
	unreadable := errors.New("unreadable")
	if _, err := c.Load("a", func() (int, error) { return 1, unreadable }); err != unreadable {
		t.Errorf("got %v", err)
	}
	var readers sync.WaitGroup
	for range 5 {
		readers.Go(func() {
			value, err := c.Load("a", func() (int, error) {
				loads++
				time.Sleep(10 * time.Millisecond) // for the others to ask meanwhile
				return 2, nil
			})
			if value != 2 || err != nil {
				t.Errorf("got %d, %v", value, err)
			}
		})
	}
	if readers.Wait(); loads != 1 {
		t.Errorf("it was loaded %d times", loads)
	}
}
