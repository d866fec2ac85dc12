package cli

import (
	"net"
	"net/http"
	"testing"
	"time"
)

func TestOneClientCannotTakeEveryPlaceAtTheMetrics(t *testing.T) {
	t.Parallel()
	l, err := listenHTTP(t.Context(), ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer serveHTTP(l, http.NotFoundHandler())()
	for range 500 { // which would hold the places for over a minute
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	reply, err := (&http.Client{Timeout: 30 * time.Second}).Get("http://" + l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	reply.Body.Close()
}
