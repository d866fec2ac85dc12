package daemon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/device/enrol"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/transport"
)

func (d *Daemon) serveEnrolment() {
	d.enrolment = enrol.Start(enrol.Config{
		Scope: d.scope(), Dir: d.cfg.Dir, Port: d.mux, View: d.View, Contacts: contactKeys(d.id.Invitation),
		Date: d.date, Uplink: float64(d.cfg.Tunnel.Uplink.Rate), Report: d.reportRival, Logged: (&codeReader{d: d}).news,
	})
	d.closers = append(d.closers, d.enrolment)
}

func (d *Daemon) date() (time.Time, bool) { return d.View().Date(d.cfg.Clock.Now()) }

// rivalReports leaves most of a hub's reports for thefts.
const rivalReports = 2

// reportRival is enrol.Config.Report. Only a hub's report in the same words stands for this one, whether it is open or has been answered.
func (d *Daemon) reportRival(ctx context.Context, member, rival wire.Key) error {
	const opening = "a second key, "
	v := d.View()
	reason := fmt.Sprintf(opening+"%s, has used its enrolment code; check that the real machine has key %s", rival.Short(), member.Short())
	same := func(r reports.Report) bool {
		return r.Claim.Reason == reason && v.IsVoucher(r.Claim.Reporter) && r.Claim.Reporter != member
	}
	alike := func(r reports.Report) bool {
		return r.Claim.Reporter == v.Self && strings.HasPrefix(r.Claim.Reason, opening)
	}
	return d.withReports(ctx, func(b *reports.Book, now clock.Time) error {
		if all, _ := b.About(member); slices.ContainsFunc(all, same) {
			return nil
		}
		if len(lists.Filter(b.Waiting(), alike)) >= rivalReports {
			return reports.ErrQuota
		}
		_, err := b.File(d.id.Key(), reports.Claim{Device: member, Reason: reason, Time: now.Wall.UnixMilli()})
		return err
	})
}

func (d *Daemon) describeEnrolment(s *api.Status) {
	if s.Request = d.enrolment.Progress(); s.Request != nil && s.Request.Warning() != "" {
		s.Warnings = append(s.Warnings, s.Request.Warning())
	}
	if err := d.enrolment.Trouble(); err != nil {
		s.Warnings = append(s.Warnings, fmt.Sprintf("enrolment by code does not work at this device: %v", err))
	}
}

// keepers returns the hubs, with the vouchers that an invitation names if the hubs are few.
func (d *Daemon) keepers() ([]wire.Key, error) {
	switch v := d.View(); {
	case d.mesh == nil:
		return nil, api.ErrNotRunning
	case !v.Known(v.Self):
		return nil, errors.New("the hubs tell only a member about codes; run this on one")
	default:
		invited := lists.Map(d.mux.Hints(invitedVouchers), func(h directory.Hint) wire.Key { return h.Key })
		return lists.Filter(directory.AppendNew(invited, d.mux.Surroundings().Hubs...), v.IsVoucher), nil
	}
}

// judgeRoll fails if no hub has done what was asked, and otherwise warns of those that have not.
func (d *Daemon) judgeRoll(roll enrol.Roll, consequence string) (warnings []string, err error) {
	var failures []string
	for _, hub := range slices.SortedFunc(maps.Keys(roll.Failed), wire.Key.Compare) {
		failures = append(failures, fmt.Sprintf("%s (%s)", d.View().Roster.Label(hub), roll.Failed[hub]))
	}
	const why = "a hub gives no answer if it is out of reach, or runs a release without codes"
	switch failed := lists.Few(failures, mostNamed); {
	case len(roll.Answered) == 0:
		return nil, fmt.Errorf("no hub could be used: %s; %s", failed, why)
	case len(failures) > 0:
		return []string{fmt.Sprintf("%s: %s; %s", consequence, failed, why)}, nil
	}
	return nil, nil
}

