//go:build !linux

package wan

import (
	"time"

	"qmesh/internal/network/udp"
)

func unreadFor(*udp.Conn) time.Duration { return 0 }
