package record

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func example() *Record {
	return &Record{Header: Header{Version: Version, Devices: []Device{{Name: "a"}, {Name: "b", Machine: 1}}}, Events: []Event{
		{At: 1, Kind: Began},
		{At: 2, Kind: Heard, Device: "a", Peer: "b", Span: &Span{First: 3, Last: 4}},
	}}
}

func TestRecordSurvivesItsFile(t *testing.T) {
	var file bytes.Buffer
	if err := example().Write(&file); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(bytes.NewReader(file.Bytes())); err != nil || !reflect.DeepEqual(got, example()) {
		t.Errorf("read back %+v, %v", got, err)
	}
	if _, err := Read(bytes.NewReader(file.Bytes()[:file.Len()-12])); err == nil {
		t.Error("a record that was cut short reads as whole")
	}
}

func TestJournalIgnoresALineThatIsBeingWritten(t *testing.T) {
	name := filepath.Join(t.TempDir(), "journal")
	if err := os.WriteFile(name, []byte("{\"at\":1,\"kind\":\"began\"}\n{\"at\":2,\"ki"), 0o600); err != nil {
		t.Fatal(err)
	}
	if events, err := ReadJournal(name); err != nil || len(events) != 1 {
		t.Errorf("read %v, %v", events, err)
	}
}

func TestMergeCorrectsOffsetAndDrift(t *testing.T) {
	// Machine 1's clock starts 40 ms behind, and loses 0.1 ms a second.
	behind := func(seconds int) time.Duration {
		return 40*time.Millisecond + time.Duration(seconds)*100*time.Microsecond
	}
	real := func(seconds int) Time { return Time(1e18).Add(time.Duration(seconds) * time.Second) }
	local := func(seconds int) Time { return real(seconds).Add(-behind(seconds)) }
	first, second := example(), example()
	first.Events = []Event{{At: real(50), Kind: Heard, Device: "a", Peer: "b", Span: &Span{FirstSent: local(49), LastSent: local(50)}}}
	second.Events = []Event{{At: local(60), Kind: Barred, Device: "b"}}
	for seconds := range 100 {
		offset := Offset{By: behind(seconds), Error: time.Millisecond}
		if seconds%10 != 5 { // most exchanges meet a queue, in one direction
			offset = Offset{By: offset.By + 20*time.Millisecond, Error: 21 * time.Millisecond}
		}
		second.Events = append(second.Events, Event{At: local(seconds), Kind: Alive, Offset: &offset})
	}

	parts := []*Record{first, second, nil}
	first.Skew = Align(first.Devices, parts)
	whole := Merge(first.Header, parts)
	if len(whole.Events) != 2 || whole.Skew != 2*time.Millisecond || !reflect.DeepEqual(whole.Missing, []int{2}) {
		t.Fatalf("merged %+v", whole)
	}
	for _, pair := range [][2]Time{{whole.Events[0].At, real(50)}, {whole.Events[0].Span.FirstSent, real(49)}, {whole.Events[1].At, real(60)}} {
		if off := pair[0].Sub(pair[1]).Abs(); off > time.Microsecond {
			t.Errorf("a time is off by %v", off)
		}
	}
}

func TestTheRecordsOfAllMachinesAreReadAsOne(t *testing.T) {
	var names []string
	for machine := range 2 {
		r := example()
		r.Machines, r.Partial, r.Machine, r.Events = 2, true, machine, []Event{{At: Time(2 - machine), Kind: Began}}
		names = append(names, filepath.Join(t.TempDir(), "record"))
		if err := r.WriteFile(names[machine]); err != nil {
			t.Fatal(err)
		}
	}
	all := func(Kind) bool { return true }
	if whole, err := ReadFiles(all, names[1], names[0]); err != nil || whole.Partial || len(whole.Events) != 2 || whole.Events[0].At != 1 {
		t.Errorf("read %+v, %v", whole, err)
	}
	for _, wrong := range [][]string{names[:1], {names[0], names[0]}} {
		if _, err := ReadFiles(all, wrong...); err == nil {
			t.Errorf("%d files of one machine are read as a whole run", len(wrong))
		}
	}
}
