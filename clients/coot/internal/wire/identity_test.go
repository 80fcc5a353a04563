package wire_test

import (
	"crypto/ed25519"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestRefusalChangesTheCredentialForThatPeerOnly(t *testing.T) {
	network, refusing, other := testchain.New(t, 1, 1), types.EdKey{1}, types.EdKey{2}
	credential := types.Credential{Role: types.RoleNode, Subject: testchain.GetPublicKey(1)}
	current, next := network.SignCredential(credential, 1<<32), network.SignCredential(credential, 99)
	identity, err := wire.NewIdentity(wire.IdentityOptions{
		Chain: network.OpenChain(new(memstore.Store), chain.Options{}), Clock: network.Clock, PrivateKey: ed25519.PrivateKey(testchain.GetKey(1)),
		ReadCredentials: func() ([]types.SignedCredential, error) { return []types.SignedCredential{current, next}, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	if !identity.NoteRefusal(refusing, current) || identity.GetCredentialFor(refusing) != next || identity.GetCredentialFor(other) != current {
		t.Error("expected a retry with the next credential, for the refusing peer only")
	}
	if identity.NoteRefusal(refusing, next) || identity.GetCredentialFor(refusing) != current {
		t.Error("expected no further retry, and the first credential again")
	}
}
