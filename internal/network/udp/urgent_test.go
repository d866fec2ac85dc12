package udp_test

import (
	"errors"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"qmesh/internal/network/udp"
)

func TestAnUrgentReaderEndsAtADatagramADeadlineAndAClose(t *testing.T) {
	sender, _ := listen(t, "127.0.0.1")
	conn, to := listen(t, "127.0.0.1")
	reads := make(chan error)
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() {
		conn.ServeUrgently(func() {
			reader := udp.NewReader(100)
			for _, deadline := range []time.Time{time.Now().Add(time.Millisecond), {}, {}} {
				_ = conn.SetReadDeadline(deadline)
				_, err := reader.Read(conn)
				reads <- err
			}
		})
	})
	if err := <-reads; !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("at the deadline: %v", err)
	}
	if _, err := sender.Send(udp.Datagram{Data: []byte{1}, To: to}); errors.Join(err, <-reads) != nil {
		t.Errorf("no datagram was read: %v", err)
	}
	if err := errors.Join(conn.Close(), <-reads); !errors.Is(err, net.ErrClosed) {
		t.Errorf("at the close: %v", err)
	}
}
