package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// spreadPatience is how long an admin keeps asking for a change that has yet to reach their device.
const spreadPatience = 30 * time.Second

// sign has the first admin propose a change and the others approve it, each at
// their time and in their order.
func (l *Lab) sign(ctx context.Context, s scenario.Step) error {
	began, args := time.Now(), l.proposal(s)
	for i := 0; s.Within > 0 && i < len(s.On); i++ {
		l.note(record.Event{Kind: record.Deadline, Text: s.On[i], Span: &record.Span{Lasted: s.Within}})
	}
	if s.InOffice {
		var err error
		if s.Approvals, err = l.inOffice(ctx, s.Approvals[0].Place, args[0] == "reseat"); err != nil {
			return err
		}
	}
	for _, approval := range s.Approvals {
		if err := wait.Until(ctx, began.Add(approval.After)); err != nil {
			return err
		}
		r := l.approve(ctx, Command{Device: approval.Place, Admin: approval.Admin, Args: args, Stdin: strings.Join(l.Plan.LoggedIn(s), "\n")})
		if err := r.Err(); err != nil {
			return err
		}
		if args[0] != "approve" {
			args = append([]string{"approve"}, strings.Fields(r.Stdout)...)
			l.proposed.Store(s.Label, args[1:])
		}
	}
	return nil
}

// withIDs replaces each reference to an earlier change with its id, once that has been printed.
func (l *Lab) withIDs(ctx context.Context, args []string) ([]string, error) {
	var filled []string
	for _, arg := range args {
		label, refers := l.Plan.Reference(arg)
		if !refers {
			filled = append(filled, arg)
			continue
		}
		err := Poll(ctx, spreadPatience, func() bool {
			ids, ok := l.proposed.Load(label)
			if ok {
				filled = append(filled, ids.([]string)...)
			}
			return ok
		})
		if err != nil {
			return nil, fmt.Errorf("%s was not proposed on this machine: %w", arg, err)
		}
	}
	return filled, nil
}

// inOffice returns just as many of the admins as a desk says that it takes, the lowest numbers first.
func (l *Lab) inOffice(ctx context.Context, desk string, reseat bool) ([]scenario.Approval, error) {
	n, err := l.node(desk)
	if err != nil {
		return nil, err
	}
	outlook, _, err := n.outlook(ctx)
	if err != nil {
		return nil, err
	}
	admins, k := outlook.Admins, outlook.K
	if reseat {
		k += (len(admins) - k + 1) / 2
	}
	slices.SortStableFunc(admins, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	var approvals []scenario.Approval
	for _, admin := range admins[:k] {
		approvals = append(approvals, scenario.Approval{Admin: admin, Place: cmp.Or(l.Plan.Desk(admin), desk)})
	}
	return approvals, nil
}

func (l *Lab) proposal(s scenario.Step) []string {
	switch s.Do {
	case scenario.Remove:
		if s.Logged > 0 {
			s.Args = append([]string{"--from", "-"}, s.Args...)
		}
		return slices.Concat([]string{"remove"}, s.On, s.Args)
	case scenario.Add:
		args := []string{"add"}
		for _, name := range s.On {
			args = append(args, l.Request(name))
		}
		for _, network := range l.Plan.Device(s.On[0]).Networks {
			args = append(args, "--network", network)
		}
		return append(args, s.Args...)
	case scenario.Change:
		args := slices.Concat(s.Args, s.On)
		for i, admin := range s.Appoints() {
			args[2+i] = l.KeyFile(admin) + ".pub"
		}
		return args
	}
	if len(s.Args) > 0 {
		return append([]string{"approve"}, s.Args...)
	}
	return []string{"approve", "--all"}
}

// approve runs one admin's command. An admin does one thing at a time, and
// approves a change once `pending` at their device lists it, or `log` does because
// others were quicker.
func (l *Lab) approve(ctx context.Context, c Command) Result {
	if id := c.Args[len(c.Args)-1]; c.Args[0] == "approve" && id != "--all" {
		_ = Poll(ctx, spreadPatience, func() bool { // the approval itself reports the failure
			lists := func(args ...string) bool {
				r := l.Run(ctx, Command{Device: c.Device, Args: args})
				return r.Exit != 0 || strings.Contains(r.Stdout, id)
			}
			return lists("pending", "--json") || lists("log", "--json", "--last", "100")
		})
	}
	l.mu.Lock()
	if l.signing[c.Admin] == nil {
		l.signing[c.Admin] = new(sync.Mutex)
	}
	turn := l.signing[c.Admin]
	l.mu.Unlock()
	turn.Lock()
	defer turn.Unlock()
	if err := ctx.Err(); err != nil {
		return Result{Command: c, Exit: -1, Stderr: err.Error()}
	}
	return l.Run(ctx, c)
}
