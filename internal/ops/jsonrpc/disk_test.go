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
		if s.scheduler.running != 0 || s.scheduler.lent != 0 {
			t.Errorf("%d are left running, and %d on the disk", s.scheduler.running, s.scheduler.lent)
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
