package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/people/adminkey"
	"qmesh/internal/people/words"
)

func (a *app) delegateCommand() *cobra.Command {
	remove := a.proposingAt(&cobra.Command{
		Use:   "remove NAME...",
		Short: "Propose revoking delegations",
		Long: `Propose revoking delegations. The agents stop approving a delegate's requests at
the first signature. The devices that it added stay: see "qmesh delegate digest".`,
		Example: "  qmesh delegate remove helpdesk --key admin1.key",
		Args:    operands("NAME..."),
	}, func(s *sitting, r *roster.Roster, names []string) (c roster.Change, err error) {
		all := slices.Concat(s.view.Saved().Delegations(), r.Delegations())
		c.Secret = &secret.Envelope{} // a delegate knows the group secret of each of its removals
		c.Revoke, err = parseSet(names, func(name string) (wire.Key, error) { return findDelegate(all, name) })
		for _, item := range s.view.AheadOfRevoking(c.Revoke) {
			s.notef("WARNING: request %s is approved already, and lands ahead of this: %s.", item.ID, item.Summary)
			if added := item.Change().Add; len(added) > 0 {
				keys := lists.Map(added, func(m roster.Member) string { return m.Key.String() })
				s.notef("To keep what it adds from ever connecting, run 'qmesh remove %s'.", strings.Join(keys, " "))
			}
		}
		return c, err
	})
	return family("delegate", "Let a helpdesk add, edit and remove ordinary devices",
		`A delegate is a key that runs "add", "phone add", "edit" and "remove" within limits
that a quorum has set. Each admin's "qmesh agent --delegates" approves those changes.`,
		a.delegateAddCommand(), remove, a.delegateListCommand(), a.digestCommand())
}

func findDelegate(all []roster.Delegation, name string) (wire.Key, error) {
	for _, g := range all {
		if g.Name == strings.ToLower(name) {
			return g.Key, nil
		}
	}
	return wire.Key{}, withNext(fmt.Errorf("no delegate is called %.70q", name), "see 'qmesh delegate list'")
}

func (a *app) delegateAddCommand() *cobra.Command {
	var g roster.Delegation
	var networks []string
	var expires string
	cmd := a.proposingAt(&cobra.Command{
		Use:   "add FILE.pub --tag TAG... --network NET... --uses N --expires WHEN",
		Short: "Propose a delegation, or renew one",
		Long: `Propose that a key may add, edit and remove devices that have only these tags and
networks. Each device in a change takes one use. Gateways, vouchers, routes, rules,
admins and delegations are never within it. It takes the place of any that the key has.
With --remove-only it can remove such devices, and do nothing else.`,
		Example: "  qmesh delegate add helpdesk.key.pub --tag staff --network 'clinic-*' --uses 600 --expires 30d --key admin1.key",
		Args:    operands("FILE.pub"),
	}, func(s *sitting, r *roster.Roster, args []string) (c roster.Change, err error) {
		public, err := adminkey.ReadPublic(args[0])
		if err != nil {
			return c, err
		}
		if r.Authority().IsAdmin(public.Key) {
			return c, withNext(fmt.Errorf("%s is an admin's key", args[0]), "make the helpdesk its own with 'qmesh keygen'")
		}
		g.Key, g.Name, g.Tags = public.Key, public.Name, asLogged(g.Tags)
		if slices.Contains(g.Tags, roster.SupportTag) { // in any format, so that no delegate gives it ahead of a switch
			return c, roster.ErrSupportTag
		}
		if g.Expires, err = parseExpiry(expires, time.Now()); err != nil {
			return c, err
		}
		g.Networks, err = matchNetworks(s.view.Saved(), r, asLogged(networks))
		return roster.Change{Delegate: new(g)}, err
	})
	cmd.Flags().StringSliceVar(&g.Tags, "tag", nil, "a `TAG` that its devices may have; repeatable")
	cmd.Flags().StringSliceVar(&networks, "network", nil, "a `NET`work that they may be in, or a pattern of today's such as 'clinic-*'; repeatable")
	cmd.Flags().BoolVar(&g.RemoveOnly, "remove-only", false, "let it remove devices, and not add, edit or replace any; needs format 6")
	cmd.Flags().IntVar(&g.Uses, "uses", 0, "let it change a device `N` times in all")
	cmd.Flags().StringVar(&expires, "expires", "", "end it at `WHEN`: a day such as 2027-03-01, or a time from now such as 30d")
	for _, flag := range []string{"tag", "network", "uses", "expires"} {
		require(cmd, flag)
	}
	return cmd
}

