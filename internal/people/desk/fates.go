package desk

import (
	"context"
	"encoding/json"
	"slices"

	"qmesh/internal/device/api"
	"qmesh/internal/people/desk/wallet"
)

// A page asks about at most maxAnswers at once, and a desk reads at most tracedEntries of the log for them.
const maxAnswers, tracedEntries = 20, 200

// A fate is what has come of one of the answers that a page names.
type fate struct {
	wallet.Fate
	// Since is for the page to put in its answer, so that no entry is read twice.
	Since uint64 `json:"since"`
}

// fates follows the answers in a page's query, as of a table whose log ends at head. It never fails, since the cards must show in any case.
func (d *Desk) fates(ctx context.Context, asked []string, t *wallet.Table, head uint64, alone bool) (fates []fate) {
	answers, since := make([]wallet.Answer, min(len(asked), maxAnswers)), head
	for i := range answers {
		if json.Unmarshal([]byte(asked[i]), &answers[i]) != nil {
			return nil
		}
		answers[i] = answers[i].Whole()
		since = min(since, answers[i].Since)
	}
	read := min(head, since+tracedEntries)
	entries, err := d.entries(ctx, since+1, read)
	if err != nil {
		return nil
	}

	d.memo.mu.Lock() // a table's ledger is not safe for concurrent use
	defer d.memo.mu.Unlock()
	for _, a := range answers {
		f, found := fate{wallet.Fate{Vague: true}, a.Since}, trace(a, entries, read)
		if current := read == head && a.Since <= head; current || found.Logged || found.Gap {
			f.Fate = t.Fate(a, found, alone)
		}
		if !found.Gap || f.Final {
			f.Since = max(a.Since, read)
		}
		fates = append(fates, f)
	}
	return fates
}

func (d *Desk) entries(ctx context.Context, first, last uint64) ([]api.Entry, error) {
	if first > last {
		return nil, nil
	}
	entries, err := d.cfg.Device.Log(ctx, api.LogQuery{From: first, Limit: tracedEntries})
	return slices.DeleteFunc(entries, func(e api.Entry) bool { return e.Position > last }), err
}

// trace looks for an answer's item among some entries, which should reach from its Since to the position read.
func trace(a wallet.Answer, entries []api.Entry, read uint64) wallet.Trace {
	next := a.Since + 1
	for _, e := range entries {
		if e.Position == next {
			next++
		}
		i := slices.IndexFunc(e.Changes, func(c api.Change) bool { return c.ID == a.Item })
		if i < 0 || e.Position <= a.Since {
			continue
		}
		found := wallet.Trace{Logged: true, Deciders: e.Changes[i].Deciders}
		if e.Changes[i].Amended {
			found.Amended = e.Changes[i].Text
		}
		return found
	}
	return wallet.Trace{Gap: next <= read}
}
