package desk

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestSlowVisitorsCostTheFrontLittleAndHoldNobodyUp(t *testing.T) {
	const visitors, signerSize, upload = 20, 3 << 20, 100 << 10
	var taken atomic.Int64
	desk := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			_, _ = io.Copy(io.Discard, r.Body) // the admin's read shows a failure
			return
		}
		for range signerSize / 4096 {
			n, _ := w.Write(make([]byte, 4096)) // the visitors leave in the end
			taken.Add(int64(n))
		}
	})
	channel := func() net.Conn {
		near, far := net.Pipe()
		serveChannel(far, desk)
		t.Cleanup(func() { near.Close() })
		return near
	}
	port, channels := make(line), Channels{channel(), channel()}
	go func() { _ = ServeFront(t.Context(), port, false, channels) }()
	visit := func(method string) net.Conn {
		phone, front := net.Pipe()
		t.Cleanup(func() { phone.Close() })
		port <- front
		go fmt.Fprintf(phone, "%s / HTTP/1.1\r\nHost: desk\r\nContent-Length: %d\r\n\r\n%s", method, upload, make([]byte, upload))
		return phone
	}
	for range visitors {
		visit(http.MethodGet)
	}
	time.Sleep(500 * time.Millisecond) // for the front to take all that it will
	if each := taken.Load() / visitors; each > 128<<10 {
		t.Errorf("the front holds %d bytes for each visitor", each)
	}
	admin := visit(http.MethodPost)
	_ = admin.SetReadDeadline(time.Now().Add(20 * time.Second)) // the read shows a failure
	if answer, err := bufio.NewReader(admin).ReadString('\n'); answer != "HTTP/1.1 200 OK\r\n" {
		t.Errorf("the admin's upload got %q: %v", answer, err)
	}
}
