package proc

import (
	"os/exec"
	"runtime"
	"testing"
	"time"
)

func TestAProcessOutlivesAGoroutineThatHurriedOnItsThread(t *testing.T) {
	for range 3 { // the main thread never ends, so one round may show nothing
		cmd := exec.Command("sleep", "0.2")
		Detach(cmd)
		started := make(chan error)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started <- cmd.Start()
			defer Hurry()()
			time.Sleep(time.Millisecond)
		}()
		if err := <-started; err != nil {
			t.Fatal(err)
		}
		if err := cmd.Wait(); err != nil {
			t.Fatalf("the process ended with the goroutine: %v", err)
		}
	}
}
