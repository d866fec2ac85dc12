package guard

import (
	"net/netip"
	"runtime"
	"runtime/debug"
	"testing"
)

func TestAFlowThatLooksUpItsRouteKeepsASmallStack(t *testing.T) {
	const flows = 500
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // each collection halves a stack
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	routed := make(chan struct{})
	for range flows {
		go func() {
			routeTo(netip.MustParseAddr("127.0.0.1"))
			routed <- struct{}{}
			<-t.Context().Done()
		}()
		<-routed
	}
	runtime.ReadMemStats(&after)
	if each := (int64(after.StackInuse) - int64(before.StackInuse)) / flows; each > 48<<10 {
		t.Errorf("each flow holds %d KiB of stack", each>>10)
	}
}
