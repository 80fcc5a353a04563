package state

import (
	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Draft is a state under modification. The core's slices are shared with the base state:
// to change one, replace it with a modified copy.
type Draft struct {
	types.StateCore
	Committee    *Committee
	Validators   *merkle.Editor[types.Validator]
	Accounts     *AccountEditor
	references   *merkle.Editor[types.WindowEntry]
	memberCaches []*memberCache
	base         *State
}

// Edit returns a draft that starts equal to s.
func (s *State) Edit() *Draft {
	return &Draft{s.StateCore, s.Committee, s.Validators.Edit(), s.Accounts.newEditor(), s.References.Edit(), s.memberCaches, s}
}

// SetSets replaces the validator sets.
func (d *Draft) SetSets(sets types.Sets, pendingPosition types.Position) {
	d.Sets, d.Committee, d.PendingPosition = sets, NewCommittee(sets), pendingPosition
}

// Commit hashes what changed and returns the new state. The draft must not be used afterwards.
func (d *Draft) Commit() *State {
	committed := *d.base
	committed.StateCore, committed.Committee = d.StateCore, d.Committee
	committed.Validators, committed.Accounts = d.Validators.Commit(hashValidators), d.Accounts.commitAccounts()
	committed.References, committed.memberCaches = d.references.Commit(hashWindowEntries), d.memberCaches
	if !isSameSlice(d.Members, d.base.Members) {
		committed.membersRoot = computeMembersRoot(d.Members)
	}
	if !isSameSlice(d.Groups, d.base.Groups) {
		committed.groupsRoot = computeGroupsRoot(d.Groups)
	}
	if !isSameSlice(d.Revocations, d.base.Revocations) {
		committed.revocationsRoot = computeRevocationsRoot(d.Revocations)
	}
	return &committed
}

func isSameSlice[T any](left, right []T) bool {
	return len(left) == len(right) && (len(left) == 0 || &left[0] == &right[0])
}
