package words

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"qmesh/internal/device/api"
)

// ParseFlow reads a destination, as TARGET[:PORT[/PROTO]].
func ParseFlow(text string) (api.WhyQuery, error) {
	if !strings.Contains(text, ":") {
		return api.WhyQuery{To: text}, nil
	}
	target, proto, given := strings.Cut(text, "/")
	if proto = strings.ToLower(proto); !given {
		proto = "tcp"
	}
	host, digits, splitErr := net.SplitHostPort(target)
	port, portErr := strconv.ParseUint(digits, 10, 16)
	hasPorts := proto == "tcp" || proto == "udp"
	if splitErr != nil || portErr != nil || port == 0 || !hasPorts {
		return api.WhyQuery{}, fmt.Errorf("cannot read %.80q: write it like archive:443 or archive:53/udp", text)
	}
	return api.WhyQuery{To: host, Proto: proto, Port: uint16(port)}, nil
}
