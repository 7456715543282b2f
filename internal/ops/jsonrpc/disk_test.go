package jsonrpc

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// onWorker runs a message's work as a task of one server.
func onWorker(s *Server, work func(context.Context, *task)) {
	t := &task{conn: &conn{server: s}, light: s.scheduler.light.newLeaf(), heavy: s.scheduler.heavy.newLeaf(), patient: true}
	t.account = t.light
	t.enter()
	defer t.leave()
	work(context.WithValue(context.Background(), taskKey{}, t), t)
}

func TestQueriesThatWaitForTheDiskLeaveTheirWorkerToOthersUpToALimit(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		const wait = 20 * quantum
		s := &Server{scheduler: newScheduler(1)}
		var all sync.WaitGroup
		var reading atomic.Int32
		for range 3 * lentPerWorker {
			all.Go(func() {
				onWorker(s, func(ctx context.Context, task *task) {
					OnDisk(ctx)(func() {
						reading.Add(1)
						time.Sleep(wait)
					})
					task.leave()
					if task.worked != wait {
						t.Errorf("a read of %s has counted as %s", wait, task.worked)
					}
				})
			})
		}
		synctest.Wait()
		if reading.Load() != lentPerWorker+1 {
			t.Errorf("%d reads are under way", reading.Load())
		}
		all.Wait()
		if s.scheduler.running != 0 || s.scheduler.loans.open != 0 {
			t.Errorf("%d are left running, and %d on the disk", s.scheduler.running, s.scheduler.loans.open)
		}
	})
}

// The disk serves one read a millisecond, in order. So a block's reads wait behind all that callers have queued.
func TestAFloodOfColdQueriesKeepsTheDisksQueueShortAndLeavesRoomForABurstAfterIt(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		s, disk := &Server{scheduler: newScheduler(1)}, make(chan struct{}, 1)
		var reading atomic.Int32
		flood := func(lasting time.Duration) (meanQueue float64) {
			var all sync.WaitGroup
			defer all.Wait()
			end := time.Now().Add(lasting)
			for range 3 * lentPerWorker {
				all.Go(func() {
					for time.Now().Before(end) {
						onWorker(s, func(ctx context.Context, _ *task) {
							OnDisk(ctx)(func() {
								reading.Add(1)
								disk <- struct{}{}
								time.Sleep(time.Millisecond)
								<-disk
								reading.Add(-1)
							})
						})
					}
				})
			}
			for ; time.Now().Before(end); time.Sleep(time.Millisecond) {
				synctest.Wait()
				meanQueue += float64(reading.Load()) / float64(lasting.Milliseconds())
			}
			return meanQueue
		}
		if queue := flood(5 * time.Second); queue > 4 {
			t.Errorf("a flood has kept %.1f reads at the disk", queue)
		}
		time.Sleep(200 * time.Millisecond)
		if queue := flood(time.Millisecond); queue <= lentPerWorker {
			t.Errorf("a burst has had only %.1f reads at the disk", queue)
		}
	})
}

func TestAQueryThatIsBackFromTheDiskStaysLightAndQueuesBeforeItsNextStep(t *testing.T) {
	testmark.OnFakeClock(t, func(t *testing.T) {
		s := &Server{scheduler: newScheduler(1)}
		began := time.Now()
		onWorker(s, func(ctx context.Context, own *task) {
			go onWorker(s, func(context.Context, *task) { time.Sleep(30 * quantum) })
			OnDisk(ctx)(func() { time.Sleep(20 * quantum) })
			back := time.Since(began)
			if err := Yield(ctx); err != nil || back != 20*quantum || time.Since(began) != 30*quantum || own.account != own.light {
				t.Errorf("it was back after %s, and went on after %s: %v", back, time.Since(began), err)
			}
		})
	})
}
