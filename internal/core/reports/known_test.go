package reports

import "testing"

// This is expected to fail: it passes while the bug shows. A device that missed the dismissal still offers the report.
func TestKnownIssueADismissedReportComesBackOnceItIsEvicted(t *testing.T) {
	d := newDevice()
	for i := range MaxClosed + 1 {
		r := d.report(nurse, phone, i)
		want(t, d.hear(r), nil)
		want(t, d.Receive(peer, d.dismissal("admin1", r)), nil)
	}
	if want(t, d.hear(d.report(nurse, phone, 0)), nil); len(d.Waiting()) == 0 {
		t.Error("the bug is gone: it stays dismissed")
	}
}
