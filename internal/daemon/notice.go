package daemon

import (
	"errors"

	"qmesh/internal/api"
)

const quarantineNotice = "this device is in quarantine, and has no tunnels, because an admin has signed its removal; if that is a mistake, tell the admins"

// postNotices lets any user of this machine learn why connections are refused.
func (d *Daemon) postNotices() {
	l, err := api.ListenForNotices(d.cfg.Dir)
	if err != nil {
		if !errors.Is(err, errors.ErrUnsupported) {
			d.cfg.Logger.Warn("other users of this machine will not be told of a lapse", "cause", err)
		}
		return
	}
	d.closers = append(d.closers, l)
	go api.ServeNotices(l, d.notice)
}

// notice reads only the view, so that no user can keep the replica busy.
func (d *Daemon) notice(q api.WhyQuery) api.Notice {
	v, now := d.View(), d.cfg.Clock.Now()
	n := api.Notice{Name: d.id.Name, Running: true, Removed: v.IsBarred(v.Self), Voucher: v.IsVoucher(v.Self), Lease: api.LeaseLapsed, Blocked: true}
	self, member := v.Member(v.Self)
	var cause string
	switch {
	case n.Removed:
		cause = "the admins have removed this device from the mesh; ask them"
	case !member:
		cause = "this device is not known to be in the mesh yet: the admins have not added it, or it has reached no other device"
	case v.IsSuspended(v.Self):
		n.Member, n.Warnings = true, []string{quarantineNotice}
		return n
	case v.Leased(now):
		return api.Notice{}
	case !v.Settled(now):
		cause = "this device has just started or woken, and is catching up; try again in a few seconds"
	default:
		cause = "this device's lease has lapsed, because it has been out of touch with the other sites for too long, so it refuses connections " +
			"except between a voucher and its site; check the internet connection, and it renews by itself"
	}
	if member {
		q.From, n.Member, n.Name = self.Addr.String(), true, self.Name
		steps := d.explain(q).Steps
		last := steps[len(steps)-1]
		n.Blocked = last.Topic == "lease" && !last.OK
	}
	n.Warnings = []string{cause}
	return n
}
