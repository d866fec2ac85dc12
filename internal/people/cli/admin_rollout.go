package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/device/enrol"
	"qmesh/internal/people/inventory"
)

// A rollout turns the rows of an inventory into one change. A file can be run again, since rows that are enrolled are skipped.
type rollout struct {
	*sitting
	// defaults fills in empty cells.
	defaults inventory.Row
	// csv is empty if the rows come from arguments.
	csv, keyDir string
	// slips holds the request of each row that has a code, by its line.
	slips map[int]enrol.Slip

	change roster.Change
	fresh  phoneKeys
	// lines holds the line of each device in change.Add.
	lines   []int
	skipped []wire.Key
	// named holds the line of each new name, and gone the key of each removed one.
	named map[string]int
	gone  map[string]wire.Key
}

// run proposes whatever is left to do.
func (o *rollout) run(ctx context.Context, table inventory.Table) error {
	if err := o.read(ctx, table); err != nil {
		return err
	}
	if len(o.skipped) > 0 {
		o.notef("Skipping %d of %s, which the log has already or you have approved.", len(o.skipped), count(len(table.Rows), "row"))
	}
	if len(o.skipped) < len(table.Rows) {
		return o.proposeWithKeys(ctx, o.change, o.fresh)
	}
	skipped := lists.Set(o.skipped)
	waiting := lists.Filter(o.view.Survey().Waiting, func(item signer.Item) bool {
		return (item.Approved || o.delegated()) && slices.ContainsFunc(item.Change().Add, func(m roster.Member) bool { return skipped[m.Key] })
	})
	switch {
	case len(waiting) == 0:
		return nil
	case o.delegated():
		return notAccepted(waiting[0])
	}
	return o.decideAndName(ctx, decision{approve: waiting})
}

// read builds the change, or names every row that is bad.
func (o *rollout) read(ctx context.Context, table inventory.Table) error {
	o.fresh = phoneKeys{}
	phones := lists.Filter(table.Rows, inventory.Row.Phone)
	rows := slices.Concat(slices.DeleteFunc(slices.Clone(table.Rows), inventory.Row.Phone), phones) // each after its gateway
	daemons := len(rows) - len(phones)
	members, errs := make([]roster.Member, len(rows)), make([]error, len(rows))
	var wg sync.WaitGroup
	for part := range slices.Chunk(indices(daemons), 64) { // each row costs a signature check
		wg.Go(func() {
			for _, i := range part {
				members[i], errs[i] = o.rowMember(rows[i])
			}
		})
	}
	wg.Wait()

	approved, problems := o.view.Roster(), table.Problems
	o.named, o.gone = map[string]int{}, map[string]wire.Key{}
	for removed := range approved.AllRemoved() {
		o.gone[removed.Name] = removed.Key
	}
	for i, row := range rows {
		if row.Phone() {
			members[i], errs[i] = o.rowPhone(approved, row, members[:daemons])
		}
		if errs[i] == nil && !o.skips(approved, row, &members[i]) {
			errs[i] = o.add(ctx, row, members[i])
		} else if errs[i] == nil {
			errs[i] = o.checkNoMore(approved, row, members[i])
		}
		if errs[i] != nil {
			problems = append(problems, inventory.Problem{Line: row.Line, Err: errs[i]})
		}
	}
	if o.csv != "" {
		problems = append(problems, clashes(o.view.Saved(), o.change, o.lines, shownProblems+1)...)
	}
	return o.refuseRows(problems, len(table.Rows), o.csv)
}

func (o *rollout) rowMember(row inventory.Row) (roster.Member, error) {
	if row.ByCode() {
		return fillMember(o.slips[row.Line].Member(), row, o.defaults)
	}
	return rowMember(o.ledger.Scope(), row, o.defaults)
}

