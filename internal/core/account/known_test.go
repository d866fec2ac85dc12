package account

import (
	"testing"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// This passes while its fault shows. The first three admins decide a removal out of this device's
// sight, and the last three log it. Nothing that the device gets tells that from their deciding it,
// if the peer that it catches up from does not know either.
func TestKnownIssueADeviceThatHeldTheEntryNamesItsVoters(t *testing.T) {
	d := newDevice(t)
	n := chaintest.Child(d.Head, d.Remove(phone))
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[2])}})
	d.sign(d.Admins[2:]...)
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[2:]...)}})
	d.want(d.logged(), "signed [admin3 admin4 admin5] withdrew [] late [] rejected []")
}
