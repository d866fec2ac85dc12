// Package actions says what a change does in typed fields, for programs. The package is pure.
package actions

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// An Action is one thing that a change does. Only Type is always set. Scripts rely on these types and fields:
//
//   - add-device: networks, tags, routes, owner, expires, a phone's gateway, and the key that it replaces.
//   - tag, untag, join-network, leave-network, add-route, remove-route: value.
//   - set-owner, set-expiry, move-phone, add-standby: owner, expires or gateway, which is absent if it was taken away.
//   - add-rule, remove-rule, add-range, add-network, open-network, close-network: networks, and the rule or range as value. A
//     network that is closed allows only the rules that follow. A rule with a pattern also has among.
//   - add-delegation: tags, networks, expires, and the value remove-only.
//   - set-format, set-quorum, set-m, set-lease, set-suffix, set-quarantine, cancel-change: value.
//   - remove-device, release-device, remove-delegation, add-voucher, remove-voucher, add-hub, remove-hub, add-admin,
//     remove-admin, pardon-admin, seat-admins, add-desk, clear-panel, add-to-panel, keep-former-quorum, close-former-quorum,
//     rotate-secret: at most a name and a key.
//   - unrecorded: only not_as_written, for a part that the entry does not name.
type Action struct {
	Type string `json:"type"`
	// Name and Key are those of the device, admin or delegate.
	Name string   `json:"name,omitempty"`
	Key  wire.Key `json:"key,omitzero"`
	// Value is the one tag, network, subnet, rule, owner or setting that the type concerns.
	Value    string         `json:"value,omitempty"`
	Networks []string       `json:"networks,omitempty"`
	Tags     []string       `json:"tags,omitempty"`
	Routes   []netip.Prefix `json:"routes,omitempty"`
	Owner    string         `json:"owner,omitempty"`
	Expires  time.Time      `json:"expires,omitzero"`
	Gateway  wire.Key       `json:"gateway,omitzero"`
	Replaces wire.Key       `json:"replaces,omitzero"`
	// Among holds the only networks that a rule's pattern stands for.
	Among []string `json:"among,omitempty"`
	// NotAsWritten is why it had no effect, or another.
	NotAsWritten wire.Refusal `json:"not_as_written,omitempty"`
}

// Of lists the actions of a logged change, given the entry's notes on it. It takes devices' names from r.
func Of(r *roster.Roster, admins *roster.Authority, c *roster.Change, notes []roster.Note) []Action {
	all := list(r, admins, c)
	for _, note := range notes {
		parts := list(r, admins, &note.Part)
		switch {
		case note.RemovedTwice():
			continue
		case note.Reason == roster.ErrCancelled:
			parts = slices.Clone(all)
		case len(parts) == 0:
			parts = []Action{{Type: "unrecorded"}}
		}
		for _, part := range parts {
			i := slices.IndexFunc(all, func(a Action) bool { return a.Key == part.Key && reflect.DeepEqual(a, part) })
			if i < 0 || note.Reason == roster.ErrOverrules {
				i, all = len(all), append(all, part)
			}
			all[i].NotAsWritten = note.Reason
		}
	}
	return all
}

type lister struct {
	r   *roster.Roster
	all []Action
}

func (l *lister) add(a Action) { l.all = append(l.all, a) }

func (l *lister) device(kind string, key wire.Key, a Action) {
	a.Type, a.Name, a.Key = kind, cmp.Or(a.Name, l.r.Name(key)), key
	l.add(a)
}

func (l *lister) devices(kind string, keys []wire.Key) {
	for _, key := range keys {
		l.device(kind, key, Action{})
	}
}

func each[T any](l *lister, kind string, key wire.Key, values []T) {
	for _, v := range values {
		l.device(kind, key, Action{Value: fmt.Sprint(v)})
	}
}

// set adds a setting, unless the change leaves it alone.
func set[T comparable](l *lister, name string, value T) {
	if value != *new(T) {
		l.add(Action{Type: "set-" + name, Value: fmt.Sprint(value)})
	}
}

func expiry(e roster.Expiry) time.Time {
	if e == 0 || e >= roster.Never {
		return time.Time{}
	}
	return e.Time()
}

func list(r *roster.Roster, admins *roster.Authority, c *roster.Change) []Action {
	l := &lister{r: r}
	set(l, "format", c.Format)
	for _, e := range c.Networks {
		l.network(e)
	}
	for _, key := range c.Remove {
		if c.Format == 0 || r.Name(key) != "" { // a switch also bars the WireGuard keys of devices that went long ago
			l.device("remove-device", key, Action{})
		}
	}
	for _, m := range c.Add {
		l.device("add-device", m.Key, Action{
			Name: m.Name, Networks: m.Networks, Tags: m.Tags, Routes: m.Routes, Owner: m.Owner, Expires: expiry(m.Expires), Gateway: m.Via, Replaces: c.Replaced(m.Key),
		})
	}
	for _, e := range c.Edit {
		l.edit(e)
	}
	l.devices("add-voucher", c.AddVouchers)
	l.devices("remove-voucher", c.DropVouchers)
	l.devices("remove-hub", c.DropHubs)
	l.devices("add-hub", roster.HubKeys(c.AddHubs))
	l.authority(admins, c)
	l.settings(c)
	return l.all
}

