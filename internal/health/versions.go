package health

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	surveyTimeout = 3 * time.Second
	// maxConcurrentSurveys lets 600 unreachable nodes cost one timeout.
	maxConcurrentSurveys = 1024
)

// Protocol is a chain's version with the upgrade that is scheduled, if any.
type Protocol struct {
	Version          uint64 `json:"version"`
	ScheduledVersion uint64 `json:"scheduled_version,omitempty"`
	ScheduledEpoch   uint64 `json:"scheduled_epoch,omitempty"`
}

// GetProtocol returns the protocol at clockSlot, by core.
func GetProtocol(config types.Config, core *types.StateCore, clockSlot int64) Protocol {
	protocol := Protocol{Version: core.GetVersion(max(uint64(max(clockSlot, 0)), core.Position.GetSlot()))}
	if core.UpgradeVersion > protocol.Version {
		protocol.ScheduledVersion, protocol.ScheduledEpoch = core.UpgradeVersion, config.Epoch(core.UpgradeSlot)
	}
	return protocol
}

// IsUpgradeScheduled reports whether a later epoch has a higher version.
func (p Protocol) IsUpgradeScheduled() bool { return p.ScheduledVersion != 0 }

// GetRequiredVersion returns the version without which a node stops, or has stopped.
func (p Protocol) GetRequiredVersion() uint64 { return max(p.Version, p.ScheduledVersion) }

// NodeVersion is the highest protocol version that a node announces.
type NodeVersion struct {
	PeerID         string `json:"peer_id"`
	Member         uint64 `json:"member"`
	Client         string `json:"client"`
	Address        string `json:"address"`
	HighestVersion uint64 `json:"highest_version"`
}

// Survey lists nodes with their versions. The chain does not record nodes, so it may lack any.
type Survey []NodeVersion

// SurveyNode returns the node behind client, followed by its peers.
func SurveyNode(ctx context.Context, client *sdk.Client) (Survey, error) {
	identity, err := client.GetIdentity(ctx)
	if err != nil {
		return nil, err
	}
	clientName, versionErr := client.GetVersion(ctx)
	peers, peersErr := client.GetPeers(ctx)
	protocol, err := client.GetProtocol(ctx)
	if errors.Is(err, sdk.ErrNotFound) { // Only a program that implements version 1 alone lacks the endpoint.
		protocol, err = sdk.Protocol{HighestVersion: types.Version1}, nil
	}
	if err := cmp.Or(versionErr, peersErr, err); err != nil {
		return nil, err
	}
	survey := Survey{{identity.PeerID, identity.Member, clientName, identity.PeerAddress, protocol.HighestVersion}}
	for _, peer := range peers {
		address, _, _ := strings.Cut(peer.Address, "/p2p/")
		survey = append(survey, NodeVersion{peer.PeerID, peer.Member, peer.Client, address, max(peer.HighestVersion, types.Version1)})
	}
	return survey, nil
}

// SurveyNetwork returns the nodes that answer and their peers, each once, by member and address.
func SurveyNetwork(ctx context.Context, clients []*sdk.Client) Survey {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	surveys := make([]Survey, len(clients))
	var group errgroup.Group
	group.SetLimit(maxConcurrentSurveys)
	for index, client := range clients {
		group.Go(func() (err error) {
			surveys[index], err = SurveyNode(ctx, client)
			return err
		})
	}
	_ = group.Wait() // A node that does not answer is not in the survey.

	// A node's own answer is newer than the Hello that its peers remember.
	nodesByPeerID := map[string]NodeVersion{}
	for _, survey := range surveys {
		for index, node := range survey {
			_, isKnown := nodesByPeerID[node.PeerID]
			if index == 0 || !isKnown {
				nodesByPeerID[node.PeerID] = node
			}
		}
	}
	return slices.SortedFunc(maps.Values(nodesByPeerID), func(first, second NodeVersion) int {
		return cmp.Or(cmp.Compare(first.Member, second.Member), cmp.Compare(first.Address, second.Address))
	})
}

// SelectLacking returns the nodes that do not implement version.
func (s Survey) SelectLacking(version uint64) Survey {
	return slices.DeleteFunc(append(Survey{}, s...), func(node NodeVersion) bool { return node.HighestVersion >= version })
}

// ListMembers returns the nodes' members in ascending order, each once.
func (s Survey) ListMembers() (members []uint64) {
	for _, node := range s {
		members = append(members, node.Member)
	}
	slices.Sort(members)
	return slices.Compact(members)
}
