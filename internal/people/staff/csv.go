package staff

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/search"
	"qmesh/internal/people/sheet"
)

type column int

const (
	ignored column = iota
	ownerColumn
	idColumn
	// An account is disabled by "no" in an activeColumn or a statusColumn, or by "yes" in a disabledColumn.
	// Only an activeColumn may have no empty cells, since a tick that is left out could mean either.
	activeColumn
	statusColumn
	disabledColumn
)

// A heading such as "id" is left out, since a row's number would pass a leaver off as renamed.
var headings = map[string]column{
	"owner": ownerColumn, "owners": ownerColumn, "deviceowner": ownerColumn,
	"accountid": idColumn, "objectguid": idColumn, "entryuuid": idColumn,
	"active": activeColumn, "isactive": activeColumn, "enabled": activeColumn, "accountenabled": activeColumn,
	"status": statusColumn, "accountstatus": statusColumn, "employmentstatus": statusColumn,
	"disabled": disabledColumn, "accountdisabled": disabledColumn, "inactive": disabledColumn,
}

var notInAHeading = regexp.MustCompile(`\([^,;\t]*\)|[ _*:?-]`)

func columnOf(heading string) column {
	if strings.Contains(strings.TrimSpace(heading), "\t") { // the cells are parted in another way
		return ignored
	}
	return headings[notInAHeading.ReplaceAllString(nameKey(heading), "")]
}

var (
	answers = map[string]bool{"yes": true, "y": true, "true": true, "1": true, "x": true, "no": false, "n": false, "false": false, "0": false}
	states  = map[string]bool{
		"active": true, "enabled": true, "current": true, "on leave": true,
		"inactive": false, "disabled": false, "left": false, "terminated": false,
	}
)

// ParseCSV reads a file with a column "owner", which was saved at some time. It also returns the headings that it did not read.
func ParseCSV(text string, saved time.Time) (l List, unread []string, _ error) {
	cells, rows, err := sheet.Open(text, func(cell string) bool { return columnOf(cell) == ownerColumn })
	switch {
	case err != nil:
		return l, nil, err
	case sheet.Blank(text):
		return l, nil, ErrEmpty
	case cells == nil:
		return l, nil, fmt.Errorf("%w: no header row with an \"owner\" column in the first %d rows", wire.ErrMalformed, sheet.MaxPreamble)
	}
	t := table{header: cells, comma: string(rows.Comma)}
	for _, cell := range cells {
		c := columnOf(cell)
		if c == ignored && !sheet.Blank(cell) {
			unread = append(unread, strings.TrimSpace(cell))
		}
		t.columns = append(t.columns, c)
	}
	l.File = &Shape{Ended: strings.HasSuffix(text, "\n") || strings.HasSuffix(text, "\r"), Saved: saved}
	l.File.Marks = slices.Max(t.columns) >= activeColumn
	return l, unread, t.read(rows, &l)
}

type table struct {
	header  []string
	columns []column
	comma   string
}

func (t table) read(rows *csv.Reader, l *List) error {
	lines := map[string]int{} // where each account is first
	for len(l.Accounts) <= MaxAccounts {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
		}
		if sheet.Blank(cells...) || slices.Equal(cells, t.header) {
			continue
		}
		a, err := t.account(cells)
		line, _ := rows.FieldPos(0)
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if len(a.Names) == 0 {
			if l.File.Nameless++; a.ID == "" {
				continue
			}
		}
		if earlier, twice := lines[a.identity()]; !twice {
			l.File.Last, lines[a.identity()] = a.identity(), line
		} else if a.ID != "" { // as when a spreadsheet rounds them, and then a leaver would pass for renamed
			return fmt.Errorf("line %d: the account id %.60q is also on line %d; give each account one row, and an id of its own", line, a.ID, earlier)
		}
		l.Accounts = append(l.Accounts, a)
	}
	return fmt.Errorf("%w: a list holds at most %d accounts", wire.ErrOversized, MaxAccounts)
}

func (t table) account(cells []string) (Account, error) {
	a := Account{Active: true}
	if len(cells) > len(t.header) && !sheet.Blank(cells[len(t.header):]...) {
		return a, fmt.Errorf("%d cells under %d headings; put quotes round a cell that holds %q", len(cells), len(t.header), t.comma)
	}
	for i, c := range t.columns {
		if i >= len(cells) {
			if c != ignored {
				return a, fmt.Errorf("the row stops before the column %q; export the list again", t.header[i])
			}
			continue
		}
		if strings.Contains(strings.TrimSpace(cells[i]), "\n") && (c != ignored || strings.Count(cells[i], t.comma) >= len(t.header)-1) {
			return a, fmt.Errorf("a quote under %q runs on into a later row; take out ditto marks and other stray quotes", t.header[i])
		}
		if err := a.fill(c, cells[i]); err != nil {
			return a, fmt.Errorf("%.60q under %q %w", cells[i], t.header[i], err)
		}
	}
	for i, c := range t.columns {
		if c == activeColumn && len(a.Names) > 0 && nameKey(cells[i]) == "" {
			return a, fmt.Errorf("the cell under %q is empty, so this person may have left; write yes or no in every row", t.header[i])
		}
	}
	return a, nil
}

// fill takes one cell. Its error completes a sentence about that cell.
func (a *Account) fill(c column, cell string) error {
	if c == ignored {
		return nil
	}
	text := nameKey(cell)
	answer, answered := answers[text]
	state, stated := states[text]
	switch {
	case strings.ContainsAny(cell, string(utf8.RuneError)+"\x00"):
		return errors.New(`is not UTF-8; in a spreadsheet, save as "CSV UTF-8"`)
	case text == "":
	case c == ownerColumn:
		a.Names = append(a.Names, search.Tidy(cell))
	case c == idColumn:
		a.ID = strings.Trim(text, "{}")
	case answered:
		a.Active = a.Active && answer == (c != disabledColumn)
	case stated:
		a.Active = a.Active && state
	default:
		return errors.New("says neither that the person works here nor that they have left; write yes, no, active or left, or rename the column")
	}
	return nil
}
