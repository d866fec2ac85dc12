// Package audit answers an auditor's questions from a device or an export, for the commands and the console.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/access"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
	"qmesh/internal/people/words"
)

// A Device is the part of api.Service that holds the evidence.
type Device interface {
	Export(ctx context.Context, what api.What) ([]byte, error)
}

// A Period is a moment if its ends are equal.
type Period struct{ From, Until time.Time }

// ParsePeriod reads "now", a time, a day, or two of those with ".." between them. A time with no zone is in that of now.
func ParsePeriod(text string, now time.Time) (Period, error) {
	first, last, both := strings.Cut(text, "..")
	p, err := parseMoment(first, now)
	if both && err == nil {
		var end Period
		if end, err = parseMoment(last, now); err == nil && end.From.Before(p.From) && !end.Until.After(p.From) {
			err = errors.New("the period ends before it begins")
		}
		p.Until = end.Until
	}
	return p, err
}

func parseMoment(text string, now time.Time) (Period, error) {
	if text = strings.TrimSpace(text); strings.EqualFold(text, "now") {
		return Period{now, now}, nil
	}
	switch when, wholeDay, ok := words.ParseDate(text, now.Location()); {
	case !ok || when.Unix() <= 0:
		return Period{}, fmt.Errorf("cannot read %.40q: write a day such as 2027-03-03, a time such as '2027-03-03 14:30', now, or FIRST..LAST", text)
	case wholeDay:
		return Period{when, when.AddDate(0, 0, 1)}, nil
	default:
		return Period{when, when}, nil
	}
}

// Present returns a device's view.
func Present(ctx context.Context, d Device) (access.Present, error) {
	data, err := d.Export(ctx, api.Present)
	if err != nil {
		return access.Present{}, err
	}
	p, err := access.ReadSnapshot(data)
	if err == nil && p.View.Roster.Len() == 0 {
		err = fmt.Errorf("%w: this device is waiting to be admitted", replica.ErrNoLog)
	}
	return p, err
}

// AccessNow answers by a device's view. askVoucher tells the reader how to ask AccessAtVoucher about the present.
func AccessNow(ctx context.Context, d Device, q access.Question, askVoucher string) (access.Answer, error) {
	p, err := Present(ctx, d)
	if err != nil {
		return access.Answer{}, err
	}
	a, err := access.Now(p, q)
	for i, doubt := range a.Doubts {
		if doubt.Cause == access.DarkSite {
			a.Doubts[i].Text += " To list what that could still let in, " + askVoucher + "."
		}
	}
	return a, err
}

// AccessAtVoucher answers by a voucher's history and notes. The voucher checked each signature when it took it in.
func AccessAtVoucher(ctx context.Context, d Device, q access.Question, p Period) (access.Answer, error) {
	answer := func(what api.What, open func(data []byte) (*chain.History, error)) (access.Answer, error) {
		data, err := d.Export(ctx, what)
		if err != nil {
			return access.Answer{}, err
		}
		e := access.Evidence{Now: time.Now()}
		if e.Notes, err = Notes(ctx, d); err != nil {
			return access.Answer{}, err
		}
		if e.History, err = open(data); err != nil {
			return access.Answer{}, err
		}
		return access.During(e, q, p.From, p.Until)
	}
	a, err := answer(api.History, opening(chain.OpenHistory))
	if !errors.Is(err, replica.ErrPartial) {
		return a, err
	}
	a, before := answer(api.Beginning, opening(chain.OpenBeginning))
	if !errors.Is(before, replica.ErrPartial) {
		return a, before
	}
	resumed := false
	a, after := answer(api.Resumed, func(data []byte) (*chain.History, error) { resumed = true; return openResumed(data) })
	if resumed {
		return a, after
	}
	return a, before
}

func opening(open func(chain.Bundle, wire.Scheme) (*chain.History, error)) func([]byte) (*chain.History, error) {
	return func(data []byte) (*chain.History, error) {
		b, err := DecodeHistory(data)
		if err != nil {
			return nil, err
		}
		return open(b, trusting)
	}
}

