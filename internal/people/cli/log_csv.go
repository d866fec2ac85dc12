package cli

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/removal"
	"qmesh/internal/device/api"
)

// printLogCSV formats pages on all processors.
func (a *app) printLogCSV(entries []api.Entry) error {
	pages := []io.Reader{strings.NewReader("position,entry,term,step,signers,change,action,keys,time,proposed,signed,reason,effective,withdrew,rejected\n")}
	var writers sync.WaitGroup
	for page := range slices.Chunk(entries, logPage) {
		text := bytes.NewBuffer(make([]byte, 0, 256*len(page)))
		pages = append(pages, text)
		writers.Go(func() { writeRows(text, page) })
	}
	writers.Wait()
	_, err := io.Copy(a.Stdout, io.MultiReader(pages...))
	return err
}

// A row is what the CSV says of one thing that happened. The entry's own columns come before it.
type row struct {
	signers            []account.Signature
	change, action     string
	keys               []wire.Key
	time, proposed     time.Time
	reason             string
	effective          time.Time
	withdrew, rejected []string
}

func writeRows(text *bytes.Buffer, entries []api.Entry) {
	out := csv.NewWriter(text)
	defer out.Flush()
	number := func(n uint64) string { return strconv.FormatUint(n, 10) }
	list := func(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), " ") } // a name starts no formula
	for _, e := range entries {
		for _, r := range append(changeRows(e), suspensionRows(e)...) {
			var signers, signed []string
			for _, s := range r.signers {
				if signers = append(signers, s.Admin); !s.Time.IsZero() {
					signed = append(signed, s.Admin+"="+stamp(s.Time))
				}
			}
			_ = out.Write([]string{ // a buffer takes anything
				number(e.Position), e.Hash.String(), number(e.Term), number(e.Step), list(signers), r.change, inert(r.action),
				strings.Trim(fmt.Sprint(r.keys), "[]"), stamp(r.time), stamp(r.proposed), list(signed), inert(r.reason),
				stamp(r.effective), list(r.withdrew), list(r.rejected),
			})
		}
	}
}

// changeRows gives each line of each change, and one row for an entry that has none.
func changeRows(e api.Entry) (rows []row) {
	for _, c := range e.Parts() {
		removals := map[wire.Key]account.Removal{}
		for _, r := range c.Removals {
			removals[r.Key] = r
		}
		for i, line := range c.Text {
			r := row{signers: e.Approvers(c), change: c.ID.String(), action: line, keys: c.Keys[i], time: e.Time, proposed: c.Proposed, reason: c.Reason, effective: e.Accepted}
			if c.Delegated != nil {
				r.reason = removal.DelegatedReason(c.Delegated.Delegate, c.Reason)
			}
			if len(r.keys) == 1 && removals[r.keys[0]].Key == r.keys[0] {
				a := removals[r.keys[0]]
				r.signers, r.effective, r.withdrew, r.rejected = a.Signers, cmp.Or(a.CutOff, e.Accepted), a.Withdrew, a.Rejected
			}
			rows = append(rows, r)
		}
	}
	if rows == nil {
		return []row{{signers: e.Signatures, time: e.Time}}
	}
	return rows
}

// suspensionRows have no change and no time, since no quorum signed them.
func suspensionRows(e api.Entry) (rows []row) {
	for _, s := range e.Suspensions {
		r := row{action: s.String(), keys: []wire.Key{s.Key}, reason: s.Reason, effective: s.From.Time(), withdrew: s.Withdrew, rejected: s.Rejected}
		for _, admin := range s.By {
			r.signers = append(r.signers, account.Signature{Admin: admin})
		}
		rows = append(rows, r)
	}
	return rows
}

// stamp writes a time that an admin has signed, or nothing if there is none.
func stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

// formula matches where a spreadsheet would start one. Where lists are separated by semicolons
// it starts a cell at each, even inside quotes.
var formula = regexp.MustCompile(`(^|;)([\s"]*[=+@-])`)

// inert keeps a spreadsheet from taking any of a cell for a formula.
func inert(cell string) string {
	return formula.ReplaceAllString(safe(cell), "$1'$2")
}
