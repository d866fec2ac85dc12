package account

import "testing"

// This passes while its fault shows. The first three admins decide a removal out of this device's
// sight, and the last three log it. Nothing that the device gets tells that from their deciding it,
// if it is back in touch at once or missed only one vote, and the peer that it catches up from does not know either.
func TestKnownIssueADeviceThatHeldTheEntryNamesItsVoters(t *testing.T) {
	d := newDevice(t)
	d.want(d.hearLate(1, inTouch/2, true), "signed [admin3 admin4 admin5] withdrew [] late [] rejected []")
	d = newDevice(t)
	d.want(d.hearLate(2, 2*inTouch, true), "signed [admin3 admin4 admin5] withdrew [] late [] rejected []")
}
