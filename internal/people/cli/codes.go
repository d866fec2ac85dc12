package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/paste"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/device/enrol"
	"qmesh/internal/people/inventory"
)

// A codedInventory is one whose devices send their requests by themselves.
type codedInventory struct {
	inventory.Table
	file []byte
	// tickets holds that of each row with a code, by its line.
	tickets map[int]enrol.Ticket
}

// readCoded refuses a file with any bad row. Its rows' names come back in lower case.
func (a *app) readCoded(csv string, log wire.Hash) (in codedInventory, err error) {
	if in.file, err = a.readFile(csv, maxText); err != nil {
		return in, err
	}
	text, err := paste.Decode(in.file)
	if err != nil {
		return in, err
	}
	if in.Table, err = a.parseInventory(csv, text, inventory.ParseForCodes); err != nil {
		return in, err
	}
	if len(lists.Filter(in.Rows, inventory.Row.ByCode)) > enrol.MaxCodes {
		return in, fmt.Errorf("%s: %w: an inventory has codes for at most %d devices", csv, wire.ErrOversized, enrol.MaxCodes)
	}
	in.tickets = map[int]enrol.Ticket{}
	names, codes := map[string]int{}, map[enrol.Ticket]int{}
	check := func(row *inventory.Row) error {
		if line, taken := names[row.Name]; taken {
			return fmt.Errorf("%w: another device has this name, on line %d", roster.ErrTaken, line)
		}
		names[row.Name] = row.Line
		if err := roster.CheckName(row.Name); err != nil || row.Code == "" {
			return err
		}
		code, err := enrol.ParseCode(log, row.Code)
		if err != nil {
			return fmt.Errorf("%w; empty the cell, or if the column holds something else give it another heading than \"code\"", err)
		}
		ticket := code.Ticket()
		if line, taken := codes[ticket]; taken {
			return fmt.Errorf("line %d has the same code; empty the cell of the row that was copied, and run 'qmesh invite --csv'", line)
		}
		in.tickets[row.Line], codes[ticket] = ticket, row.Line
		return nil
	}
	for i := range in.Rows {
		if row := &in.Rows[i]; row.ByCode() {
			row.Name = roster.NameOfHost(row.Name)
			if err := check(row); err != nil {
				in.Problems = append(in.Problems, inventory.Problem{Line: row.Line, Err: err})
			}
		}
	}
	return in, a.refuseRows(in.Problems, len(in.Rows), csv)
}

// enrolled reports whether a row needs no new device.
func enrolled(r *roster.Roster, row inventory.Row) bool {
	_, member := r.ByName(row.Name)
	return member && row.Replace == ""
}

// inviteByCodes fills in an inventory's codes, and has the hubs take all that it then holds. Used ones are renewed too while they last, so that a second key is still noticed.
func (a *app) inviteByCodes(ctx context.Context, svc api.Service, csv string) error {
	if info, err := os.Stat(csv); csv == "-" || err == nil && !info.Mode().IsRegular() {
		return usagef("the codes are written into the inventory, so --csv needs a file")
	}
	l, err := peekLedger(ctx, svc)
	if err != nil {
		return err
	}
	in, err := a.readCoded(csv, l.Scope().Log)
	if problem, ok := errors.AsType[inventory.Problem](err); ok {
		return withNext(fmt.Errorf("%s: %w", csv, problem), "no code was written, so correct the file and run this again")
	} else if err != nil {
		return err
	}
	spent, unlogged, err := spentCodes(ctx, svc, l.Roster(), in)
	if err != nil {
		return fmt.Errorf("no code was written or renewed: %w", err)
	}
	fresh, tickets := map[int]string{}, []enrol.Ticket{}
	for _, row := range lists.Filter(in.Rows, inventory.Row.ByCode) {
		if row.Code != "" && !spent[row.Line] {
			tickets = append(tickets, in.tickets[row.Line])
		} else if !enrolled(l.Roster(), row) {
			code := enrol.NewCode(l.Scope().Log)
			fresh[row.Line], tickets = code.String(), append(tickets, code.Ticket())
		}
	}
	if replaced := lists.Filter(in.Rows, func(row inventory.Row) bool { return spent[row.Line] && fresh[row.Line] != "" }); len(replaced) > 0 {
		names := lists.Map(replaced, func(row inventory.Row) string { return row.Name })
		a.notef("A removed device may have used the old code of %s, so each gets a new one.", someOf(names, 20))
	}
	if len(tickets) == 0 {
		return withNext(fmt.Errorf("%s: every row is a member's or a phone's, or has a request", csv), "to replace a member, name it in a column \"replace\"")
	}
	// The file comes first, so that a run which fails halfway leaves the hubs no codes that nobody has.
	if len(fresh) > 0 {
		if err := a.writeCodes(csv, in.file, fresh); err != nil {
			return err
		}
		a.notef("Wrote %s into %s, which is now secret.", count(len(fresh), "new code"), csv)
	}
	issued, err := svc.IssueCodes(ctx, tickets)
	if err != nil {
		return fmt.Errorf("the codes do not work until this is run again: %w", err)
	}
	if len(unlogged) > 0 { // a hub that is new to these codes must also be given their slips
		if _, err := svc.Gather(ctx, enrol.Query{Tickets: unlogged}); err != nil {
			return fmt.Errorf("a used code may work a second time until this is run again: %w", err)
		}
	}
	a.warn(issued.Warnings)
	a.notef("The hubs take requests under %s until %s: %s.", count(len(tickets), "code"), issued.Ends.Format(time.DateOnly), someOf(issued.Hubs, 8))
	issued.Warnings = orEmpty(issued.Warnings)
	return report(a, issued, func() { a.printf("%s", issued.Invitation) })
}

