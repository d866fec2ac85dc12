package staff

import "testing"

// These are expected to fail: each passes while its bug shows.

func TestKnownIssueANameThatGoesARunBeforeItsNewOneComesIsALeavers(t *testing.T) {
	w := newWorld(t, "maiden")
	w.want(w.file("owner\nmaiden\nzoe\n"))
	w.run(w.file("owner\nzoe\n"))
	if w.run(w.file("owner\nmarried\nzoe\n")); len(w.devices) > 0 {
		t.Error("the device stays now, so turn this test round and take the issue off the list")
	}
}

func TestKnownIssueAnExportFromBeforeTheFirstRunIsEvidenceOfLeaving(t *testing.T) {
	const beforeSamCame = "owner,account id\nzoe,9\n"
	w := newWorld(t, "sam")
	w.want(w.file("owner,account id\nsam,5\nzoe,9\n"))
	if p, err := w.plan(w.file(beforeSamCame)); err != nil || len(p.Objections) > 0 || len(p.Remove) != 1 {
		t.Errorf("the device stays now (%v, %q), so turn this test round and take the issue off the list", err, p.Objections)
	}
}
