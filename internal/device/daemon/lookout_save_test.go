package daemon

import (
	"os"
	"testing"
	"time"
)

func TestSightingsThatTheDiskRefusedAreSavedAgain(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d, err := open(Config{Dir: m.install("clinic-1-gateway")}, diskPatience)
	m.must(err)
	defer d.Close()
	l := d.newLookout()
	self, _ := d.View().Member(d.View().Self)
	l.book.Saw(self, time.Now(), "")
	m.must(os.Mkdir(l.file(), 0o700)) // which the failed save removes
	l.save(l.book.Checkpoint)
	l.saveIfDue()
	_, err = os.ReadFile(l.file())
	m.must(err)
}

func TestADeviceChecksInOnceAfterANightsSleep(t *testing.T) {
	l := &lookout{moved: make(chan struct{}, 2)}
	for _, slept := range []time.Duration{time.Minute, 20 * time.Hour, 20 * time.Hour} {
		l.noteSleep(slept)
	}
	if len(l.moved) != 1 {
		t.Errorf("it checks in %d times", len(l.moved))
	}
}
