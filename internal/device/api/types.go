package api

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/actions"
	"qmesh/internal/device/enrol"
)

// The values of Status.Lease.
const (
	LeaseValid  = "valid"
	LeaseLapsed = "lapsed"
	// LeaseSyncing is a lease with time left, which a device that has just started or woken uses once it has tried to sync.
	LeaseSyncing = "syncing"
)

// Status is one device's view of itself and the log.
type Status struct {
	Name    string    `json:"name"`
	Key     wire.Key  `json:"key"`
	Log     wire.Hash `json:"log"`
	Running bool      `json:"running"`
	// Version is the running daemon's, or empty.
	Version string `json:"version"`
	// Member is false before admission and after removal.
	Member   bool       `json:"member"`
	Removed  bool       `json:"removed"`
	Voucher  bool       `json:"voucher"`
	Address  netip.Addr `json:"address"`
	Networks []string   `json:"networks"`
	// Request is set while the daemon of a device that has joined with a code waits to be added.
	Request *enrol.Progress `json:"request,omitempty"`

	// Position and Head are the accepted entry.
	Position uint64    `json:"position"`
	Head     wire.Hash `json:"head"`
	// Durable is the highest accepted position that is on disk.
	Durable uint64 `json:"durable"`
	// Saved is the highest position of a saved entry, accepted or not.
	Saved uint64 `json:"saved"`
	// Heard is the highest accepted position that a linked voucher claims, or a peer that is handing over entries.
	Heard     uint64   `json:"heard"`
	Waiting   int      `json:"waiting"`
	Frozen    bool     `json:"frozen"`
	Convicted []string `json:"convicted"`
	// Forked means that a voucher has accepted another entry than this device at some position.
	Forked bool `json:"forked,omitempty"`
	// Reported names the devices with an open report, and Removing those whose removal waits for more admins.
	Reported []string `json:"reported"`
	Removing []string `json:"removing"`
	// Barred names the devices that an order has cut off and the accepted log still lists.
	Barred []string `json:"barred"`
	// Outdated names those of Barred whose orders other devices no longer obey.
	Outdated []string `json:"outdated,omitempty"`
	// Quarantined names the devices that are suspended while their removals wait.
	Quarantined []string `json:"quarantined,omitempty"`
	CatchUp     *CatchUp `json:"catch_up,omitempty"`
	// Unsaved holds the ids of the changes that a quorum of one has signed, and that the disk has yet to take. No export for signing shows them.
	Unsaved []string `json:"unsaved,omitempty"`
	// Restored means that the device has no tunnels until it renews, because its disk is an old one.
	Restored bool `json:"restored,omitempty"`
	// Recovering holds the restored vouchers that are known to wait for others before they seal or grant.
	Recovering []wire.Key `json:"recovering,omitempty"`

	Lease string `json:"lease"`
	// LeaseLeft and LeaseLength are in seconds.
	LeaseLeft   float64 `json:"lease_left"`
	LeaseLength float64 `json:"lease_length"`
	// FailingWebhooks counts those that cannot be read or posted to. Each also has a warning.
	FailingWebhooks int `json:"failing_webhooks,omitempty"`
	// SecretEpoch counts the rotations up to the newest group secret that is held.
	SecretEpoch uint64 `json:"secret_epoch"`

	Members     int          `json:"members"`
	Admins      []string     `json:"admins"`
	Thresholds  Thresholds   `json:"thresholds"`
	Delegations []Delegation `json:"delegations,omitempty"`

	Listen netip.AddrPort `json:"listen"`
	Links  []Link         `json:"links"`
	// Losses lists the far devices whose bulk data lately met loss on its way here, the worst first.
	Losses []Loss `json:"losses,omitempty"`
	// NearbyVouchers holds those that are heard on this device's LAN, linked or not.
	NearbyVouchers []wire.Key `json:"nearby_vouchers,omitempty"`
	// StalePhones names this gateway's phones whose settings may still name a removed device's key.
	StalePhones []string `json:"stale_phones,omitempty"`
	// Pair is set on a running gateway that shares an address, and on its standby.
	Pair *Pair `json:"pair,omitempty"`
	// Unheard is for how many seconds the device has been cut off from the main part of the mesh, or 0 if it is in touch.
	Unheard float64 `json:"unheard"`
	// Waking means that the device has followed only outcomes, and has yet to fetch the changes that wait.
	Waking bool `json:"waking,omitzero"`
	// Sites is what this device knows of each voucher.
	Sites []Site `json:"sites"`
	// CutOff is set on a voucher that cannot hear most others. They then seem dark, and raise no alerts.
	CutOff bool `json:"cut_off"`
	// Date is the time by the vouchers' clocks, or by the device's own until they have told it.
	Date time.Time `json:"date,omitzero"`
	// Alerts holds each delegate's latest. Warnings has them too.
	Alerts []Alert `json:"alerts,omitempty"`
	// Warnings say in plain words what needs a person, and the next step.
	Warnings []string `json:"warnings"`
	Counters Counters `json:"counters"`
}

