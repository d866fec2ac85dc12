package inventory

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func openForCodes(text string) ([]string, *csv.Reader, error) {
	return open(text, fmt.Sprintf("%q column", name), name)
}

// ParseForCodes reads an inventory whose devices send their requests by themselves. The header is a row with a "name" column.
func ParseForCodes(text string) (Table, error) {
	cells, r, err := openForCodes(text)
	if err != nil {
		return Table{}, err
	}
	return readTable(r, cells, true)
}

// marks gives the encoding that each byte order mark stands for. Any other file is handled as bytes, so that no letter of an old code page is lost.
var marks = map[string]encoding.Encoding{
	"\xff\xfe":     unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	"\xfe\xff":     unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
	"\xef\xbb\xbf": encoding.Nop,
}

// WithCodes returns a file that ParseForCodes has read, with codes put into the rows that start on some lines.
// It adds their column if need be, and keeps all else: the encoding, titles, line ends and other columns.
func WithCodes(file []byte, codes map[int]string) ([]byte, error) {
	mark, enc := "", encoding.Nop
	for m, e := range marks {
		if bytes.HasPrefix(file, []byte(m)) {
			mark, enc = m, e
		}
	}
	text, err := enc.NewDecoder().String(string(file[len(mark):]))
	if err == nil {
		text, err = withCodes(text, codes)
	}
	if err == nil {
		text, err = enc.NewEncoder().String(text)
	}
	return []byte(mark + text), err
}

var wholeLine = regexp.MustCompile(`[^\r\n]*(\r\n|\r|\n|$)`)

func withCodes(text string, codes map[int]string) (string, error) {
	headings, r, err := openForCodes(text)
	if err != nil {
		return "", err
	}
	lines := wholeLine.FindAllString(text, -1)
	at := slices.IndexFunc(headings, func(h string) bool { return columnOf(h) == code })
	added := at < 0
	if added {
		at = len(headings)
	}
	for cells := headings; err == nil; cells, err = r.Read() {
		first, _ := r.FieldPos(0)
		last, _ := r.FieldPos(len(cells) - 1)
		last += strings.Count(cells[len(cells)-1], "\n")
		value := codes[first]
		if added && slices.Equal(cells, headings) {
			value = string(code)
		}
		if value != "" {
			cells = slices.Concat(cells, make([]string, max(0, at+1-len(cells))))
			cells[at] = value
			replaceRow(lines[first-1:last], cells, r.Comma)
		}
	}
	if !errors.Is(err, io.EOF) {
		return "", err
	}
	return strings.Join(lines, ""), nil
}

// replaceRow puts some cells in place of a row's lines.
func replaceRow(lines, cells []string, comma rune) {
	var row strings.Builder
	w := csv.NewWriter(&row)
	w.Comma = comma
	_ = w.WriteAll([][]string{cells}) // to memory
	last := lines[len(lines)-1]
	clear(lines)
	lines[0] = strings.TrimSuffix(row.String(), "\n") + last[len(strings.TrimRight(last, "\r\n")):]
}
