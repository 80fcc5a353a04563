package conformance

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/nodeconfig"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func (h *harness) newIssuer(member uint64) credential.Issuer {
	return credential.Issuer{Member: member, Key: h.Keys.GetEdKey(h.Genesis.Members[member].PublicKey), GenesisRoot: h.GenesisRoot, ExpiryTime: math.MaxUint32}
}

// startTLSNode starts a ready node with TLS that also serves members 1 and 2, and gives its client a token of member 0.
func (h *harness) startTLSNode(flags ...string) {
	h.createNetwork(networkOptions{clockSlot: 10, isProduction: true})
	h.peer = h.startServer(h.newPeerOptions())
	h.node = h.newNode(h.peer)
	certificatePath, keyPath := h.node.getPath(nodeconfig.CertificateFileName), h.node.getPath(nodeconfig.CertificateKeyFileName)
	h.requireNoError(credential.EnsureCertificate(certificatePath, keyPath, "127.0.0.1", time.Now().Add(24*time.Hour)), "create a certificate")
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(certificatePath))(h))
	h.node.transport.base.TLSClientConfig = &tls.Config{RootCAs: roots}
	h.node.setClient("https", h.newIssuer(0).IssueToken(1))
	h.node.startWithTLS(flags...)
	h.waitUntilSynced()
}

func (n *node) startWithTLS(flags ...string) {
	n.startProcess(append(flags, "--assume-synced", "--http-members", "1,2",
		"--http-tls-cert", n.getPath(nodeconfig.CertificateFileName), "--http-tls-key", n.getPath(nodeconfig.CertificateKeyFileName))...)
}

func checkTokens(h *harness) {
	h.startTLSNode()
	const path = "/puddlewick/v1/accounts/1"
	getWithToken := func(token string) answer { return h.node.sendGet(path, "Authorization", "Bearer "+token) }
	h.expectStatus(h.node.sendGet("/eth/v1/node/health"), http.StatusOK)
	for _, protected := range []string{path, "/metrics", "/eth/v1/node/syncing", eventsPath + "?topics=head"} {
		h.expectError(h.node.sendGet(protected), http.StatusUnauthorized, sdk.ErrUnauthorized)
	}
	transfers := h.buildTransfers(1, 1)
	h.expectError(h.node.sendPost(transfersPath, sszType, ssz.MarshalUnchecked(&transfers[0])), http.StatusUnauthorized, sdk.ErrUnauthorized)
	h.expectStatuses("after a submission without a token", transfers, string(sdk.ErrTransferNotFound))

	token := h.newIssuer(1).IssueToken(7)
	h.expectStatus(getWithToken(token), http.StatusOK)
	h.expectStatus(getWithToken("0x"+strings.ToUpper(token)), http.StatusOK)
	expired, forged, unknown := h.newIssuer(1), h.newIssuer(1), h.newIssuer(1)
	expired.ExpiryTime, forged.Key, unknown.Member = h.Config.GenesisTime, h.newKey(), 4
	const credentialDigits = 242
	var signed types.SignedCredential
	h.requireNoError(ssz.Unmarshal(requireValue(ssz.ParseHex("0x"+token[:credentialDigits]))(h), &signed), "decode the token")
	wrongRole := h.newIssuer(1).Issue(types.RoleNode, signed.Credential.Subject, 8)
	for name, invalid := range map[string]string{
		"truncated": token[2:], "wrong secret": token[:credentialDigits] + strings.Repeat("0", 64),
		"wrong role":       fmt.Sprintf("%x%s", ssz.MarshalUnchecked(&wrongRole), token[credentialDigits:]),
		"another member's": h.newIssuer(unstakedMember).IssueToken(12),
		"expired":          expired.IssueToken(9), "forged": forged.IssueToken(10), "unknown member": unknown.IssueToken(11),
	} {
		refusal := getWithToken(invalid)
		refusal.request = "token: " + name
		h.expectError(refusal, http.StatusUnauthorized, sdk.ErrUnauthorized)
	}
	h.extendWithOperation(1, types.RevokeCredential{Serial: 7})
	h.waitUntil("CRED-5: a revoked token is refused", func() bool { return getWithToken(token).status == http.StatusUnauthorized })
	h.expectTrue(!bytes.Contains(h.node.readLog(), []byte(token[credentialDigits:])), "the log has a token's secret")
}

func checkRateLimit(h *harness) {
	h.startTLSNode("--http-rate-limit", "1")
	submit := func(member uint64, transfers ...types.SignedTransfer) answer {
		return h.node.sendPost(transfersPath, sszType, encodeTransfers(transfers), "Authorization", "Bearer "+h.newIssuer(member).IssueToken(2))
	}
	// The burst is one full batch, and at 1 transfer a second it takes hours to refill.
	fullBatch := slices.Repeat([]types.SignedTransfer{{Transfer: types.Transfer{Sender: 1000}}}, sdk.MaxBatchSize)
	h.expectStatus(submit(1, fullBatch...), http.StatusOK)
	transfers := h.buildTransfers(1, 1)
	h.expectError(submit(1, append(transfers, fullBatch[1:]...)...), http.StatusTooManyRequests, sdk.ErrRateLimited)
	h.expectStatuses("after a 429", transfers, string(sdk.ErrTransferNotFound))
	h.expectStatus(submit(2, transfers...), http.StatusOK)
	h.expectStatuses("after another member's submission", transfers, "pending")
}
