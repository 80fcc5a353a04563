package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Metrics implements NODE-METRICS-1.
type Metrics struct {
	Registry *prometheus.Registry

	reorgs, importedBlocks, importedTransfers, failedBlocks, receivedBlockBytes, importedBlockBytes prometheus.Counter
	importSeconds                                                                                   prometheus.Histogram
	gossipMessages                                                                                  *prometheus.CounterVec
}

func newMetrics(n *Node) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), stateCollector{n})
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "puddlewick_banned_peers_total", Help: "Peers banned by NET-SCORE-1."}, func() float64 { return float64(n.Host.CountBans()) })
	metrics := &Metrics{
		Registry:           registry,
		reorgs:             newCounter("beacon_reorgs_total", "Head changes to a non-descendant."),
		importedBlocks:     newCounter("puddlewick_imported_blocks_total", "Imported blocks."),
		importedTransfers:  newCounter("puddlewick_imported_transfers_total", "Transfers in imported blocks."),
		failedBlocks:       newCounter("puddlewick_failed_blocks_total", "Correctly signed blocks that failed the transition."),
		receivedBlockBytes: newCounter("puddlewick_received_block_bytes_total", "Bytes of received blocks, with duplicates."),
		importedBlockBytes: newCounter("puddlewick_imported_block_bytes_total", "Bytes of imported blocks."),
		importSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_block_import_seconds", Help: "Duration of a block's import.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14)}),
		gossipMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_gossip_messages_total", Help: "Received gossip messages."}, []string{"topic", "result"}),
	}
	for _, topic := range append(gossip.GetGlobalTopics(), "vote") {
		for _, result := range []string{"accept", "ignore", "reject", "duplicate", "dropped"} {
			metrics.gossipMessages.WithLabelValues(topic, result)
		}
	}
	return metrics
}

func (m *Metrics) countImport(block *types.SignedBlock) {
	m.importedBlocks.Inc()
	m.importedTransfers.Add(float64(block.Body.Transfers.Len()))
	m.importedBlockBytes.Add(float64(ssz.Measure(block)))
}

func (m *Metrics) countReceivedBlock(block *types.SignedBlock) {
	m.receivedBlockBytes.Add(float64(ssz.Measure(block)))
}

// CountGossip implements p2p.Handler.
func (n *Node) CountGossip(topic, result string, size int) {
	if _, isVote := gossip.ParseVoteTopic(topic); isVote {
		topic = "vote"
	} else if topic == gossip.TopicBlock || topic == gossip.TopicManifest {
		n.Metrics.receivedBlockBytes.Add(float64(size))
	}
	n.Metrics.gossipMessages.WithLabelValues(topic, result).Inc()
}

// MemoryUsage is the approximate size and the limit, in bytes, of a cache, pool, queue or index.
type MemoryUsage struct{ Size, Limit int }

// MeasureMemory implements NODE-MEMORY-1.
func (n *Node) MeasureMemory() map[string]MemoryUsage {
	usages := map[string]MemoryUsage{"database_cache": {store.CacheBytes, store.CacheBytes}}
	n.runLocked(func() {
		for name, measure := range map[string]func() (size, limit int){
			"states": n.chain.MeasureStates, "block_tree": n.chain.MeasureTree, "failed_blocks": n.chain.MeasureFailures, "holding_area": n.measureHolding,
			"votes": n.gossip.MeasureVotes, "operations": n.gossip.MeasureOperations, "signature_caches": n.verifier.MeasureCaches,
			"transfer_queues": n.pool.MeasureQueues, "candidates": n.pool.MeasureCandidates, "held_filters": n.heldLog.MeasureFilters,
			"index_buffer": n.store.MeasureIndexBuffer, "address_book": n.Host.MeasureBook, "assemblies": n.Host.MeasureAssemblies,
		} {
			size, limit := measure()
			usages[name] = MemoryUsage{size, limit}
		}
	})
	return usages
}

// stateCollector reads the gauges at the time of a scrape.
type stateCollector struct{ node *Node }

func (stateCollector) Describe(chan<- *prometheus.Desc) {}

func toFloat(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	n, snapshot := c.node, c.node.GetSnapshot()
	var metrics []prometheus.Metric
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics = append(metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value))
	}
	var validatorCount uint64
	for _, entry := range snapshot.HeadCore.Sets.Active {
		validatorCount += snapshot.HeadCore.Groups[entry.GroupID].ValidatorCount
	}
	nowMs := n.GetTimeMs()
	finalizedSlot, boundary := snapshot.GetReportedFinality()
	addGauge("libp2p_peers", "Authenticated peers.", float64(len(n.Host.ListPeers())), nil)
	addGauge("beacon_head_slot", "Slot of the head.", float64(snapshot.GetHead().Header.Slot), nil)
	addGauge("beacon_finalized_epoch", "Finalized epoch.", float64(n.Network.GetEpoch(boundary)), nil)
	addGauge("beacon_current_justified_epoch", "Epoch of the head's justified slot.", float64(n.Network.GetEpoch(snapshot.HeadCore.Justified.Slot)), nil)
	addGauge("beacon_current_active_validators", "Validators of the head's active set.", float64(validatorCount), nil)
	addGauge("puddlewick_clock_slot", "Slot of the system clock.", float64(n.Network.GetSlotAt(nowMs)), nil)
	addGauge("puddlewick_finalized_slot", "Slot of the finalized block.", float64(finalizedSlot), nil)
	addGauge("puddlewick_syncing", "1 while the node is syncing.", toFloat(snapshot.State == syncer.StateSyncing), nil)
	addGauge("puddlewick_diverged", "1 while the node is diverged.", toFloat(snapshot.State == syncer.StateDiverged), nil)
	addGauge("puddlewick_peer_clock_offset_seconds", "The peers' median clock minus the node's.", float64(n.GetPeerClockMs(nowMs)-nowMs)/1000, nil)
	addGauge("puddlewick_gossip_subscriptions", "Subscribed topics.", float64(n.Host.CountTopics()), nil)
	n.runLocked(func() {
		addGauge("puddlewick_signers", "Attached signers.", float64(len(n.signers)), nil)
		addGauge("puddlewick_pending_transfers", "Queued transfers.", float64(n.pool.CountQueued()), nil)
	})
	for name, usage := range n.MeasureMemory() {
		addGauge("puddlewick_memory_bytes", "Approximate size of a cache, pool or queue.", float64(usage.Size), prometheus.Labels{"name": name})
		addGauge("puddlewick_memory_limit_bytes", "Limit of a cache, pool or queue.", float64(usage.Limit), prometheus.Labels{"name": name})
	}
	for _, metric := range metrics {
		output <- metric
	}
}
