//go:build linux

package main

import (
	"cmp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// It plays the real jobs through the real schedule, each for as long as the table of costs says.
func TestAWholeCalmRunOn32CoresShouldTakeUnder45Minutes(t *testing.T) {
	testmark.Long(t)
	t.Chdir("../..")
	known, err := readCosts(costsFile)
	check(t, err)
	all, err := allLanes(t.TempDir())
	check(t, err)
	took := map[*job]float64{}
	jobs := withBuilds(all.jobs)
	for _, j := range jobs {
		took[j] = cmp.Or(known[j.name].seconds, j.seconds, 0.7)
		if j.lane() == "build" && j.target == "" {
			took[j] = 90 // with an empty cache
		} else if j.lane() == "build" {
			took[j] = linkCost
		}
	}
	known.plan(jobs)
	m := machine{cpus: make([]int, 32), mib: 128 << 10 / 3}
	m.apart, m.clock = division(len(m.cpus), true)
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		m.schedule(t.Context(), jobs, func(j *job, _ []int) result {
			seconds := took[j]
			if !j.realClock && j.cpu > 0 {
				seconds = j.cpu / j.cores // it may have been measured on crowded cores
			}
			time.Sleep(time.Duration(seconds * float64(time.Second)))
			return result{job: j}
		}, func(result) {})
		if t.Log(time.Since(start)); time.Since(start) > 45*time.Minute {
			t.Error("that is too long")
		}
	})
}

func TestACalmRunBacksEachReservationWithACoreAndLeavesSomeToTheRest(t *testing.T) {
	for cores := 1; cores <= 64; cores++ {
		apart, clock := division(cores, true)
		if apart >= cores || clock < 1 || clock > float64(cores) || cores >= 6 && clock > float64(apart) {
			t.Errorf("of %d cores, %d are set apart and %v may be reserved", cores, apart, clock)
		}
	}
}
