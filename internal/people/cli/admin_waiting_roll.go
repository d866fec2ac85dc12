package cli

import (
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/enrol"
	"qmesh/internal/people/inventory"
)

// A codeRoll sorts an inventory's rows by what has come of their codes. A request that is in doubt holds its row back, and not the file.
type codeRoll struct {
	// ready holds the rows with one sure request, including those that an earlier run has enrolled. Slips has them by line, if they came by code.
	ready []inventory.Row
	slips map[int]enrol.Slip
	// These name the other rows.
	silent, unknown, uncoded, phones []string
	// heldBack has a sentence for each row whose request is in doubt.
	heldBack []string
}

// callRoll takes the membership as it will be after all that this admin has approved, and the delegates' requests that are outside the queue.
func callRoll(r *roster.Roster, outside []roster.Change, in codedInventory, gathered api.Gathered) codeRoll {
	roll := codeRoll{slips: map[int]enrol.Slip{}}
	uses := keyUses{map[wire.Key]int{}, map[wire.TunnelKey]int{}}
	for _, ticket := range in.tickets {
		for _, slip := range gathered.Slips[ticket] {
			uses.keys[slip.Key]++
			uses.tunnels[slip.Tunnel]++
		}
	}
	for _, row := range in.Rows {
		slips, known := gathered.Slips[in.tickets[row.Line]]
		users := enrol.Users(gathered.Logged[in.tickets[row.Line]], slips)
		switch {
		case row.Phone():
			roll.phones = append(roll.phones, row.Name)
		case !row.ByCode():
			roll.ready = append(roll.ready, row)
		case len(users) > 1:
			roll.holdBack(row, rivalry(r, outside, users, slips))
		case len(slips) == 1:
			if doubt := doubtAbout(r, row, slips[0], uses); doubt != "" {
				roll.holdBack(row, doubt)
			} else {
				roll.ready, roll.slips[row.Line] = append(roll.ready, row), slips[0]
			}
		case enrolled(r, row), slices.ContainsFunc(users, r.Has):
		case len(users) > 0:
			roll.holdBack(row, usedUp)
		case row.Code == "":
			roll.uncoded = append(roll.uncoded, row.Name)
		case !known:
			roll.unknown = append(roll.unknown, row.Name)
		default:
			roll.silent = append(roll.silent, row.Name)
		}
	}
	return roll
}

// keyUses counts the rows under which each key has asked.
type keyUses struct {
	keys    map[wire.Key]int
	tunnels map[wire.TunnelKey]int
}

const usedUp = "its code was used by a device that has been removed. Delete the row, or give it a new code"

const newCode = "Empty the row's code, run 'qmesh invite --csv', and have the real machine join with the new code"

func describeSlip(s enrol.Slip) string {
	return fmt.Sprintf("%s (calling itself %s)", s.Key.Short(), s.Name)
}

func rivalry(r *roster.Roster, outside []roster.Change, users []wire.Key, slips []enrol.Slip) string {
	described := lists.Map(users, func(key wire.Key) string {
		if i := slices.IndexFunc(slips, func(s enrol.Slip) bool { return s.Key == key }); i >= 0 {
			return describeSlip(slips[i])
		}
		return fmt.Sprintf("%s (added as %s)", key.Short(), r.Label(key))
	})
	text := fmt.Sprintf("%d keys have used its code: %s. ", len(users), strings.Join(described, " and "))
	if i := slices.IndexFunc(users, r.Has); i >= 0 {
		return text + fmt.Sprintf("%s IS APPROVED ALREADY. Unless the real machine shows that key, reject the change that adds it, or remove it", users[i].Short())
	}
	for _, c := range outside {
		if i := slices.IndexFunc(c.Add, func(m roster.Member) bool { return slices.Contains(users, m.Key) }); i >= 0 {
			text += fmt.Sprintf("%s IS IN AN OPEN REQUEST, so run 'qmesh reject %s'. ", c.Add[i].Key.Short(), c.ID().Short())
		}
	}
	return text + newCode
}

// doubtAbout returns why a row's only slip cannot be taken, or nothing.
func doubtAbout(r *roster.Roster, row inventory.Row, slip enrol.Slip, uses keyUses) string {
	known, member := r.Member(slip.Key)
	_, tunnelTaken := r.ByTunnel(slip.Tunnel)
	_, tunnelBarred := r.Removed(roster.PhoneKey(slip.Tunnel))
	switch _, removed := r.Removed(slip.Key); {
	case member && known.Name == row.Name && known.Tunnel == slip.Tunnel:
		return ""
	case member:
		return fmt.Sprintf("the member %s has used its code. %s", known.Name, newCode)
	case removed:
		return usedUp
	case enrolled(r, row):
		return fmt.Sprintf("a member has this name, and %s has used the code. To replace the member, name it in a column \"replace\"", describeSlip(slip))
	case uses.keys[slip.Key] > 1:
		return fmt.Sprintf("%s has used this code and another row's. Empty the code of the row that is not that machine's, and run 'qmesh invite --csv'", describeSlip(slip))
	case uses.tunnels[slip.Tunnel] > 1, tunnelTaken, tunnelBarred:
		return fmt.Sprintf("%s has no tunnel key of its own. %s", describeSlip(slip), newCode)
	}
	return ""
}

func (c *codeRoll) holdBack(row inventory.Row, why string) {
	c.heldBack = append(c.heldBack, fmt.Sprintf("WARNING: %s, on line %d, is held back: %s.", row.Name, row.Line, why))
}

// lines names every row that is not ready, since somebody has to chase each.
func (c *codeRoll) lines() (lines []string) {
	for _, group := range []struct {
		names  []string
		format string
	}{
		{c.silent, "No request yet from %s: %s."},
		{c.unknown, "No hub knows the code of %s: %s. Codes end after 30 days, or with the device that issued them. 'qmesh invite --csv' renews them, so if that device was stolen, empty the column first."},
		{c.uncoded, "There is no code for %s: %s. 'qmesh invite --csv' gives them one."},
		{c.phones, "Phones need an inventory of their own, so this leaves out %s: %s."},
	} {
		if len(group.names) > 0 {
			lines = append(lines, fmt.Sprintf(group.format, count(len(group.names), "device"), strings.Join(group.names, ", ")))
		}
	}
	return append(lines, c.heldBack...)
}