// A Delegation says how much of one is left.
type Delegation struct {
	Name string `json:"name"`
	// Left is in seconds, and is negative once it has ended.
	Left     float64 `json:"left"`
	Uses     int     `json:"uses"`
	UsesLeft int     `json:"uses_left"`
}

// Thresholds are the numbers of the protocol at the accepted head.
type Thresholds struct {
	K int `json:"k"`
	V int `json:"v"`
	M int `json:"m"`
	F int `json:"f"`
	Q int `json:"q"`
	// Liars is how many lying vouchers cannot keep a cut-off site's leases alive.
	Liars int `json:"liars"`
}

// CatchUp is the progress of a jump to a checkpoint.
type CatchUp struct {
	Target uint64 `json:"target"`
	Stage  string `json:"stage"`
	Done   int    `json:"done"`
	Total  int    `json:"total"`
}

// A Link is a standing connection to a neighbour.
type Link struct {
	Device  string   `json:"device"`
	Key     wire.Key `json:"key"`
	Voucher bool     `json:"voucher"`
	// Path is such as "direct 192.0.2.7:7946" or "relayed by clinic-a-gateway".
	Path string `json:"path"`
}

// A Site is a home network and a voucher of it. Voucher is empty if it has none.
type Site struct {
	Network string   `json:"network"`
	Voucher string   `json:"voucher"`
	Key     wire.Key `json:"key,omitzero"`
	Devices int      `json:"devices"`
	// Health is ok, degraded, dark or lapsed, and Why says what is amiss. Only a running voucher knows them, Up and Release.
	Health string `json:"health,omitempty"`
	Why    string `json:"why,omitempty"`
	// Up counts the devices that are running, or is nil if the site does not say.
	Up *int `json:"up"`
	// Release is the version that the voucher runs.
	Release string `json:"release,omitempty"`
	// Heard is at most how many seconds ago the voucher last answered, or nil if it has not.
	Heard *float64 `json:"heard"`
	// SiteHeard is Heard for any device of the site. OrLater means that one may have answered since, while this device was off.
	SiteHeard *float64 `json:"site_heard,omitempty"`
	OrLater   bool     `json:"or_later,omitempty"`
	// LeaseLeft is the longest, in seconds, that its site's leases can last if it is cut off. Only a voucher knows it.
	LeaseLeft *float64 `json:"lease_left"`
	// MayHaveLapsed means that LeaseLeft runs only from this device's start, and that the site was silent before that.
	MayHaveLapsed bool `json:"may_have_lapsed,omitempty"`
	// Unsure means that a dark site may be well, since this device is cut off.
	Unsure bool `json:"unsure,omitempty"`
}

// Counters run from the daemon's start.
type Counters struct {
	// ControlBytesIn and ControlBytesOut count the replica's messages, without headers.
	ControlBytesIn  uint64            `json:"control_bytes_in"`
	ControlBytesOut uint64            `json:"control_bytes_out"`
	EntriesVerified uint64            `json:"entries_verified"`
	Refusals        map[string]uint64 `json:"refusals"`

	Tunnels    int               `json:"tunnels"`
	Handshakes uint64            `json:"handshakes"`
	PacketsIn  uint64            `json:"packets_in"`
	PacketsOut uint64            `json:"packets_out"`
	BytesIn    uint64            `json:"bytes_in"`
	BytesOut   uint64            `json:"bytes_out"`
	Drops      map[string]uint64 `json:"drops"`
	Repairs    Repairs           `json:"repairs"`
}

