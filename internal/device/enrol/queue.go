package enrol

import "sync"

// A queue holds work for one goroutine. Each owner has a share of it, so one that floods it loses only its own.
type queue[Owner comparable, Job any] struct {
	share int
	jobs  chan owned[Owner, Job]

	mu      sync.Mutex
	waiting map[Owner]int
}

type owned[Owner comparable, Job any] struct {
	owner Owner
	job   Job
}

func newQueue[Owner comparable, Job any](size, share int) *queue[Owner, Job] {
	return &queue[Owner, Job]{share: share, jobs: make(chan owned[Owner, Job], size), waiting: map[Owner]int{}}
}

// offer never blocks. What it drops is sent again.
func (q *queue[Owner, Job]) offer(owner Owner, job Job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting[owner] < q.share && len(q.jobs) < cap(q.jobs) {
		q.waiting[owner]++
		q.jobs <- owned[Owner, Job]{owner, job}
	}
}

// take waits for a job, and returns up to most. It returns none once done is closed.
func (q *queue[Owner, Job]) take(done <-chan struct{}, most int) (jobs []Job) {
	for len(jobs) == 0 || len(jobs) < most && len(q.jobs) > 0 {
		select {
		case <-done:
			return nil
		case next := <-q.jobs:
			jobs = append(jobs, next.job)
			q.mu.Lock()
			if q.waiting[next.owner]--; q.waiting[next.owner] == 0 {
				delete(q.waiting, next.owner)
			}
			q.mu.Unlock()
		}
	}
	return jobs
}
