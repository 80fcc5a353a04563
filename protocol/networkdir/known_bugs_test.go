package networkdir

import (
	"os"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 1027. Only a checksum protects the members in a cached index.
func TestCachedIndexWithAnotherMemberIsRefused(t *testing.T) {
	network := createCachedNetwork(t, types.Version3)
	altered := openIndex(t, network)
	expectedMember := altered.AccountMembers[0]
	altered.AccountMembers[0]++
	requireNoError(t, os.WriteFile(network.getIndexPath(altered.GenesisFile), altered.encodeIndex(), 0o644))
	member := openIndex(t, network).AccountMembers[0]
	knownbugs.ExpectFailure(t, member != expectedMember, "account 0 has member=%d, expected %d", member, expectedMember)
}
