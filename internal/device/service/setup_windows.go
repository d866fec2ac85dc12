package service

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
	"golang.org/x/sys/windows/svc"
	"golang.org/x/sys/windows/svc/mgr"

	"qmesh/internal/base/store"
)

// manage calls f with the installed service.
func manage(f func(*mgr.Service) error) error {
	manager, err := mgr.Connect()
	if err != nil {
		return fmt.Errorf("reaching the service manager: %w", err)
	}
	defer manager.Disconnect() //nolint:errcheck // it only closes a handle
	s, err := manager.OpenService(Name)
	if err != nil {
		return fmt.Errorf("opening the %s service: %w; install the MSI first", Name, err)
	}
	return errors.Join(f(s), s.Close())
}

// RestartOnFailure has the manager start the service again, for ever, since a device that stays down misses removals.
func RestartOnFailure() error {
	after := func(d time.Duration) mgr.RecoveryAction {
		return mgr.RecoveryAction{Type: mgr.ServiceRestart, Delay: d}
	}
	const forgetSeconds = 300
	actions := []mgr.RecoveryAction{after(time.Second), after(3 * time.Second), after(15 * time.Second)} // the last one repeats
	return manage(func(s *mgr.Service) error { return s.SetRecoveryActions(actions, forgetSeconds) })
}

// Stop returns once the service's process has ended, which is later than the manager calls it stopped.
func Stop() error {
	return manage(func(s *mgr.Service) error {
		status, err := s.Query()
		if err != nil || status.State == svc.Stopped {
			return err
		}
		process, err := windows.OpenProcess(windows.SYNCHRONIZE, false, status.ProcessId)
		if err != nil {
			return err
		}
		_, refusal := s.Control(svc.Stop) // which is no matter if it is stopping already
		event, err := windows.WaitForSingleObject(process, uint32(stopTime.Milliseconds()))
		if event != windows.WAIT_OBJECT_0 {
			err = errors.Join(fmt.Errorf("the service did not stop within %v", stopTime), refusal, err)
		}
		return errors.Join(err, windows.CloseHandle(process))
	})
}

const flagsValue = "Flags"

// Flags returns the service's flags for "qmesh up".
func Flags() ([]string, error) {
	var flags []string
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, store.ServiceKey, registry.QUERY_VALUE)
	if err == nil {
		defer key.Close()
		flags, _, err = key.GetStringsValue(flagsValue)
	}
	if err != nil && !errors.Is(err, registry.ErrNotExist) {
		return nil, fmt.Errorf(`reading the multi-string %s in HKLM\%s: %w`, flagsValue, store.ServiceKey, err)
	}
	return flags, nil
}

// SetFlags stores what Flags returns. They outlast upgrades and uninstalling.
func SetFlags(flags []string) error {
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, store.ServiceKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	return errors.Join(key.SetStringsValue(flagsValue, flags), key.Close())
}
