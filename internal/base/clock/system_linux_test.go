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
		if got.BootID != "id" || got.Battery != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestTheHardwareClocksLag(t *testing.T) {
	wall := time.Unix(1_800_000_000, 0).In(time.FixedZone("", -6*3600))
	for name, c := range map[string]struct {
		hardware, adjtime string
		want              Machine
	}{
		"in step":              {"1800000000", "UTC", Machine{Battery: true}},
		"left behind":          {"1799999955", "UTC", Machine{Lag: 45 * time.Second}},
		"ahead":                {"1800000045", "UTC", Machine{}},
		"in local time":        {"1799978400", "LOCAL", Machine{Battery: true, Missed: time.Hour}},
		"wrongly called local": {"1800000000", "LOCAL", Machine{Missed: time.Hour}},
	} {
		got := machine(fstest.MapFS{
			"etc/adjtime":                    {Data: []byte("0.0 0 0\n0\n" + c.adjtime + "\n")},
			"sys/class/rtc/rtc0/hctosys":     {Data: []byte("0")},
			"sys/class/rtc/rtc1/hctosys":     {Data: []byte("1")},
			"sys/class/rtc/rtc1/since_epoch": {Data: []byte(c.hardware)},
		}, wall)
		if got != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAnotherOffsetIsAnotherBoot(t *testing.T) {
	id := func(offset string) string {
		return machine(fstest.MapFS{
			"proc/sys/kernel/random/boot_id": {Data: []byte("id\n")},
			"proc/self/timens_offsets":       {Data: []byte("monotonic           0         0\nboottime " + offset + "         0\n")},
		}, time.Time{}).BootID
	}
	if id("0") != "id" || id("-100") == "id" || id("-100") == id("-1000") {
		t.Errorf("the ids are %q, %q and %q", id("0"), id("-100"), id("-1000"))
	}
}