// spentCodes returns the lines whose codes have ended, and may have been used. Unless the log says by whom, a renewal would give each a second use.
// It also returns those that last, and of whose use only the hubs know.
func spentCodes(ctx context.Context, svc api.Service, r *roster.Roster, in codedInventory) (spent map[int]bool, unlogged []enrol.Ticket, err error) {
	removed := map[string]bool{}
	for gone := range r.AllRemoved() {
		removed[gone.Name] = true
	}
	used := lists.Filter(in.Rows, func(row inventory.Row) bool {
		return row.ByCode() && row.Code != "" && (enrolled(r, row) || removed[row.Name])
	})
	if len(used) == 0 {
		return nil, nil, nil
	}
	held, err := svc.Gather(ctx, enrol.Query{Tickets: lists.Map(used, func(row inventory.Row) enrol.Ticket { return in.tickets[row.Line] })})
	spent = map[int]bool{}
	for _, row := range used {
		t := in.tickets[row.Line]
		slips, lasts := held.Slips[t]
		if spent[row.Line] = !lasts; len(slips) > 0 && len(held.Logged[t]) == 0 {
			unlogged = append(unlogged, t)
		}
	}
	return spent, unlogged, err
}

func (a *app) writeCodes(csv string, file []byte, codes map[int]string) error {
	file, err := inventory.WithCodes(file, codes)
	if err != nil {
		return fmt.Errorf("%s: %w", csv, err)
	}
	if csv, err = filepath.EvalSymlinks(csv); err != nil {
		return err
	}
	defer giveToCaller(csv, a.Getenv)
	return store.WriteFile(csv, file)
}

func (a *app) warn(warnings []string) {
	for _, warning := range warnings {
		a.notef("WARNING: %s.", warning)
	}
}

// slipPatience allows for a site that passes only TCP, by satellite.
const slipPatience = 8 * time.Second

// leaveSlip says what the hubs have made of a new device's request. It cannot fail, since the daemon tries again.
func (a *app) leaveSlip(ctx context.Context) *enrol.Progress {
	if _, err := api.Dial(a.state); !errors.Is(err, api.ErrNotRunning) {
		a.notef("The running daemon leaves the request at the hubs. 'qmesh status' shows how that goes.")
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, slipPatience)
	defer cancel()
	s, err := daemon.LeaveSlip(ctx, a.state)
	switch {
	case s.Warning() != "":
		a.notef("WARNING: %s.", s.Warning())
	case s.Held > 0:
		a.notef("The request is held by %d of %s. Run 'qmesh up', which waits for the admins.", s.Held, count(s.Hubs, "hub"))
	case err != nil:
		a.notef("The hubs could not be asked: %s. Run 'qmesh up', which keeps trying.", strings.TrimSpace(err.Error()))
	default:
		a.notef("No hub has answered yet. Run 'qmesh up', which keeps trying.")
	}
	return &s
}
