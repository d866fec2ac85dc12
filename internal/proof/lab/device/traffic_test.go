package device

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// An upload's peer takes more of it each second until some time.
type upload struct {
	net.Conn
	until time.Time
}

func (u upload) Acknowledged() uint32 { return uint32(min(time.Now().Unix(), u.until.Unix())) }

func TestTheWaitForAHashEndsOnlyWithAStall(t *testing.T) {
	for _, moves := range []time.Duration{0, 10 * time.Second, 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			began := time.Now()
			_, err := patient{upload{near, began.Add(moves)}, stall}.Read(make([]byte, 1))
			if stalled := time.Since(began) - moves; err == nil || stalled < stall || stalled > stall+time.Second {
				t.Errorf("after %v of progress and %v of none: %v", moves, stalled, err)
			}
		})
	}
}
