package node

import (
	runtimemetrics "runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Metrics holds the node's Prometheus metrics (NODE-METRICS-1).
type Metrics struct {
	Registry *prometheus.Registry

	reorgs, importedBlocks, importedTransfers, failedBlocks, receivedBlockBytes, importedBlockBytes prometheus.Counter
	importSeconds                                                                                   prometheus.Histogram
	gossipMessages, omittingSlots                                                                   *prometheus.CounterVec

	sentGridFrames, receivedGridFrames, bannedLinks prometheus.Counter
	blockRoundSeconds, finalizeRoundSeconds         prometheus.Observer
	finality                                        *finalityMetrics
	// recentBlockBytes is a moving average over slots, each with all its segments, so that one large block after missed
	// slots claims no memory.
	recentBlockBytes atomic.Int64
}

func newMetrics(n *Node) *Metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector(), stateCollector{n})
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "puddlewick_banned_peers_total", Help: "Peers banned by NET-SCORE-1."}, func() float64 {
		return float64(n.Host.CountBans())
	})
	metrics := &Metrics{
		Registry:           registry,
		finality:           newFinalityMetrics(factory),
		reorgs:             newCounter("beacon_reorgs_total", "Head changes to a non-descendant."),
		importedBlocks:     newCounter("puddlewick_imported_blocks_total", "Imported blocks."),
		importedTransfers:  newCounter("puddlewick_imported_transfers_total", "Transfers in imported blocks."),
		failedBlocks:       newCounter("puddlewick_failed_blocks_total", "Correctly signed blocks that failed the transition."),
		receivedBlockBytes: newCounter("puddlewick_received_block_bytes_total", "Bytes of received blocks, with duplicates."),
		importedBlockBytes: newCounter("puddlewick_imported_block_bytes_total", "Bytes of imported blocks."),
		importSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "puddlewick_block_import_seconds", Help: "Duration of a block's import.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14)}),
		gossipMessages: factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_gossip_messages_total", Help: "Received gossip messages."},
			[]string{"topic", "result"}),
	}
	metrics.omittingSlots = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "puddlewick_omitting_slots_total", Help: "Slots in which a member's proposer omitted queued transfers.",
	}, []string{"member", "name"})
	frames := factory.NewCounterVec(prometheus.CounterOpts{Name: "puddlewick_grid_frames_total", Help: "Votes, sums, certificates and requests on links."},
		[]string{"direction"})
	metrics.sentGridFrames, metrics.receivedGridFrames = frames.WithLabelValues("sent"), frames.WithLabelValues("received")
	metrics.bannedLinks = newCounter("puddlewick_banned_links_total", "Links and signers banned by GRID-BAN-1.")
	rounds := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "puddlewick_certificate_seconds", Help: "From a round's first own vote to its first certificate.",
		Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.25, 0.35, 0.5, 0.75, 1, 2, 4, 8},
	}, []string{"round"})
	metrics.blockRoundSeconds, metrics.finalizeRoundSeconds = rounds.WithLabelValues("block"), rounds.WithLabelValues("finalize")
	for _, topic := range gossip.ListTopics() {
		for _, result := range []string{"accept", "ignore", "reject", "duplicate", "dropped"} {
			metrics.gossipMessages.WithLabelValues(topic, result)
		}
	}
	return metrics
}

func (m *Metrics) countImport(block *types.SignedBlock) {
	const averagedSlotCount = 8
	changeBytes := int64(len(block.Body.Transfers))
	if block.Header.IsFirstInSlot() {
		changeBytes -= m.recentBlockBytes.Load()
	}
	m.recentBlockBytes.Add(changeBytes / averagedSlotCount)
	m.importedBlocks.Inc()
	m.importedTransfers.Add(float64(block.Body.Transfers.Len()))
	m.importedBlockBytes.Add(float64(ssz.Measure(block)))
}

func (m *Metrics) observeCertificate(certified grid.Certified) {
	histogram := m.blockRoundSeconds
	if certified.Certificate.Data.IsFinalize() {
		histogram = m.finalizeRoundSeconds
	}
	if !certified.FirstVoteAt.IsZero() {
		histogram.Observe(time.Since(certified.FirstVoteAt).Seconds())
	}
}

// CountPart implements p2p.Handler.
func (m *Metrics) CountPart(size int) { m.receivedBlockBytes.Add(float64(size)) }

// CountGossip implements p2p.Handler.
func (m *Metrics) CountGossip(topic, result string, size int) {
	if topic == gossip.TopicBlock || topic == gossip.TopicManifest {
		m.receivedBlockBytes.Add(float64(size))
	}
	m.gossipMessages.WithLabelValues(topic, result).Inc()
}

// MeasureWorkingSet returns the sizes of the head's state and of an average recent block. isHealthy is false in a stall
// and its drain.
func (n *Node) MeasureWorkingSet() (stateBytes, blockBytes int, isHealthy bool) {
	snapshot, clockSlot := n.snapshot.Load(), n.GetClockSlot()
	isHealthy = !snapshot.HasStallBacklog && clockSlot >= snapshot.estimateDrainEndSlot(clockSlot)
	return snapshot.StateBytes, int(n.Metrics.recentBlockBytes.Load()), isHealthy
}

// MemoryUsage is the approximate size and the limit, in bytes, of a cache, pool, queue or index.
type MemoryUsage struct{ Size, Limit int }

