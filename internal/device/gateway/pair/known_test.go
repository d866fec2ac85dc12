package pair

import (
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// This passes while the bug shows. An older log cannot say which of the keys a phone dials that has not been heard.
func TestKnownIssueAPairIsNotReadyAfterItsGatewaysEighthReplacementInAnOlderLog(t *testing.T) {
	dir := t.TempDir()
	makeState(t, dir)
	w := onDisk(t, dir)
	w.enrolPhone(9, w.first)
	if err := w.spare.seat.arming.saver.Flush(time.Minute); err != nil {
		t.Fatal(err)
	}
	for range store.MaxFormerKeys {
		key, _ := ecdh.X25519().GenerateKey(rand.Reader)
		w.first.keys = append(w.first.keys, key)
	}
	w.spare.keys, w.spare.seat.arming.keyed = w.spare.keys[:1], wire.Key{}
	w.run(time.Second)
	if err := w.spare.seat.arming.save(); !errors.Is(err, wire.ErrOversized) {
		t.Errorf("the standby now saves the keys (%v): take this issue out of the README", err)
	}
}
