package userspace

import (
	"fmt"
	"net"
	"strconv"
	"strings"
)

// A Forward carries connections from a local port to a device in the mesh.
type Forward struct {
	Proto  string // "tcp" or "udp"
	Local  string // HOST:PORT
	Device string // a member's name, or an address in the mesh
	Port   uint16
}

// An Expose carries connections from a port of this device's mesh address to a host.
type Expose struct {
	Proto  string // "tcp" or "udp"
	Port   uint16
	Target string // HOST:PORT
}

// ParseForward reads PROTO/LOCAL:PORT=DEVICE:PORT. An empty LOCAL is loopback.
func ParseForward(text string) (Forward, error) {
	proto, left, right, ok := splitPorts(text)
	_, _, okLocal := splitHost(left)
	device, port, okRemote := splitHost(right)
	if !ok || !okLocal || !okRemote || device == "" {
		return Forward{}, fmt.Errorf("cannot read forward %q: write it like tcp/127.0.0.1:8080=archive:80", text)
	}
	return Forward{Proto: proto, Local: OnLoopback(left), Device: device, Port: port}, nil
}

// ParseExpose reads PROTO/PORT=HOST:PORT.
func ParseExpose(text string) (Expose, error) {
	proto, left, right, ok := splitPorts(text)
	port, okPort := parsePort(left)
	host, _, okTarget := splitHost(right)
	if !ok || !okPort || !okTarget || host == "" {
		return Expose{}, fmt.Errorf("cannot read expose %q: write it like tcp/80=127.0.0.1:8080", text)
	}
	return Expose{Proto: proto, Port: port, Target: right}, nil
}

func splitPorts(text string) (proto, left, right string, ok bool) {
	proto, rest, _ := strings.Cut(text, "/")
	left, right, ok = strings.Cut(rest, "=")
	return proto, left, right, ok && (proto == "tcp" || proto == "udp")
}

func splitHost(text string) (host string, port uint16, ok bool) {
	host, digits, err := net.SplitHostPort(text)
	port, ok = parsePort(digits)
	return host, port, ok && err == nil
}

func parsePort(text string) (uint16, bool) {
	port, err := strconv.ParseUint(text, 10, 16)
	return uint16(port), err == nil && port != 0
}
