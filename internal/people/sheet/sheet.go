// Package sheet finds the table in CSV as spreadsheets save it.
package sheet

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
)

const (
	// maxCells bounds the reader, which takes about 100 bytes for each cell of a row.
	maxCells = 1 << 16
	// MaxPreamble is how many rows may stand above the header.
	MaxPreamble = 50
)

// Open returns the header, and a reader of the rows under it. The header is the first row with a heading that
// is wanted, and settles whether commas, semicolons or tabs part the cells. It is nil if there is no such row.
func Open(text string, wanted func(heading string) bool) (header []string, rows *csv.Reader, _ error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for line := range strings.Lines(text) {
		if len(line) > maxCells && strings.Count(line, ",")+strings.Count(line, ";")+strings.Count(line, "\t") >= maxCells {
			return nil, nil, fmt.Errorf("%w: a line holds at most %d cells", wire.ErrOversized, maxCells)
		}
	}
	for _, comma := range ",;\t" {
		r := csv.NewReader(strings.NewReader(text))
		r.Comma, r.FieldsPerRecord, r.TrimLeadingSpace = comma, -1, comma != '\t'
		for range MaxPreamble {
			// A title may hold a stray quote, so errors above the header don't count.
			if cells, _ := r.Read(); slices.ContainsFunc(cells, wanted) {
				return cells, r, nil
			}
		}
	}
	return nil, nil, nil
}

// Blank reports whether some cells hold nothing but spaces.
func Blank(cells ...string) bool {
	return !slices.ContainsFunc(cells, func(c string) bool { return strings.TrimSpace(c) != "" })
}
