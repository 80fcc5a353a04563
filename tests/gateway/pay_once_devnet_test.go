package gateway_test

import (
	"errors"
	"fmt"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/testnet"
)

// startDevnetBank gives gateway i node i of a development network, since only that has faults and earlier protocol versions.
func startDevnetBank(t *testing.T, protocolVersion uint64) (*twoGatewayBank, *testnet.Devnet) {
	const nodeCount, memberCount = 12, 4
	options := devnet.NewOptions()
	options.ProtocolVersion = protocolVersion
	d := testnet.Create(t, nodeCount, memberCount, options)
	d.Must(d.Network.StartAll(d.Ctx))
	d.RequireFinalizedSlot(d.Clients, 2)
	formatFlags := func(index int) string {
		return "--devnet devnet --node " + d.Network.GetDirectory().Nodes[index].APIURL
	}
	b := &twoGatewayBank{Shell: d.Shell, onlineFlags: formatFlags(0), nodeClient: d.Clients[0], initialBalance: options.InitialBalance}
	b.addGateways([2]uint64{0, memberCount}, [2]string{formatFlags(0), formatFlags(1)})
	return b, d
}

// isolateNodes cuts the selected nodes and their signers off from the other nodes, and returns a function that ends the partition.
func isolateNodes(d *testnet.Devnet, isSelected func(devnetdir.Node) bool) (heal func()) {
	var partition devnet.Faults
	for _, node := range d.Network.GetDirectory().Nodes {
		if !isSelected(node) {
			partition.BlockedKeys = append(partition.BlockedKeys, node.PublicKey)
		}
	}
	setFaults := func(faults devnet.Faults) {
		for _, target := range d.SelectTargets(isSelected) {
			d.Must(d.Network.SetFaults(target, faults))
		}
	}
	setFaults(partition)
	return func() { setFaults(devnet.Faults{}) }
}

// Bugs 870 and 901. The second gateway's side has a quarter of the stake, and acknowledges what the other side settles.
func TestGatewaysOnBothSidesOfAPartitionPayOnce(t *testing.T) {
	t.Parallel()
	const racedCount = 20
	b, d := startDevnetBank(t, types.LatestVersion)
	connected, isolated := b.gateways[0], b.gateways[1]
	b.payOthers(isolated, 1)
	heal := isolateNodes(d, func(node devnetdir.Node) bool { return node.Member == 1 })
	d.RequireFinalizedSlot(d.Clients[:1], d.GetClockSlot()+2)
	if count := b.raceGateways(racedCount, gatewayapi.WaitAcknowledged); count != 0 {
		t.Errorf("%d conflicts in a partition, expected every payment to be acknowledged", count)
	}
	unseen := sdk.NewUETR()
	b.settleContested(connected, unseen)
	if _, err := isolated.client.GetPayment(b.Ctx, unseen, ""); !errors.Is(err, gatewayapi.ErrUnavailable) {
		t.Errorf("error=%v for a UETR that the other side has settled, expected 503", err)
	}
	heal()
	b.requirePaidOnce()
	if count := b.countIgnored(types.IgnoredDuplicate); count < racedCount {
		t.Errorf("%d transfers are duplicates, expected at least %d", count, racedCount)
	}
}

// The ledger's window has no UETR of a version 2 block, so only the outbox's search protects those.
func TestUETROfVersion2IsNotPaidAgainAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	b, d := startDevnetBank(t, types.Version2)
	first, second := b.gateways[0], b.gateways[1]
	b.payOthers(second, 1)
	b.Run("outbox backup --outbox gateway-1.outbox --output version2.backup")
	second.kill()
	epoch := d.Network.GetDirectory().Network.Config.Epoch(d.GetClockSlot()) + 3
	b.Run(fmt.Sprintf("governance create schedule-upgrade --protocol-version 3 --epoch %d --submit %s", epoch, b.onlineFlags))
	b.WaitUntil("a version 3 block is final", func() bool {
		b.settleContested(first, sdk.NewUETR())
		return d.GetSyncStatus(0).FinalizedPosition.IsSegment()
	})

	b.restartWithBackup(second, "version2.backup")
	b.requirePaidOnce()
	b.restartWithBackup(second, "")
	if count := b.raceGateways(20, gatewayapi.WaitFinalized); count != 20 {
		t.Errorf("%d conflicts, expected one for each of 20 UETRs", count)
	}
	b.requirePaidOnce()
}
