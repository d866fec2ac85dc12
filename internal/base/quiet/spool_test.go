package quiet

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestASpoolOutlastsAReaderThatStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		var s *Spool
		s = NewSpool(w, func(writes int) { fmt.Fprintln(s, "lost", writes) })
		fmt.Fprintln(s, "first")
		synctest.Wait()
		line := strings.Repeat("x", 1023) + "\n"
		for range spoolRoom/len(line) + 7 {
			fmt.Fprint(s, line)
		}
		s.Flush(time.Second)
		go func() { s.Flush(time.Hour); w.Close() }()
		if got, _ := io.ReadAll(r); string(got) != "first\n"+strings.Repeat(line, spoolRoom/len(line))+"lost 7\n" {
			t.Errorf("read %d bytes, ending in %q", len(got), got[max(0, len(got)-20):])
		}
	})
}
