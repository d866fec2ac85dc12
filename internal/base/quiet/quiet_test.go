package quiet

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

type line struct {
	Msg     string
	Device  int
	Repeats int
}

// logged runs f on simulated time and returns what reached the log.
func logged(t *testing.T, f func(*slog.Logger)) (lines []line) {
	t.Helper()
	var out bytes.Buffer
	synctest.Test(t, func(*testing.T) {
		h := New(slog.NewJSONHandler(&out, nil))
		f(slog.New(h))
		synctest.Wait()
		h.Flush()
	})
	for dec := json.NewDecoder(&out); dec.More(); {
		var l line
		if err := dec.Decode(&l); err != nil {
			t.Fatal(err)
		}
		lines = append(lines, l)
	}
	return lines
}

func accounted(lines []line) (n int) {
	for _, l := range lines {
		n += max(1, l.Repeats)
	}
	return n
}

func TestADayOfOneFaultIsAFewLines(t *testing.T) {
	const seconds = 24 * 60 * 60
	lines := logged(t, func(log *slog.Logger) {
		for range seconds {
			log.Warn("lease lapsed")
			time.Sleep(time.Second)
		}
	})
	if len(lines) > 32 || lines[0].Repeats != 0 || accounted(lines) != seconds {
		t.Errorf("%d lines account for %d of %d records; the first is %+v", len(lines), accounted(lines), seconds, lines[0])
	}
}

func TestAFloodHidesNoOtherMessage(t *testing.T) {
	lines := logged(t, func(log *slog.Logger) {
		for i := range 10_000 {
			log.Warn("refused", "device", i)
		}
		log.Info("barred", "device", 7)
	})
	if len(lines) != burst+2 || lines[burst] != (line{Msg: "barred", Device: 7}) || accounted(lines) != 10_001 {
		t.Errorf("got %+v", lines)
	}
}

func TestDifferentRecordsPass(t *testing.T) {
	lines := logged(t, func(log *slog.Logger) {
		log.Info("barred", "device", 1)
		log.With("device", 2).Info("barred")
		log.With("device", 3).Info("barred")
		time.Sleep(2 * firstWindow)
		log.Info("barred", "device", 1)
	})
	for i, want := range []int{1, 2, 3, 1} {
		if i >= len(lines) || lines[i] != (line{Msg: "barred", Device: want}) {
			t.Fatalf("got %+v", lines)
		}
	}
}
