package serial

import (
	"sync"
	"testing"
)

func TestManyQueuesEachKeepTheirOrder(t *testing.T) {
	const queues, items = 500, 200
	var done sync.WaitGroup
	done.Add(queues * items)
	for range queues {
		q, next := new(Queue[int]), 0
		q.Put(0) // which waits for Serve
		q.Serve(func(batch []int) {
			for _, item := range batch {
				if item != next {
					t.Errorf("got %d in place of %d", item, next)
				}
				next++
				done.Done()
			}
		})
		go func() {
			for item := 1; item < items; item++ {
				q.Put(item)
			}
		}()
	}
	done.Wait()
}
