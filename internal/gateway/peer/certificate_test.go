package peer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestLinesOfOtherMemberKeysDoNoHarm(t *testing.T) {
	g, startTime := startGateway(t, DefaultRate, 0), time.Now().Unix()
	for lineCount := 1; lineCount <= 2*maxCredentialCount; lineCount++ {
		var lines []types.SignedCredential
		for index := range lineCount {
			issuer := newIssuer(uint64(10 + index))
			issuer.Member, issuer.ExpiryTime = 0, uint64(startTime)+uint64(1+index*3%lineCount)*3600
			lines = append(lines, issuer.Issue(types.RoleGateway, g.getSubject(), 0))
		}
		g.options.Identities[0].ReadCredentials = func() ([]types.SignedCredential, error) { return lines, nil }
		for index, current := range lines {
			core := newCore(1)
			core.Members[0].PublicKey = keys.GetPublicKey(newIssuer(uint64(10 + index)).Key)
			g.setCore(core)
			requireNoError(t, g.reloadCertificates())
			if err, expiry := g.CheckCredential(t.Context(), 0), g.GetCredentialExpiry().Unix(); err != nil || uint64(expiry) != current.Credential.ExpiryTime {
				t.Errorf("line=%d of %d: error=%v expiry=%d, expected %d", index, lineCount, err, expiry, current.Credential.ExpiryTime)
			}
		}
	}
}