// IssueCodes implements api.Service.
func (d *Daemon) IssueCodes(ctx context.Context, tickets []enrol.Ticket) (out api.Issued, err error) {
	hubs, err := d.keepers()
	if err != nil {
		return out, err
	}
	line, err := d.Invite(ctx)
	if err != nil {
		return out, err
	}
	in, ranges, err := store.ParseInvitation(line)
	if err != nil {
		return out, err
	}
	now, dated := d.date()
	if !dated {
		now = d.cfg.Clock.Now().Wall
	}
	out.Ends = now.Add(enrol.Lifetime).UTC().Truncate(time.Second)
	roll := d.enrolment.Issue(ctx, hubs, tickets, out.Ends)
	if out.Warnings, err = d.judgeRoll(roll, "these hubs take no requests until this is run again"); err != nil {
		return out, err
	}
	all := d.mux.Hints(roster.MaxVouchers)
	taking := directory.LeadWithEveryWay(lists.Filter(all, func(h directory.Hint) bool { return slices.Contains(roll.Answered, h.Key) }), nil)
	if byTCP := func(h directory.Hint) bool { return directory.OffersTCP(h.Addrs) }; slices.ContainsFunc(all, byTCP) && !slices.ContainsFunc(taking, byTCP) {
		out.Warnings = append(out.Warnings, "no hub with a tcp:// endpoint has taken the codes, so a device at a site that passes only that port cannot ask yet")
	}
	contacts := lists.Map(taking, func(h directory.Hint) store.Contact { return store.Contact{Key: h.Key, Addrs: h.Addrs} })
	contacts = append(contacts, lists.Filter(in.Vouchers, func(c store.Contact) bool { return !slices.Contains(roll.Answered, c.Key) })...)
	in.Vouchers = contacts[:min(len(contacts), invitedVouchers)]
	out.Invitation, out.Hubs = in.Line(ranges), names(d.View().Roster, roll.Answered)
	return out, ctx.Err()
}

// Gather implements api.Service.
func (d *Daemon) Gather(ctx context.Context, q enrol.Query) (out api.Gathered, err error) {
	hubs, err := d.keepers()
	if err != nil {
		return out, err
	}
	g := d.enrolment.Gather(ctx, hubs, q)
	out.Slips, out.Logged = g.Slips, g.Logged
	out.Warnings, err = d.judgeRoll(g.Roll, "a request that only these hubs hold is not seen")
	if len(g.Forgetful) > 0 {
		out.Warnings = append(out.Warnings, fmt.Sprintf("some codes are unknown at %s; run 'qmesh invite --csv' on the file again",
			lists.Few(names(d.View().Roster, g.Forgetful), mostNamed)))
	}
	return out, errors.Join(err, ctx.Err())
}

// JoinWithCode is Join, and then binds the device to a code, in place of any other. A bad code changes nothing.
func JoinWithCode(dir, invitation, name string, endpoints []string, text string) (roster.Request, error) {
	in, _, err := store.ParseInvitation(invitation)
	if err != nil {
		return roster.Request{}, err
	}
	code, err := enrol.ParseCode(in.Log, text)
	if err != nil {
		return roster.Request{}, err
	}
	request, err := Join(dir, invitation, name, endpoints)
	if err != nil {
		return request, err
	}
	id, err := store.LoadIdentity(dir)
	if err != nil {
		return request, err
	}
	return request, code.Sign(&id).Save(dir)
}

// LeaveSlip tries until ctx ends to leave the slip of a device with no daemon at the hubs. The device may then be switched off.
func LeaveSlip(ctx context.Context, dir string) (enrol.Progress, error) {
	id, err := store.LoadIdentity(dir)
	if err != nil {
		return enrol.Progress{}, err
	}
	stranger := &view.View{Self: id.Key().Public(), Roster: roster.Empty()}
	config := transport.Config{Key: id.Key(), Log: id.Invitation.Log, Hints: contactHints(id.Invitation), View: func() *view.View { return stranger }, Small: true}
	if lists.Every(config.Hints, func(h directory.Hint) bool { return lists.Every(h.Addrs, onLoopback) }) {
		config.Listen = netip.MustParseAddrPort("127.0.0.1:0")
	}
	mux, err := transport.Open(config)
	if err != nil {
		return enrol.Progress{}, err
	}
	node := enrol.Start(enrol.Config{Scope: wire.Scope{Log: id.Invitation.Log}, Dir: dir, Port: mux, View: config.View, Contacts: contactKeys(id.Invitation)})
	return node.Await(ctx), errors.Join(node.Close(), mux.Close())
}

func onLoopback(endpoint string) bool {
	at, err := netip.ParseAddrPort(strings.TrimPrefix(endpoint, "tcp://"))
	return err == nil && at.Addr().IsLoopback()
}
