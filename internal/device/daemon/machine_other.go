//go:build !linux

package daemon

// machineMemory is not known here. Hubs and gateways run Linux, and GOMEMLIMIT sets a bound anywhere.
func machineMemory() int64 { return 0 }
