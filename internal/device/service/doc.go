// Package service runs the daemon under Windows' service manager. On Linux, systemd needs no such code.
package service
