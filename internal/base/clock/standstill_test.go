package clock

import (
	"sync"
	"testing"
	"time"
)

type setClock struct {
	System
	now Time
}

func (c *setClock) Now() Time { return c.now }

func TestEveryReaderSeesAStandstillOnce(t *testing.T) {
	machine := &setClock{now: Time{Boot: time.Hour}}
	w := Watch(machine)
	for _, step := range []struct {
		name                  string
		passes, asleep, total time.Duration
	}{
		{"a second", time.Second, 0, 0},
		{"a long wait for the processor", Standstill - time.Second, 0, 0},
		{"another", Standstill - time.Second, 0, 0},
		{"the machine's sleep", time.Hour, time.Hour, time.Hour},
		{"a standstill", time.Minute, 0, time.Hour + time.Minute},
		{"a second after it", time.Second, 0, time.Hour + time.Minute},
	} {
		machine.now.Boot += step.passes
		machine.now.Slept += step.asleep
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				if now := w.Now(); now.Slept != step.total || now.Boot != machine.now.Boot {
					t.Errorf("after %s it reads %+v", step.name, now)
				}
			})
		}
		readers.Wait()
	}
}
