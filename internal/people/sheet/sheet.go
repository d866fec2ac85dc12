// Package sheet finds the table in CSV as spreadsheets save it.
package sheet

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

const (
	// maxCells bounds the reader, which takes about 100 bytes for each cell of a row.
	maxCells   = 1 << 16
	maxHeading = 200
	// MaxPreamble is how many rows may stand above the header.
	MaxPreamble = 50
)

// Open returns the header, and a reader of the rows under it. The header is the first row with a heading that is wanted, other than
// a title's label and its value. It settles whether commas, semicolons or tabs part the cells, and is nil if there is no such row.
// A later row that is more like a header is refused, since to choose either would misread or lose some rows.
func Open(text string, wanted, known func(heading string) bool) (header []string, rows *csv.Reader, _ error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for line := range strings.Lines(text) {
		if len(line) > maxCells && strings.Count(line, ",")+strings.Count(line, ";")+strings.Count(line, "\t") >= maxCells {
			return nil, nil, fmt.Errorf("%w: a line holds at most %d cells", wire.ErrOversized, maxCells)
		}
	}
	all := candidates(text, wanted, known)
	if len(all) == 0 {
		return nil, nil, nil
	}
	h := all[max(0, slices.IndexFunc(all, func(c candidate) bool { return !c.isTitle() }))]
	if i := slices.IndexFunc(all, h.isRivalledBy); i >= 0 {
		return nil, nil, fmt.Errorf("%w: line %d is like a header, and so is line %d: give the file one header, and take out any title", wire.ErrMalformed, h.line, all[i].line)
	}
	rows = newReader(text, h.comma)
	for range h.row + 1 {
		_, _ = rows.Read()
	}
	return h.cells, rows, nil
}

// A candidate is a row with a wanted heading, in the cell at. Known counts all its headings that are read.
type candidate struct {
	cells                []string
	comma                rune
	row, line, at, known int
}

// candidates returns them by their lines, and those of one line with the most known headings first.
func candidates(text string, wanted, known func(heading string) bool) (all []candidate) {
	for _, comma := range ",;\t" {
		r := newReader(text, comma)
		for row := range MaxPreamble {
			cells, _ := r.Read() // A title may hold a stray quote, so errors above the header don't count.
			if at := slices.IndexFunc(cells, func(c string) bool { return len(c) <= maxHeading && wanted(c) }); at >= 0 {
				line, _ := r.FieldPos(0)
				all = append(all, candidate{cells, comma, row, line, at, lists.Count(cells, func(c string) bool { return len(c) <= maxHeading && known(c) })})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.line, b.line), cmp.Compare(b.known, a.known), cmp.Compare(len(b.cells), len(a.cells)))
	})
	return all
}

// isTitle is true of a row such as "Owner:, Human Resources".
func (c candidate) isTitle() bool {
	isLabel := func(cell string) bool { return strings.HasSuffix(strings.TrimSpace(cell), ":") }
	rest := c.cells[c.at+1:]
	return isLabel(c.cells[c.at]) && !Blank(rest...) && !isLabel(rest[0])
}

// isRivalledBy is false of a row of data that only holds a word such as "Owner", for a job.
func (c candidate) isRivalledBy(o candidate) bool {
	if o.line <= c.line || slices.Equal(o.cells, c.cells) {
		return false
	}
	return o.known > c.known || o.comma == c.comma && o.at == c.at
}

func newReader(text string, comma rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = comma, -1, comma != '\t'
	return r
}

// Blank reports whether some cells hold nothing but spaces.
func Blank(cells ...string) bool {
	return !slices.ContainsFunc(cells, func(c string) bool { return strings.TrimSpace(c) != "" })
}