// MeasureMemory returns the size and the limit of each bounded structure (NODE-MEMORY-1).
func (n *Node) MeasureMemory() map[string]MemoryUsage {
	usages, service := map[string]MemoryUsage{"database_cache": {store.CacheBytes, store.CacheBytes}}, n.Chain
	service.withLock(func() {
		for name, measure := range map[string]func() (size, limit int){
			"states": service.chain.MeasureStates, "block_tree": service.chain.MeasureTree, "failed_blocks": service.chain.MeasureFailures,
			"orphan_buffer": service.orphans.measureBlocks, "import_queue": n.imports.measureBlocks,
			"votes": n.Votes.measureRounds, "operations": service.validator.MeasureOperations, "signature_caches": n.verifier.MeasureCaches,
			"transfer_queues": service.pool.MeasureQueues, "candidates": service.pool.MeasureCandidates, "held_filters": n.heldLog.MeasureFilters,
			"index_buffer": n.store.MeasureIndexBuffer, "address_book": n.book.Measure,
			"assemblies": func() (size, limit int) { return n.Host.MeasureAssemblies(service.chain.GetBlockLimit()) },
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
	n, snapshot := c.node, c.node.EvaluateSnapshot()
	var metrics []prometheus.Metric
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics = append(metrics, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value))
	}
	var validatorCount uint64
	for _, entry := range snapshot.HeadCore.Sets.Active {
		validatorCount += snapshot.HeadCore.Groups[entry.GroupID].ValidatorCount
	}
	nowMs := n.GetTimeMs()
	finalized, horizon := snapshot.GetReportedFinality()
	addGauge("libp2p_peers", "Authenticated peers.", float64(len(n.Host.ListPeers())), nil)
	addGauge("beacon_head_slot", "Slot of the head.", float64(snapshot.GetHead().Header.GetSlot()), nil)
	addGauge("beacon_finalized_epoch", "Finalized epoch.", float64(n.Network.GetEpoch(horizon.GetSlot())), nil)
	addGauge("beacon_current_justified_epoch", "Epoch of the head's justified slot.",
		float64(n.Network.GetEpoch(snapshot.HeadCore.Justified.Position.GetSlot())), nil)
	addGauge("beacon_current_active_validators", "Validators of the head's active set.", float64(validatorCount), nil)
	addGauge("puddlewick_clock_slot", "Slot of the system clock.", float64(n.Network.GetSlotAt(nowMs)), nil)
	addGauge("puddlewick_finalized_slot", "Slot of the finalized block.", float64(finalized.GetSlot()), nil)
	addGauge("puddlewick_syncing", "1 while the node is syncing.", toFloat(snapshot.State == syncer.StateSyncing), nil)
	addGauge("puddlewick_diverged", "1 while the node is diverged.", toFloat(snapshot.State == syncer.StateDiverged), nil)
	addGauge("puddlewick_peer_clock_offset_seconds", "The peers' median clock minus the node's.", float64(n.GetPeerClockMs(nowMs)-nowMs)/1000, nil)
	addGauge("puddlewick_gossip_subscriptions", "Subscribed topics.", float64(n.Host.CountTopics()), nil)
	addGauge("puddlewick_upgrade_required", "1 while the node lacks the current protocol version.", toFloat(snapshot.State == syncer.StateUpgradeRequired), nil)
	upgrade := snapshot.HeadSchedule.Upgrade
	addGauge("puddlewick_protocol_version", "Protocol version of the clock slot.", float64(upgrade.GetVersion(uint64(max(n.GetClockSlot(), 0)))), nil)
	addGauge("puddlewick_upgrade_version", "Latest scheduled protocol version.", float64(upgrade.Version), nil)
	addGauge("puddlewick_highest_version", "Highest protocol version of this program.", float64(types.LatestVersion), nil)
	addGauge("puddlewick_credential_expiry_timestamp_seconds", "Expiry of the presented credential.", float64(n.GetHello().Credential.Credential.ExpiryTime), nil)
	liveHeap := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(liveHeap)
	addGauge("puddlewick_live_heap_bytes", "Heap that survived the last garbage collection.", float64(liveHeap[0].Value.Uint64()), nil)
	linkCount, verificationCount := n.Votes.getStatistics()
	addGauge("puddlewick_grid_links", "Open links.", float64(linkCount), nil)
	verifications := prometheus.NewDesc("puddlewick_grid_verifications_total", "Pairing checks of the grid.", nil, nil)
	metrics = append(metrics, prometheus.MustNewConstMetric(verifications, prometheus.CounterValue, float64(verificationCount)))
	participation := n.Votes.GetParticipation()
	addGauge("puddlewick_voting_stake_ratio", "Share of the weaker set that is not absent.", participation.getVotingRatio(), nil)
	for member, count := range participation.countByMember() {
		addGauge("puddlewick_absent_groups", "Absent groups of a member.", float64(count),
			prometheus.Labels{"member": strconv.FormatUint(member, 10), "name": snapshot.getMemberName(member)})
	}
	addGauge("puddlewick_round_trip_seconds", "Round trip to two thirds of the stake.", float64(n.segmentLinks.getRoundTripMs())/1000, nil)
	addGauge("puddlewick_signers", "Attached signers.", float64(len(n.signers.listSessions())), nil)
	n.Chain.withLock(func() {
		addGauge("puddlewick_pending_transfers", "Queued transfers.", float64(n.Chain.pool.CountQueued()), nil)
	})
	for name, usage := range n.MeasureMemory() {
		addGauge("puddlewick_memory_bytes", "Approximate size of a cache, pool or queue.", float64(usage.Size), prometheus.Labels{"name": name})
		addGauge("puddlewick_memory_limit_bytes", "Limit of a cache, pool or queue.", float64(usage.Limit), prometheus.Labels{"name": name})
	}
	for _, metric := range metrics {
		output <- metric
	}
}
