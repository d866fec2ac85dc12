package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

func (a *app) editCommand() *cobra.Command {
	var edit roster.MemberEdit
	var via, expires, owner string
	cmd := a.proposingAt(&cobra.Command{
		Use:   "edit DEVICE...",
		Short: "Propose changing devices' networks, tags, owner, expiry or gateway",
		Long: `Propose and sign a change to the networks, tags, owner or expiry of devices, and print
its id. A device keeps its address. Networks that are new are created.`,
		Example: `  qmesh edit clinic-a-laptop-2 --join clinic-b --leave clinic-a --key admin1.key
  qmesh edit clinic-a-archive --tag imaging --key admin1.key
  qmesh edit locum-laptop --expires 14d --key admin1.key`,
		Args:              operands("DEVICE..."),
		ValidArgsFunction: a.completeDevices,
	}, func(s *sitting, r *roster.Roster, args []string) (c roster.Change, err error) {
		if via != "" {
			gateway, err := a.findDevice(r, via)
			if err != nil {
				return c, err
			}
			edit.Via = gateway.Key
		}
		if edit.Expires, err = parseExpiry(expires, time.Now()); err != nil {
			return c, err
		}
		if owner != "" {
			edit.Owner = new(string)
			if *edit.Owner, err = parseOwner(owner); err != nil {
				return c, err
			}
		}
		keys, err := a.findDevices(r, args)
		if err != nil {
			return c, err
		}
		edit.Join, edit.Leave, edit.Tag, edit.Untag = asLogged(edit.Join), asLogged(edit.Leave), asLogged(edit.Tag), asLogged(edit.Untag)
		if both := slices.Concat(lists.Among(edit.Join, edit.Leave), lists.Among(edit.Tag, edit.Untag)); len(both) > 0 {
			return c, usagef("%.70q is both given and taken away", both[0])
		}
		for _, edit.Key = range keys {
			c.Edit = append(c.Edit, edit)
		}
		return c, cmp.Or(
			takesAway(s, r, keys, "network", edit.Leave, func(m *roster.Member) []string { return m.Networks }),
			takesAway(s, r, keys, "tag", edit.Untag, func(m *roster.Member) []string { return m.Tags }))
	})
	cmd.Flags().StringSliceVar(&edit.Join, "join", nil, "put them in a `NET`work; repeatable")
	cmd.Flags().StringSliceVar(&edit.Leave, "leave", nil, "take them out of a `NET`work; repeatable")
	cmd.Flags().StringSliceVar(&edit.Tag, "tag", nil, "give them a `TAG`; repeatable")
	cmd.Flags().StringSliceVar(&edit.Untag, "untag", nil, "take a `TAG` away; repeatable")
	cmd.Flags().StringVar(&via, "via", "", "move WireGuard phones to another `GATEWAY`")
	cmd.Flags().StringVar(&expires, "expires", "", expiresHelp)
	cmd.Flags().StringVar(&owner, "owner", "", ownerHelp+", or none")
	cmd.MarkFlagsOneRequired("join", "leave", "tag", "untag", "via", "expires", "owner")
	return cmd
}

// asLogged returns the names of networks or tags as the log spells them, each once.
func asLogged(names []string) []string {
	logged, _ := parseSet(names, func(name string) (string, error) { return strings.ToLower(strings.TrimSpace(name)), nil })
	return logged
}

// takesAway refuses to take from some members what none of them has. The log would
// record the revocation and do nothing, and whatever was meant would stay. One that only waits may be asked for again.
func takesAway[T comparable](s *sitting, r *roster.Roster, keys []wire.Key, kind string, taken []T, held func(*roster.Member) []T) error {
	for _, thing := range taken {
		holds := func(r *roster.Roster) bool {
			return slices.ContainsFunc(keys, func(key wire.Key) bool { m, ok := r.Member(key); return ok && slices.Contains(held(m), thing) })
		}
		if !holds(r) && !holds(s.ledger.Roster()) {
			return withNext(fmt.Errorf("%w: no device that you named has the %s %.70q", roster.ErrInvalid, kind, fmt.Sprint(thing)), "see 'qmesh devices'")
		}
	}
	return nil
}