// Repairs counts packets on far paths.
type Repairs struct {
	// Expected is the bulk data that was sent here. Lost is what did not arrive, and Repaired what of that was made good.
	Expected uint64 `json:"expected"`
	Lost     uint64 `json:"lost"`
	Repaired uint64 `json:"repaired"`
	// Repeats and Parity are what this device sent to make good its own losses.
	Repeats uint64 `json:"repeats"`
	Parity  uint64 `json:"parity"`
}

// A Loss is the share of a device's packets that its path loses, congestion aside.
type Loss struct {
	Device string  `json:"device"`
	Share  float64 `json:"share"`
}

// A Device is a current member.
type Device struct {
	Name     string         `json:"name"`
	Address  netip.Addr     `json:"address"`
	Networks []string       `json:"networks"`
	Voucher  bool           `json:"voucher"`
	Key      wire.Key       `json:"key"`
	Tags     []string       `json:"tags,omitempty"`
	Routes   []netip.Prefix `json:"routes,omitempty"`
	Aliases  []Alias        `json:"aliases,omitempty"`
	Owner    string         `json:"owner,omitempty"`
	// Quarantined means that it has no tunnels while its removal waits.
	Quarantined bool `json:"quarantined,omitempty"`
	// Expires is when its access ends, and Expired means that this device refuses it for that.
	Expires time.Time `json:"expires,omitzero"`
	Expired bool      `json:"expired,omitempty"`
	// Via names the gateway of a stock WireGuard phone.
	Via string `json:"via,omitempty"`
	// StandsBy names the gateway of a standby, and Standby the standby of a gateway, if it may take over. Shared are the addresses that move between them.
	StandsBy string       `json:"stands_by,omitempty"`
	Standby  string       `json:"standby,omitempty"`
	Shared   []netip.Addr `json:"shared,omitempty"`
	// Sighting is for the caller to fill in from Seen.
	Sighting
}

// Endpoints are a device's addresses: those that it was told to announce, and those that it has found for itself.
type Endpoints struct {
	Announced []string         `json:"announced"`
	Own       []netip.AddrPort `json:"own"`
	// Hub means that the device's record says that anyone can reach it. UplinkKbits is the rate that it gives there, if any.
	Hub         bool   `json:"hub,omitempty"`
	UplinkKbits uint32 `json:"uplink_kbits,omitempty"`
}

// An Alias gives the range by which the whole mesh knows a routed subnet.
type Alias struct {
	Subnet netip.Prefix `json:"subnet"`
	Range  netip.Prefix `json:"range"`
}

// An Entry is one accepted entry, for people to read.
type Entry struct {
	Position uint64    `json:"position"`
	Hash     wire.Hash `json:"hash"`
	Term     uint64    `json:"term"`
	Step     uint64    `json:"step"`
	// Signers names the admins whose votes this device holds.
	Signers []string `json:"signers"`
	// Signatures holds the same votes, and Time is when the quorum's last was made, if it says.
	Signatures []account.Signature `json:"signatures"`
	Time       time.Time           `json:"time,omitzero"`
	// Accepted is when it took effect on this device, by its clock, if it noted that.
	Accepted time.Time `json:"accepted,omitzero"`
	// Changes also holds any pardon.
	Changes []Change `json:"changes"`
	// Notes says what else the signers decided, such as a thaw or a reseat. Its ID is the entry's hash.
	Notes *Change `json:"notes,omitempty"`
	// Suspensions holds those that this device saw begin while the entry was its newest.
	Suspensions []account.Suspension `json:"suspensions,omitempty"`
}

// Parts returns the changes, and then the notes.
func (e Entry) Parts() []Change {
	if e.Notes == nil {
		return e.Changes
	}
	return append(slices.Clip(e.Changes), *e.Notes)
}

