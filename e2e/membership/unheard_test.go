package membership

import (
	"slices"
	"strings"
	"testing"
	"time"

	"qmesh/internal/device/api"
	"qmesh/internal/people/metrics"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// The two sites that are cut off still have links, to each other.
func TestARegionThatGetsNoNewsSaysSo(t *testing.T) {
	l := labtest.Start(t, `{seed: 5, lease: 48h, sites: [{name: city, count: 5, devices: 1}, {name: town, count: 2, devices: 5, uplink: {delay: 10ms}}]}`)
	warns := func(s api.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, "no news from enough of the hubs") })
	}
	inTouch := func(s api.Status) bool {
		return !warns(s) && strings.Contains(string(metrics.Format(&s)), "\nqmesh_unheard_seconds 0\n")
	}
	l.Fault(scenario.Partition, "town*")
	l.WaitStatus("it warns", time.Minute, func(s api.Status) bool { return warns(s) && s.Unheard > 30 && len(s.Links) > 0 }, "town*")
	l.WaitStatus("the rest do not", time.Second, inTouch, "city*")
	l.Fault(scenario.Heal)
	l.WaitStatus("the warning goes", 20*time.Second, inTouch, "all")
}
