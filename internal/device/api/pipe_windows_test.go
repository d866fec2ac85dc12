package api

import (
	"crypto/rand"
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/windows"
)

func TestAPipeKnowsWhoCalls(t *testing.T) {
	if !windows.GetCurrentProcessToken().IsElevated() {
		t.Skip("needs an administrator")
	}
	p := pipe{pipePrefix + rand.Text(), userPipe.access}
	if _, err := p.dial(t.Context()); !errors.Is(err, ErrNotRunning) {
		t.Fatalf("with no server: %v", err)
	}
	l, err := p.listen()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed := make(chan net.Conn, 1)
	go func() {
		c, err := p.dial(t.Context())
		if dialed <- c; err != nil {
			t.Error(err)
			l.Close()
		}
	}()
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	defer (<-dialed).Close()
	if peerOf(c) == unknownUser {
		t.Error("the caller is unknown")
	}
}
