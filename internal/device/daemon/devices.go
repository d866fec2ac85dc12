package daemon

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

func names(r *roster.Roster, keys []wire.Key) []string {
	all := make([]string, len(keys))
	for i, key := range keys {
		all[i] = r.Label(key)
	}
	slices.Sort(all)
	return all
}

var errNotAdmitted = fmt.Errorf("%w: this device is waiting to be admitted", replica.ErrNoLog)

// member finds a device in the accepted log, barred or not.
func member(r *roster.Roster, device string) (*roster.Member, error) {
	if r.Len() == 0 {
		return nil, errNotAdmitted
	}
	if m, ok := policy.Identify(r, device); ok {
		return m, nil
	}
	return nil, errNoDevice(r, device)
}

// errNoDevice names a person's devices, if the text is that person.
func errNoDevice(r *roster.Roster, text string) error {
	next := "see 'qmesh devices'"
	if owned := ownedBy(r, text); len(owned) > 0 {
		next = nameOneOf(owned)
	} else if kind, _, selects := strings.Cut(text, ":"); selects && (kind == "tag" || kind == "network") {
		next = "name one device, or test a whole " + kind + " with an assertion in 'qmesh policy check'"
	}
	return fmt.Errorf("%w: no device is called %.80q; %s", roster.ErrNotMember, text, next)
}

func ownedBy(r *roster.Roster, person string) (owned []*roster.Member) {
	person = strings.Join(strings.Fields(person), " ")
	for m := range r.Scan() {
		if m.Owner != "" && strings.EqualFold(m.Owner, person) {
			kept, _ := r.Member(m.Key)
			owned = append(owned, kept)
		}
	}
	return owned
}

func nameOneOf(owned []*roster.Member) string {
	names := slices.Sorted(slices.Values(lists.Map(owned, func(m *roster.Member) string { return m.Name })))
	return fmt.Sprintf("name one of %s, which %q owns", lists.Few(names, mostNamed), owned[0].Owner)
}

// Devices implements api.Service.
func (d *Daemon) Devices(ctx context.Context) ([]api.Device, error) {
	v := d.View()
	d.unsaved.awaitAll(ctx)
	devices := make([]api.Device, 0, v.Roster.Len())
	for m := range v.Roster.Scan() {
		if _, barred := v.Barred[m.Key]; barred {
			continue
		}
		device := api.Device{
			Name: m.Name, Address: m.Addr, Networks: m.Networks, Key: m.Key, Tags: m.Tags, Routes: m.Routes, Shared: m.Shared,
			Voucher: v.Roster.Authority().IsVoucher(m.Key), Quarantined: v.IsSuspended(m.Key), Owner: m.Owner,
		}
		for _, route := range m.Routes {
			if alias, ok := v.Roster.Alias(m, route); ok {
				device.Aliases = append(device.Aliases, api.Alias{Subnet: route, Range: alias.Range})
			}
		}
		if m.Expires != 0 {
			device.Expires, device.Expired = m.Expires.Time(), v.Expired(m, d.cfg.Clock.Now())
		}
		if m.Phone() {
			device.Via = v.Roster.Label(m.Via)
		}
		if m.IsStandby() {
			device.StandsBy = v.Roster.Label(m.StandsBy)
		}
		if standby, ok := v.Roster.Standby(m.Key); ok && !v.IsBarred(standby.Key) {
			device.Standby = standby.Name
		}
		devices = append(devices, device)
	}
	lists.Sort(devices, func(a, b api.Device) int { return strings.Compare(a.Name, b.Name) })
	return devices, nil
}

// Endpoints implements api.Service.
func (d *Daemon) Endpoints(ctx context.Context, device string) (found api.Endpoints, err error) {
	v := d.View()
	m, err := member(v.Roster, device)
	switch {
	case err != nil:
	case d.mux != nil:
		d.fetchRecord(ctx, m.Key)
		found.Announced, found.Own = d.mux.AddressesOf(m.Key)
		around := d.mux.Surroundings()
		found.Hub, found.UplinkKbits = slices.Contains(around.Hubs, m.Key), uint32(around.Uplinks[m.Key])
	case m.Key == v.Self:
		found.Announced, err = d.endpoints(), api.ErrNotRunning // only a running one knows its own
	default:
		err = api.ErrNotRunning
	}
	return found, err
}

// fetchRecord waits a little for a listed hub's record, since the log has neither its addresses on its LAN nor its uplink.
func (d *Daemon) fetchRecord(ctx context.Context, hub wire.Key) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	for pause := 25 * time.Millisecond; d.mux.FetchRecord(hub) && wait.For(ctx, pause) == nil; {
		pause *= 2
	}
}

// AddPeer implements api.Service.
func (d *Daemon) AddPeer(ctx context.Context, addr string) (wire.Key, error) {
	if d.mesh == nil {
		return wire.Key{}, api.ErrNotRunning
	}
	ctx, cancel := context.WithTimeout(ctx, 2*answerPatience)
	defer cancel()
	key, err := d.mux.Hail(ctx, addr)
	if err != nil {
		return key, fmt.Errorf("no device of this log answers at %s: %w", addr, err)
	}
	d.mesh.Invite(key)
	return key, nil
}
