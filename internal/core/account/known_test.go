package account

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// This passes while its fault shows. The first three admins decide a removal out of this device's
// sight, and the last three log it. Nothing that the device gets tells that from their deciding it,
// if the peer that it catches up from does not know either.
func TestKnownIssueADeviceThatHeldTheEntryNamesItsVoters(t *testing.T) {
	d := newDeviceIn(t, 3)
	n := chaintest.Child(d.Head, d.Remove(phone))
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[2])}})
	d.sign(d.Admins[2:]...)
	d.take(chain.Bundle{Records: []chain.Record{d.Vote(n.Entry, d.Admins[2:]...)}})
	d.want(d.logged(), "signed [admin3 admin4 admin5] withdrew [] late [] rejected []")
}

// This passes while its fault shows. The order was complete long before the first admin signed its entry again, and both come together.
func TestKnownIssueADeviceThatWasCutOffDatesASignatureByALaterVote(t *testing.T) {
	d, again := newDeviceIn(t, 3), time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	entry := chaintest.Child(d.Head, d.Remove(phone)).Entry
	vote, err := chain.SignVote(d.Scope, d.Admins[0], entry.Header, []wire.Hash{chain.TimeMark(again.Unix())})
	d.must(err)
	d.now = again.Add(time.Hour).Unix()
	d.take(chain.Bundle{Orders: []chain.Order{d.Order(d.keys, d.Admins[:3]...)}, Records: []chain.Record{{Entry: entry, Votes: []chain.Vote{vote}}}})
	if signers := d.logged().Signers; !signers[len(signers)-1].Time.Equal(again) {
		t.Errorf("the bug is gone: %+v", signers)
	}
}
