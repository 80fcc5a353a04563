package p2p

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testchain.Check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkGossipSlot measures a host's CPU time for the 30 votes and 30 aggregates of a 3 s slot, without
// signatures. Validation releases the messages in batches, as a node does.
func BenchmarkGossipSlot(b *testing.B) {
	const hostCount, messagesPerTopic, slotDuration = 12, 30, 3 * time.Second
	const batchDelay = slotDuration / 127
	topics, start := []string{gossip.GetVoteTopic(0), gossip.TopicAggregate}, time.Now()
	var hosts []*Host
	var deliveryCount atomic.Int64
	for index := range time.Duration(hostCount) {
		hosts = append(hosts, startHost(b, slotDuration, &testHandler{validate: func() {
			deliveryCount.Add(1)
			time.Sleep(batchDelay - (time.Since(start)+index*batchDelay/hostCount)%batchDelay)
		}}, hosts...))
		testchain.Check(b, hosts[index].SetTopics(topics))
	}
	time.Sleep(slotDuration)
	startCPUTime := getCPUTime(b)
	for sequence := 0; b.Loop(); time.Sleep(slotDuration * 5 / 6) {
		for _, topic := range topics {
			for range messagesPerTopic {
				sequence++
				testchain.Check(b, hosts[sequence%hostCount].Publish(topic, fmt.Appendf(nil, "%300d", sequence)))
				time.Sleep(slotDuration / 12 / messagesPerTopic)
			}
		}
	}
	b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()*1000/float64(b.N*hostCount), "cpu-ms/host/slot")
	b.ReportMetric(float64(deliveryCount.Load())/float64(b.N*len(topics)*messagesPerTopic*(hostCount-1)), "delivered-share")
}
