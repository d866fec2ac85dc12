package daemon

import (
	"encoding/json"
	"math"
	"testing"

	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
)

func TestAReportCanBeListedWhateverItsDate(t *testing.T) {
	for _, at := range []int64{math.MinInt64, -1e15, 0, 3e14, math.MaxInt64} {
		if _, err := json.Marshal(describeReport(roster.Empty(), reports.Claim{Time: at})); err != nil {
			t.Errorf("at %d: %v", at, err)
		}
	}
}
