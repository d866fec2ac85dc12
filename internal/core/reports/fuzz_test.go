package reports

import (
	"testing"

	"qmesh/internal/base/wire"
)

// FuzzReceive takes every signature for true, so that mutations reach the code behind the checks.
func FuzzReceive(f *testing.F) {
	d := newDevice()
	d.org.Scope.Scheme = func([]wire.Claim) bool { return true }
	r := d.report(nurse, phone, 1)
	f.Add(wire.Encode(Message{Reports: []Report{r, d.report(phone, nurse, 2)}}), wire.Encode(d.dismissal("admin1", r)))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		clear(d.disk)
		d.restart()
		for _, data := range [][]byte{first, second} {
			if m, err := wire.Decode[Message](data); err == nil {
				if err := d.Receive(peer, m); err != nil && wire.Reason(err) == "" {
					t.Errorf("a refusal has no name: %v", err)
				}
			}
		}
		open := len(d.open)
		if d.restart(); len(d.open) != open {
			t.Errorf("%d reports were open, and %d after a restart", open, len(d.open))
		}
		for _, e := range d.open {
			_, member := d.org.Head.Roster.Member(e.Report.Claim.Reporter)
			if !member || checkReason(e.Report.Claim.Reason) != nil {
				t.Errorf("it holds %+v", e.Report.Claim)
			}
		}
	})
}
