package groups

import (
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// obtainBlock returns the vote data of a slot's block. It proposes the block unless a real signer does. The nodes take turns.
func (e *Emulator) obtainBlock(ctx context.Context, slot uint64) (data types.VoteData, err error) {
	node, groupID := e.nodes[slot%uint64(len(e.nodes))], e.GetProposer(&types.StateCore{Sets: types.Sets{Active: e.committee}}, slot)
	// A node of another subnet would subscribe to this one's votes too (GOSSIP-3), which is rare in a full network.
	if index := e.committee[groupID].Member % e.Config.VoteSubnetCount; index < uint64(len(e.nodes)) {
		node = e.nodes[index]
	}
	address := node.GetAddress(node.DirectPort)
	conn, err := e.identity.Dial(ctx, address, node.PublicKey)
	if err != nil {
		return data, err
	}
	defer conn.Close()
	context.AfterFunc(ctx, conn.Close)
	if err := conn.Send(&direct.Attach{GroupID: groupID}); err != nil {
		return data, err
	}
	if !e.hasSigner(groupID) {
		route := types.Route{GroupID: groupID, Slot: slot, Sequence: 1, Nodes: []types.RouteNode{{PublicKey: node.PublicKey, DirectAddress: []byte(address)}}}
		if err := e.proposeBlock(ctx, conn, route); err != nil {
			return data, err
		}
	}
	offer, err := receiveMatch(conn, func(offer *direct.Offer) bool { return offer.Header.Slot == slot })
	if err != nil {
		return data, err
	}
	return offer.Data, nil
}

func (e *Emulator) proposeBlock(ctx context.Context, conn *direct.Conn, route types.Route) error {
	key := e.groupKeys[route.GroupID]
	if _, err := receiveMatch(conn, func(status *direct.NodeStatus) bool { return status.State == direct.StateReady }); err != nil {
		return err
	}
	err := errors.Join(
		conn.Send(&direct.SubmitRoute{Route: route, Signature: types.SignBLS(key, route, e.GenesisRoot)}),
		sdk.Sleep(ctx, time.Until(time.UnixMilli(e.Config.SlotStartMs(route.Slot)))),
		conn.Send(&direct.BuildRequest{Slot: route.Slot}))
	if err != nil {
		return err
	}
	response, err := receiveMatch(conn, func(response *direct.BuildResponse) bool { return len(response.Proposals) == 1 })
	if err != nil {
		return err
	}
	header := response.Proposals[0].Manifest.Block.Header
	return conn.Send(&direct.PublishHeader{Header: header, Signature: types.SignBLS(key, header, e.GenesisRoot)})
}

// receiveMatch skips frames until one of type T matches.
func receiveMatch[T direct.Message](conn *direct.Conn, isMatch func(T) bool) (T, error) {
	for {
		message, err := conn.Receive()
		if typed, ok := message.(T); err != nil || ok && isMatch(typed) {
			return typed, err
		}
	}
}
