package cli

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/term"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/view"
)

// printf writes one line of the result.
func (a *app) printf(format string, args ...any) { writeLine(a.Stdout, format, args...) }

// notef writes one line of progress or advice.
func (a *app) notef(format string, args ...any) { writeLine(a.Stderr, format, args...) }

func writeLine(w io.Writer, format string, args ...any) {
	_, _ = fmt.Fprintln(w, safe(fmt.Sprintf(format, args...)))
}

// A checkedWriter remembers its first failure, so that a command can print without checking each line.
type checkedWriter struct {
	io.Writer
	failure atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	n, err := w.Writer.Write(data)
	if err != nil {
		w.failure.CompareAndSwap(nil, new(fmt.Errorf("writing the result: %w", err)))
	}
	return n, err
}

func (w *checkedWriter) err() error {
	if w == nil {
		return nil
	}
	if failure := w.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// safe is applied to everything that is printed.
var safe = view.Escape

// report prints v as JSON under --json, and calls text otherwise.
func report[T any](a *app, v T, text func()) error {
	if !a.json {
		text()
		return a.results.err()
	}
	return json.NewEncoder(a.Stdout).Encode(v)
}

// A table aligns rows of cells. Nothing is written until flush.
type table struct {
	out    io.Writer
	rows   [][]string
	widths []int
}

// newTable starts a table, with a header if one is given.
func newTable(w io.Writer, header ...string) *table {
	t := &table{out: w}
	if len(header) > 0 {
		t.row(header...)
	}
	return t
}

func (t *table) row(cells ...string) {
	clean := make([]string, len(cells))
	for i, cell := range cells {
		if clean[i] = safe(cell); i == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		t.widths[i] = max(t.widths[i], utf8.RuneCountInString(clean[i]))
	}
	t.rows = append(t.rows, clean)
}

// extend adds the rows of another table.
func (t *table) extend(other *table) {
	t.rows = append(t.rows, other.rows...)
	for i, width := range other.widths {
		if i == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		t.widths[i] = max(t.widths[i], width)
	}
}

// flush pads the cells itself: text/tabwriter leaves spaces at the ends of lines,
// and is slow at 9,800 rows.
func (t *table) flush() {
	out := bufio.NewWriterSize(t.out, 1<<16)
	var line []byte
	for _, cells := range t.rows {
		line = line[:0]
		for i, cell := range cells {
			line = append(append(line, cell...), strings.Repeat(" ", t.widths[i]+2-utf8.RuneCountInString(cell))...)
		}
		_, _ = out.Write(append(bytes.TrimRight(line, " "), '\n'))
	}
	_ = out.Flush()
}

// terminal returns the descriptor of a stream, if it is a terminal.
func terminal[S any](stream S) (fd int, ok bool) {
	if w, checked := any(stream).(*checkedWriter); checked {
		return terminal(w.Writer)
	}
	f, ok := any(stream).(*os.File)
	if !ok {
		return 0, false
	}
	return int(f.Fd()), term.IsTerminal(int(f.Fd()))
}

// count gives "1 device" or "2 devices".
func count[N int | uint64](n N, noun string) string {
	switch {
	case n == 1:
		return "1 " + noun
	case strings.HasSuffix(noun, "ry"):
		return fmt.Sprintf("%d %sies", n, strings.TrimSuffix(noun, "y"))
	default:
		return fmt.Sprintf("%d %ss", n, noun)
	}
}

// someOf lists the first few names, and counts the rest.
func someOf(names []string, few int) string { return lists.Few(names, few) }

// orEmpty makes a nil list print as [] in JSON, which scripts can iterate over.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
