// Package inventory reads a list of devices to enrol from CSV, as spreadsheets
// save it. It checks the table's shape; what the cells mean is the caller's.
package inventory

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/sheet"
)

// Limits on one inventory.
const (
	MaxBytes = 64 << 20
	MaxRows  = 100_000
)

// A Row is one device. It has a Request, or else it is a phone, with a Name and a Via. In a table for codes a Name is enough.
type Row struct {
	Line     int
	Request  string
	Code     string
	Name     string
	Networks []string
	Tags     []string
	Routes   []string
	Expires  string
	Via      string
	Owner    string
	// Replace names the device whose place it takes.
	Replace string
	// Voucher is nil if the cell is empty.
	Voucher *bool
}

// Phone reports whether the row is a stock WireGuard phone.
func (r Row) Phone() bool { return r.Via != "" }

// ByCode reports whether the row's device is to send its request by itself.
func (r Row) ByCode() bool { return r.Request == "" && !r.Phone() }

// A Problem is what is wrong with one line.
type Problem struct {
	Line int
	Err  error
}

func (p Problem) Error() string { return fmt.Sprintf("line %d: %v", p.Line, p.Err) }
func (p Problem) Unwrap() error { return p.Err }

// A Table is a parsed inventory.
type Table struct {
	Rows []Row
	// Problems names every bad row. Nothing should be enrolled if there is one.
	Problems []Problem
	// Ignored lists the headings of the columns that were not read. One that has values and no heading goes by its number.
	Ignored []string
}

type header struct {
	cells []string
	index map[column]int
	// unheaded holds the columns with no heading in which a value has been seen.
	unheaded map[int]bool
	comma    string
	// coded is set in a table for codes.
	coded bool
}

// Parse reads an inventory. The header is a row with a "request" or a "via"
// column, and settles whether commas, semicolons or tabs part the cells.
func Parse(text string) (Table, error) {
	cells, r, err := open(text, fmt.Sprintf("%q column, or for phones %q,", request, via), request, via)
	if err != nil {
		return Table{}, err
	}
	return readTable(r, cells, false)
}

// open finds the header, which has one of some columns, which an error calls sought.
func open(text, sought string, columns ...column) ([]string, *csv.Reader, error) {
	if len(text) > MaxBytes {
		return nil, nil, fmt.Errorf("%w: an inventory holds at most %d MiB", wire.ErrOversized, MaxBytes>>20)
	}
	cells, r, err := sheet.Open(text, func(c string) bool { return slices.Contains(columns, columnOf(c)) }, isKnown)
	if err == nil && cells == nil {
		err = fmt.Errorf("%w: no header row with a %s in the first %d rows", wire.ErrMalformed, sought, sheet.MaxPreamble)
	}
	return cells, r, err
}

func readTable(r *csv.Reader, cells []string, coded bool) (Table, error) {
	var t Table
	h := header{cells: cells, index: map[column]int{}, unheaded: map[int]bool{}, comma: string(r.Comma), coded: coded}
	line, _ := r.FieldPos(0)
	for i, cell := range cells {
		c := columnOf(cell)
		if c == code && !coded { // it may be an asset's
			c = ""
		}
		if _, twice := h.index[c]; twice {
			return Table{}, Problem{line, fmt.Errorf("%w: two columns are headed %q: rename one", wire.ErrMalformed, c)}
		}
		if c != "" {
			h.index[c] = i
		} else if !sheet.Blank(cell) {
			t.Ignored = append(t.Ignored, strings.TrimSpace(cell))
		}
	}
	if err := h.checkIgnored(t.Ignored); err != nil {
		return Table{}, Problem{line, err}
	}
	for len(t.Rows)+len(t.Problems) <= MaxRows {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return t, nil
		}
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return Table{}, Problem{bad.StartLine, fmt.Errorf("%w: %w", wire.ErrMalformed, bad.Err)}
		}
		if sheet.Blank(cells...) || slices.Equal(cells, h.cells) {
			continue
		}
		t.Ignored = append(t.Ignored, h.firstUnheaded(cells)...)
		line, _ := r.FieldPos(0)
		if row, err := h.row(line, cells); err != nil {
			t.Problems = append(t.Problems, Problem{line, err})
		} else {
			t.Rows = append(t.Rows, row)
		}
	}
	return Table{}, fmt.Errorf("%w: an inventory holds at most %d rows: split it", wire.ErrOversized, MaxRows)
}

