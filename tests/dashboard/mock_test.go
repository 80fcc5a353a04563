//go:build browser

package dashboard_test

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/dashboard"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const (
	mockNodeCount   = 600
	mockMemberCount = 40
	mockToken       = "mock-token"
)

var mockClientNames = []string{"heron", "coot", "teal"}

// mockNetwork serves one sdktest chain from 600 loopback ports with TLS and a token, under a registry
// of the standard size. Node i and group i belong to member i mod 40. The test runs the polls.
type mockNetwork struct {
	*sdktest.Network
	t       *testing.T
	servers []*httptest.Server
	board   *dashboard.Dashboard
	// inventoryErr makes the polls fail.
	inventoryErr error
	// The first absentMemberCount members do not vote. A scheduled version 3 is lacking on node 7.
	absentMemberCount  atomic.Uint64
	isUpgradeScheduled atomic.Bool
}

func newMockNetwork(t *testing.T) *mockNetwork {
	m := &mockNetwork{Network: sdktest.NewNetwork(1, 1), t: t}
	var nodeURLs []string
	for index := range uint64(mockNodeCount) {
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { m.serveNode(index, writer, request) }))
		t.Cleanup(server.Close)
		m.servers = append(m.servers, server)
		nodeURLs = append(nodeURLs, server.URL)
	}
	options := sdk.Options{Token: mockToken, RootCAs: x509.NewCertPool()}
	options.RootCAs.AddCert(m.servers[0].Certificate())
	inventory, inventoryErr := dashboard.NewInventory(nodeURLs, options, nil)
	network, err := m.WriteDirectory(t.TempDir())
	if err := errors.Join(inventoryErr, err); err != nil {
		t.Fatal(err)
	}
	inventory.HostsByGroupID = map[uint64]dashboard.Host{}
	for groupID := range uint64(mockNodeCount) {
		inventory.HostsByGroupID[groupID] = dashboard.Host{ClientName: mockClientNames[groupID%3]}
	}
	m.board = dashboard.New(network, func() (dashboard.Inventory, error) { return inventory, m.inventoryErr }, nil)
	return m
}

func (m *mockNetwork) serveNode(index uint64, writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Authorization") != "Bearer "+mockToken {
		http.Error(writer, `{"code":401,"error":"unauthorized"}`, http.StatusUnauthorized)
		return
	}
	var data any
	switch request.URL.Path {
	case "/eth/v1/node/version":
		data = map[string]string{"version": mockClientNames[index%3] + "/1"}
	case "/eth/v1/node/identity":
		data = sdk.Identity{PeerID: fmt.Sprint(index), Member: index % mockMemberCount, PeerAddress: fmt.Sprintf("n%d.example:9000", index)}
	case "/eth/v1/node/peers":
		data = []sdk.Peer{}
	case "/puddlewick/v1/protocol":
		data = sdk.Protocol{HighestVersion: 3}
		if index == 7 {
			data = sdk.Protocol{HighestVersion: 2}
		}
	case "/puddlewick/v1/participation":
		data = m.getParticipation()
	case "/puddlewick/v1/states/head/manifest":
		_, _ = writer.Write(ssz.MarshalUnchecked(&types.StateManifest{Core: m.getCore()}))
		return
	default:
		m.Nodes[0].ServeHTTP(writer, request)
		return
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"data": data}) // The dashboard may have disconnected.
}

func (m *mockNetwork) getParticipation() sdk.Participation {
	participation := sdk.Participation{TotalStake: mockNodeCount, AbsentGroups: []sdk.AbsentGroup{}}
	for groupID := range uint64(mockNodeCount) {
		if member := groupID % mockMemberCount; member < m.absentMemberCount.Load() {
			participation.AbsentStake++
			participation.AbsentGroups = append(participation.AbsentGroups, sdk.AbsentGroup{GroupID: groupID, Member: member, Stake: 1})
		}
	}
	return participation
}

func (m *mockNetwork) getHeadSlot() uint64 {
	status, err := m.Nodes[0].NewClient().GetSyncStatus(context.Background())
	if err != nil {
		m.t.Error(err)
	}
	return status.HeadSlot
}

func (m *mockNetwork) getCore() types.StateCore {
	core := types.StateCore{Position: types.NewPlainPosition(m.getHeadSlot()), UpgradeVersion: types.Version2, Members: make([]types.Member, mockMemberCount)}
	for member := range core.Members {
		copy(core.Members[member].Name[:], fmt.Sprint("Bank ", member))
	}
	for groupID := range uint64(mockNodeCount) {
		core.Groups = append(core.Groups, types.Group{Member: groupID % mockMemberCount})
		core.Sets.Active = append(core.Sets.Active, types.SetEntry{GroupID: groupID, Member: groupID % mockMemberCount, Stake: 1})
	}
	core.Extend(m.Config)
	if m.isUpgradeScheduled.Load() {
		core.UpgradeVersion, core.UpgradeSlot = 3, 1000*m.Config.SlotsPerEpoch
	}
	return core
}

// runPoll polls with the clock in the head's slot.
func (m *mockNetwork) runPoll() {
	m.t.Helper()
	err := m.board.Poll(m.t.Context(), func() time.Time { return time.UnixMilli(m.Config.SlotStartMs(m.getHeadSlot())) })
	if !errors.Is(err, m.inventoryErr) {
		m.t.Fatalf("poll error=%v, expected %v", err, m.inventoryErr)
	}
}

func (m *mockNetwork) finalizeNextBlock() {
	m.AddBlock()
	m.FinalizeHead()
}

// submitTransfers sends transferCount transfers of 12.34 EUR from account 0 to account 1, and returns the first one's id.
func (m *mockNetwork) submitTransfers(transferCount uint64) types.TransferID {
	var transfers []types.SignedTransfer
	transfer := types.Transfer{Recipient: 1, Amount: 1234, ExpirySlot: types.MaxSlot}
	for nonce := range transferCount {
		transfer.Nonce, transfer.Reference = nonce, sdk.NewUETR()
		transfers = append(transfers, sdk.SignTransfer(m.GetAccountKey(0), transfer, m.GenesisRoot))
		transfer.PreviousHash = transfer.ID().NextPreviousHash()
	}
	if _, err := m.Nodes[0].NewClient().SubmitTransfers(m.t.Context(), transfers); err != nil {
		m.t.Fatal(err)
	}
	return transfers[0].Transfer.ID()
}
