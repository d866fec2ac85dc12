package account

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
)

// votesNow returns some admins' votes on an entry, dated by the device's clock.
func (d *device) votesNow(e chain.Entry, admins ...wire.Signer) []chain.Record {
	r := chain.Record{Entry: e}
	for _, admin := range admins {
		vote, err := chain.SignVote(d.Scope, admin, e.Header, []wire.Hash{chain.TimeMark(d.now)})
		d.must(err)
		r.Votes = append(r.Votes, vote)
	}
	return []chain.Record{r}
}

const someDay, hour = 1_800_000_000, 3600

// In the hour, other admins may have decided the removal that these three log.
func TestADeviceThatFellBehindDoesNotTakeVotersForDeciders(t *testing.T) {
	for _, c := range []struct {
		away, entryLag      int64
		orderFirst, unknown bool
	}{{0, 0, false, false}, {0, hour, true, false}, {hour, 0, false, true}, {hour, 0, true, true}} {
		d := newDeviceIn(t, 3)
		d.now = someDay
		entry := chaintest.Child(d.Head, d.Remove(phone)).Entry
		d.take(chain.Bundle{Records: d.votesNow(entry, d.Admins[2])})
		d.now += hour
		rest := d.votesNow(entry, d.Admins[3:]...)
		d.now += c.away
		if c.orderFirst {
			d.sign(d.Admins[2:]...)
		}
		d.now += c.entryLag
		d.take(chain.Bundle{Records: rest})
		if r := d.logged(); r.SignersUnknown != c.unknown || r.CutOff.IsZero() {
			t.Errorf("%+v gives %+v", c, r)
		}
	}
}

// The order was complete long before the first admin signed its entry again.
func TestADeviceThatWasCutOffDatesNoSignatureByAVoteThatItMissed(t *testing.T) {
	for _, together := range []bool{true, false} {
		d := newDeviceIn(t, 3)
		d.now = someDay
		again := d.votesNow(chaintest.Child(d.Head, d.Remove(phone)).Entry, d.Admins[0])
		d.now += hour
		if !together {
			d.sign(d.Admins[:3]...)
		}
		d.take(chain.Bundle{Orders: []chain.Order{d.Order(d.keys, d.Admins[:3]...)}, Records: again})
		r := d.logged()
		d.want(r, "signed [admin1 admin2 admin3] withdrew [] late [] rejected []")
		for _, s := range r.Signers {
			if !s.Time.IsZero() {
				t.Errorf("together %t: %+v", together, s)
			}
		}
	}
}

// This passes while its fault shows. The first three admins decide a removal out of this device's sight, and the last three
// log it at once. Nothing tells that from their deciding it, if the peer that it catches up from does not know either.
func TestKnownIssueADeviceThatMissedSecondsNamesTheVoters(t *testing.T) {
	d := newDeviceIn(t, 3)
	d.now = someDay
	entry := chaintest.Child(d.Head, d.Remove(phone)).Entry
	d.take(chain.Bundle{Records: d.votesNow(entry, d.Admins[2])})
	d.sign(d.Admins[2:]...)
	d.take(chain.Bundle{Records: d.votesNow(entry, d.Admins[3:]...)})
	d.want(d.logged(), "signed [admin3 admin4 admin5] withdrew [] late [] rejected []")
}
