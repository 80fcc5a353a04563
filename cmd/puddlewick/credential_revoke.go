package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/internal/governance"
	"puddlewick.example/puddlewick/protocol/types"
)

func newRevokeCredentialCommand(name string) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " FILE|SERIAL",
		Short: "Revoke one of a member's credentials or API tokens",
		Long: `Revoke the credential or token in FILE, or the one with SERIAL. The chain accepts any serial, so
this command first checks that the member issued it: by the file's signature, or the serial's checksum.
Revoking a node's or signer's credential revokes its key: every renewal has the same serial.
Revoking a token also revokes its successor by the member's next key, which has the same serial.`,
		Args: cobra.ExactArgs(1),
	}
	shouldSkipChecksum := command.Flags().Bool("skip-checksum", false, "accept a serial without a checksum, such as one that version 0.1.0 or a devnet issued")
	shouldRevokeKey := command.Flags().Bool("revoke-key", false, "accept the serial of a node or signer key, which must then be replaced")
	shouldRevokeSuccessor := command.Flags().Bool("revoke-successor", false, "accept a token's serial although the member's key is not that of the genesis")
	selectSerial := func(input draftInput) (uint64, error) {
		serial, err := strconv.ParseUint(input.arguments[0], 10, 64)
		if err != nil {
			core := types.StateCore{Members: input.head.Core.Members, Revocations: input.finalized.Core.Revocations}
			return credential.ReadSerialToRevoke(input.arguments[0], input.member, input.network.GenesisRoot, &core)
		}
		isKeySerial := credential.IsKeySerial(serial, input.member, input.network.GenesisRoot)
		if isKeySerial && !*shouldRevokeKey {
			return 0, fmt.Errorf("serial=%d belongs to every credential of one node or signer key, the renewed ones too, so revoking it disconnects that process; add --revoke-key if the key is compromised or retired", serial)
		}
		if !isKeySerial && !*shouldSkipChecksum && !credential.HasValidChecksum(serial, input.member, input.network.GenesisRoot) {
			return 0, fmt.Errorf("serial=%d fails the checksum of member %d's serials, so it may be mistyped or another member's; give the credential's file, or add --skip-checksum", serial, input.member)
		}
		if !isKeySerial && !*shouldRevokeSuccessor {
			err = checkNoSuccessor(input, serial)
		}
		return serial, err
	}
	return newDraftCommand(command, revocationAuthority, func(input draftInput) (types.Payload, error) {
		serial, err := selectSerial(input)
		target := types.Credential{Member: input.member, Serial: serial}
		if err == nil && credential.IsRevoked(target, &input.head.Core) && !credential.IsRevoked(target, &input.finalized.Core) {
			err = fmt.Errorf("the revocation of serial=%d is not finalized, so a reorg can undo it; repeat this command once finalized_slot=%d has reached %d", serial, input.finalized.Core.Slot, input.head.Core.Slot)
		}
		return types.RevokeCredential{Serial: serial}, err
	})
}

// checkNoSuccessor fails if the member's key may have been rotated, so that an old token's serial can be that of a token in use.
func checkNoSuccessor(input draftInput, serial uint64) error {
	_, origin, err := input.network.BuildGenesis()
	if err != nil {
		return err
	}
	if _, hasGenesisKey := governance.FindMember(&origin.State.Core, input.head.Core.Members[input.member].PublicKey); hasGenesisKey {
		return nil
	}
	return fmt.Errorf("the key of member %d is not in the genesis. If serial=%d is of a token from before a key rotation, that token is invalid already, and its successor has the same serial; to revoke the token that works now, give its file or add --revoke-successor", input.member, serial)
}
