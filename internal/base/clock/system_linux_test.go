package clock

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestBattery(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		hctosys, hardware string
		want              bool
	}{
		"a clock with a battery":                   {"1\n", "1800000001\n", true},
		"no hardware clock":                        {"", "", false},
		"one that the kernel did not use":          {"0\n", "1800000000\n", false},
		"one that cannot be read":                  {"1\n", "", false},
		"no battery, and a time saved at shutdown": {"1\n", "42\n", false},
		"a saved time laid over a good clock":      {"1\n", "1800600000\n", false},
	} {
		got := machine(fstest.MapFS{
			"proc/sys/kernel/random/boot_id": {Data: []byte("id\n")},
			"sys/class/rtc/rtc0/hctosys":     {Data: []byte(c.hctosys)},
			"sys/class/rtc/rtc0/since_epoch": {Data: []byte(c.hardware)},
		}, wall)
		if got != (Machine{BootID: "id", Battery: c.want}) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
