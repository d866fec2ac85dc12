package device

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"qmesh/internal/network/transport"
)

type dumpingReceiver struct{ transport.Receiver }

func (dumpingReceiver) Receive([]byte, int, netip.AddrPort) { dumpReader() }

func TestAStuckReadersStackGoesToTheLog(t *testing.T) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	defer func(usual *os.File) { os.Stderr = usual }(os.Stderr)
	os.Stderr = log
	timedReceiver{Receiver: dumpingReceiver{}, stopwatch: new(stopwatch)}.ReceiveTimed(nil, netip.AddrPort{}, 0, 0)
	if text, _ := os.ReadFile(log.Name()); !strings.Contains(string(text), "dumpingReceiver.Receive") {
		t.Errorf("the log has %q", text)
	}
}
