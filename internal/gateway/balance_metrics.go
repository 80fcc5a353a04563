package gateway

import (
	"maps"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"puddlewick.example/puddlewick/internal/gateway/balances"
)

// maxBalanceSeriesCount bounds the accounts without a floor that have a series. Those with the lowest indices do.
const maxBalanceSeriesCount = 100

var (
	balanceDescription      = prometheus.NewDesc("balance_minor_units", "Proved balance of an own account.", []string{"account"}, nil)
	floorDescription        = prometheus.NewDesc("balance_floor_minor_units", "The account's --balance-floor.", []string{"account"}, nil)
	totalBalanceDescription = prometheus.NewDesc("position_minor_units", "Sum of the proved balances of all own accounts.", nil, nil)
	balanceSlotDescription  = prometheus.NewDesc("balance_slot", "Finalized slot of the balances.", nil, nil)
)

// balanceCollector exports the latest balances without a request to a node.
type balanceCollector struct {
	tracker     *balances.Tracker
	floors      map[uint64]uint64
	checkMember func() error
}

func (balanceCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{balanceDescription, floorDescription, totalBalanceDescription, balanceSlotDescription} {
		descriptions <- description
	}
}

func (c balanceCollector) Collect(output chan<- prometheus.Metric) {
	addGauge := func(description *prometheus.Desc, value uint64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	for _, index := range slices.Sorted(maps.Keys(c.floors)) {
		addGauge(floorDescription, c.floors[index], strconv.FormatUint(index, 10))
	}
	snapshot, err := c.tracker.GetSnapshot(nil)
	if err != nil || c.checkMember() != nil {
		return
	}
	var total uint64
	for rank, account := range snapshot.Accounts {
		total += account.Balance
		if _, hasFloor := c.floors[account.Index]; hasFloor || rank < maxBalanceSeriesCount {
			addGauge(balanceDescription, account.Balance, strconv.FormatUint(account.Index, 10))
		}
	}
	addGauge(totalBalanceDescription, total)
	addGauge(balanceSlotDescription, snapshot.Position.GetSlot())
}