// A Change is one change in words, a line for each thing that it does.
type Change struct {
	ID   wire.Hash `json:"id"`
	Text []string  `json:"text"`
	// Actions says the same in typed fields, if the query asks for that.
	Actions []actions.Action `json:"actions,omitempty"`
	// Deciders names the admins who decided it. It is empty if this device does not know.
	Deciders []string `json:"deciders,omitempty"`
	// Approvals holds the approvals that decided it, from format 4 on. The entry's voters need not have approved it.
	Approvals []account.Signature `json:"approvals,omitempty"`
	// Carried means that an earlier entry saved it, or may have, so that this one's voters need not have approved it.
	// SavedBy then holds that entry's votes, if this device saw them.
	Carried bool                `json:"carried,omitempty"`
	SavedBy []account.Signature `json:"saved_by,omitempty"`
	// Delegated is set if a delegate asked for it, so that its approvers were the admins' agents.
	Delegated *Delegated `json:"delegated,omitempty"`
	// Removed names the devices that it removes.
	Removed []string `json:"removed,omitempty"`
	// Removals holds the account of each.
	Removals []account.Removal `json:"removals,omitempty"`
	// Keys holds, for each line of Text, the keys of the devices and admins that it names.
	Keys [][]wire.Key `json:"keys"`
	// Base is the position that was accepted at the proposer's device. The change is concurrent with those logged above it.
	Base uint64 `json:"base"`
	// Follows holds the ids of those among them that it knowingly overrides.
	Follows []wire.Hash `json:"follows,omitempty"`
	// Reason and Proposed are the proposer's own word.
	Reason   string    `json:"reason,omitempty"`
	Proposed time.Time `json:"proposed,omitzero"`
	// Amended means that some of it was not done as written. Text says what.
	Amended bool `json:"amended,omitempty"`
}

// An Outcome says what an import did.
type Outcome struct {
	// Taken counts the objects that were new, and Known those held already.
	Taken int `json:"taken"`
	Known int `json:"known"`
	// Barred names the devices that the import cut off.
	Barred   []string `json:"barred"`
	Saved    uint64   `json:"saved"`
	Position uint64   `json:"position"`
	Notes    []string `json:"notes"`
}

// A Pong is the answer to a ping.
type Pong struct {
	Device  string        `json:"device"`
	Address netip.Addr    `json:"address"`
	Time    time.Duration `json:"time_ns"`
	Path    string        `json:"path"`
}

// Receipts is the proof so far that a key is cut off.
type Receipts struct {
	Device string   `json:"device"`
	Key    wire.Key `json:"key"`
	// Head is the accepted entry whose members are counted.
	Head wire.Hash `json:"head,omitzero"`
	// Signed names the members whose signed receipts this device has verified.
	Signed []string `json:"signed"`
	// Missing names the other members that run qmesh.
	Missing []string `json:"missing"`
	// Unheard names the home networks that may not have the order: a voucher of theirs has not signed, or if they have none, any member.
	Unheard []string `json:"unheard"`
	// Away holds the new gateways and standbys that have signed, and are not known to be at their sites.
	Away []wire.Key `json:"away,omitempty"`
	// SilentSince names the home networks that were in touch for a while after the removal, and have fallen silent.
	// Unconfirmed means that every missing member is at one of those. Only a voucher knows either.
	SilentSince []string `json:"silent_since,omitempty"`
	Unconfirmed bool     `json:"unconfirmed,omitempty"`
	// Counting is set for the first seconds of asking, in which Missing and Unheard still hold devices that are about to answer.
	Counting bool `json:"counting,omitempty"`
	// LeasesEnd is the latest time, by this device's clock, at which a device that
	// has not heard of the removal can hold a lease. It is zero until that is known.
	LeasesEnd time.Time `json:"leases_end,omitzero"`
	// PassedOver names the vouchers that a reseat replaced, and whose silence keeps LeasesEnd unknown.
	PassedOver []string `json:"passed_over,omitempty"`
	// Phones names those whose settings may still name a key that the device had, so that it can pose as their gateway.
	Phones []string `json:"phones,omitempty"`
	// Signatures holds the receipts themselves, as a CBOR list of receipt.Signed.
	Signatures []byte `json:"signatures"`
}