// firstUnheaded names the columns with no heading in which a row has the first value.
func (h header) firstUnheaded(cells []string) (names []string) {
	for i, cell := range cells[:min(len(cells), len(h.cells))] {
		if sheet.Blank(h.cells[i]) && !sheet.Blank(cell) && !h.unheaded[i] {
			h.unheaded[i], names = true, append(names, fmt.Sprintf("column %d (no heading)", i+1))
		}
	}
	return names
}

// swallowsCells reports whether a cell is what lay between two stray quotes, such as ditto marks.
func (h header) swallowsCells(cell, heading string) bool {
	if !strings.Contains(cell, h.comma) {
		return false
	}
	cell = strings.Trim(cell, " ")
	switch cell[:1] + cell[len(cell)-1:] {
	case h.comma + h.comma, h.comma + "\n", "\n" + h.comma: // each quote was a whole cell
		return true
	}
	return strings.Contains(cell, "\n") && columnOf(heading) != request && strings.Contains(cell, "qmesh-request")
}

func (h header) row(line int, cells []string) (Row, error) {
	for i, cell := range cells[:min(len(cells), len(h.cells))] {
		opensShortRow := len(cells) < len(h.cells) && strings.HasPrefix(cell, h.comma) // a ditto mark, and later an inch mark
		if opensShortRow || h.swallowsCells(cell, h.cells[i]) {
			return Row{}, fmt.Errorf("a quote under %q runs on into a later cell: take out ditto marks and other stray quotes", h.cells[i])
		}
	}
	if len(cells) > len(h.cells) && !sheet.Blank(cells[len(h.cells):]...) {
		return Row{}, fmt.Errorf("%d cells under %d headings: put quotes round a cell that holds a list", len(cells), len(h.cells))
	}
	cell := func(c column) string {
		if i, ok := h.index[c]; ok && i < len(cells) {
			return strings.TrimSpace(cells[i])
		}
		return ""
	}
	row := Row{
		Line: line, Request: cell(request), Code: cell(code), Name: cell(name), Expires: cell(expires), Via: cell(via), Owner: cell(owner), Replace: cell(replace),
		Networks: list(cell(networks)), Tags: list(cell(tags)), Routes: list(cell(routes)),
	}
	switch {
	case row.ByCode() && !h.coded:
		return Row{}, errors.New("no request: paste the line that 'qmesh join' printed, give a phone its gateway under via, or delete the row")
	case row.ByCode() && row.Name == "":
		return Row{}, errors.New("a device that joins with a code needs a name")
	case row.Request != "" && row.Phone():
		return Row{}, errors.New("both a request and a via: only a phone has a gateway, and it has no request")
	case row.Phone() && row.Name == "":
		return Row{}, errors.New("a phone needs a name")
	}
	switch strings.ToLower(cell(voucher)) {
	case "yes", "y", "true", "1", "x":
		row.Voucher = new(true)
	case "no", "n", "false", "0":
		row.Voucher = new(false)
	case "":
	default:
		return Row{}, fmt.Errorf("voucher is %q: write yes or no", cell(voucher))
	}
	return row, nil
}

// list splits a cell of several values. A space does not part them, so that
// "clinic a" is refused as a name instead of becoming two networks.
func list(cell string) []string {
	var items []string
	for item := range strings.FieldsFuncSeq(cell, func(r rune) bool { return strings.ContainsRune(",;|\n", r) }) {
		if item = strings.TrimSpace(item); item != "" {
			items = append(items, item)
		}
	}
	return items
}
