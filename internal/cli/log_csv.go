package cli

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"qmesh/internal/api"
	"qmesh/internal/wire"
)

// printLogCSV formats pages on all processors.
func (a *app) printLogCSV(entries []api.Entry) error {
	pages := []io.Reader{strings.NewReader("position,entry,term,step,signers,change,action,keys,time,proposed,signed,reason\n")}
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

func writeRows(text *bytes.Buffer, entries []api.Entry) {
	out := csv.NewWriter(text)
	defer out.Flush()
	number := func(n uint64) string { return strconv.FormatUint(n, 10) }
	for _, e := range entries {
		var signed []string
		for _, s := range e.Signatures {
			if !s.Time.IsZero() {
				signed = append(signed, s.Admin+"="+stamp(s.Time))
			}
		}
		changes := e.Parts()
		if len(changes) == 0 {
			changes = []api.Change{{Text: []string{""}}}
		}
		for _, c := range changes {
			id := c.ID.String()
			if c.ID == (wire.Hash{}) {
				id = ""
			}
			for i, line := range c.Text {
				var keys []wire.Key
				if i < len(c.Keys) { // a daemon of an earlier version gives none
					keys = c.Keys[i]
				}
				_ = out.Write([]string{ // a buffer takes anything
					number(e.Position), e.Hash.String(), number(e.Term), number(e.Step), inert(strings.Join(e.Signers, " ")), id, inert(line),
					strings.Trim(fmt.Sprint(keys), "[]"), stamp(e.Time), stamp(c.Proposed), inert(strings.Join(signed, " ")), inert(c.Reason),
				})
			}
		}
	}
}

// stamp writes a time that an admin has signed, or nothing if there is none.
func stamp(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.UTC().Format(time.RFC3339)
}

// inert keeps a spreadsheet from taking a cell for a formula.
func inert(cell string) string {
	if cell = safe(cell); strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}