// findRouter is findDevice, except that routes can be taken from a removed gateway too, whose name a member may have by now.
func (a *app) findRouter(r *roster.Roster, text string, dropped []netip.Prefix) (wire.Key, error) {
	var gone []wire.Key
	for removed := range r.AllRemoved() {
		if dropped != nil && (removed.Name == text || removed.Key.Matches(text)) {
			gone = append(gone, removed.Key)
		}
	}
	m, err := a.findDevice(r, text)
	if err == nil && (gone == nil || slices.Contains(m.Routes, dropped[0])) {
		return m.Key, nil
	}
	for _, v := range r.Closed() {
		if slices.Contains(gone, v.Gateway) && v.Subnet == dropped[0] {
			return v.Gateway, nil
		}
	}
	for _, key := range gone {
		if r.Guards(roster.Route{Gateway: key, Hosts: dropped[0]}) {
			return key, nil
		}
	}
	switch {
	case err == nil:
		return m.Key, nil
	case len(gone) == 0:
		return wire.Key{}, err
	case len(gone) == 1:
		return gone[0], nil
	}
	return wire.Key{}, withNext(fmt.Errorf("%d removed devices were called %.70q", len(gone), text), "give the key, which 'qmesh log' shows")
}

// handOver returns the edits that take a gateway's new subnets from the others of its clinic. In two changes,
// devices would stop guarding a subnet in between. It takes only what the new routes hold whole, and nothing from a pair.
func handOver(r *roster.Roster, edit roster.MemberEdit) (edits []roster.MemberEdit) {
	m, member := r.Member(edit.Key)
	if !member || edit.Standby != nil {
		return nil
	}
	heir := &roster.Member{Networks: m.Networks, Routes: edit.AddRoutes}
	for _, old := range r.Routers() {
		moved := lists.Filter(old.Routes, func(route netip.Prefix) bool { return old.Vacate(route).FilledBy(heir) })
		if _, paired := r.Standby(old.Key); old.Key != m.Key && old.Networks[0] == m.Networks[0] && len(moved) > 0 && !paired {
			edits = append(edits, roster.MemberEdit{Key: old.Key, DropRoutes: moved})
		}
	}
	return edits
}

// absorbers returns the routes that a gateway keeps, and that hold the whole of one that it gives up. The log releases a subnet
// unless the same change gives its numbers to someone, so the change names these again. That must grant nothing new.
func absorbers(saved *roster.Roster, gateway *roster.Member, dropped []netip.Prefix) ([]netip.Prefix, error) {
	wider := lists.Filter(lists.Without(gateway.Routes, dropped), func(kept netip.Prefix) bool {
		return slices.ContainsFunc(dropped, func(route netip.Prefix) bool { return kept.Bits() < route.Bits() && kept.Overlaps(route) })
	})
	place, _ := saved.Place(gateway.Key)
	if waiting := lists.Without(wider, place.Routes); len(waiting) > 0 {
		return nil, withNext(fmt.Errorf("%s would take those machines over, and it still waits", waiting[0]), "let that land or reject it, and run this again")
	}
	return wider, nil
}

// withdrawal completes an edit that takes routes from a member. Their subnets stay guarded unless the admin releases them.
// A log before SubnetFormat releases nothing, and has no closing.
func (s *sitting) withdrawal(r *roster.Roster, m *roster.Member, edit roster.MemberEdit, release bool) (_ roster.MemberEdit, err error) {
	if edit.Standby, err = s.retirement(r, m, edit.DropRoutes); err != nil {
		return edit, err
	}
	untraced := func(hosts netip.Prefix) bool { // which an older log had withdrawn, so that this is the second step
		at := lists.Filter(r.Subnets(), func(s roster.Subnet) bool { return s.Route() == roster.Route{Gateway: m.Key, Hosts: hosts} })
		return len(at) > 0 && lists.Every(at, func(s roster.Subnet) bool { return s.State == roster.Untraced })
	}
	switch {
	case edit.Standby != nil && release:
		return edit, withNext(fmt.Errorf("%s only stands by for those subnets", m.Name), "to release them, name their gateway")
	case edit.Standby != nil:
		return edit, nil
	case endsAPairForGood(s.view.Saved(), edit):
		return edit, withNext(fmt.Errorf("%w: a log in format %d would end the pair of %s with its last subnet, even if another is on its way", roster.ErrOldFormat, r.Format(), m.Name),
			"first let the new route land, or withdraw the standby, or run 'qmesh set format %d'", roster.SubnetFormat)
	case release || r.Format() < roster.SubnetFormat || lists.Every(edit.DropRoutes, untraced):
		edit.AddRoutes, err = absorbers(s.view.Saved(), m, edit.DropRoutes)
		return edit, err
	}
	accepted, _ := s.ledger.Roster().Place(m.Key)
	if closed := lists.Without(edit.DropRoutes, slices.Concat(m.Routes, accepted.Routes)); len(closed) > 0 {
		return edit, withNext(fmt.Errorf("%w: %s is withdrawn already, and devices still guard it", signer.ErrNoEffect, closed[0]),
			"add --release once no program sends there, since devices may then do so unencrypted")
	}
	return roster.Closing(m.Key, edit.DropRoutes), nil
}

