// Package sheet finds the table in CSV as spreadsheets save it.
package sheet

import (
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

// Open returns the header, and a reader of the rows under it. Of the first rows that have a heading which is wanted, the header is that
// with the most known headings. It settles whether commas, semicolons or tabs part the cells, and is nil if there is no such row.
func Open(text string, wanted, known func(heading string) bool) (header []string, rows *csv.Reader, _ error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for line := range strings.Lines(text) {
		if len(line) > maxCells && strings.Count(line, ",")+strings.Count(line, ";")+strings.Count(line, "\t") >= maxCells {
			return nil, nil, fmt.Errorf("%w: a line holds at most %d cells", wire.ErrOversized, maxCells)
		}
	}
	var best []int
	above := 0
	for _, comma := range ",;\t" {
		r := newReader(text, comma)
		for row := range MaxPreamble {
			cells, _ := r.Read() // A title may hold a stray quote, so errors above the header don't count.
			if !slices.ContainsFunc(cells, func(c string) bool { return len(c) <= maxHeading && wanted(c) }) {
				continue
			}
			if rank := rank(cells, known); slices.Compare(rank, best) > 0 {
				best, above, header, rows = rank, row, cells, newReader(text, comma)
			}
		}
	}
	for row := 0; rows != nil && row <= above; row++ {
		_, _ = rows.Read()
	}
	return header, rows, nil
}

func newReader(text string, comma rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = comma, -1, comma != '\t'
	return r
}

// rank is greater for a row that is more like a header. A title's labels, such as "Owner:", end in a colon, and it fills fewer cells.
func rank(cells []string, known func(heading string) bool) []int {
	headings := lists.Filter(cells, func(c string) bool { return len(c) <= maxHeading && known(c) })
	labels := lists.Count(headings, func(h string) bool { return strings.HasSuffix(strings.TrimSpace(h), ":") })
	return []int{len(headings) - labels, len(headings), lists.Count(cells, func(c string) bool { return !Blank(c) })}
}

// Blank reports whether some cells hold nothing but spaces.
func Blank(cells ...string) bool {
	return !slices.ContainsFunc(cells, func(c string) bool { return strings.TrimSpace(c) != "" })
}
