package scenario

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/recording"
)

// interference holds the means of the faults that act on a process from outside.
type interference struct {
	relays  []*RelayProcess     // by node
	proxies map[int]*lyingProxy // by node
	// feedReader is nil unless a node lies to banks. feedErr may be read once the recorder has stopped.
	feedReader *feedReader
	feedErr    error
	spike      busyProcesses
	cpuLoads   errgroup.Group
}

// reconcileInterference makes the relays, the proxies and the busy processes match the active faults.
func (j *injector) reconcileInterference() error {
	delaysMs, busyCount := map[Port]int64{}, 0
	for _, fault := range j.active {
		delaysMs[fault.Port] += fault.DelayMs
		if fault.Action == recording.CPUSpike {
			busyCount += fault.Count * j.scenario.Network.NodeCount
		}
	}
	for node, proxy := range j.proxies {
		proxy.isLying.Store(j.hasActiveFault(devnet.Target{Index: node, Process: devnetdir.NodeProcess}, recording.LieToBanks))
	}
	return errors.Join(j.reconcileRelays(delaysMs), j.spike.setCount(busyCount, networkNiceIncrement))
}

func (j *injector) reconcileRelays(delaysMs map[Port]int64) error {
	directory := j.network.GetDirectory()
	if directory.AdvertisedHost == "" {
		return nil
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for len(j.relays) < len(directory.Nodes) {
		process, err := startRelayProcess(executable)
		if err != nil {
			return err
		}
		j.relays = append(j.relays, process)
	}
	var updates errgroup.Group
	for index, node := range directory.Nodes {
		settings := relaySettings{
			PeerAddress: node.GetAddress(node.PeerPort), PeerDelayMs: delaysMs[PortBoth] + delaysMs[PortPeer],
			DirectAddress: node.GetAddress(node.DirectPort), DirectDelayMs: delaysMs[PortBoth] + delaysMs[PortDirect],
			IsRefusing: j.hasActiveFault(devnet.Target{Index: index, Process: devnetdir.NodeProcess}, recording.RefuseInbound),
		}
		if j.scenario.SiteRoundTripMs > 0 {
			settings.SiteRoundTripMs, settings.SitePIDPaths = j.scenario.SiteRoundTripMs, listSitePIDPaths(directory, index, j.scenario.Network.NodeCount)
		}
		updates.Go(func() error { return j.relays[index].sendSettings(settings) })
	}
	return updates.Wait()
}

// startCPULoad adjusts the load for the fault's duration, and holds it until the end of the run.
func (j *injector) startCPULoad(fault Fault) {
	load := cpuLoad{targetShare: fault.Share, slotDuration: j.slotDuration, adjustUntil: j.getSlotStart(fault.Slot + fault.DurationSlots)}
	j.cpuLoads.Go(func() error { return load.runLoad(j.ctx) })
}

// startProxies returns the directory that the banks use, in which each node that lies to them at some
// time has the address of a proxy. It also starts to read the feed of the first such node's member.
func (j *injector) startProxies() (*devnetdir.Directory, error) {
	directory := j.network.GetDirectory().Clone()
	j.proxies = map[int]*lyingProxy{}
	var members []uint64
	for index, node := range directory.Nodes {
		if !slices.ContainsFunc(j.scenario.Faults, func(fault Fault) bool {
			return fault.Action == recording.LieToBanks && slices.Contains(fault.Nodes, index)
		}) {
			continue
		}
		proxy, err := startLyingProxy(j.networkContext, node.APIURL)
		if err != nil {
			return nil, err
		}
		j.proxies[index], directory.Nodes[index].APIURL, members = proxy, proxy.url, append(members, node.Member)
	}
	if len(members) == 0 {
		return directory, nil
	}
	reader, err := newFeedReader(directory, members[0])
	if err != nil {
		return nil, err
	}
	j.feedReader = reader
	j.goroutines.Go(func() { j.feedErr = reader.followFeed(j.ctx) })
	return directory, nil
}

// stopInterference adds its observations to the manifest. The recorder must have stopped.
func (j *injector) stopInterference() error {
	for _, proxy := range j.proxies {
		j.manifest.ForgedResponseCount += proxy.forgedCount.Load()
	}
	if j.feedReader != nil {
		j.manifest.Feeds = []recording.Feed{j.feedReader.feed}
	}
	if j.feedErr != nil {
		j.manifest.BankProblems = append(j.manifest.BankProblems, j.feedErr.Error())
	}
	j.spike.reduceCount(0)
	return j.cpuLoads.Wait()
}

func (j *injector) stopRelays() (err error) {
	for _, process := range j.relays {
		err = errors.Join(err, process.StopProcess())
	}
	return err
}
