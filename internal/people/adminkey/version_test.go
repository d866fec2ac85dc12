package adminkey

import (
	"fmt"
	"strings"
	"testing"

	"qmesh/internal/core/signer/safety"
)

func TestARecordsVersionTellsAnEarlierReleaseWhatItCannotRead(t *testing.T) {
	for _, format := range []uint64{4, 5, 6} {
		data := recordFile{Logs: []safety.Record{{Format: format}}}.encode()
		line, _, _ := strings.Cut(string(data), "\n")
		if _, err := decodeRecord(data); err != nil || line != fmt.Sprint("qmesh vote record ", format) {
			t.Errorf("in format %d the record starts with %q, and reading it says %v", format, line, err)
		}
	}
}
