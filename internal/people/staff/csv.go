package staff

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/spelling"
	"qmesh/internal/base/wire"
	"qmesh/internal/people/sheet"
)

// ParseCSV reads a file with a column "owner", which was saved at some time. It also returns the headings that it did not read.
func ParseCSV(text string, saved time.Time) (l List, unread []string, _ error) {
	cells, rows, err := sheet.Open(text, func(cell string) bool { return columnOf(cell) == ownerColumn }, isKnown)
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
		if c == ignored && mayMark(cell) {
			return l, nil, fmt.Errorf("%w: the column %.60q may mark leavers, and would not be read: %s", wire.ErrMalformed, strings.TrimSpace(cell), unreadAdvice)
		}
		if c <= noteColumn && !sheet.Blank(cell) {
			unread = append(unread, strings.TrimSpace(cell))
		}
		t.columns = append(t.columns, c)
	}
	l.File = &Shape{Ended: strings.HasSuffix(text, "\n") || strings.HasSuffix(text, "\r"), Saved: saved}
	l.File.Digest = wire.Digest("staff-file/1", []byte(text)).Short()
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
	var unmarked []int        // the accounts of which no cell says whether they are active
	affirms := false
	// Under "Owner,Role,Active", the row "Ann,Owner,Active" is a person only if other rows have such a mark too.
	likeHeader, marksAreHeadings := 0, false
	for len(l.Accounts) <= MaxAccounts {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			if likeHeader > 0 && !marksAreHeadings {
				return fmt.Errorf("line %d: %w", likeHeader, errSecondHeader)
			}
			for _, i := range unmarked { // An empty cell is enough only in a file that marks none but its leavers.
				l.Accounts[i].Active, l.Accounts[i].Unclear = !affirms, affirms
			}
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", wire.ErrMalformed, err)
		}
		if sheet.Blank(cells...) || slices.Equal(cells, t.header) {
			continue
		}
		line, _ := rows.FieldPos(0)
		switch shared, marks := t.sharedHeadings(cells), t.marksLikeHeadings(cells); {
		case shared-marks > 1:
			return fmt.Errorf("line %d: %w", line, errSecondHeader)
		case shared > 1:
			likeHeader = cmp.Or(likeHeader, line)
		case marks > 0:
			marksAreHeadings = true
		}
		a, said, err := t.account(cells)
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
		if affirms = affirms || said == works; said == 0 {
			unmarked = append(unmarked, len(l.Accounts))
		}
		a.Active, a.Unclear = said == works, said == unclear
		l.Accounts = append(l.Accounts, a)
	}
	return fmt.Errorf("%w: a list holds at most %d accounts", wire.ErrOversized, MaxAccounts)
}

var errSecondHeader = errors.New("this is like a second header, with other columns; give the file one header")

// sharedHeadings counts the header's headings in a row that has the owner's, as where a second export has been joined on.
// One means nothing, since "Owner" may be a job.
func (t table) sharedHeadings(cells []string) int {
	if !slices.Contains(cells, t.header[slices.Index(t.columns, ownerColumn)]) {
		return 0
	}
	return lists.Count(cells, func(c string) bool { return !sheet.Blank(c) && slices.Contains(t.header, c) })
}

// marksLikeHeadings counts a row's marks that are also headings, such as "Active".
func (t table) marksLikeHeadings(cells []string) (n int) {
	for i, c := range t.columns[:min(len(cells), len(t.columns))] {
		if c >= activeColumn && slices.Contains(t.header, cells[i]) && states[nameKey(cells[i])] != 0 {
			n++
		}
	}
	return n
}

// account also returns all that the row's marks say.
func (t table) account(cells []string) (a Account, said mark, _ error) {
	if len(cells) > len(t.header) && !sheet.Blank(cells[len(t.header):]...) {
		return a, 0, fmt.Errorf("%d cells under %d headings; put quotes round a cell that holds %q", len(cells), len(t.header), t.comma)
	}
	for i, c := range t.columns {
		if i >= len(cells) {
			if c > noteColumn {
				return a, 0, fmt.Errorf("the row stops before the column %q; export the list again", t.header[i])
			}
			continue
		}
		if strings.Contains(strings.TrimSpace(cells[i]), "\n") && (c > noteColumn || strings.Count(cells[i], t.comma) >= len(t.header)-1) {
			return a, 0, fmt.Errorf("a quote under %q runs on into a later row; take out ditto marks and other stray quotes", t.header[i])
		}
		says, err := a.fill(c, cells[i])
		if err != nil {
			return a, 0, fmt.Errorf("%.60q under %q %w", cells[i], t.header[i], err)
		}
		said |= says
	}
	for i, c := range t.columns {
		if c == activeColumn && len(a.Names) > 0 && nameKey(cells[i]) == "" {
			return a, 0, fmt.Errorf("the cell under %q is empty, so this person may have left; write yes or no in every row", t.header[i])
		}
	}
	return a, said, nil
}

// fill takes one cell. Its error completes a sentence about that cell.
func (a *Account) fill(c column, cell string) (mark, error) {
	if c == ignored && states[strings.ToLower(strings.TrimSpace(cell))] == gone {
		return 0, errors.New("may mark a leaver, and would not be read: " + unreadAdvice)
	} else if c <= noteColumn {
		return 0, nil
	}
	switch text := nameKey(cell); {
	case strings.ContainsAny(cell, string(utf8.RuneError)+"\x00"):
		return 0, errors.New(`is not UTF-8; in a spreadsheet, save as "CSV UTF-8"`)
	case text == "":
	case c == ownerColumn:
		a.Names = append(a.Names, spelling.Tidy(cell))
	case c == idColumn:
		a.ID = strings.Trim(text, "{}")
	default:
		return c.mark(text)
	}
	return 0, nil
}
