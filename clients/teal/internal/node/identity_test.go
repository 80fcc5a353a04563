package node

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestReadyNodePresentsItsNextCredentialToAPeerThatRefused(t *testing.T) {
	f, refusingKey := newFixture(t, 1), types.EdKey{1}
	f.becomeReady()
	current, next := f.GetHello().Credential, f.GetHello().Credential
	next.Credential.Serial++
	testchain.Check(t, os.WriteFile(f.Options.CredentialFile, fmt.Appendf(nil, "%x\n%x", ssz.Encode(&current), ssz.Encode(&next)), 0o600))
	testchain.Check(t, f.reloadCredentials())
	for index, expected := range []wire.SignedCredential{next, current} {
		hasUntried := f.HandleCredentialRefused(refusingKey, f.GetPeerHello(refusingKey))
		if actual := f.GetPeerHello(refusingKey).Credential; actual != expected ||
			hasUntried != (index == 0) || f.GetPeerHello(types.EdKey{2}).Credential != current {
			t.Errorf("refusal=%d: serial=%d and has_untried=%t, expected serial=%d for that peer only",
				index, actual.Credential.Serial, hasUntried, expected.Credential.Serial)
		}
	}
}

func TestRemovedMemberDepartsEightSlotsAfterFinality(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, key := newFixture(t, 1), types.EdKey{1}
		credential := f.builder.SignCredential(1, wire.RoleNode, key)
		f.becomeReady()
		active := f.snapshot.Load()
		removed := *active
		removed.View = new(*active.View)
		removed.HeadCore.Members = slices.Clone(active.HeadCore.Members)
		removed.HeadCore.Members[1].IsActive = false
		f.snapshot.Store(&removed)
		actual := []bool{f.IsDeparting(credential, key), f.IsDeparting(credential, types.EdKey{2})}
		removed.FinalizedMembers = removed.HeadCore.Members
		removed.updateRemovalTimes(&Snapshot{Reader: active.Reader, State: syncer.StateSyncing})
		actual = append(actual, f.IsDeparting(credential, key))
		removed.updateRemovalTimes(active)
		for _, slotCount := range []int64{departureSlots, 1} {
			time.Sleep(f.Network.GetDuration(slotCount))
			actual = append(actual, f.IsDeparting(credential, key))
		}
		if expected := []bool{true, false, false, true, false}; !slices.Equal(actual, expected) {
			t.Errorf("is_departing=%t, expected %t", actual, expected)
		}
	})
}
