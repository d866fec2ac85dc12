//go:build !amd64

package offload

import "gvisor.dev/gvisor/pkg/tcpip/checksum"

// sum is the Internet checksum, not yet complemented.
func sum(data []byte, initial uint16) uint16 { return checksum.Checksum(data, initial) }
