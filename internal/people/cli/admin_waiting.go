package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/api"
	"qmesh/internal/device/enrol"
	"qmesh/internal/people/inventory"
)

// gather asks the hubs, and trusts neither them nor the daemon.
func (s *sitting) gather(ctx context.Context, q enrol.Query) (api.Gathered, error) {
	g, err := s.svc.Gather(ctx, q)
	if err != nil {
		return g, err
	}
	s.warn(g.Warnings)
	var checks errgroup.Group
	for some := range slices.Chunk(slices.Collect(maps.Keys(g.Slips)), 64) {
		checks.Go(func() error {
			if !enrol.VerifyUnder(s.ledger.Scope(), some, func(i int) []enrol.Slip { return g.Slips[some[i]] }) {
				return fmt.Errorf("%w: this device's daemon has passed on a request that its code did not sign; use another device, and tell the admins", wire.ErrForged)
			}
			return nil
		})
	}
	return g, checks.Wait()
}

// runWaiting approves what another admin has proposed from the same inventory, or else proposes the rows whose devices have asked.
func (o *rollout) runWaiting(ctx context.Context) error {
	if o.reason = strings.TrimSuffix(signer.ByCode+": "+o.reason, ": "); roster.CheckReason(o.reason) != nil {
		return usagef("with --waiting a reason has at most %d bytes", roster.MaxReason-len(signer.ByCode+": "))
	}
	if o.ledger.Roster().Format() < 2 {
		return fmt.Errorf("%w: enrolment by code needs format 2", roster.ErrOldFormat)
	}
	in, err := o.readCoded(o.csv, o.log)
	if err != nil {
		return err
	}
	gathered, err := o.gather(ctx, enrol.Query{Tickets: slices.Collect(maps.Values(in.tickets))})
	if err = cmp.Or(err, o.refresh(ctx)); err != nil {
		return err
	}
	outside, err := o.outside(ctx)
	if err != nil {
		return err
	}
	roll := callRoll(o.view.Roster(), outside, in, gathered)
	o.slips = roll.slips
	for _, line := range roll.lines() {
		o.notef("%s", line)
	}
	switch proposed, err := o.bornOut(ctx, in.Rows, roll.ready); {
	case err != nil:
		return err
	case len(proposed) > 0:
		return o.decideAndName(ctx, decision{approve: proposed})
	case len(roll.ready) == 0:
		o.notef("There is nothing to propose.")
		return nil
	}
	left := lists.Filter(roll.ready, func(row inventory.Row) bool { return !o.view.Roster().Has(roll.slips[row.Line].Key) })
	if o.delegated() && len(left) > roster.MaxDelegatedDevices {
		return o.runInParts(ctx, left, roster.MaxDelegatedDevices)
	} else if o.delegated() {
		return o.runInParts(ctx, roll.ready, len(roll.ready))
	}
	if err = o.run(ctx, inventory.Table{Rows: roll.ready}); err == nil && o.asked && o.ledger.Roster().Authority().K > 1 {
		o.notef("An admin who has the inventory can instead run this same command, which also checks each device against its row.")
	}
	return err
}

// runInParts makes as many requests as a delegate needs, and halves one that is too long. It stops at the first that is not accepted.
func (o *rollout) runInParts(ctx context.Context, rows []inventory.Row, most int) error {
	for some := range slices.Chunk(rows, most) {
		err := o.afresh().run(ctx, inventory.Table{Rows: some})
		if errors.Is(err, wire.ErrOversized) && len(some) > 1 {
			err = o.runInParts(ctx, some, (len(some)+1)/2)
		}
		if err != nil {
			return err
		}
		if err := o.refresh(ctx); err != nil {
			return err
		}
	}
	return nil
}

// afresh returns a roll-out of the same file that has read no row.
func (o *rollout) afresh() *rollout {
	return &rollout{sitting: o.sitting, defaults: o.defaults, csv: o.csv, slips: o.slips}
}

// bornOut returns other admins' changes that do just what some of the ready rows say. It fails if there are only changes that do not.
func (o *rollout) bornOut(ctx context.Context, rows, ready []inventory.Row) (proposed []signer.Item, refusal error) {
	listed, byName := lists.Set(lists.Map(rows, o.rowName)), map[string]inventory.Row{}
	for _, row := range ready {
		byName[o.rowName(row)] = row
	}
	for _, item := range o.view.Survey().Waiting {
		settled := item.Approved || item.Rejected || item.Stage == signer.Saved
		if settled || o.delegated() || !slices.ContainsFunc(item.Change().Add, func(m roster.Member) bool { return listed[m.Name] }) {
			continue
		}
		if err := o.bearsOut(ctx, item, byName); err != nil {
			err = fmt.Errorf("change %s does not match %s: %w; ask its proposer, or run 'qmesh reject %[1]s'", item.ID, o.csv, err)
			if refusal != nil {
				o.notef("WARNING: %v.", err)
			}
			refusal = cmp.Or(refusal, err)
			continue
		}
		o.notef("Change %s adds %s, each as its row says and with the key that has used its code.", item.ID, count(len(item.Change().Add), "device"))
		proposed = append(proposed, item)
	}
	if len(proposed) > 0 && refusal != nil {
		o.notef("WARNING: %v.", refusal)
		refusal = nil
	}
	return proposed, refusal
}