// skips reports whether an earlier run has enrolled a row. It warns if the device is no longer as the row says.
func (o *rollout) skips(r *roster.Roster, row inventory.Row, m *roster.Member) bool {
	known, member := r.Member(m.Key)
	if file := phoneFile(o.keyDir, m.Name); m.Phone() && row.Replace == "" { // its key file may be gone
		namesake, taken := r.ByName(m.Name)
		key, removed := o.gone[m.Name]
		switch {
		case taken && namesake.Via == m.Via && o.agreed(namesake, *m, row, math.MaxInt64):
			known, member, m.Key = namesake, true, namesake.Key
			delete(o.fresh, file)
		case !taken && removed && o.fresh[file] != nil:
			m.Key = key
			delete(o.fresh, file)
		}
	}
	replaced := cmp.Or(row.Replace, o.defaults.Replace)
	switch gone, removed := r.Removed(m.Key); {
	case replaced != "" && !hasReplaced(r, m.Key, replaced):
		return false
	case o.csv == "": // a delegate is told to run its command again
		if !member || !o.delegated() || o.wantsVoucher(row) || !o.agreed(known, *m, row, roster.RequestLifetime) {
			return false
		}
	case !member && removed && gone.Name == m.Name:
		o.notef("WARNING: %s: line %d: %s has been removed since. To return, it must join again with new keys.", o.csv, row.Line, m.Name)
	case member && !m.Phone() && known.Tunnel != m.Tunnel: // somebody else has enrolled the key
		return false
	case !member || known.Name != m.Name || o.wantsVoucher(row) && !r.Authority().IsVoucher(known.Key):
		return false
	case !o.agreed(known, *m, row, roster.RequestLifetime):
		o.notef("WARNING: %s: line %d: %s is already a member, but differs from this row. To change it, use 'qmesh edit' or 'qmesh route add'.", o.csv, row.Line, m.Name)
	}
	o.skipped = append(o.skipped, m.Key)
	return true
}

// checkNoMore refuses to skip a row whose device has longer access than the row asks for, or its networks or tags and more. An empty cell asks nothing.
func (o *rollout) checkNoMore(r *roster.Roster, row inventory.Row, asked roster.Member) error {
	known, member := r.Member(asked.Key)
	if !member || cmp.Or(row.Replace, o.defaults.Replace) != "" { // which inherits more
		return nil
	}
	var edit []string
	ends := cmp.Or(known.Expires, roster.Never)
	if lasts := !ends.PassedBy(time.Now().Add(time.Minute)); lasts && asked.Expires != 0 && asked.Expires < ends {
		edit = append(edit, fmt.Sprintf("--expires '%s'", cmp.Or(row.Expires, o.defaults.Expires)))
	}
	if more := beyond(known.Networks, asked.Networks); len(more) > 0 && len(row.Networks)+len(o.defaults.Networks) > 0 {
		edit = append(edit, "--leave "+strings.Join(more, ","))
	}
	if more := beyond(known.Tags, asked.Tags); len(more) > 0 {
		edit = append(edit, "--untag "+strings.Join(more, ","))
	}
	if edit == nil {
		return nil
	}
	return fmt.Errorf("%s is a member already, with more access than this gives it: run 'qmesh edit %[1]s' with %s, or bring the row up to date", known.Name, strings.Join(edit, " "))
}

// beyond returns what a device has besides all that is asked for. One that lacks some of that has been changed since, which skips warns of.
func beyond(has, asked []string) []string {
	if len(asked) == 0 || len(lists.Without(asked, has)) > 0 {
		return nil
	}
	return lists.Without(has, asked)
}

// hasReplaced reports whether a key has taken the place of a device, and no member but its own successor goes by that name.
func hasReplaced(r *roster.Roster, key wire.Key, device string) bool {
	meant := slices.DeleteFunc(policy.Candidates(r, device), func(c policy.Candidate) bool { return c.Key == key || c.Key == r.Holder(key) })
	return !slices.ContainsFunc(meant, func(c policy.Candidate) bool { return c.Member != nil }) &&
		slices.ContainsFunc(meant, func(c policy.Candidate) bool {
			_, remembered := r.Place(c.Key)
			return !remembered || r.Holder(c.Key) == r.Holder(key)
		})
}

// agreed is agrees as of a run within some time, when a time from now such as 14d ended sooner.
func (o *rollout) agreed(known *roster.Member, asked roster.Member, row inventory.Row, within time.Duration) bool {
	_, fromNow := parseSpan(cmp.Or(row.Expires, o.defaults.Expires))
	if fromNow && known.Expires != 0 && float64(asked.Expires)-float64(known.Expires) <= within.Seconds() {
		asked.Expires = min(asked.Expires, known.Expires)
	}
	return o.agrees(known, &asked, row)
}

