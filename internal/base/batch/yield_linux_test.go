package batch

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func TestABusyWorkerLetsOthersReadOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	var unread atomic.Bool
	go func() {
		defer r.Close()
		for order := make([]byte, 1); ; unread.Store(false) {
			if _, err := r.Read(order); err != nil {
				return
			}
		}
	}()
	// Counting batches, and not time, keeps a busy machine out of it. Go alone lets 10 ms pass, which is 200.
	const orders, perOrder = 40, 30
	sent, batches := 0, 0
	Serve(func() Read {
		return func() (func(), bool) {
			if batches++; !unread.Swap(true) {
				sent++
				_, _ = w.Write([]byte{1})
			}
			return func() {
				for began := time.Now(); time.Since(began) < 50*time.Microsecond; {
					continue
				}
			}, sent < orders
		}
	})
	if batches > orders*perOrder {
		t.Errorf("an order waited for %d batches", batches/orders)
	}
}
