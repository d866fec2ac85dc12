package reports

import "testing"

// This is expected to fail: it passes while the bug shows. A report from before format 4 does not say when it was made, and one voucher's word could be a liar's.
func TestKnownIssueARetiredAdminsDismissalIsRefusedBehindOneVoucher(t *testing.T) {
	d, r := heardLate(t)
	if _ = d.Receive(d.more[0], d.dismissal("admin3", r)); len(d.Waiting()) == 0 {
		t.Error("the bug is gone: it is dismissed")
	}
}
