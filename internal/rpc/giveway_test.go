package rpc

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestManyQueriesWaitForABlockButNeverForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rightOfWay
		expect := func(what string, queries int, want time.Duration) {
			t.Helper()
			start := time.Now()
			for range queries {
				r.wait()
			}
			if waited := time.Since(start); waited != want {
				t.Errorf("%s waited %v, not %v", what, waited, want)
			}
		}
		r.begin()
		time.AfterFunc(longestWait/2, r.end)
		expect("the first few", passingQueries, 0)
		expect("those beyond", 100, longestWait/2)
		r.begin()
		expect("queries in a run of blocks", 100, 0)
		time.Sleep(giveWayEvery)
		r.begin()
		expect("queries behind a block that never lands", 100, longestWait)
		for range 2 {
			time.Sleep(giveWayEvery)
			r.begin()
			time.Sleep(5 * usualWait)
			r.end()
		}
		time.Sleep(giveWayEvery)
		r.begin()
		time.AfterFunc(5*usualWait, r.end)
		expect("queries at the start of a slow block", 100, 0)
		time.Sleep(4 * usualWait)
		expect("those towards its end", 100, usualWait)
	})
}
