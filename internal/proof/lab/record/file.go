package record

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// A Journal is one process's part of a record: a file with an event on each
// line. Each is written at once, so that killing the process loses none.
type Journal struct{ file *os.File }

// OpenJournal opens a journal for appending, and creates it if need be.
func OpenJournal(name string) (*Journal, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &Journal{file}, nil
}

// Add appends events. It is safe for concurrent use. A run whose record has
// holes proves nothing, so it panics if it cannot write.
func (j *Journal) Add(events ...Event) {
	var lines bytes.Buffer
	err := encode(&lines, events)
	if err == nil {
		_, err = j.file.Write(lines.Bytes())
	}
	if err != nil {
		panic(fmt.Errorf("lab: writing the record: %w", err))
	}
}

// Close closes the file.
func (j *Journal) Close() error { return j.file.Close() }

func encode(w io.Writer, events []Event) error {
	encoder := json.NewEncoder(w)
	for i := range events {
		if err := encoder.Encode(&events[i]); err != nil {
			return err
		}
	}
	return nil
}

// ReadJournal returns the whole lines of a journal that may still be growing.
// A journal that does not exist is empty.
func ReadJournal(name string) ([]Event, error) {
	text, err := os.ReadFile(name)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	events, err := decode(json.NewDecoder(bytes.NewReader(text)))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return events, nil
}

func decode(decoder *json.Decoder) ([]Event, error) {
	var events []Event
	texts := map[string]string{} // a few of them recur millions of times
	for {
		var e Event
		if err := decoder.Decode(&e); errors.Is(err, io.EOF) {
			return events, nil
		} else if err != nil {
			return nil, err
		}
		if !e.whole() {
			return nil, fmt.Errorf("event %d, of kind %.20q, lacks its details", len(events)+1, e.Kind)
		}
		for _, text := range []*string{(*string)(&e.Kind), &e.Device, &e.Peer, &e.Hash} {
			if known, ok := texts[*text]; ok {
				*text = known
			} else {
				texts[*text] = *text
			}
		}
		events = append(events, e)
	}
}

func (e Event) whole() bool {
	switch e.Kind {
	case Sent, Heard:
		return e.Span != nil && e.Span.First <= e.Span.Last
	case Transferred:
		return e.Transfer != nil
	case Ran:
		return e.Command != nil && len(e.Command.Args) > 0
	case Sampled, Started, Inspected:
		return e.Sample != nil
	case Offered:
		return e.Offer != nil
	case Loaded:
		return e.Load != nil
	case Faulted:
		return e.Fault != nil
	default:
		return true
	}
}

// Sort puts the events in order of time.
func (r *Record) Sort() {
	if slices.IsSortedFunc(r.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) }) {
		return
	}
	r.Events = inOrder(r.Events)
}

// inOrder joins lists of events, and keeps the order of those at one time. Events are large, so it moves each only once.
func inOrder(lists ...[]Event) []Event {
	type place struct {
		at          Time
		list, index int32
	}
	var order []place
	for i, list := range lists {
		for j := range list {
			order = append(order, place{list[j].At, int32(i), int32(j)})
		}
	}
	slices.SortFunc(order, func(a, b place) int {
		if a.at != b.at {
			return cmp.Compare(a.at, b.at)
		}
		return cmp.Or(cmp.Compare(a.list, b.list), cmp.Compare(a.index, b.index))
	})
	sorted := make([]Event, len(order))
	for i, p := range order {
		sorted[i] = lists[p.list][p.index]
	}
	return sorted
}

// Write writes the record as compressed JSON lines, the header first.
func (r *Record) Write(w io.Writer) error {
	packed, _ := gzip.NewWriterLevel(w, gzip.BestSpeed) // fails only for an unknown level
	buffered := bufio.NewWriter(packed)
	return errors.Join(json.NewEncoder(buffered).Encode(r.Header), encode(buffered, r.Events), buffered.Flush(), packed.Close())
}

// Read is the inverse of Write.
func Read(from io.Reader) (*Record, error) {
	unpacked, err := gzip.NewReader(from)
	if err != nil {
		return nil, fmt.Errorf("not a record: %w", err)
	}
	var r Record
	decoder := json.NewDecoder(unpacked)
	if err := decoder.Decode(&r.Header); err != nil {
		return nil, fmt.Errorf("not a record: %w", err)
	}
	if r.Version != Version {
		return nil, fmt.Errorf("the record has version %d, and this lab reads version %d", r.Version, Version)
	}
	if r.Events, err = decode(decoder); err != nil {
		return nil, fmt.Errorf("damaged record: %w", err)
	}
	r.Sort()
	return &r, nil
}

// WriteFile is Write to a new file.
func (r *Record) WriteFile(name string) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(r.Write(file), file.Close())
}

// ReadFiles reads the record of a run, which may lie in a file for each of its machines. Of several, it keeps
// only the events that are wanted, and a machine that has no file counts as missing.
func ReadFiles(wanted func(Kind) bool, names ...string) (*Record, error) {
	read := make([]*Record, len(names))
	var reading errgroup.Group
	reading.SetLimit(runtime.NumCPU())
	for i, name := range names {
		reading.Go(func() (err error) {
			if read[i], err = readFile(name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if len(names) > 1 {
				read[i].Events = slices.Clone(slices.DeleteFunc(read[i].Events, func(e Event) bool { return e.Kind != Alive && !wanted(e.Kind) }))
			}
			return nil
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	if len(read) == 1 && !read[0].Partial {
		return read[0], nil
	}
	lead := slices.IndexFunc(read, func(r *Record) bool { return r.Machine == 0 })
	if lead < 0 || len(read) == 1 {
		return nil, errors.New("this is from a run on several machines; give one record for each")
	}
	header := read[lead].Header
	parts := make([]*Record, min(max(header.Machines, 0), len(header.Devices)+len(read)))
	for i, r := range read {
		same := r.Partial && r.Scenario == header.Scenario && r.Seed == header.Seed
		if !same || uint(r.Machine) >= uint(len(parts)) || parts[r.Machine] != nil {
			return nil, fmt.Errorf("%s is not one more machine's part of the same run", names[i])
		}
		parts[r.Machine] = r
	}
	header.Skew = max(header.Skew, Align(header.Devices, parts))
	return Merge(header, parts), nil
}

func readFile(name string) (*Record, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(file)
}