// matchNetworks lets a name, but no pattern, stand for a network that only an undecided change makes.
func matchNetworks(saved, approved *roster.Roster, patterns []string) (names []string, err error) {
	for _, pattern := range patterns {
		r := approved
		if roster.IsPattern(pattern) {
			r = saved
		}
		more, err := r.Matching(pattern)
		if err != nil {
			return nil, withNext(fmt.Errorf("no network matches %.70q", pattern), "see 'qmesh devices'")
		}
		names = append(names, more...)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

type delegateRow struct {
	Name       string    `json:"name"`
	Key        wire.Key  `json:"key"`
	Tags       []string  `json:"tags"`
	Networks   []string  `json:"networks"`
	Uses       int       `json:"uses"`
	Used       int       `json:"used"`
	Expires    time.Time `json:"expires"`
	RemoveOnly bool      `json:"remove_only,omitempty"`
	Stopped    string    `json:"stopped,omitempty"`
}

func (a *app) delegateListCommand() *cobra.Command {
	return a.withJSON(&cobra.Command{
		Use: "list", Short: "List the delegations, and what they have used", Example: "  qmesh delegate list", Args: operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			l, err := peekLedger(ctx, svc)
			if err != nil {
				return err
			}
			requests, err := svc.Requests(ctx)
			if err != nil {
				return err
			}
			rows, waiting := []delegateRow{}, signer.Survey(l)
			for _, g := range l.Roster().Delegations() {
				rows = append(rows, delegateRow{g.Name, g.Key, g.Tags, g.Networks, g.Uses, g.NextUse(requests.Taken...), g.Expires.Time(), g.RemoveOnly, words.Stopped(waiting, g.Key)})
			}
			return report(a, rows, func() {
				t := newTable(a.Stdout, "NAME", "KEY", "USED", "EXPIRES", "TAGS", "NETWORKS", "MAY")
				for _, g := range rows {
					may := "add, edit, remove"
					if g.RemoveOnly {
						may = "remove"
					}
					if g.Stopped != "" {
						may = "nothing: " + g.Stopped
					}
					t.row(g.Name, g.Key.Short(), fmt.Sprintf("%d of %d", g.Used, g.Uses), g.Expires.Local().Format(minute), someOf(g.Tags, 5), someOf(g.Networks, 3), may)
				}
				t.flush()
			})
		}),
	})
}

const minute = "2006-01-02 15:04 MST"

func (a *app) digestCommand() *cobra.Command {
	var days uint16
	cmd := &cobra.Command{
		Use: "digest", Short: "List what the delegates have done lately", Example: "  qmesh delegate digest --days 30", Args: operands(),
		RunE: a.onDevice(func(ctx context.Context, svc api.Service, _ []string) error {
			since := time.Now().AddDate(0, 0, -int(days))
			entries, whole, err := logSince(ctx, svc, since)
			if err != nil {
				return err
			}
			if !whole {
				a.notef("WARNING: this device holds only part of those days. Run this at a voucher.")
			}
			l, err := peekLedger(ctx, svc)
			if err != nil {
				return err
			}
			for _, e := range api.ByDelegates(entries) {
				for _, c := range e.Changes {
					for _, line := range c.Text {
						a.printf("%s  %s  %s", e.Time.Local().Format(minute), c.ID.Short(), line)
					}
				}
			}
			unlogged := unloggedRemovals(l)
			for _, c := range unlogged {
				a.printf("in force, and not logged yet  %s", c.Text[0])
			}
			requests, err := svc.Requests(ctx)
			if err != nil {
				return err
			}
			coming := comingRequests(l, requests.Open)
			for _, c := range coming {
				for _, line := range c.Text {
					a.printf("approved, and not logged yet  %s  %s", c.ID.Short(), line)
				}
			}
			entries = append(entries, api.Entry{Changes: slices.Concat(unlogged, coming)})
			a.printf("In %s: %s.", count(int(days), "day"), cmp.Or(api.Digest(entries), "no delegate changed anything"))
			return nil
		}),
	}
	cmd.Flags().Uint16Var(&days, "days", 7, "go back `N` days")
	return cmd
}

// unloggedRemovals returns a change for each device that a delegate has cut off ahead of the log.
func unloggedRemovals(l *chain.Ledger) (changes []api.Change) {
	for _, key := range l.Unlogged() {
		if delegate := removal.DelegateIn(l.Reason(key)); delegate != "" {
			changes = append(changes, api.DelegatedRemoval(wire.Hash{}, l.Roster().Label(key), key, delegate))
		}
	}
	return changes
}

// comingRequests returns those that a quorum of agents has approved, and that may yet land whatever the admins do.
// It leaves out the removals that are in force.
func comingRequests(l *chain.Ledger, open []delegation.Request) (changes []api.Change) {
	all := lists.Map(signer.Survey(l).Waiting, signer.Item.Change)
	for _, r := range lists.Filter(open, func(r delegation.Request) bool { return l.WouldDecide(r.Tally) }) {
		all = append(all, *r.Change)
	}
	for _, c := range lists.Filter(all, func(c roster.Change) bool { return c.Warrant != nil }) {
		id, inForce := c.ID(), c.OnlyAsksToRemove() && lists.Every(c.Remove, l.Barred)
		if !inForce && !slices.ContainsFunc(changes, func(o api.Change) bool { return o.ID == id }) {
			changes = append(changes, api.Change{ID: id, Text: signer.Describe(l.Roster(), &c), Delegated: api.DelegatedOf(&c)})
		}
	}
	return changes
}

// logSince returns the entries that were signed or accepted after a time, and whether the device holds them all.
func logSince(ctx context.Context, svc api.Service, since time.Time) (entries []api.Entry, whole bool, err error) {
	for limit := 64; ; limit *= 4 {
		newest, err := svc.Log(ctx, api.LogQuery{Last: true, Limit: limit})
		if entries, whole = entriesSince(newest, since); whole || err != nil || len(newest) < limit {
			return entries, whole, err
		}
	}
}

func entriesSince(newest []api.Entry, since time.Time) (entries []api.Entry, whole bool) {
	for i, e := range slices.Backward(newest) {
		if before := !e.Time.IsZero() && e.Time.Before(since) && e.Accepted.Before(since); before || e.Position == 0 {
			return newest[i+1:], true
		}
	}
	return newest, false
}
