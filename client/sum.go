package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"
)

// Total is one row of a [Sum].
type Total struct {
	Site       string `json:"site,omitempty"`
	Item       string `json:"item"`
	Quantity   string `json:"quantity"` // an exact decimal number
	Unit       string `json:"unit"`
	SheetCount int    `json:"sheet_count"`
	// Delivered is the part of Quantity that comes from deliveries.
	Delivered string `json:"delivered,omitempty"`
}

// SiteState says whether a site has a sheet on a day.
type SiteState string

// The values of SiteState.
const (
	SiteReported SiteState = "reported"
	SiteNew      SiteState = "new"    // has reported, and only other sites were expected
	SiteSilent   SiteState = "silent" // makes the sum incomplete
	SiteExcused  SiteState = "excused"
	SiteClosed   SiteState = "closed"
	SiteSimilar  SiteState = "similar" // may be a misspelling of SimilarSite, and makes the sum incomplete
)

// IsSettled reports whether a sum is right without any further action on a site in this state.
func (s SiteState) IsSettled() bool { return s != SiteSilent && s != SiteSimilar }

// Sender is a device that may hold sheets of a day.
type Sender struct {
	Device     string   `json:"device"` // as in SheetOrigin
	DeviceName string   `json:"device_name,omitempty"`
	SheetCount int      `json:"sheet_count"`
	Sites      []string `json:"sites,omitempty"`
	// HasUnsentSheets means that the device answers, and has sheets of any day in its outbox. No [SiteAccept] covers it.
	HasUnsentSheets bool `json:"has_unsent_sheets,omitempty"`
}

// SiteReport is the state of a site that has a sheet or was expected to.
type SiteReport struct {
	Site        string    `json:"site"`
	State       SiteState `json:"state"`
	Reason      string    `json:"reason,omitempty"`
	SimilarSite string    `json:"similar_site,omitempty"`
}

// QualifiedItem has the name of another sheet's item with more words, which may say that the goods are spoiled.
// It makes the sum incomplete until its sheet is corrected, or a [SiteConfirm] names it.
type QualifiedItem struct {
	Item     string `json:"item"`
	BaseItem string `json:"base_item"`
	SheetID  string `json:"sheet_id"`
}

// Names are the sites, items and units of recent sheets.
type Names struct {
	Sites []string   `json:"sites"`
	Items []UsedItem `json:"items"`
	Units []string   `json:"units"`
}

// UsedItem has the unit that most sheets give it.
type UsedItem struct {
	Item string `json:"item"`
	Unit string `json:"unit"`
}

// Sum holds the totals of a day or an ID prefix, and the state of each of its sheets.
type Sum struct {
	Prefix string `json:"prefix"`
	Day    string `json:"day,omitempty"`
	// AsOf is when the node began to read. The sum has every sheet and decision that was saved before then.
	AsOf time.Time `json:"as_of,omitzero"`
	// Complete is false if a sheet, site or item is not settled, UnreachableDevices is positive or a shard could not answer.
	Complete       bool            `json:"complete"`
	Sites          []Total         `json:"sites"` // per site, item and unit
	Items          []Total         `json:"items"` // per item and unit, over all sites
	Sheets         []Sheet         `json:"sheets"`
	SiteReports    []SiteReport    `json:"site_reports,omitempty"`
	QualifiedItems []QualifiedItem `json:"qualified_items,omitempty"`
	// UnreachableSenders may have sheets in their outboxes, and no [SiteAccept] covers them. UnreachableDevices is at least their number.
	UnreachableDevices int      `json:"unreachable_devices,omitempty"`
	UnreachableSenders []Sender `json:"unreachable_senders,omitempty"`
	// MayLackDecisions means that the day has sheets from before the severe recovery step, and no [SiteAccept] since. UnreachableDevices is then positive.
	MayLackDecisions bool `json:"may_lack_decisions,omitempty"`
	// HasRefusedFork means that a member reports the problem fork_refused, and no [SiteAccept] was made during it. UnreachableDevices is then positive.
	HasRefusedFork bool `json:"has_refused_fork,omitempty"`
	// SiteDecisions are those that apply to Day.
	SiteDecisions []SiteDecision `json:"site_decisions,omitempty"`
	// Days lists the days that may have sheets.
	Days         []string       `json:"days,omitempty"`
	FailedShards []ShardFailure `json:"failed_shards"`
}

// SiteAction is the kind of a [SiteDecision].
type SiteAction string

// The values of SiteAction.
const (
	SiteExpect   SiteAction = "expect"   // puts Sites on the list, from Day on
	SiteClose    SiteAction = "close"    // stops expecting Sites, from Day on
	SiteExcuse   SiteAction = "excuse"   // Day is complete without Sites
	SiteConfirm  SiteAction = "confirm"  // Sites, which may be items, are named correctly, from Day on
	SiteAccept   SiteAction = "accept"   // Day is complete without Devices
	SiteRetire   SiteAction = "retire"   // no sum waits for Devices, until they return
	SiteRegister SiteAction = "register" // this device may queue sheets, and sums wait for it
	SiteUndo     SiteAction = "undo"     // cancels the decision ID
)

// SiteDecision changes which sites a day's sum waits for.
type SiteDecision struct {
	// ID is chosen by the node if it is empty. A repetition with the same ID changes nothing.
	ID     string     `json:"id,omitempty"`
	Action SiteAction `json:"action"`
	Day    string     `json:"day,omitempty"` // the default is today
	Sites  []string   `json:"sites,omitempty"`
	// Devices, for SiteAccept and SiteRetire, are those of Sender.Device. The default is all that the sum of Day waits for now.
	Devices []string `json:"devices,omitempty"`
}

// DecideSites records a decision, and returns it with its ID and day.
func (c *Client) DecideSites(ctx context.Context, decision SiteDecision) (*SiteDecision, error) {
	body, err := json.Marshal(decision)
	if err != nil {
		return nil, err
	}
	return requestJSON[SiteDecision](ctx, c, http.MethodPost, "/v1/site-decisions", body)
}

// GetSum returns the sum of a day, or of the jobs under an ID prefix. With both empty, the day is today.
func (c *Client) GetSum(ctx context.Context, day, prefix string) (*Sum, error) {
	return getLargeJSON[Sum](ctx, c, "/v1/sum?"+url.Values{"day": {day}, "prefix": {prefix}}.Encode())
}
