package main

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/governance"
	credentialrules "puddlewick.example/puddlewick/protocol/credential"
	"puddlewick.example/puddlewick/protocol/types"
)

// serialFlags confirm what a bare serial stands for, which the chain cannot show.
type serialFlags struct {
	shouldSkipChecksum, shouldRevokeKey, shouldRevokeSuccessor, isToken bool
}

func newRevokeCredentialCommand(name string) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " FILE|SERIAL",
		Short: "Revoke one of a member's credentials or API tokens",
		Long: `Revoke the credential or token in FILE, or the one with SERIAL. The chain accepts any serial, so
this command first checks that the member issued it: by the file's signature, or the serial's checksum.
Revoking a node's, signer's or gateway's credential revokes its key, and so every credential for that key.
Revoking a token also revokes its successor by the member's next key, which has the same serial.`,
		Args: cobra.ExactArgs(1),
	}
	var flags serialFlags
	command.Flags().BoolVar(&flags.shouldSkipChecksum, "skip-checksum", false,
		"accept a serial without a checksum, such as one that version 0.1.0 or a devnet issued")
	command.Flags().BoolVar(&flags.shouldRevokeKey, "revoke-key", false, "accept the serial of a node, signer or gateway key, which must then be replaced")
	command.Flags().BoolVar(&flags.shouldRevokeSuccessor, "revoke-successor", false,
		"accept a token's serial although the member's key is not that of the genesis")
	command.Flags().BoolVar(&flags.isToken, "token", false, "confirm that the serial is a token's, on a network that began before protocol version 3")
	// The serial is selected once, because the file can get another key's credential while the command waits.
	var payload *types.RevokeCredential
	newDraftCommand(command, revocationAuthority, func(input draftInput) (types.Payload, error) {
		if payload == nil {
			serial, err := flags.selectSerial(input)
			if err != nil {
				return nil, err
			}
			payload = &types.RevokeCredential{Serial: serial}
		}
		return *payload, checkUnrevoked(input, payload.Serial)
	})
	draftAndSubmit := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for {
			err := draftAndSubmit(command, arguments)
			if !errors.Is(err, governance.ErrNonceGap) || isDraftFixed(command) {
				return err
			}
			printWarning(command, "%v, so the revocation is drafted again.", governance.ErrNonceGap)
		}
	}
	return command
}

func (f serialFlags) selectSerial(input draftInput) (uint64, error) {
	genesisRoot := input.network.GenesisRoot
	serial, err := strconv.ParseUint(input.arguments[0], 10, 64)
	if err != nil {
		return credential.ReadSerialToRevoke(input.arguments[0], input.member, genesisRoot, &input.unprovedHead.Core)
	}
	if credentialrules.IsKeySerial(serial, input.member, genesisRoot) {
		if !f.shouldRevokeKey {
			return 0, fmt.Errorf("serial=%d belongs to every credential of one node, signer or gateway key, the renewed ones too, "+
				"so revoking it disconnects that process; "+
				"add --revoke-key if the key is compromised or retired", serial)
		}
		return serial, nil
	}
	if !f.shouldSkipChecksum && !credentialrules.HasValidChecksum(serial, input.member, genesisRoot) {
		return 0, fmt.Errorf("serial=%d fails the checksum of member %d's serials, so it may be mistyped or another member's; "+
			"give the credential's file, or add --skip-checksum", serial, input.member)
	}
	return serial, f.checkTokenSerial(input, serial)
}

// checkTokenSerial fails if the revocation of serial may leave a key admitted, or revoke a token that is in use.
func (f serialFlags) checkTokenSerial(input draftInput, serial uint64) error {
	verifier := input.pool.GetVerifier()
	if verifier.GetGenesisVersion() < types.Version3 && !f.isToken {
		return fmt.Errorf(
			"serial=%d may be that of a node's or signer's credential from version 0.2.0 or earlier, and revoking it would leave that key's renewals valid; "+
				"give the key's credential file, or add --token if the serial is a token's", serial)
	}
	if _, hasGenesisKey := governance.FindMember(verifier.GetGenesisState().Core, input.unprovedHead.Core.Members[input.member].PublicKey); hasGenesisKey ||
		f.shouldRevokeSuccessor {
		return nil
	}
	return fmt.Errorf("the key of member %d is not in the genesis. "+
		"If serial=%d is of a token from before a key rotation, that token is invalid already, and its successor has the same serial; "+
		"to revoke the token that works now, give its file or add --revoke-successor", input.member, serial)
}

func checkUnrevoked(input draftInput, serial uint64) error {
	switch {
	case credentialrules.IsSerialRevoked(input.member, serial, &input.finalized.Core):
		return fmt.Errorf("serial=%d is already revoked", serial)
	case credentialrules.IsSerialRevoked(input.member, serial, &input.unprovedHead.Core):
		return fmt.Errorf("the revocation of serial=%d is not finalized, so a reorg can undo it; repeat this command once finalized_slot=%d has reached %d",
			serial, input.finalized.Core.Position.GetSlot(), input.unprovedHead.Core.Position.GetSlot())
	}
	return nil
}