func (l *lister) network(e roster.NetworkEdit) {
	put := func(kind, value string) {
		a := Action{Type: kind, Value: value}
		if e.Name != "" {
			a.Networks = []string{e.Name}
		}
		l.add(a)
	}
	putRule := func(kind string, rule roster.Rule) {
		put(kind, policy.FormatLogged(l.r, rule))
		l.all[len(l.all)-1].Among = rule.Among
	}
	before, allowed := len(l.all), e.Allow
	if e.Range.IsValid() {
		put("add-range", e.Range.String())
	}
	switch {
	case e.Open, e.Rules != nil && len(*e.Rules) == 0:
		put("open-network", "")
	case e.Rules != nil:
		put("close-network", "")
		allowed = *e.Rules
	case e.Only:
		put("close-network", "")
	}
	for _, rule := range e.Revoke {
		putRule("remove-rule", rule)
	}
	for _, rule := range allowed {
		putRule("add-rule", rule)
	}
	if len(l.all) == before {
		put("add-network", "")
	}
}

func (l *lister) edit(e roster.MemberEdit) {
	each(l, "leave-network", e.Key, e.Leave)
	each(l, "join-network", e.Key, e.Join)
	each(l, "untag", e.Key, e.Untag)
	each(l, "tag", e.Key, e.Tag)
	each(l, "remove-route", e.Key, e.DropRoutes)
	switch {
	case e.Closes():
	case e.Standby == nil:
		each(l, "add-route", e.Key, e.AddRoutes)
	case len(e.AddRoutes) == 0: // the pairing only says which pair ends
		l.device("add-standby", e.Key, Action{})
	default:
		l.device("add-standby", e.Key, Action{Gateway: e.Standby.Gateway, Routes: e.AddRoutes})
	}
	if e.Via != (wire.Key{}) {
		l.device("move-phone", e.Key, Action{Gateway: e.Via})
	}
	if e.Owner != nil {
		l.device("set-owner", e.Key, Action{Owner: *e.Owner})
	}
	if e.Expires != 0 {
		l.device("set-expiry", e.Key, Action{Expires: expiry(e.Expires)})
	}
}

func (l *lister) authority(admins *roster.Authority, c *roster.Change) {
	for _, key := range c.DropAdmins {
		l.add(Action{Type: "remove-admin", Name: account.AdminName(admins, key), Key: key})
	}
	for _, admin := range c.AddAdmins {
		l.add(Action{Type: "add-admin", Name: admin.Name, Key: admin.Key})
	}
	for _, desk := range c.Desks {
		l.add(Action{Type: "add-desk", Key: desk.Admin, Gateway: desk.Device, Value: desk.Domain})
	}
	for _, key := range c.Revoke {
		l.add(Action{Type: "remove-delegation", Key: key})
	}
	if g := c.Delegate; g != nil {
		a := Action{Type: "add-delegation", Name: g.Name, Key: g.Key, Tags: g.Tags, Networks: g.Networks, Expires: expiry(g.Expires)}
		if g.RemoveOnly {
			a.Value = "remove-only"
		}
		l.add(a)
	}
	for _, r := range c.Releases {
		l.device("release-device", r.Device, Action{Value: account.AdminName(admins, r.Signer)})
	}
	if c.Seat {
		l.add(Action{Type: "seat-admins"})
	}
	if len(c.KeepOpen) > 0 {
		l.add(Action{Type: "keep-former-quorum"})
	}
	if c.Close {
		l.add(Action{Type: "close-former-quorum"})
	}
}

func (l *lister) settings(c *roster.Change) {
	if c.Quorum != nil {
		set(l, "quorum", fmt.Sprint(*c.Quorum))
	}
	if c.M != nil {
		set(l, "m", fmt.Sprint(*c.M))
	}
	set(l, "lease", c.Lease)
	set(l, "suffix", c.Suffix)
	if q := c.Quarantine; q != nil {
		l.add(Action{Type: "set-quarantine", Value: fmt.Sprint(q.Signatures), Tags: q.Tags})
	}
	if c.Panel != nil {
		l.add(Action{Type: "clear-panel"})
		l.devices("add-to-panel", *c.Panel)
	}
	if c.Secret != nil {
		l.add(Action{Type: "rotate-secret"})
	}
	if c.Cancels != (wire.Hash{}) {
		l.add(Action{Type: "cancel-change", Value: c.Cancels.String()})
	}
}