func (o *rollout) rowName(row inventory.Row) string {
	if row.Name != "" {
		return strings.ToLower(row.Name)
	}
	m, _ := o.rowMember(row) // a bad row is refused later
	return m.Name
}

// bearsOut builds a change again from the rows that it names, and compares the two.
func (o *rollout) bearsOut(ctx context.Context, item signer.Item, ready map[string]inventory.Row) error {
	theirs := item.Change()
	var rows []inventory.Row
	for _, m := range theirs.Add {
		row, ok := ready[m.Name]
		if !ok {
			return fmt.Errorf("it adds %s, which is not among the devices that are ready", m.Name)
		}
		rows = append(rows, row)
	}
	again := o.afresh()
	if err := again.read(ctx, inventory.Table{Rows: rows}); err != nil {
		return err
	}
	if len(again.change.Add) < len(rows) {
		return errors.New("it adds a device that is a member, or that you have approved already")
	}
	for i, m := range theirs.Add {
		ours := &again.change.Add[i]
		if _, fromNow := parseSpan(cmp.Or(rows[i].Expires, o.defaults.Expires)); fromNow && m.Expires != 0 {
			ours.Expires = min(ours.Expires, m.Expires) // it was proposed earlier
		}
		if ours.Key != m.Key {
			return fmt.Errorf("it gives %s the key %s, and not %s", m.Name, m.Key.Short(), ours.Key.Short())
		}
		if _, recorded := m.Ticket(); !recorded { // by the previous release
			ours.Addr = m.Addr
		} else if ours.Addr != m.Addr {
			return fmt.Errorf("it adds %s under another code than that of line %d", m.Name, rows[i].Line)
		}
		if !slices.Equal(wire.Encode(ours), wire.Encode(&m)) {
			return fmt.Errorf("it gives %s other settings than line %d does", m.Name, rows[i].Line)
		}
	}
	if signer.Intent(again.change) != signer.Intent(theirs) {
		return fmt.Errorf("it does more than the rows say, or less, as 'qmesh pending %s' shows", item.ID)
	}
	return o.checkVouchers(ctx, item, false)
}

// checkRivals refuses a change that would add a key whose code another key has used, perhaps since it was proposed.
// Without the inventory it cannot tell whose code that is. If the change does not record the code, any that the key has used counts.
// Where the hubs cannot be asked, they report a rival once the device is in.
func (s *sitting) checkRivals(ctx context.Context, item signer.Item) error {
	if !item.AddsByCode() || item.Decided || item.Stage == signer.Saved {
		return nil
	}
	shared, unheard, err := s.findRivals(ctx, item.Change().Add)
	if err != nil {
		s.notef("WARNING: the codes in %s were not checked: %s.", item.ID, failureLine(err))
		return ctx.Err()
	}
	if len(unheard) > 0 {
		s.notef("WARNING: no hub holds a request under a code from %s. Check %s with 'qmesh add --csv FILE --waiting'.", someOf(unheard, 20), item.ID)
	}
	return errRivalled(shared, item.ID)
}

func errRivalled(shared []string, id string) error {
	if len(shared) == 0 {
		return nil
	}
	return fmt.Errorf("a second key has used the code of %s; run 'qmesh reject %s', and have the rest proposed again", someOf(shared, 20), id)
}

// findRivals names the devices whose codes a second key has used, and those of which no hub has heard.
func (s *sitting) findRivals(ctx context.Context, added []roster.Member) (shared, unheard []string, _ error) {
	var q enrol.Query
	codes := map[wire.Key]enrol.Ticket{}
	for _, m := range added {
		if t, recorded := m.Ticket(); recorded {
			q.Tickets, codes[m.Key] = append(q.Tickets, t), t
		} else {
			q.Keys = append(q.Keys, m.Key)
		}
	}
	gathered, err := s.gather(ctx, q)
	if err != nil {
		return nil, nil, err
	}
	rivalled, heard := map[wire.Key]bool{}, map[wire.Key]bool{}
	hasRival := func(key wire.Key, t enrol.Ticket) bool {
		return len(lists.Without(enrol.Users(gathered.Logged[t], gathered.Slips[t]), []wire.Key{key})) > 0
	}
	for key, t := range codes {
		rivalled[key] = hasRival(key, t)
	}
	for t, slips := range gathered.Slips {
		for _, slip := range slips {
			if its, recorded := codes[slip.Key]; !recorded || its == t {
				heard[slip.Key], rivalled[slip.Key] = true, rivalled[slip.Key] || hasRival(slip.Key, t)
			}
		}
	}
	for _, m := range added {
		if rivalled[m.Key] {
			shared = append(shared, m.Name)
		} else if !heard[m.Key] {
			unheard = append(unheard, m.Name)
		}
	}
	return shared, unheard, nil
}
