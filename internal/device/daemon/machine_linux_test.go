package daemon

import (
	"testing"
	"testing/fstest"
)

func TestTheLimitOfAGroupAboveCounts(t *testing.T) {
	groups := fstest.MapFS{
		"memory.max":                         {Data: []byte("900\n")},
		"vpn.slice/memory.max":               {Data: []byte("500\n")},
		"vpn.slice/qmesh.service/memory.max": {Data: []byte("max\n")},
	}
	for group, want := range map[string]int64{"/vpn.slice/qmesh.service": 500, "/other": 900, "": 900} {
		if got := groupMemory(groups, group); got != want {
			t.Errorf("%q may have %d bytes, want %d", group, got, want)
		}
	}
}
