package archiver

import (
	"context"
	"math"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// NewMetricsHandler serves Prometheus's metrics. Each scrape asks the nodes where their history starts, so
// that the alerts also work while the export hangs.
func (e *Exporter) NewMetricsHandler(ctx context.Context) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("puddlewick_archive_", registry))
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			if value := getValue(); value != math.MaxUint64 {
				return float64(value)
			}
			return math.NaN()
		})
	}
	addGauge("last_slot", "The slot of the last exported block.", func() uint64 { return e.GetStatus().GetLastSlot() })
	addGauge("file_slots", "The slots of one file.", func() uint64 { return e.options.FileSlots })
	addGauge("size_bytes", "The size of the block files.", func() uint64 { return e.GetStatus().ByteCount })
	addGauge("gaps", "Ranges of slots that no file covers.", func() uint64 { return uint64(len(e.GetStatus().Gaps)) })
	addGauge("damaged_files", "Missing or damaged files that could not be replaced.", func() uint64 { return uint64(len(e.GetStatus().DamagedFiles)) })
	addGauge("earliest_node_slot", "The slot from which the nodes together keep every block, or NaN if none answers.", func() uint64 {
		return e.options.Nodes.GetNodeHistory(ctx).EarliestNodeSlot
	})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}
