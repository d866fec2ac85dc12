package winfw

import (
	"encoding/json"
	"errors"
	"reflect"

	"golang.org/x/sys/windows/registry"

	"qmesh/internal/device/host/netplan"
)

// standingKey says which fence the filters hold. Like them, it outlasts a state directory that is restored.
const standingKey, standingValue = `SOFTWARE\qmesh-guards`, "Fence"

// Standing returns what Record last noted, or the zero value.
func Standing() (s netplan.Standing) {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, standingKey, registry.QUERY_VALUE)
	if err != nil {
		return s
	}
	defer key.Close()
	if data, _, err := key.GetBinaryValue(standingValue); err != nil || json.Unmarshal(data, &s) != nil {
		return netplan.Standing{}
	}
	return s
}

// Record notes a plan's fence, so that an older one takes nothing out of it.
func Record(plan netplan.Plan) error {
	s := netplan.Standing{Badge: netplan.Badge(plan.Since), Position: plan.Since.Position, Fenced: plan.Fenced, Suffix: plan.Suffix}
	if reflect.DeepEqual(s, Standing()) {
		return nil
	}
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, standingKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	data, _ := json.Marshal(s) // any prefix has a text
	return key.SetBinaryValue(standingValue, data)
}

func forgetStanding() error {
	if err := registry.DeleteKey(registry.LOCAL_MACHINE, standingKey); !errors.Is(err, registry.ErrNotExist) {
		return err
	}
	return nil
}