// stillRouted reports whether a gateway or its heir has a route that an edit takes away, so that this is no second step.
func stillRouted(accepted *roster.Roster, edit roster.MemberEdit) bool {
	carrier, ok := accepted.Member(accepted.Carrier(edit.Key))
	return ok && len(lists.Among(edit.DropRoutes, carrier.Routes)) > 0
}

// endsAPairForGood reports whether an edit takes a pair's last saved route, in a log in which no concurrent route resumes a pair.
func endsAPairForGood(saved *roster.Roster, edit roster.MemberEdit) bool {
	gateway, _ := saved.Place(edit.Key)
	_, paired := saved.Standby(edit.Key)
	return paired && saved.Format() < roster.SubnetFormat && len(lists.Without(gateway.Routes, edit.DropRoutes)) == 0
}

// retirement checks that a member has some routes, has left them guarded, or stands by for them. For a standby it returns the mark of a retirement.
// A promotion counts only once it is accepted, since until then the other admins are shown a standby.
func (s *sitting) retirement(r *roster.Roster, m *roster.Member, routes []netip.Prefix) (*roster.Pairing, error) {
	key, standsBy := r.StandsBySince(s.ledger.Roster(), m)
	gateway, _ := r.Place(key)
	unknown := lists.Filter(routes, func(hosts netip.Prefix) bool { return !r.Guards(roster.Route{Gateway: m.Key, Hosts: hosts}) })
	err := takesAway(s, r, []wire.Key{m.Key}, "route", unknown, func(m *roster.Member) []netip.Prefix { return slices.Concat(m.Routes, gateway.Routes) })
	if !standsBy {
		return nil, err
	}
	return &roster.Pairing{Gateway: key}, err
}

func (a *app) routeCommand() *cobra.Command {
	var standby, release bool
	var addresses []string
	member := func(verb, short string, set func(*roster.MemberEdit, []netip.Prefix)) (cmd *cobra.Command) {
		return a.proposingAt(&cobra.Command{
			Use:               verb + " GATEWAY SUBNET...",
			Short:             short,
			Example:           "  qmesh route " + verb + " clinic-a-gateway 192.168.10.0/24 --key admin1.key",
			Args:              operands("GATEWAY", "SUBNET..."),
			ValidArgsFunction: a.completeDevices,
		}, func(s *sitting, r *roster.Roster, args []string) (roster.Change, error) {
			subnets, err := parseSet(args[1:], parseSubnet)
			if err != nil {
				return roster.Change{}, err
			}
			var edit roster.MemberEdit
			set(&edit, subnets)
			edit.Key, err = a.findRouter(r, args[0], edit.DropRoutes)
			switch m, member := r.Member(edit.Key); {
			case addresses != nil && !standby:
				err = usagef("--address needs --standby")
			case member && standby:
				edit.Standby, err = s.pairing(cmd.Context(), r, m, subnets, addresses)
			case member && edit.DropRoutes != nil:
				edit, err = s.withdrawal(r, m, edit, release)
				return roster.Change{Edit: []roster.MemberEdit{edit}}, err
			case !release && r.Format() >= roster.SubnetFormat && stillRouted(s.ledger.Roster(), edit):
				edit = roster.Closing(edit.Key, edit.DropRoutes)
			}
			return roster.Change{Edit: append(handOver(r, edit), edit)}, err
		})
	}
	add := member("add", "Propose routing subnets through a gateway, or through its standby", func(e *roster.MemberEdit, p []netip.Prefix) { e.AddRoutes = p })
	add.Example += "\n  qmesh route add clinic-a-spare 192.168.10.0/24 --standby --key admin1.key"
	add.Flags().BoolVar(&standby, "standby", false, "carry the subnets and phones of their present gateway whenever that fails")
	add.Flags().StringSliceVar(&addresses, "address", nil, "the LAN `ADDRESS` that moves between the two; repeatable (default: the gateway's present one)")
	remove := member("remove", "Propose withdrawing routes, or releasing their subnets", func(e *roster.MemberEdit, p []netip.Prefix) { e.DropRoutes = p })
	remove.Long = `Propose withdrawing routes. Their subnets are then closed: away from that LAN, devices
refuse to send there. --release ends that. A removed gateway's subnets are closed
already, so for those this command is the release.`
	remove.Flags().BoolVar(&release, "release", false, "stop guarding the subnets, so that devices may send there unencrypted")
	return family("route", "Propose subnet routes, for machines that can run nothing",
		`Let the members of a gateway's networks reach machines behind it, such as imaging
boxes. Clinics may use the same numbers: each subnet also gets a range that is unique
in the mesh, and each machine a name such as 192-168-10-9.clinic-a.qmesh.internal.
"qmesh devices" lists the routes in force, with their unique ranges.`,
		add, remove)
}
