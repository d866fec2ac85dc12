// Package linuxfw is the packet filter of a plan, in nftables. It is empty on other systems.
package linuxfw
