package proxy

import (
	"syscall"
	"testing"
)

func TestASilentConnectionIsNotProbedSoon(t *testing.T) {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := Outside("tcp", l.Addr().String())(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	raw, _ := c.(syscall.Conn).SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		if idle, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE); idle < 600 {
			t.Errorf("it is probed after %d s: %v", idle, err)
		}
	})
}
