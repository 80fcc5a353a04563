package outbox

import (
	"context"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// environment is what the parts of an outbox share: the configuration, the nodes, and the loop that owns the file.
type environment struct {
	*loop
	options      Options
	nodes        *sdk.Pool
	verifier     *sdk.Verifier
	slotDuration time.Duration
	warnings     warningLog
	statistics   Statistics // Only the loop may use it.
}

// findMember prefers the proved member to the stored one.
func (e *environment) findMember(index uint64) (member uint64, isKnown bool) {
	if owners := e.verifier.GetOwners(); index < owners.GetAccountCount() {
		return owners.GetMember(index), true
	}
	account := e.store.FindAccount(index)
	return account.Member % types.MaxMembers, account.IsSender
}

// findPublicKey prefers the stored key, which follows rotations. It returns zero for an unknown account.
func (e *environment) findPublicKey(index uint64) types.EdKey {
	storedKey, owners := e.store.FindAccount(index).PublicKey, e.verifier.GetOwners()
	if storedKey != (types.EdKey{}) || index >= owners.GetAccountCount() {
		return storedKey
	}
	return owners.ReadPublicKey(index)
}

// getMember returns the member of an account that has queued a payment, or whose transfer was read.
func (e *environment) getMember(account uint64) uint64 {
	member, _ := e.findMember(account)
	return member
}

// hasSameMember reports whether account is known to belong to the member of sender.
func (e *environment) hasSameMember(account, sender uint64) bool {
	member, isKnown := e.findMember(account)
	return isKnown && member == e.getMember(sender)
}

func (e *environment) refreshOwners(ctx context.Context) error {
	_, err := sdk.Call(ctx, e.nodes, func(client *sdk.Client) (*sdk.Owners, error) { return e.verifier.RefreshOwners(ctx, client) })
	return err
}

// callNode is sdk.Call for a function without a result.
func (e *environment) callNode(ctx context.Context, call func(*sdk.Client) error) error {
	_, err := sdk.Call(ctx, e.nodes, func(client *sdk.Client) (struct{}, error) { return struct{}{}, call(client) })
	return err
}

// listCheckedMembers returns Options.Members once Options.CheckMembers has passed.
func (e *environment) listCheckedMembers() []uint64 {
	if e.options.CheckMembers == nil || e.options.CheckMembers() == nil {
		return e.options.Members
	}
	return nil
}

// endOfChain is after every block.
var endOfChain = types.DecodePosition(math.MaxUint64)

// getFirstUnread converts a stored read mark, which is zero if nothing is read, to the position at which reading continues.
func getFirstUnread(next types.Position) types.Position {
	return types.MaxPosition(next, types.NewPlainPosition(1))
}

// getLastRead returns the position of the last block before a stored read mark.
func getLastRead(next types.Position) types.Position {
	return types.DecodePosition(getFirstUnread(next).Encode() - 1)
}

func (e *environment) getQueueMember(q *senderQueue) uint64 { return e.getMember(q.account.Index) }
