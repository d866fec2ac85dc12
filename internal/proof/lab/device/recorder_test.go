package device

import (
	"testing"
	"time"

	"qmesh/internal/proof/lab/record"
)

// Otherwise the checker would place probes inside the sender's sleep, when none was sent.
func TestAReceiversRunEndsWhereTheSenderStoodStill(t *testing.T) {
	r := &recorder{hold: time.Hour}
	for seq, sent := range []record.Time{1, 2, 90, 91} {
		p, ok := parseProbe(probe{from: "a", seq: uint64(seq), sent: sent, late: sent == 90}.appendTo(nil, 0))
		if !ok {
			t.Fatal("the probe does not parse")
		}
		r.probe(record.Heard, p.from, p, sent)
	}
	if len(r.events) != 1 || r.events[0].Span.LastSent != 2 {
		t.Errorf("the finished runs are %+v", r.events)
	}
}