// agrees reports whether a member has all that a row asks for.
func (o *rollout) agrees(known, asked *roster.Member, row inventory.Row) bool {
	lacking := len(lists.Without(asked.Networks, known.Networks)) + len(lists.Without(asked.Tags, known.Tags)) + len(lists.Without(asked.Routes, known.Routes))
	return lacking == 0 && !cmp.Or(
		cmp.Or(row.Name, o.defaults.Name) != "" && asked.Name != known.Name,
		cmp.Or(row.Expires, o.defaults.Expires) != "" && asked.Expires != known.Expires,
		asked.Owner != "" && !strings.EqualFold(asked.Owner, known.Owner),
		len(asked.Networks) > 1 && asked.Networks[0] != known.Networks[0],
		asked.Via != known.Via,
		!asked.Phone() && asked.Tunnel != known.Tunnel)
}

func (o *rollout) wantsVoucher(row inventory.Row) bool {
	return *cmp.Or(row.Voucher, o.defaults.Voucher, new(false))
}

// add puts a row into the change. Adding a member again as a voucher promotes it.
func (o *rollout) add(ctx context.Context, row inventory.Row, m roster.Member) error {
	r := o.view.Saved()
	_, past := parseExpiry(cmp.Or(row.Expires, o.defaults.Expires), time.Now())
	if err := cmp.Or(past, checkUnlikeKeys(r, m.Name)); err != nil {
		return err
	}
	if line, taken := o.named[m.Name]; taken && o.csv != "" {
		return fmt.Errorf("%w: another device has this name, on line %d", roster.ErrTaken, line)
	}
	o.named[m.Name] = row.Line
	if old := cmp.Or(row.Replace, o.defaults.Replace); old != "" {
		seat, err := o.replace(ctx, old, &m)
		if err != nil {
			return err
		}
		row.Voucher = cmp.Or(row.Voucher, o.defaults.Voucher, &seat)
	}
	known, member := r.Member(m.Key)
	promoted := member && o.wantsVoucher(row) && !slices.Contains(o.change.Remove, m.Key)
	if promoted && !o.agrees(known, &m, row) {
		return withNext(fmt.Errorf("%s is a member already, so this could only make it a voucher, and not change its name, owner, networks, tags, routes or expiry", known.Name),
			"use 'qmesh voucher add', and 'qmesh edit' or 'qmesh route add' for the rest")
	}
	if o.wantsVoucher(row) {
		o.change.AddVouchers = append(o.change.AddVouchers, m.Key)
	}
	if !promoted {
		o.change.Add, o.lines = append(o.change.Add, m), append(o.lines, row.Line)
	}
	return nil
}

// replace puts a new device in an old one's place, and reports whether a voucher's seat goes with that.
func (o *rollout) replace(ctx context.Context, old string, m *roster.Member) (seat bool, err error) {
	if known, member := o.view.Saved().Member(m.Key); member {
		return false, fmt.Errorf("%w: %s is a member already, so it cannot replace %.70s", roster.ErrTaken, known.Name, old)
	}
	if m.Expires != 0 {
		return false, withNext(fmt.Errorf("%s keeps the expiry of %.70s", m.Name, old), "give it none here, and then use 'qmesh edit --expires'")
	}
	place, err := o.replacing(ctx, &o.change, old, m, o.csv != "")
	if err != nil || !place.Voucher {
		return false, err
	}
	retires := func(item signer.Item) bool { return slices.Contains(item.Change().DropVouchers, place.Key) }
	retirements := lists.Filter(o.view.Beside(), retires)
	if len(retirements) > 0 && !slices.ContainsFunc(retirements, signer.Item.Settled) {
		return false, fmt.Errorf("%w: %s would retire %.70s as a voucher, which decides whether %s gets its seat; approve or reject that first, "+
			"and meanwhile cut a stolen device off with 'qmesh remove'", roster.ErrOverruled, retirements[0].ID, old, m.Name)
	}
	return len(retirements) == 0, nil
}

// clashes finds up to limit of a change's new members that the roster would not take as they are.
// It halves the list, because applying rows one by one would be slow.
func clashes(r *roster.Roster, c roster.Change, lines []int, limit int) (problems []inventory.Problem) {
	r, _ = r.Apply(roster.Change{Remove: c.Remove})
	var search func(members []roster.Member, lines []int)
	search = func(members []roster.Member, lines []int) {
		if len(problems) >= limit {
			return
		}
		switch after, errs := r.Apply(roster.Change{Add: members, Replacements: c.Replacements}); {
		case len(errs) == 0:
			r = after
		case len(members) == 1:
			problems = append(problems, inventory.Problem{Line: lines[0], Err: errs[0]})
		default:
			half := len(members) / 2
			search(members[:half], lines[:half])
			search(members[half:], lines[half:])
		}
	}
	search(c.Add, lines)
	return problems
}