func openResumed(data []byte) (*chain.History, error) {
	pair, err := wire.DecodeVouched[[2][]byte](data)
	base, errBase := chain.DecodeBundle(pair[0])
	rest, errRest := chain.DecodeBundle(pair[1])
	if err = cmp.Or(err, errBase, errRest); err != nil {
		return nil, err
	}
	return chain.OpenResumed(base.Checkpoint, rest, trusting)
}

// AccessByExport verifies an exported history, and answers by that. It must be of some log, unless that is zero.
func AccessByExport(file []byte, log wire.Hash, q access.Question, p Period) (access.Answer, error) {
	b, err := DecodeHistory(file)
	if err != nil {
		return access.Answer{}, err
	}
	b.Log = cmp.Or(log, b.Log)
	// The answer's replay takes the rosters on trust, so the rules are checked beside it.
	lawful := make(chan error, 1)
	go func() {
		_, err := chain.VerifyHistory(b, trusting, nil)
		lawful <- err
	}()
	answer := func(scheme wire.Scheme, opened func()) (access.Answer, error) {
		h, err := chain.OpenHistory(b, scheme)
		if err != nil {
			return access.Answer{}, err
		}
		opened()
		return access.During(access.Evidence{History: h, Now: time.Now()}, q, p.From, p.Until)
	}
	// Each replay takes one processor, so the others check the signatures meanwhile.
	var later deferredChecks
	a, err := answer(later.take, later.start)
	if !later.passed() {
		a, err = answer(nil, func() {}) // which names what is wrong
	}
	if err = cmp.Or(err, <-lawful); err != nil {
		return access.Answer{}, err
	}
	return a, nil
}

// trusting is the wire.Scheme for signatures that are checked elsewhere.
func trusting([]wire.Claim) bool { return true }

// AccessHeading says what an answer is about, and how many sources it has found.
func AccessHeading(a access.Answer) string {
	when := "at " + a.From.Format(time.RFC3339)
	if !a.Until.Equal(a.From) {
		when = "from " + a.From.Format(time.RFC3339) + " until " + a.Until.Format(time.RFC3339)
	}
	counts := map[access.Certainty]int{}
	for i := range a.Devices {
		counts[a.Devices[i].Access]++
	}
	text := fmt.Sprintf("access to %s (%s) %s: %d allowed", a.Target, a.Service, when, counts[access.Allowed])
	if n := counts[access.Uncertain]; n > 0 {
		text += fmt.Sprintf(", %d uncertain", n)
	}
	if n := counts[access.IfCutOff]; n > 0 {
		text += fmt.Sprintf(", %d only if the target was cut off", n)
	}
	return text
}

// AccessColumns heads the cells of AccessRow.
var AccessColumns = []string{"DEVICE", "KEY", "OWNER", "ACCESS", "RULE", "NOTES"}

// AccessRow puts one source in words, which still need escaping.
func AccessRow(d *access.Device) []string {
	name, owners := d.Name, strings.Join(append(d.OtherOwners[:len(d.OtherOwners):len(d.OtherOwners)], d.Owner), ", then ")
	if d.Hosts.IsValid() {
		name = fmt.Sprintf("%s behind %s", d.Hosts, d.Name)
	}
	notes := lists.Map(d.Periods, func(p access.Period) string {
		return fmt.Sprintf("%s %s to %s", p.Access, p.From.Format(time.RFC3339), p.Until.Format(time.RFC3339))
	})
	if d.Why != "" {
		notes = append(notes, d.Why)
	}
	if d.Suspendable {
		notes = append(notes, "suspendable")
	}
	return []string{name, d.Key.Short(), owners, string(d.Access), strings.Join(lists.Map(d.Rules, (*access.Rule).String), "; "), strings.Join(notes, "; ")}
}

// ParseQuestion reads TARGET[:PORT[/PROTO]].
func ParseQuestion(text string) (q access.Question, err error) {
	flow, err := words.ParseFlow(text)
	if q.Target = flow.To; err == nil {
		q.Service, err = policy.ParseService(flow.Proto, flow.Port)
	}
	return q, err
}
