package errno_test

import (
	"net"
	"syscall"
	"testing"

	"qmesh/internal/base/errno"
)

func TestTheSystemsSocketErrorsMatchTheirUnixNames(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	_, taken := net.Listen("tcp", l.Addr().String())
	_, refused := net.Dial("tcp", c.LocalAddr().String())
	failures := map[syscall.Errno]error{syscall.EADDRINUSE: taken, syscall.ECONNREFUSED: refused}
	for name := range failures {
		for cause, err := range failures {
			if got := errno.Is(err, name); got != (cause == name) {
				t.Errorf("whether %q is %q: %v", err, name, got)
			}
		}
	}
}
