package store

import (
	"bytes"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
)

// The file grows a thousandfold while a reader checks that it never sees an older value than was written.
func TestReadsDuringCommitsAreCurrent(t *testing.T) {
	t.Parallel()
	db, err := openDB(filepath.Join(t.TempDir(), DatabaseFile))
	check(t, err)
	const last = 120
	var written atomic.Int32
	var reader sync.WaitGroup
	reader.Go(func() {
		for least := int32(0); least < last; {
			if least = written.Load(); least == 0 {
				continue
			}
			if got, err := db.Get("count"); err != nil || len(got) != 1 || int32(got[0]) < least {
				t.Errorf("read %v after %d was written: %v", got, least, err)
				return
			}
		}
	})
	for i := range byte(last) {
		db.Write(Batch{"count": {i + 1}}, uint64(i))
		written.Add(1)
		_, err = db.commit()
		check(t, err)
		db.Write(Batch{fmt.Sprint("bulk/", i): bytes.Repeat([]byte{i}, 5000*int(i))}, uint64(i))
		_, err = db.commit()
		check(t, err)
	}
	reader.Wait()
	check(t, db.Close())
}
