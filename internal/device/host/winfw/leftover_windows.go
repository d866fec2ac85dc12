package winfw

import (
	"encoding/json"
	"errors"
	"reflect"

	"golang.org/x/sys/windows/registry"

	"qmesh/internal/device/host/netplan"
)

// leftoverKey says which fence the filters hold. Like them, it outlasts a state directory that is restored.
const leftoverKey, leftoverValue = `SOFTWARE\qmesh-guards`, "Fence"

// Leftover returns what Record last noted, or the zero value.
func Leftover() (s netplan.Leftover) {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, leftoverKey, registry.QUERY_VALUE)
	if err != nil {
		return s
	}
	defer key.Close()
	if data, _, err := key.GetBinaryValue(leftoverValue); err != nil || json.Unmarshal(data, &s) != nil {
		return netplan.Leftover{}
	}
	return s
}

// Record notes a plan's fence, so that an older one takes nothing out of it.
func Record(plan netplan.Plan) error {
	s := netplan.Leftover{Badge: netplan.Badge(plan.Since), Position: plan.Since.Position, Fenced: plan.Fenced, Suffix: plan.Suffix}
	if reflect.DeepEqual(s, Leftover()) {
		return nil
	}
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, leftoverKey, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	data, _ := json.Marshal(s) // any prefix has a text
	return key.SetBinaryValue(leftoverValue, data)
}

func forgetLeftover() error {
	if err := registry.DeleteKey(registry.LOCAL_MACHINE, leftoverKey); !errors.Is(err, registry.ErrNotExist) {
		return err
	}
	return nil
}
